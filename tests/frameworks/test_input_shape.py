"""The trainers' callbacks pass `input_shape` on, and then train as the plain loop with the preconditioner does."""

import copy

import lightning
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset
from transformers import Trainer, TrainingArguments

from harness.torch_training import PLAIN_AVERAGE, create_classifier, create_samples, start_cluster, take_step
from pullpush import LightningCallback, TrainerCallback
from pullpush.worker.torch.preconditioner import Preconditioner, get_source_round

pytestmark = pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance")

ROUNDS, LOCAL_STEPS, RATE = 3, 4, 0.1
SAMPLES = create_samples(0, 16)


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = create_classifier()

    def forward(self, inputs, labels=None):
        logits = self.network(inputs)
        return {"logits": logits} | ({} if labels is None else {"loss": nn.functional.cross_entropy(logits, labels)})

    def training_step(self, batch):
        return self(*batch)["loss"]

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), RATE)


def train_with_lightning(model, directory, cluster_file):
    callback = LightningCallback(cluster_file, index=0, input_shape=(8,))
    options = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False, "accelerator": "cpu"}
    trainer = lightning.Trainer(default_root_dir=directory, callbacks=[callback], max_epochs=1, **options)
    trainer.fit(model, DataLoader(TensorDataset(*SAMPLES), 16))


def train_with_transformers(model, directory, cluster_file):
    options = {"optim": "sgd", "learning_rate": RATE, "lr_scheduler_type": "constant", "max_grad_norm": 0}
    options |= {"per_device_train_batch_size": 16, "save_strategy": "no", "report_to": "none", "use_cpu": True}
    samples = [{"inputs": inputs, "labels": label} for inputs, label in zip(*SAMPLES, strict=True)]
    trainer = Trainer(model, TrainingArguments(str(directory), disable_tqdm=True, **options), train_dataset=samples)
    trainer.add_callback(TrainerCallback(trainer, cluster_file, index=0, input_shape=(8,)))
    trainer.train()


@pytest.mark.parametrize("train", [train_with_lightning, train_with_transformers])
def test_trainer_preconditions_each_step_on_the_committed_model(tmp_path, train):
    """Each batch is the whole shard, so the order of the samples does not matter."""
    model = Classifier()
    expected = copy.deepcopy(model.network)
    optimizer = torch.optim.SGD(expected.parameters(), RATE)
    preconditioner = Preconditioner(expected, (8,))
    preconditioner.masks.unmasked_weights = set(preconditioner.bases)
    optimizer.register_step_pre_hook(lambda optimizer, *_: preconditioner.transform_gradients(optimizer, 1.3))
    commits = []
    for round_number in range(1, ROUNDS + 1):
        commits.append({tensor: tensor.detach().clone() for tensor in expected.state_dict(keep_vars=True).values()})
        preconditioner.measure_inputs(values=commits[get_source_round(round_number)])
        for _ in range(LOCAL_STEPS):
            take_step(expected, optimizer, SAMPLES)

    run = {"rounds": ROUNDS, "local_steps": LOCAL_STEPS, "algorithm": PLAIN_AVERAGE}
    with start_cluster(tmp_path / "run", model, **run) as cluster:
        train(model, tmp_path, cluster.config.path)
    torch.testing.assert_close(model.network.state_dict(), expected.state_dict(), rtol=0, atol=1e-4)
