# Each target sets up what it needs: the virtual environment in .venv/ and, for the tests, etcd and SeaweedFS in .tools/.
# ARGS goes to the demo or to pytest, as in `make demo ARGS="--rule mean"`.

PYTHON ?= python3
# That release has no wheel for a later Python, which gets the newest torch that pyproject.toml allows.
TORCH := torch==2.13.0; python_version < '3.15'
BIN := .venv/bin
INSTALLED := .venv/.installed
FRAMEWORKS := .venv/.frameworks
LOWEST := .venv-lowest
CORE_COUNT := $(shell env -u OMP_NUM_THREADS nproc 2>/dev/null || echo auto)
PYTEST_OPTIONS := -n $(CORE_COUNT) --maxprocesses 16 --dist worksteal
# Package lists of our own, so that apt needs no root.
APT := apt-get -qq -o Dir::State::Lists="$$PWD/lists" -o Dir::Cache="$$PWD/cache"
export PATH := $(PATH):$(CURDIR)/.tools/etcd/usr/bin:$(CURDIR)/.tools/seaweedfs/bin

.PHONY: demo test test-lowest lint install etcd seaweedfs

demo: $(INSTALLED)
	$(BIN)/pullpush demo --byzantine 0.1 $(ARGS)

test: $(FRAMEWORKS) etcd seaweedfs
	$(BIN)/pytest $(PYTEST_OPTIONS) $(ARGS)

# The tests on the lowest version of each dependency that pyproject.toml allows, except torch: set TORCH for that.
# Two versions of Numba would overwrite each other's cache.
test-lowest: $(LOWEST)/.installed etcd seaweedfs
	NUMBA_CACHE_DIR="$(CURDIR)/$(LOWEST)/numba" $(LOWEST)/bin/pytest $(PYTEST_OPTIONS) $(ARGS)

lint: $(FRAMEWORKS)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: $(INSTALLED)

# PyPI's Linux wheel of torch is the CUDA build, of several GB. pip takes the CPU build if one of its sources has it:
# set PIP_EXTRA_INDEX_URL to PyTorch's CPU index for that.
$(INSTALLED): pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet "$(TORCH)"
	$(BIN)/pip install --quiet --editable ".[dev]"
	touch $@

# torch is installed by now, so no framework brings another build. timm requires torchvision, whose wheels do not
# import beside every build of torch; its schedulers need only torch.
$(FRAMEWORKS): $(INSTALLED)
	$(BIN)/pip install --quiet "$(TORCH)" --editable ".[frameworks]"
	$(BIN)/pip install --quiet --no-deps "timm>=1.0"
	touch $@

$(LOWEST)/.installed: pyproject.toml
	test -x $(LOWEST)/bin/pip || $(PYTHON) -m venv $(LOWEST)
	$(LOWEST)/bin/pip install --quiet "$(TORCH)" packaging
	$(LOWEST)/bin/python tests/lowest_versions.py > $(LOWEST)/constraints.txt
	$(LOWEST)/bin/pip install --quiet --constraint $(LOWEST)/constraints.txt --editable ".[dev,frameworks]"
	$(LOWEST)/bin/pip install --quiet --no-deps "timm>=1.0"
	touch $@

etcd:
	@command -v etcd >/dev/null \
		|| (mkdir -p .tools/apt/lists/partial .tools/apt/cache && cd .tools/apt && $(APT) update \
			&& $(APT) download etcd-server && dpkg-deb --extract etcd-server_*.deb ../etcd && rm -r ../apt) \
		|| "$$(command -v micromamba || echo conda)" create --quiet --yes \
			--prefix "$(CURDIR)/.tools/etcd/usr" --override-channels --channel conda-forge etcd \
		|| (echo "The tests need etcd 3.4 or later on PATH, or apt-get, micromamba or conda" >&2 && false)
	@cd . && etcd --version

# An S3-compatible server. Debian has no package of it.
seaweedfs:
	@command -v weed >/dev/null \
		|| "$$(command -v micromamba || echo conda)" create --quiet --yes \
			--prefix "$(CURDIR)/.tools/seaweedfs" --override-channels --channel conda-forge seaweedfs \
		|| echo "Skipping the tests of object storage, which need SeaweedFS 4 on PATH, or micromamba or conda" >&2
