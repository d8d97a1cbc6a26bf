"""Lightning's trainer as a worker."""

import lightning
import pytest
import torch
from lightning.pytorch import callbacks
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from harness.torch_training import create_classifier, create_samples, read_state_dict, start_cluster
from pullpush import ArrayWorker, ConfigError, LightningCallback

ROUNDS, LOCAL_STEPS = 6, 4


class Interruption(Exception):
    pass


class Classifier(lightning.LightningModule):
    def __init__(self, interrupted_round=None):
        super().__init__()
        self.network = create_classifier()
        self.interrupted_round = interrupted_round
        self.batches, self.validated_weights = [], []

    def training_step(self, batch):
        worker = self.trainer.callbacks[0].worker
        if worker and (worker.round.number, worker.step_count) == (self.interrupted_round, 2):
            raise Interruption
        rate = self.trainer.optimizers[0].param_groups[0]["lr"]
        self.batches.append((worker and worker.round.number, self.current_epoch, rate, batch[0].sum().item()))
        return nn.functional.cross_entropy(self.network(batch[0]), batch[1])

    def validation_step(self, batch):
        self.validated_weights.append(self.network[0].weight.clone())

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.04, momentum=0.9)
        return [optimizer], [torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.25, self.trainer.max_epochs)]


def fit(module, directory, cluster_file, *extra_callbacks, checkpoint=None, loader=None, **options):
    has_progress_bar = any(isinstance(callback, callbacks.ProgressBar) for callback in extra_callbacks)
    own = LightningCallback(cluster_file, index=0) if cluster_file else LightningCallback()
    options = {
        "max_epochs": 3,
        "accumulate_grad_batches": 2,
        "gradient_clip_val": 1,
        "num_sanity_val_steps": 0,
    } | options
    quiet = {
        "logger": False,
        "enable_progress_bar": has_progress_bar,
        "enable_model_summary": False,
        "accelerator": "cpu",
    }
    trainer = lightning.Trainer(default_root_dir=directory, callbacks=[own, *extra_callbacks], **quiet, **options)
    dataset = TensorDataset(*create_samples(0, 80))  # Five batches, so the accumulation spans two passes.
    trainer.fit(module, loader or DataLoader(dataset, 16, shuffle=True), DataLoader(dataset, 80), ckpt_path=checkpoint)


@pytest.mark.parametrize("checkpoint_steps", [None, "epoch", 1])
def test_restart_continues_the_epoch_the_rate_and_the_batches(tmp_path, checkpoint_steps):
    def create_checkpointer():
        steps = checkpoint_steps if checkpoint_steps == 1 else None
        return callbacks.ModelCheckpoint(tmp_path, "newest", every_n_train_steps=steps, enable_version_counter=False)

    first, second, last = Classifier(interrupted_round=4), Classifier(), Classifier()
    checkpoint = checkpoint_steps and tmp_path / "newest.ckpt"
    with start_cluster(tmp_path / "run", first, rounds=ROUNDS, local_steps=LOCAL_STEPS) as cluster:
        with pytest.raises(Interruption):
            fit(first, tmp_path, cluster.config.path, create_checkpointer())
        fit(second, tmp_path, cluster.config.path, create_checkpointer(), checkpoint=checkpoint)
        fit(last, tmp_path, cluster.config.path)
        weights = [read_state_dict(cluster, number)["network.0.weight"] for number in (2, 4, 6)]
    assert first.batches[-4:] == second.batches[:4]
    assert [batch[:3] for batch in first.batches[:-4] + second.batches] == [
        (number, (number - 1) // 2, pytest.approx(0.04 - 0.01 * ((number - 1) // 2)))
        for number in range(1, ROUNDS + 1)
        for _ in range(2 * LOCAL_STEPS)
    ]
    torch.testing.assert_close(first.validated_weights + second.validated_weights, weights, rtol=0, atol=0)
    assert torch.equal(torch.load(tmp_path / "newest.ckpt")["state_dict"]["network.0.weight"], weights[-1])
    assert not last.batches and torch.equal(last.network[0].weight, weights[-1])


def test_manual_optimization_with_two_optimizers_and_mixed_precision(tmp_path):
    class Manual(Classifier):
        automatic_optimization = False

        def training_step(self, batch):
            self.zero_grad()
            self.manual_backward(super().training_step(batch))
            for part in (*self.optimizers(), self.lr_schedulers()):
                part.step()

        def configure_optimizers(self):
            optimizers = [torch.optim.SGD(part.parameters(), 0.1) for part in (self.network[:3], self.network[3])]
            steps = self.trainer.estimated_stepping_batches
            return optimizers, [torch.optim.lr_scheduler.LinearLR(optimizers[0], 1, 0, steps)]

    module = Manual()
    with start_cluster(tmp_path / "run", module, rounds=2, local_steps=5) as cluster:
        options = {"accumulate_grad_batches": 1, "gradient_clip_val": None, "precision": "bf16-mixed"}
        fit(module, tmp_path, cluster.config.path, max_epochs=None, max_steps=3, **options)
    assert [batch[2] for batch in module.batches] == pytest.approx([0.1 - 0.01 * step for step in range(10)])


def test_without_a_run_the_trainer_keeps_its_own_epochs(tmp_path, capsys):
    fit(module := Classifier(), tmp_path, None)
    assert [batch[1] for batch in module.batches] == [0] * 5 + [1] * 5 + [2] * 5
    assert "trains alone" in capsys.readouterr().err


def test_what_would_differ_between_workers_is_refused_before_a_step(tmp_path):
    loaders = [DataLoader(TensorDataset(*create_samples(0)))] * 2
    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=1) as cluster:
        for extra_callbacks, options, message in [
            ([callbacks.EarlyStopping("loss")], {}, "EarlyStopping follows one worker's metric"),
            ([callbacks.StochasticWeightAveraging(0.1)], {}, "replaces the scheduler"),
            ([], {"max_time": {"hours": 1}}, "--finish-by"),
            ([], {"limit_train_batches": 1}, "limit_train_batches"),
            ([], {"loader": loaders}, "a collection of loaders"),
        ]:
            with pytest.raises(ConfigError, match=message):
                fit(module := Classifier(), tmp_path, cluster.config.path, *extra_callbacks, **options)
            assert not module.batches


