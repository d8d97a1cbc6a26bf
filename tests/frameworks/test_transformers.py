"""Hugging Face's Trainer as a worker."""

import pytest
import safetensors.torch
import torch
from torch import nn

import pullpush
from harness.torch_training import PLAIN_AVERAGE, create_classifier, create_samples, read_state_dict, start_cluster

transformers = pytest.importorskip("transformers")
pytestmark = pytest.mark.filterwarnings("ignore")


class Classifier(nn.Module):
    def __init__(self, on_forward=lambda inputs: inputs):
        super().__init__()
        self.network = create_classifier()
        self.on_forward = on_forward

    def forward(self, inputs, labels):
        return {"loss": nn.functional.cross_entropy(self.network(self.on_forward(inputs)), labels)}


def create_trainer(directory, cluster=None, **options):
    defaults = {"learning_rate": 0.05, "optim": "sgd", "save_steps": 7, "logging_steps": 1, "report_to": "none"}
    arguments = transformers.TrainingArguments(directory, use_cpu=True, disable_tqdm=True, **defaults | options)
    samples = [{"inputs": inputs, "labels": label} for inputs, label in zip(*create_samples(0, 80), strict=True)]
    trainer = transformers.Trainer(Classifier(), arguments, train_dataset=samples, eval_dataset=samples)
    if cluster:
        trainer.add_callback(pullpush.TrainerCallback(trainer, cluster.config.path, index=0))
    return trainer


def list_rates(trainer):
    return [entry["learning_rate"] for entry in trainer.state.log_history if "learning_rate" in entry]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, Classifier(), rounds=4, local_steps=5, algorithm=PLAIN_AVERAGE) as cluster:
        yield cluster


def test_one_worker_equals_the_plain_trainer_with_accumulation_and_clipping(tmp_path, cluster):
    options = {"gradient_accumulation_steps": 3, "warmup_steps": 4, "lr_scheduler_type": "cosine"}
    reference = create_trainer(tmp_path / "plain", max_steps=20, **options)
    reference.train()
    create_trainer(tmp_path, cluster, num_train_epochs=1, **options).train()
    committed = read_state_dict(cluster)
    torch.testing.assert_close(committed, reference.model.state_dict(), atol=1e-5, rtol=1e-4)
    checkpoint = safetensors.torch.load_file(tmp_path / "checkpoint-20" / "model.safetensors")
    torch.testing.assert_close(checkpoint, committed, atol=0, rtol=0)


def test_repeated_round_does_not_end_training_at_max_steps(tmp_path, cluster):
    trainer = create_trainer(tmp_path, cluster)
    trainer.model.on_forward = lambda inputs: inputs * (torch.nan if trainer.state.global_step == 6 else 1)
    trainer.train()
    assert list_rates(trainer) == pytest.approx([0.05 * (1 - step / 20) for step in [*range(10), *range(5, 20)]])
    assert {path.name for path in tmp_path.glob("checkpoint-*")} == {f"checkpoint-{step}" for step in (7, 14, 21, 25)}
    torch.testing.assert_close(trainer.model.state_dict(), read_state_dict(cluster), atol=0, rtol=0)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_restarted_worker_continues_the_schedule(tmp_path, cluster, is_resumed):
    def crash_in_round_3(inputs):
        if crashing.state.global_step == 12:
            crashing.callback_handler.callbacks[-1].worker.close()
            raise InterruptedError
        return inputs

    crashing = create_trainer(tmp_path, cluster)
    crashing.model.on_forward = crash_in_round_3
    with pytest.raises(InterruptedError):
        crashing.train()
    trainer = create_trainer(tmp_path, cluster)
    trainer.train(resume_from_checkpoint=is_resumed)
    assert list_rates(trainer)[7 if is_resumed else 0 :] == pytest.approx(
        [0.05 * (1 - step / 20) for step in range(10, 20)]
    )

    late = create_trainer(tmp_path, cluster)
    late.train()
    torch.testing.assert_close(late.model.state_dict(), read_state_dict(cluster), atol=0, rtol=0)


def test_decisions_by_a_local_metric_are_refused(tmp_path, cluster):
    with pytest.raises(pullpush.ConfigError, match="load_best_model_at_end"):
        create_trainer(tmp_path, cluster, eval_strategy="steps", load_best_model_at_end=True)
    trainer = create_trainer(tmp_path, cluster)
    trainer.add_callback(transformers.EarlyStoppingCallback())
    with pytest.raises(pullpush.ConfigError, match="EarlyStoppingCallback"):
        trainer.train()
