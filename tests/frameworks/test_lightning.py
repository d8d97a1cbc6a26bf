"""Lightning's trainer as a worker."""

import pytest
import torch
from torch import nn

import pullpush
from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    read_records,
    read_state_dict,
    start_cluster,
)

lightning = pytest.importorskip("lightning.pytorch")
pytestmark = pytest.mark.filterwarnings("ignore")


class Classifier(lightning.LightningModule):
    def __init__(self, interval="step", crash_step=None):
        super().__init__()
        self.network = create_classifier()
        self.interval = interval
        self.crash_step = crash_step
        self.rates = []

    def training_step(self, batch):
        if self.global_step == self.crash_step:
            raise InterruptedError
        return nn.functional.cross_entropy(self.network(batch[0]), batch[1])

    def on_before_optimizer_step(self, optimizer):
        self.rates.append(optimizer.param_groups[0]["lr"])

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.05)
        length = self.trainer.estimated_stepping_batches if self.interval == "step" else self.trainer.max_epochs
        scheduler = torch.optim.lr_scheduler.PolynomialLR(optimizer, length)
        return [optimizer], [{"scheduler": scheduler, "interval": self.interval}]


def fit_model(model, directory, callbacks, checkpoint=None, **options):
    options.setdefault("logger", False)
    options |= {"enable_progress_bar": False, "enable_model_summary": False, "accelerator": "cpu"}
    trainer = lightning.Trainer(default_root_dir=directory, callbacks=callbacks, **options)
    trainer.fit(model, torch.utils.data.DataLoader(create_batches(0, count=7), None), ckpt_path=checkpoint)
    return trainer


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, Classifier(), rounds=4, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster:
        yield cluster


def create_callback(cluster):
    return pullpush.LightningCallback(cluster.config.path, index=0)


def test_one_worker_equals_plain_lightning_with_accumulation_and_clipping(tmp_path, cluster):
    options = {"accumulate_grad_batches": 3, "gradient_clip_val": 0.5}
    reference = Classifier()
    fit_model(reference, tmp_path / "plain", [], max_steps=20, **options)
    trainer = fit_model(Classifier(), tmp_path, [create_callback(cluster)], max_epochs=1, min_steps=50, **options)
    committed = read_state_dict(cluster)
    torch.testing.assert_close(committed, reference.state_dict(), atol=1e-5, rtol=1e-4)
    checkpoint = torch.load(trainer.checkpoint_callback.best_model_path)
    torch.testing.assert_close(checkpoint["state_dict"], committed, atol=0, rtol=0)


def test_steps_that_the_scaler_skips_do_not_end_training_early(tmp_path, cluster):
    plugin = lightning.plugins.MixedPrecision("16-mixed", "cpu", torch.amp.GradScaler("cpu", init_scale=2.0**24))
    trainer = fit_model(Classifier(), tmp_path, [create_callback(cluster)], plugins=[plugin])
    assert trainer.global_step > 20
    assert [record.sealed[0].steps for record in read_records(cluster)] == [5] * 4


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("interval", ["step", "epoch"])
def test_restarted_worker_continues_the_schedule(tmp_path, cluster, interval, is_resumed):
    with pytest.raises(InterruptedError):
        fit_model(Classifier(interval, crash_step=12), tmp_path, [create_callback(cluster)])
    (checkpoint,) = tmp_path.glob("checkpoints/*.ckpt")
    model = Classifier(interval)
    fit_model(model, tmp_path, [create_callback(cluster)], checkpoint if is_resumed else None)
    positions = [step if interval == "step" else step - step % 5 for step in range(10, 20)]
    assert model.rates == pytest.approx([0.05 * (1 - position / 20) for position in positions])

    late_model = Classifier(interval)
    fit_model(late_model, tmp_path, [create_callback(cluster)])
    torch.testing.assert_close(late_model.state_dict(), read_state_dict(cluster), atol=0, rtol=0)


def test_estimated_step_count_is_the_length_of_the_run_during_training(tmp_path, cluster):
    estimates = set()
    recorder = lightning.callbacks.LambdaCallback(
        on_train_batch_start=lambda trainer, *_: estimates.add(trainer.estimated_stepping_batches)
    )
    trainer = fit_model(Classifier(), tmp_path, [create_callback(cluster), recorder], accumulate_grad_batches=3)
    assert estimates == {20}
    assert type(trainer) is lightning.Trainer


def test_logger_writes_on_a_worker_whose_index_is_not_0(tmp_path, cluster, monkeypatch):
    monkeypatch.setattr(lightning.utilities.rank_zero_only, "rank", 1)  # as after an import with RANK=1
    recorder = lightning.callbacks.LambdaCallback(on_train_batch_start=lambda _, module, *__: module.log("value", 1.0))
    logger = lightning.loggers.CSVLogger(tmp_path, name="logs", version=0)
    fit_model(Classifier(), tmp_path, [create_callback(cluster), recorder], logger=logger, log_every_n_steps=1)
    assert len((tmp_path / "logs" / "version_0" / "metrics.csv").read_text().splitlines()) == 1 + 20


def test_weight_averaging_restarts_from_the_committed_model(tmp_path, cluster):
    def diverge_once(trainer, module, *arguments):
        if trainer.global_step == 6:
            module.network[0].weight.data.fill_(torch.nan)

    def create_callbacks():
        return [create_callback(cluster), lightning.callbacks.EMAWeightAveraging(decay=0.9)]

    model = Classifier()
    diverger = lightning.callbacks.LambdaCallback(on_train_batch_start=diverge_once)
    fit_model(model, tmp_path, [*create_callbacks(), diverger])
    assert all(parameter.isfinite().all() for parameter in model.parameters())

    late_model = Classifier()
    fit_model(late_model, tmp_path, create_callbacks())
    torch.testing.assert_close(late_model.state_dict(), read_state_dict(cluster), atol=0, rtol=0)


@pytest.mark.parametrize(
    "callback", [lightning.callbacks.EarlyStopping("loss"), lightning.callbacks.StochasticWeightAveraging(0.1)]
)
def test_callback_that_acts_on_local_progress_is_refused(tmp_path, callback):
    with pytest.raises(pullpush.ConfigError, match=type(callback).__name__):
        fit_model(Classifier(), tmp_path, [pullpush.LightningCallback("missing.toml"), callback])