def test_weight_averaging_ends_with_the_final_model_on_a_worker_that_starts_after_the_run(tmp_path):
    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=2) as cluster:
        for module in Classifier(), Classifier():
            fit(module, tmp_path, cluster.config.path, callbacks.WeightAveraging())
        assert torch.equal(module.network[0].weight, read_state_dict(cluster)["network.0.weight"])


@pytest.mark.parametrize("bar_class", [callbacks.RichProgressBar, callbacks.TQDMProgressBar])
def test_progress_bar_and_validation_interval_count_the_batches_of_an_epoch(tmp_path, capsys, bar_class):
    with start_cluster(tmp_path / "run", module := Classifier(), rounds=6, local_steps=10) as cluster:
        fit(module, tmp_path, cluster.config.path, bar_class(), val_check_interval=0.5)
    assert "40/4" in "".join(capsys.readouterr()) and len(module.validated_weights) == 6


def test_last_checkpoint_has_the_final_model_although_an_earlier_one_is_the_best(tmp_path):
    class Worsening(Classifier):
        def validation_step(self, batch):
            self.log("loss", float(self.global_step))

    checkpointer = callbacks.ModelCheckpoint(tmp_path, monitor="loss", save_last=True)
    with start_cluster(tmp_path / "run", module := Worsening(), rounds=3, local_steps=4) as cluster:
        fit(module, tmp_path, cluster.config.path, checkpointer, val_check_interval=0.5)
        torch.testing.assert_close(dict(torch.load(tmp_path / "last.ckpt")["state_dict"]), read_state_dict(cluster))


def test_change_of_the_dataset_at_the_start_of_an_epoch_reaches_the_loader_process(tmp_path):
    """WRONG-1054"""
    inputs, labels = create_samples(0, 80)
    dataset = TensorDataset(inputs, labels)

    class Curriculum(Classifier):
        def on_train_epoch_start(self):
            dataset.tensors = torch.full_like(inputs, self.current_epoch), labels

    with start_cluster(tmp_path / "run", module := Curriculum(), rounds=3, local_steps=1) as cluster:
        fit(module, tmp_path, cluster.config.path, loader=DataLoader(dataset, 2, num_workers=1))
    assert [batch[3] / inputs[:2].numel() for batch in module.batches] == [0, 0, 1, 1, 2, 2]


