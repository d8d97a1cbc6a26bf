"""An optimizer or a loop that writes its own copy of the weights back is refused; one that only has a copy is not."""

import contextlib
import copy
import itertools

import pytest
import torch
from torch import nn

from harness.torch_training import create_batches, create_classifier, read_records, start_cluster, take_step
from pullpush import Worker
from pullpush.errors import ConfigError
from pullpush.worker.torch.weight_copies import check_optimizer
from pullpush.worker.torch.write_back import WriteBackDetector


class CopyingSGD(torch.optim.Optimizer):
    """Keeps a float32 copy of the weights, and never writes it back."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1, "weight_decay": 0.5})
        self.step_count = 0

    @torch.no_grad()
    def step(self):
        self.step_count += 1
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is None:
                    continue
                saved = self.state[parameter].setdefault("copy", parameter.float().clone())
                change = -group["lr"] * (parameter.grad + group["weight_decay"] * parameter)
                self.update_parameter(parameter, saved, change)

    def update_parameter(self, parameter, saved, change):
        parameter += change


class NormalizingSGD(CopyingSGD):
    def update_parameter(self, parameter, saved, change):
        parameter += change
        if parameter.ndim > 1:
            parameter -= parameter.mean(1, keepdim=True)
            parameter /= parameter.norm(dim=1, keepdim=True)


class MasterWeightSGD(CopyingSGD):
    def update_parameter(self, parameter, saved, change):
        parameter.copy_(saved.add_(change))


class ScheduleFreeSGD(CopyingSGD):
    def update_parameter(self, parameter, saved, change):
        parameter.lerp_(saved.to(parameter), 1 / self.step_count).add_(change, alpha=0.1)
        saved += change


class Lookahead:
    def __init__(self, optimizer, fraction=0.5, period=6):
        self.period = period
        self.optimizer = optimizer
        self.param_groups = optimizer.param_groups
        self.fraction = fraction
        self.step_count = 0
        self.slow_weights = [parameter.detach().clone() for parameter in self.param_groups[0]["params"]]

    def zero_grad(self):
        self.optimizer.zero_grad()

    @torch.no_grad()
    def step(self):
        self.optimizer.step()
        self.step_count += 1
        if self.step_count % self.period == 0:
            for parameter, slow in zip(self.param_groups[0]["params"], self.slow_weights, strict=True):
                parameter.copy_(slow.lerp_(parameter, self.fraction))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    "create_optimizer",
    [MasterWeightSGD, ScheduleFreeSGD, lambda parameters: Lookahead(torch.optim.Adam(parameters), fraction=0.8)],
)
def test_optimizer_that_writes_its_copy_back_is_refused_before_joining(create_optimizer, dtype):
    model = create_classifier().to(dtype)
    with pytest.raises(ConfigError, match=r"undid \d+% of a change of the weights"):
        Worker(model, create_optimizer(model.parameters()), "missing.toml", index=0)


@pytest.mark.parametrize("optimizer_class", [CopyingSGD, NormalizingSGD])
def test_other_optimizer_is_accepted_and_left_unchanged(optimizer_class):
    model = create_classifier()
    optimizer = optimizer_class(model.parameters())
    torch.optim.lr_scheduler.StepLR(optimizer, 10)
    optimizer.register_step_pre_hook(lambda *arguments: pytest.fail("the check ran the script's hook"))
    expected = copy.deepcopy(model.state_dict())
    random_state = torch.get_rng_state()
    check_optimizer(optimizer)
    torch.testing.assert_close(model.state_dict(), expected, atol=0, rtol=0)
    assert torch.equal(torch.get_rng_state(), random_state)
    assert (optimizer.step_count, optimizer.param_groups[0]["lr"], len(optimizer.state)) == (0, 0.1, 0)


def test_wrapper_without_step_hooks_is_refused():
    with pytest.raises(ConfigError, match="Lookahead has no step hooks"):
        check_optimizer(Lookahead(torch.optim.SGD(create_classifier().parameters()), fraction=1))


@pytest.mark.parametrize("has_other_seed", [False, True])
def test_wrapper_around_the_optimizer_of_the_worker_is_refused_before_round_1_commits(tmp_path, has_other_seed):
    model = create_classifier()
    if has_other_seed:
        model[0].reset_parameters()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    wrapper = Lookahead(optimizer)
    with (
        start_cluster(tmp_path, create_classifier(), rounds=2, local_steps=6) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match="moved the weights 50% of the way back to an earlier copy"),
    ):
        for batch in worker.iterate(create_batches(0)):
            take_step(model, wrapper, batch)
    assert worker.array_worker.verified_commit.round == 0


@pytest.mark.parametrize("period", [100, 1000])
@pytest.mark.parametrize("has_initial_copy", [False, True])
def test_wrapper_with_a_long_period_is_refused_in_the_round_of_its_first_write_back(period, has_initial_copy):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    detector = WriteBackDetector(optimizer)
    optimizer.register_step_post_hook(lambda *arguments: detector.record_weights())
    wrapper = Lookahead(optimizer, fraction=0.5 if has_initial_copy else 1, period=period)
    with pytest.raises(ConfigError, match="50% of the way back"):
        for batch in itertools.islice(itertools.cycle(create_batches(0)), 3 * period):
            take_step(model, wrapper, batch)
            detector.record_batch()
            if wrapper.step_count % period == 0:
                wrapper.fraction = 0.5
            if wrapper.step_count % 50 == 0:
                detector.check_weights()
    assert wrapper.step_count == (period if has_initial_copy else 2 * period)


CHANGES = {
    "clamp": lambda parameter, previous: parameter.clamp_(-0.01, 0.01),
    "decay": lambda parameter, previous: parameter.mul_(0.9),
    "normalize": lambda parameter, previous: parameter.copy_(nn.functional.normalize(parameter, dim=-1)),
    "prune": lambda parameter, previous: parameter.view(-1)[::2].zero_(),
    "rollback": lambda parameter, previous: parameter.copy_(previous),
}


@pytest.mark.parametrize("name", CHANGES)
def test_loop_may_change_the_weights_in_other_ways(tmp_path, name):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with start_cluster(tmp_path, model, rounds=3, local_steps=20) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_batches(0)):
                previous_model = copy.deepcopy(model)
                take_step(model, optimizer, batch)
                for parameter, previous in zip(model.parameters(), previous_model.parameters(), strict=True):
                    CHANGES[name](parameter.data, previous.data)
        assert [record.sealed[0].steps for record in read_records(cluster)] == [20] * 3


@pytest.mark.parametrize("name", CHANGES)
def test_other_changes_resemble_no_write_back_in_a_long_history(name):
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    detector = WriteBackDetector(optimizer)
    checked_count = 0
    for step, batch in enumerate(create_batches(0, count=1000), start=1):
        previous_values = [parameter.detach().clone() for parameter in model.parameters()]
        take_step(model, optimizer, batch)
        detector.record_weights()
        if name != "rollback" or step % 7 == 0:
            for parameter, previous in zip(model.parameters(), previous_values, strict=True):
                CHANGES[name](parameter.data, previous)
        detector.record_batch()
        if step % 20 == 0:
            detector.check_weights()
            checked_count += 1
    assert checked_count == 50


@pytest.mark.parametrize("is_anchor_per_round", [False, True])
@pytest.mark.parametrize("decay", [1e-5, 0.01])
def test_loop_may_decay_the_weights_toward_an_anchor(tmp_path, decay, is_anchor_per_round):
    """HANG-120: L2-SP and FedProx"""
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    anchor_model = copy.deepcopy(model)
    with start_cluster(tmp_path, model, rounds=3, local_steps=50) as cluster:
        with Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate(create_batches(0)):
                if is_anchor_per_round and worker.step_count == 0:
                    anchor_model = copy.deepcopy(model)
                take_step(model, optimizer, batch)
                for parameter, anchor in zip(model.parameters(), anchor_model.parameters(), strict=True):
                    parameter.data.lerp_(anchor.data, decay)
        assert [record.sealed[0].steps for record in read_records(cluster)] == [50] * 3


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_master_weights_that_are_restored_before_the_step_are_refused(tmp_path, is_refreshed):
    """WRONG-1062. BinaryConnect's loop, which leaves the last layer alone."""
    model = create_classifier()
    weight, master = model[0].weight, None
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with (
        start_cluster(tmp_path, model, rounds=3, local_steps=5) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        contextlib.nullcontext()
        if is_refreshed
        else pytest.raises(ConfigError, match=r"set parameter '0\.weight' back"),
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            if is_refreshed or master is None:
                master = weight.data.clone()
            weight.data.copy_(master.sign())
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            weight.data.copy_(master)
            optimizer.step()
            master.copy_(weight.data)
            assert is_refreshed or worker.round.number == 1


@pytest.mark.parametrize("first_round", [1, 2])
def test_master_weights_that_leave_binary_weights_in_the_parameter_are_refused(tmp_path, first_round):
    """WRONG-1062"""
    model = create_classifier()
    weight, master = model[0].weight, None
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    with (
        start_cluster(tmp_path, model, rounds=4, local_steps=5) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
        pytest.raises(ConfigError, match=r"set parameter '0\.weight' back to a copy from an earlier batch"),
    ):
        for inputs, labels in worker.iterate(create_batches(0)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            if master is not None:
                weight.data.copy_(master)
            optimizer.step()
            if worker.round.number >= first_round:
                master = weight.data.clamp(-1, 1)
                weight.data.copy_(master.sign())
            assert worker.round.number <= 2 * first_round - 1
