# Build from the root of a clone. Neither image has been built or run by the tests.
#
#   docker build --file examples/deploy/Dockerfile --target server --tag pullpush-server .
#   docker build --file examples/deploy/Dockerfile --target worker --tag pullpush-worker .
#
# Mount a host's bundle at /bundle, writable by user 1000, and a persistent volume that is not on the bundle's disk at /state:
#
#   docker run --init --network host --volume "$PWD/night:/bundle" --volume pullpush-state:/state pullpush-server
#   docker run --init --network host --ipc host --gpus all --volume "$PWD/night:/bundle" --volume pullpush-state:/state \
#       --volume "$PWD:/code" pullpush-worker torchrun --standalone --nproc-per-node gpu /code/train.py

FROM python:3.12-slim-bookworm AS base
RUN useradd --create-home --uid 1000 pullpush && install --directory --owner pullpush /bundle /state
# Only these paths are copied, since a clone may hold a run's keys.
COPY pyproject.toml README.md /opt/pullpush/
COPY src /opt/pullpush/src
RUN pip install --no-cache-dir /opt/pullpush
ENV XDG_STATE_HOME=/state
WORKDIR /bundle

FROM base AS server
RUN apt-get update && apt-get install --yes --no-install-recommends etcd-server && rm -r /var/lib/apt/lists
USER pullpush
ENTRYPOINT ["pullpush", "server", "cluster.toml"]

FROM base AS worker
RUN pip install --no-cache-dir "/opt/pullpush[train]"
USER pullpush
ENTRYPOINT ["pullpush", "workers", "cluster.toml", "--"]