def test_hook_that_ends_an_epoch_early_is_refused(tmp_path):
    """WRONG-1057"""

    class Limited(Classifier):
        def on_train_batch_start(self, batch, batch_index):
            return -1 if batch_index == 2 else None

    with (
        start_cluster(tmp_path / "run", module := Limited(), rounds=3, local_steps=2) as cluster,
        pytest.raises(ConfigError, match="left epoch 0 before its last batch"),
    ):
        fit(module, tmp_path, cluster.config.path)


def test_layer_that_one_epoch_unfreezes_stays_trainable_after_a_restart(tmp_path):
    class FineTuning(Classifier):
        def on_train_start(self):
            self.network[0].requires_grad_(False)

        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                self.network[0].requires_grad_(True)

    with start_cluster(tmp_path / "run", first := FineTuning(interrupted_round=3), rounds=3, local_steps=3) as cluster:
        with pytest.raises(Interruption):
            fit(first, tmp_path, cluster.config.path)
        fit(second := FineTuning(), tmp_path, cluster.config.path)
    assert second.network[0].weight.requires_grad


def test_step_counts_and_reloaded_loaders_follow_the_run_across_a_restart(tmp_path):
    """WRONG-1059"""
    inputs, labels = create_samples(0, 80)
    records = []

    class Staged(Classifier):
        def train_dataloader(self):
            return DataLoader(TensorDataset(inputs, labels, torch.full_like(labels, self.current_epoch)), 16)

        val_dataloader = train_dataloader

        def training_step(self, batch):
            loss = super().training_step(batch)
            records.append((self.global_step, self.trainer.max_steps, int(batch[2][0])))
            return loss

        def validation_step(self, batch):
            assert batch[2][0] == self.current_epoch // 3 * 3

    def fit_stages(module):
        options = {"max_epochs": 7, "reload_dataloaders_every_n_epochs": 3, "enable_checkpointing": False}
        own = LightningCallback(cluster.config.path, index=0)
        lightning.Trainer(callbacks=[own], logger=False, accelerator="cpu", **options).fit(module)

    with start_cluster(tmp_path, first := Staged(interrupted_round=5), rounds=7, local_steps=3) as cluster:
        with pytest.raises(Interruption):
            fit_stages(first)
        fit_stages(Staged())
    assert records == [(step, 21, step // 9 * 3) for step in [*range(14), *range(12, 21)]]


def test_round_that_ends_early_skips_no_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(ArrayWorker, "is_round_over", lambda _, step_count: step_count >= 3)
    checkpointer = callbacks.ModelCheckpoint(tmp_path, "{step}", every_n_train_steps=4, save_top_k=-1)
    with start_cluster(tmp_path / "run", module := Classifier(), rounds=3, local_steps=4, min_local_steps=1) as cluster:
        fit(module, tmp_path, cluster.config.path, checkpointer)
    assert {path.stem for path in tmp_path.glob("*.ckpt")} == {"step=4", "step=8", "step=12"}


def test_start_after_the_final_round_saves_the_final_model(tmp_path):
    """WRONG-1107"""
    with start_cluster(tmp_path / "run", Classifier(), rounds=3, local_steps=1) as cluster:
        fit(Classifier(), tmp_path, cluster.config.path)
        fit(Classifier(), tmp_path, cluster.config.path, callbacks.ModelCheckpoint(tmp_path, "{step}"))
        torch.testing.assert_close(dict(torch.load(tmp_path / "step=3.ckpt")["state_dict"]), read_state_dict(cluster))


def test_sigterm_gives_a_nonzero_exit_code(tmp_path):
    """HANG-1050"""

    class Preempted(Classifier):
        def on_train_epoch_start(self):
            self.trainer._signal_connector.received_sigterm = True

    with (
        start_cluster(tmp_path / "run", module := Preempted(), rounds=3, local_steps=2) as cluster,
        pytest.raises(SystemExit) as error,
    ):
        fit(module, tmp_path, cluster.config.path)
    assert error.value.code == 143


def test_scheduler_of_epochs_is_refused_without_max_epochs(tmp_path):
    with (
        start_cluster(tmp_path / "run", module := Classifier(), rounds=3, local_steps=2) as cluster,
        pytest.raises(ConfigError, match="without max_epochs"),
    ):
        fit(module, tmp_path, cluster.config.path, max_epochs=None, max_steps=6)
