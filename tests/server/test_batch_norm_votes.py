"""The leader's decisions on BatchNorm, and the aggregators' reduction by its plan."""

import numpy as np
import pytest

from pullpush.errors import RunFailedError
from pullpush.protocol.batch_norm import BatchNormReport, BatchNormState, FirstLayerSample, list_layers, pack_mask
from pullpush.protocol.layout import TensorSpec
from pullpush.server.coordinator.batch_norm_votes import BatchNormVotes
from tests.server.builders import SPECS, create_config, create_slicing
from tests.server.test_reduction import reduce_over_sites

FIRST_STATE = BatchNormState(unmeasured_layers=(0, 1))
FIRST, BOTH = pack_mask(np.array([True, False])), pack_mask(np.array([True, True]))


def create_layer_specs(name, dtype="float32", size=3000):
    buffers = [TensorSpec(f"{name}.running_{kind}", dtype, (size,), "buffer") for kind in ("mean", "var")]
    return [*(TensorSpec(f"{name}.{kind}", "float32", (size,)) for kind in ("weight", "bias")), *buffers]


def create_votes(reports, state=FIRST_STATE, has_trained=False):
    layers = list_layers([*create_layer_specs("a"), *create_layer_specs("b")])
    return BatchNormVotes(layers, state, dict(enumerate(reports)), len(reports) // 10, has_trained)


def reduce_buffers(reports, values, dtype="float32"):
    """`values` has each worker's value by tensor name. Returns the aggregate's tensors."""
    slicing = create_slicing((*SPECS, *create_layer_specs("a", dtype), *create_layer_specs("b", dtype)))
    layout = slicing.layout
    payloads = np.zeros((len(reports), layout.buffer_size), np.uint8)
    for spec in layout.get_specs("buffer"):
        for payload, value in zip(payloads, values.get(spec.name, [0] * len(reports)), strict=True):
            layout.get_view(spec, payload)[...] = value
    plan = create_votes(reports).plan_statistics(range(len(reports)), site_count=3)
    result = reduce_over_sites(create_config(), slicing, slicing.indices[-1], payloads, np.ones(len(reports)), 3, plan)
    return {spec.name: layout.get_view(spec, result).astype(float) for spec in layout.get_specs("buffer")}


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize(
    ("worker_count", "caller_count", "is_measured"),
    [(3, 1, True), (20, 4, False), (20, 5, True), (68, 13, True), (256, 50, False), (256, 51, True), (256, 100, True)],
)
def test_layer_gets_the_statistics_of_its_callers_if_they_are_more_than_2f(
    worker_count, caller_count, is_measured, dtype
):
    """WRONG-105. The attackers are among the callers, and the layer's committed mean is not its initial one."""
    indices = np.arange(worker_count)
    reports = [BatchNormReport(callers=BOTH if index < caller_count else FIRST) for index in indices]
    values = np.where(indices < worker_count // 10, 1e9, np.where(indices < caller_count, 7, 0.5))
    result = reduce_buffers(
        reports, {"a.running_mean": np.minimum(values, 3), "b.running_mean": values, "mean": values}, dtype
    )
    assert (result["b.running_mean"] == (7 if is_measured else 0.5)).all()
    assert (result["a.running_mean"] == 0.5).all()
    assert (result["mean"] == 0.5).all()
    assert create_votes(reports).create_next_state(indices).unmeasured_layers == (() if is_measured else (1,))


def test_calibration_commits_the_variance_between_the_workers():
    """WRONG-32"""
    means, variances = np.array([-6.0, 0, 9]), np.array([1.0, 2, 6])
    reports = [BatchNormReport(callers=BOTH, is_calibration=True)] * 3
    result = reduce_buffers(reports, {"b.running_mean": means, "b.running_var": variances})
    assert result["b.running_mean"] == pytest.approx(1)
    assert result["b.running_var"] == pytest.approx(3 + means.var())


@pytest.mark.parametrize("worker_count", [10, 64, 256])
@pytest.mark.parametrize("attacker_step", [1, 10])
def test_attackers_cannot_move_the_pooled_moments_beyond_the_honest_range(worker_count, attacker_step):
    means = np.random.default_rng(0).uniform(-1, 1, worker_count)
    variances = np.ones(worker_count)
    attackers = attacker_step * np.arange(worker_count // 10)
    means[attackers] = variances[attackers] = 1e30
    reports = [BatchNormReport(callers=BOTH, is_calibration=True)] * worker_count
    result = reduce_buffers(reports, {"a.running_mean": means, "a.running_var": variances})
    assert np.abs(result["a.running_mean"]).max() < 0.5
    assert 1.1 < result["a.running_var"].min() <= result["a.running_var"].max() < 1.6


@pytest.mark.parametrize(("calibrating_count", "expected"), [(4, None), (5, ((0, 1e-5),)), (20, ((0, 1e-5),))])
def test_calibration_round_needs_more_than_2f_workers_and_takes_their_median_epsilon(calibrating_count, expected):
    hostile = BatchNormReport(callers=BOTH, is_calibration=True, epsilons=((5.0, BOTH),))
    honest = BatchNormReport(callers=BOTH, is_calibration=True, epsilons=((1e-5, FIRST),))
    reports = [hostile] * 2 + [honest] * (calibrating_count - 2) + [None] * (20 - calibrating_count)
    assert create_votes(reports).list_rebased_layers() == expected
    assert create_votes(reports, BatchNormState()).list_rebased_layers() is None


def test_majority_decides_once_whether_the_inputs_are_centered():
    def vote(centered_count, state):
        reports = [BatchNormReport(callers=BOTH, has_centered_inputs=index < centered_count) for index in range(20)]
        return create_votes(reports, state).create_next_state(range(20))

    assert vote(11, FIRST_STATE).has_centered_inputs is True
    assert vote(20, vote(9, FIRST_STATE)).has_centered_inputs is False


@pytest.mark.parametrize(
    "hostile_mean", [np.full(3, 1e38, "<f4"), np.full(3, np.nan, "<f4"), np.ones(4), np.ones(3, "u1")]
)
@pytest.mark.parametrize(("honest_count", "expected"), [(18, [5, 5, 5]), (2, [])])
def test_input_mean_is_the_median_of_over_2f_workers(hostile_mean, honest_count, expected):
    means = [hostile_mean.tobytes()] * 2 + [np.full(3, 5, "<f4").tobytes()] * honest_count + [b""] * (18 - honest_count)
    reports = [BatchNormReport(callers=BOTH, has_centered_inputs=False, input_mean=mean) for mean in means]
    assert np.frombuffer(create_votes(reports).create_next_state(range(20)).input_mean, "<f4").tolist() == expected


def report_sample(mean, deviation):
    values = np.repeat([mean, deviation], 4).astype("<f4").tobytes()
    return BatchNormReport(first_layer=FirstLayerSample(layer=0, is_pretrained=True, values=values))


@pytest.mark.parametrize(("mean", "deviation"), [(0, 0.5), (0, 2), (1, 1), (0, 0)])
def test_misfit_is_refused_unless_the_start_is_stated(mean, deviation):
    reports = [report_sample(mean, deviation)] * 3
    with pytest.raises(RunFailedError, match=f"layer 'a' do not fit .* mean {mean} and deviation {deviation},"):
        create_votes(reports)
    create_votes(reports, BatchNormState(start="keep", unmeasured_layers=(0,)))


@pytest.mark.parametrize("own_deviation", [0.4, 1])
def test_skewed_shards_fit_buffers_with_or_without_the_variance_between_them(own_deviation):
    assert not create_votes([report_sample(mean, own_deviation) for mean in (-1.3, -0.5, 0.5, 1.3)]).is_calibration


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 0, 1e38])
@pytest.mark.parametrize("honest_report", [report_sample(0, 1), None])
def test_attackers_cannot_make_the_run_fail(value, honest_report):
    garbage = BatchNormReport(
        callers=b"\xff" * 9, first_layer=FirstLayerSample(layer=-7, is_pretrained=True, values=b"1")
    )
    votes = create_votes([report_sample(value, value)] * 2 + [garbage] + [honest_report] * 27)
    assert votes.create_next_state(range(30)) == FIRST_STATE


def test_only_a_layers_own_trainable_weight_and_bias_can_be_rebased():
    specs = [spec for name in "abc" for spec in create_layer_specs(name, size=2)]
    specs[4] = TensorSpec("b.weight", "float32", (2,), "constant")
    specs.append(TensorSpec("other", "float32", (2,), tied_to="c.bias"))
    specs += [TensorSpec(f"alias{spec.name[1:]}", spec.dtype, spec.shape, spec.kind, spec.name) for spec in specs[:4]]
    assert [(layer.name, bool(layer.affine)) for layer in list_layers(specs)] == [
        ("a", True),
        ("b", False),
        ("c", False),
    ]
