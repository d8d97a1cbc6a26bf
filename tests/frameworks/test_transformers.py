"""The Trainer of Transformers as a worker."""

import pytest
import safetensors.torch
import torch
import transformers
from torch import nn
from transformers import EarlyStoppingCallback, Trainer, TrainingArguments

from harness.torch_training import create_classifier, create_samples, read_state_dict, start_cluster
from pullpush import ArrayWorker, ConfigError, TrainerCallback, worker_status

ROUNDS, LOCAL_STEPS = 6, 4


class Interruption(Exception):
    pass


class Classifier(nn.Module):
    def __init__(self, interrupted_round=None):
        super().__init__()
        self.network = create_classifier()
        self.interrupted_round = interrupted_round
        self.batches, self.validated_weights = [], []

    def forward(self, inputs, labels):
        worker, optimizer = self.get_parts()
        if not self.training:
            self.validated_weights.append(self.network[0].weight.clone())
        elif worker and (worker.round.number, worker.step_count) == (self.interrupted_round, 2):
            raise Interruption
        else:
            self.batches.append((worker and worker.round.number, optimizer.param_groups[0]["lr"], inputs.sum().item()))
        return {"loss": nn.functional.cross_entropy(self.network(inputs), labels)}


def train(
    model, directory, cluster_file, *callbacks, resumes=False, later_callback=transformers.TrainerCallback, **options
):
    samples = [{"inputs": inputs, "labels": label} for inputs, label in zip(*create_samples(0, 40), strict=True)]
    options = {"eval_strategy": "epoch", "save_strategy": "epoch", "per_device_eval_batch_size": 40} | options
    options |= {"use_cpu": True}
    options |= {"learning_rate": 0.024, "gradient_accumulation_steps": 2, "disable_tqdm": True, "report_to": "none"}
    arguments = TrainingArguments(str(directory), num_train_epochs=3, **options)
    trainer = Trainer(model, arguments, train_dataset=samples, eval_dataset=samples, callbacks=list(callbacks))
    callback = TrainerCallback(trainer, cluster_file, index=0) if cluster_file else TrainerCallback(trainer)
    trainer.add_callback(callback)
    trainer.add_callback(later_callback)
    model.get_parts = lambda: (callback.worker, trainer.optimizer)
    trainer.train(resumes)
    return trainer


@pytest.mark.parametrize("resumes", [False, True])
def test_restart_continues_the_epoch_the_rate_and_the_batches(tmp_path, resumes):
    first, second, last = Classifier(interrupted_round=4), Classifier(), Classifier()
    with start_cluster(tmp_path / "run", first, rounds=ROUNDS, local_steps=LOCAL_STEPS) as cluster:
        with pytest.raises(Interruption):
            train(first, tmp_path, cluster.config.path)
        trainer = train(second, tmp_path, cluster.config.path, resumes=resumes)
        train(last, tmp_path, cluster.config.path)
        weights = [read_state_dict(cluster, number)["network.0.weight"] for number in (2, 4, 6)]
    assert first.batches[-4:] == second.batches[:4]
    assert [batch[:2] for batch in first.batches[:-4] + second.batches] == [
        (step // LOCAL_STEPS + 1, pytest.approx(0.024 - 0.001 * step)) for step in range(24) for _ in range(2)
    ]
    torch.testing.assert_close(first.validated_weights + second.validated_weights, weights, rtol=0, atol=0)
    saved = safetensors.torch.load_file(tmp_path / f"checkpoint-{trainer.state.global_step}" / "model.safetensors")
    assert torch.equal(saved["network.0.weight"], weights[-1]) and trainer.state.epoch == 3
    assert trainer.state.global_step == ROUNDS * LOCAL_STEPS
    assert not last.batches and torch.equal(last.network[0].weight, weights[-1])


def test_without_a_run_the_trainer_keeps_its_own_epochs(tmp_path, capsys):
    train(model := Classifier(), tmp_path, None)
    assert len(model.batches) == 15 and "trains alone" in capsys.readouterr().err


def test_what_follows_one_workers_metric_is_refused_before_a_step(tmp_path):
    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=1) as cluster:
        for callbacks, options, message in [
            ([EarlyStoppingCallback()], {"metric_for_best_model": "loss"}, "EarlyStoppingCallback follows"),
            ([], {"load_best_model_at_end": True}, "load_best_model_at_end would replace"),
            ([], {"lr_scheduler_type": "reduce_lr_on_plateau"}, "ReduceLROnPlateau follows"),
        ]:
            with pytest.raises(ConfigError, match=message):
                train(model := Classifier(), tmp_path, cluster.config.path, *callbacks, **options)
            assert not model.batches


def test_change_of_the_dataset_at_the_start_of_an_epoch_reaches_the_loader_process(tmp_path):
    """WRONG-1054"""

    class Curriculum(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, train_dataloader, **objects):
            for sample in train_dataloader.dataset:
                sample["inputs"] = torch.full_like(sample["inputs"], state.epoch)

    with start_cluster(tmp_path / "run", model := Classifier(), rounds=3, local_steps=1) as cluster:
        train(model, tmp_path, cluster.config.path, Curriculum(), dataloader_num_workers=1)
    assert [batch[2] / model.batches[2][2] for batch in model.batches] == [0, 0, 1, 1, 2, 2]


