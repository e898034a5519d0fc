"""The adapters with the real trainers, and a run that only hands out batches."""

import signal
from contextlib import contextmanager
from itertools import cycle, islice
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader

from skerry.errors import BadInput
from skerry.frameworks import lightning, transformers

BATCHES = 23


@pytest.fixture
def run(monkeypatch):
    run = SimpleNamespace(given=[], manifest=None, left_with=None, steps=0, progress=0, least_steps=BATCHES)

    def batches(loader):
        for batch in islice(cycle(loader), BATCHES):
            run.given.append(batch)
            yield batch

    @contextmanager
    def join(bundle, model, optimizer, **options):
        run.options, run.handler = options, signal.getsignal(signal.SIGTERM)
        try:
            yield run
        except BaseException as error:
            run.left_with = error
            raise

    run.batches, run.final_model = batches, lambda: setattr(run, "manifest", "sealed")
    monkeypatch.setattr(lightning, "join", join)
    monkeypatch.setattr(lightning, "opened", lambda _: SimpleNamespace(plan=None))
    return run


def fit(on_step, **options):
    from lightning import LightningModule, Trainer

    class Module(LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.validated = torch.nn.Linear(1, 1), 0

        def training_step(self, batch):
            on_step(batch)
            return self.net(batch).sum()

        def validation_step(self, batch):
            self.validated += 1

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    trainer = Trainer(accelerator="cpu", barebones=True, **options)
    loaders = (DataLoader(torch.arange(rows).float()[:, None], 2) for rows in (10, 2))
    module = Module()
    assert lightning.fit("bundle", trainer, module, *loaders) == "sealed"
    return module


@pytest.mark.parametrize("limit", [{"max_epochs": 1}, {"max_steps": 3}, {"max_epochs": 99, "min_steps": 400}])
def test_lightning_steps_on_each_batch_before_it_takes_the_next_for_as_long_as_the_run_says(run, limit):
    taken = []
    module = fit(lambda _: taken.append(len(run.given)), **limit)
    assert taken == list(range(1, BATCHES + 1)) and module.validated >= BATCHES // 5
    assert callable(run.options["loss"]) and run.handler == signal.SIG_DFL


def test_lightning_adds_up_no_batches_in_the_passes(run):
    run.progress = 1.0
    trainer = fit(lambda _: None, max_epochs=1, accumulate_grad_batches=4).trainer
    assert (trainer.global_step, trainer.accumulate_grad_batches) == (BATCHES, 4)


def test_an_error_in_a_step_reaches_the_run(run):
    with pytest.raises(ZeroDivisionError) as raised:
        fit(lambda _: 1 / 0, max_epochs=1)
    assert run.left_with is raised.value and run.manifest is None


@pytest.mark.parametrize(
    "setting",
    [
        {"gradient_accumulation_steps": 2},
        {"auto_find_batch_size": True},
        {"load_best_model_at_end": True},
        {"train_sampling_strategy": "group_by_length"},
    ],
)
def test_settings_of_the_trainer_that_would_mislead_the_run_are_refused(tmp_path, setting):
    from transformers import TrainingArguments

    with pytest.raises(BadInput, match=f"Set {next(iter(setting))}="):
        transformers.train("bundle", SimpleNamespace(args=TrainingArguments(tmp_path, save_strategy="no", **setting)))