def test_epoch_is_an_integer_at_its_start_and_end(tmp_path):
    """WRONG-1350. The three epochs have two, one and one round."""
    epochs = []

    class Recorder(transformers.TrainerCallback):
        on_epoch_begin = on_step_begin = on_epoch_end = lambda self, args, state, *_, **__: epochs.append(state.epoch)

    with start_cluster(tmp_path / "run", model := Classifier(), rounds=4, local_steps=2) as cluster:
        train(model, tmp_path, cluster.config.path, Recorder())
    assert epochs == [0, 0, 0.25, 0.5, 0.75, 1, 1, 1, 1.5, 2, 2, 2, 2.5, 3]


def test_first_step_of_a_restart_has_the_epoch_of_an_uninterrupted_worker(tmp_path):
    """WRONG-1350. A replay's first step would otherwise differ from the worker's."""
    epochs = []

    class Recorder(transformers.TrainerCallback):
        on_step_begin = on_step_end = lambda self, args, state, *_, **__: epochs.append(state.epoch)

    with start_cluster(tmp_path / "run", model := Classifier(2), rounds=4, local_steps=4) as cluster:
        with pytest.raises(Interruption):
            train(model, tmp_path, cluster.config.path)
        train(Classifier(), tmp_path, cluster.config.path, Recorder())
    assert epochs[:4] == [0.5, 0.625, 0.625, 0.75]


def test_restart_unfreezes_what_a_later_callback_freezes_at_the_start(tmp_path):
    """WRONG-1353"""

    class Freezer(transformers.TrainerCallback):
        def on_train_begin(self, args, state, control, model, **objects):
            model.network[0].requires_grad_(False)

        def on_step_begin(self, args, state, control, model, **objects):
            if state.global_step == 1:
                model.network[0].requires_grad_(True)

    with start_cluster(tmp_path / "run", model := Classifier(3), rounds=3, local_steps=3) as cluster:
        with pytest.raises(Interruption):
            train(model, tmp_path, cluster.config.path, later_callback=Freezer)
        train(model := Classifier(), tmp_path, cluster.config.path, later_callback=Freezer)
    assert model.network[0].weight.requires_grad


def test_flags_that_on_epoch_begin_assigns_are_recorded_and_not_overridden(tmp_path):
    """WRONG-1356. The first restart is within epoch 1, and the second has a record from the epoch before its own."""
    flags = []

    class Freezer(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, model, **objects):
            if state.epoch != 1:
                model.network[0].requires_grad_(state.epoch == 2)

        def on_step_begin(self, args, state, control, model, **objects):
            flags.append((int(state.epoch), model.network[0].weight.requires_grad))

        def on_epoch_end(self, args, state, control, **objects):
            if state.epoch == 2:
                raise Interruption

    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=3) as cluster:
        for model in Classifier(2), Classifier():
            with pytest.raises(Interruption):
                train(model, tmp_path, cluster.config.path, Freezer)
        train(Classifier(), tmp_path, cluster.config.path, Freezer)
    assert set(flags) == {(0, False), (1, False), (2, True)}


def test_callback_that_ends_an_epoch_early_is_refused(tmp_path):
    """WRONG-1057"""

    class Limit(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **objects):
            control.should_epoch_stop = True

    with (
        start_cluster(tmp_path / "run", model := Classifier(), rounds=3, local_steps=2) as cluster,
        pytest.raises(ConfigError, match="a callback set should_epoch_stop"),
    ):
        train(model, tmp_path, cluster.config.path, Limit())


def test_round_that_ends_early_skips_no_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(ArrayWorker, "is_round_over", lambda _, step_count: step_count >= 2)
    with start_cluster(tmp_path / "run", model := Classifier(), rounds=3, local_steps=4, min_local_steps=1) as cluster:
        train(model, tmp_path, cluster.config.path, save_strategy="steps", save_steps=7)
    assert {path.name for path in tmp_path.glob("checkpoint-*")} == {"checkpoint-8", "checkpoint-12"}


@pytest.mark.parametrize("strategy", ["epoch", "steps"])
def test_start_after_the_final_round_saves_the_final_model(tmp_path, strategy):
    """WRONG-1107"""
    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=1) as cluster:
        train(Classifier(), tmp_path / "other", cluster.config.path)
        train(Classifier(), tmp_path, cluster.config.path, save_strategy=strategy)
        saved = safetensors.torch.load_file(tmp_path / "checkpoint-3" / "model.safetensors")
        torch.testing.assert_close(saved, read_state_dict(cluster), rtol=0, atol=0)


@pytest.mark.parametrize(("signal_number", "expected_error"), [(15, SystemExit), (None, ConfigError)])
def test_training_that_stops_within_an_epoch_does_not_return(tmp_path, monkeypatch, signal_number, expected_error):
    """HANG-1101"""

    class Stop(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **objects):
            monkeypatch.setattr(worker_status, "_signal_number", signal_number)
            control.should_training_stop = True

    with (
        start_cluster(tmp_path / "run", model := Classifier(), rounds=3, local_steps=2) as cluster,
        pytest.raises(expected_error, match=r"143|left epoch 0"),
    ):
        train(model, tmp_path, cluster.config.path, Stop())
