"""The real trainers at a lone site, whose run is longer or shorter than they were told."""

import math
import signal
from itertools import pairwise

import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.optim import lr_scheduler as lr
from torch.utils.data import DataLoader, DistributedSampler, SubsetRandomSampler, TensorDataset, WeightedRandomSampler

from skerry.errors import BadInput
from skerry.frameworks import epochs, lightning, transformers
from skerry.trainer.pace import Pace
from tests.trainer.lone_site import LoneSite

STEPS = 40
ROWS = torch.linspace(-1, 1, 32).view(16, 2), torch.arange(16) % 2  # four batches
TASK = """
import torch

def build_model():
    return torch.nn.ModuleDict({"net": torch.nn.Linear(2, 2)})

def site_data(site):
    return torch.randn(16, 2), torch.arange(16) % 2
"""


@pytest.fixture
def site(tmp_path, monkeypatch, request):
    (task := tmp_path / "lengths_task.py").write_text(TASK)
    monkeypatch.setattr(epochs.Epochs, "finish", lambda _: None)
    monkeypatch.setattr(Pace, "due_s", lambda *_: 0.0)
    site = LoneSite(
        tmp_path, monkeypatch, task, align=False, least_rows=1, **getattr(request, "param", {"steps": STEPS})
    )
    site.cutoff_at = STEPS
    return site


def fit(site, schedule=None, interval="epoch", sampler=None, length=None, **options):
    from lightning import LightningModule, Trainer

    class Module(LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.rates, self.shares, self.orders = torch.nn.Linear(2, 2), [], [], []

        def training_step(self, batch):
            self.rates.append(self.optimizers().param_groups[0]["lr"])
            self.shares.append(max(self.current_epoch / trainer.max_epochs, self.global_step / trainer.max_steps))
            self.orders.append(batch[0].tolist())
            self.log("loss", loss := cross_entropy(self.net(batch[0]), batch[1]))
            return {"loss": loss}

        def validation_step(self, batch):
            self.log("val_loss", 1.0)

        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), 1.0)
            return [optimizer], [{"scheduler": schedule(optimizer, trainer), "interval": interval}] if schedule else []

    quiet = dict.fromkeys(["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"], False)
    trainer, module, data = Trainer(accelerator="cpu", **quiet, **options), Module(), TensorDataset(*ROWS)
    lightning.fit(
        site.bundle, trainer, module, DataLoader(data, 4, sampler=sampler), DataLoader(data, 16), schedule_length=length
    )
    assert trainer.max_steps == options.get("max_steps", -1)
    return module


def test_a_step_that_reads_its_trainer_gives_its_loss_on_a_second_copy_of_the_module(site):
    module, batch = fit(site, max_epochs=1), [each[:4] for each in ROWS]
    loss = lightning._training_loss(module.trainer, module, twin := type(module)(), batch)
    assert loss == cross_entropy(twin.net(batch[0]), batch[1]) and twin.rates == [1.0]


@pytest.mark.parametrize("length", [4, 400])
@pytest.mark.parametrize("by", ["epoch", "step"])
def test_a_decay_that_reads_lightnings_limit_falls_over_the_run(site, by, length):
    def schedule(optimizer, trainer):
        return lr.LambdaLR(optimizer, lambda at: max(0, 1 - at / getattr(trainer, f"max_{by}s")))

    module = fit(site, schedule, by, **{f"max_{by}s": length})
    assert module.rates == pytest.approx([1 - step * length // STEPS / length for step in range(STEPS)], abs=0.003)
    assert module.shares == pytest.approx([step / STEPS for step in range(STEPS)], abs=0.2)


def test_a_decay_by_lightnings_own_count_of_steps_falls_over_the_run(site):
    def schedule(optimizer, trainer):
        return lr.LambdaLR(optimizer, lambda _: max(0, 1 - trainer.global_step / trainer.estimated_stepping_batches))

    assert fit(site, schedule, "step", max_epochs=1).rates[STEPS // 2] == pytest.approx(0.5)


def test_one_cycle_over_lightnings_own_length_spans_the_runs_steps(site):
    rates = fit(site, lambda o, t: lr.OneCycleLR(o, 1.0, t.estimated_stepping_batches), "step", max_epochs=5).rates
    assert len(rates) == STEPS and rates.index(max(rates)) == 10 and rates[-1] < 1e-3


def test_a_schedule_without_an_end_keeps_its_pace_under_a_generous_limit_and_over_a_restart(site):
    site.stop_at = 16
    with pytest.raises(SystemExit):
        fit(site, lambda o, _: lr.StepLR(o, 1, 0.1), max_epochs=1000)
    site.stop_at = float("inf")
    rates = fit(site, lambda o, _: lr.StepLR(o, 1, 0.1), max_epochs=1000).rates
    assert rates == pytest.approx([0.1 ** (step // 4) for step in range(16, STEPS)], abs=0, rel=1e-6)


def test_it_is_stretched_over_a_run_that_is_longer_than_the_limit(site):
    rates = fit(site, lambda o, _: lr.StepLR(o, 1, 0.5), max_epochs=2).rates
    assert rates == pytest.approx([0.5 ** (2 * step // STEPS) for step in range(STEPS)])


@pytest.mark.parametrize("stop_at", [3, 8, 21, 32, 39])
def test_a_cosine_by_epochs_goes_on_after_a_restart_as_if_there_had_been_none(site, stop_at):
    site.stop_at = stop_at
    with pytest.raises(SystemExit):
        fit(site, lambda o, t: lr.CosineAnnealingLR(o, t.max_epochs), max_epochs=5)
    site.stop_at = float("inf")
    rates = fit(site, lambda o, t: lr.CosineAnnealingLR(o, t.max_epochs), max_epochs=5).rates
    assert rates == pytest.approx([(1 + math.cos(math.pi * (step // 8) / 5)) / 2 for step in range(stop_at, STEPS)])


@pytest.fixture
def paced_by_updates(monkeypatch):
    monkeypatch.setattr(Pace, "progress", lambda _, done, __: done / STEPS)
    monkeypatch.setattr("skerry.trainer.effort.Effort.ends_update", lambda *_: True)


@pytest.mark.usefixtures("paced_by_updates")
@pytest.mark.parametrize("site", [{"steps": None, "updates": STEPS}], indirect=True)
def test_a_function_is_refused_if_lightning_has_no_limit_until_its_length_is_stated(site):
    def schedule(optimizer, _):
        return lr.LambdaLR(optimizer, lambda at: 1 - at / 400)

    with pytest.raises(BadInput, match=f"Add schedule_length={STEPS} to skerry's fit"):
        fit(site, schedule, "step")
    assert fit(site, schedule, "step", length=400).rates == pytest.approx([1 - at / STEPS for at in range(STEPS)])


def test_a_callback_finds_the_loaders_sampler_and_rows(site):
    from lightning.pytorch.callbacks import LambdaCallback

    def look(trainer, _):
        loader = trainer.train_dataloader
        seen.add((loader.sampler, len(loader.dataset), loader.batch_size))

    seen, sampler = set(), SubsetRandomSampler(range(16))
    fit(site, sampler=sampler, max_epochs=2, callbacks=[LambdaCallback(on_train_epoch_start=look)])
    assert seen == {(sampler, 16, 4)}


def test_a_site_weighs_only_the_rows_that_its_sampler_draws(site):
    fit(site, sampler=SubsetRandomSampler(torch.arange(12) % 6), max_epochs=2)
    assert site.last().label.weight == 6


@pytest.mark.parametrize(
    "sampler", [range(6), WeightedRandomSampler([1] * 16, 16), DistributedSampler(range(16), 1, 0)]
)
def test_another_sampler_is_refused_before_lightning_starts(site, sampler):
    with pytest.raises(BadInput, match=r"Give it DataLoader\(dataset, batch_size, shuffle=True\)"):
        fit(site, sampler=sampler, max_epochs=2)
    assert not site.statuses


def test_the_passes_call_the_training_step_with_any_model_and_log_nothing(site, monkeypatch):
    given, join = {}, lightning.join
    monkeypatch.setattr(lightning, "join", lambda *all_, **named: given.update(named) or join(*all_, **named))
    module, other = fit(site, max_epochs=1), torch.nn.Linear(2, 2)
    logged = dict(module.trainer.callback_metrics)
    assert given["loss"](module, ROWS).item() == pytest.approx(cross_entropy(module.net(ROWS[0]), ROWS[1]).item())
    loss = lightning._training_loss(module.trainer, net := module.net, other, ROWS)
    assert loss.item() == pytest.approx(cross_entropy(other(ROWS[0]), ROWS[1]).item())
    assert module.net is net and module.trainer.callback_metrics == logged


def test_the_training_step_gets_the_other_models_parts_under_any_name(site):
    module, other = fit(site, max_epochs=1), torch.nn.Sequential(torch.nn.Linear(2, 2))
    module.whole = torch.nn.Sequential(module.net)
    loss = lightning._training_loss(module.trainer, module.whole, other, ROWS)
    assert loss.item() == pytest.approx(cross_entropy(other(ROWS[0]), ROWS[1]).item())


def test_early_stopping_ends_no_run_and_survives_a_start_without_batches(site):
    from lightning.pytorch.callbacks import EarlyStopping

    for steps in STEPS, 0:
        assert len(fit(site, max_epochs=99, callbacks=[EarlyStopping("val_loss", patience=1)]).rates) == steps


@pytest.mark.parametrize("stop_at", [16, 18])
def test_a_restart_repeats_none_of_the_epochs(site, stop_at):
    torch.manual_seed(1)
    orders = fit(site, max_epochs=2).orders
    assert all(first != second for first, second in pairwise(orders[::4]))
    site.wipe()
    site.stop_at = stop_at
    torch.manual_seed(1)
    with pytest.raises(SystemExit):
        fit(site, max_epochs=2)
    site.stop_at = float("inf")
    assert fit(site, max_epochs=2).orders == orders[stop_at:]


def test_a_callback_that_overwrites_the_weights_is_refused(site):
    from lightning.pytorch.callbacks import StochasticWeightAveraging

    with pytest.raises(BadInput, match="Take StochasticWeightAveraging out"):
        fit(site, max_epochs=3, callbacks=[StochasticWeightAveraging(1e-3)])


@pytest.mark.parametrize("name", ["WeightAveraging", "EMAWeightAveraging"])
def test_so_is_one_that_saves_its_own_average_in_their_place(site, name):
    from lightning.pytorch import callbacks

    with pytest.raises(BadInput, match=f"Take {name} out"):
        fit(site, max_epochs=3, callbacks=[getattr(callbacks, name)()])


def test_so_is_one_that_renames_them(site):
    from lightning.pytorch.callbacks import ModelPruning

    with pytest.raises(BadInput, match="Take ModelPruning out"):
        fit(site, max_epochs=3, callbacks=[ModelPruning("l1_unstructured")])


class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net = torch.nn.Linear(2, 2)

    def forward(self, readings, labels=None):
        return {"logits": self.net(readings)}


def train(site, folder, schedule=None, callbacks=None, **settings):
    from transformers import Trainer, TrainingArguments

    def loss(outputs, labels, num_items_in_batch):
        return cross_entropy(outputs["logits"], labels, reduction="sum") / num_items_in_batch

    settings = {"logging_steps": 1, "save_strategy": "no", "disable_tqdm": True, "use_cpu": True} | settings
    optimizer = torch.optim.SGD((model := Net()).parameters(), 1.0)
    trainer = Trainer(
        model,
        TrainingArguments(folder / "trainer", per_device_train_batch_size=4, **settings),
        train_dataset=(
            rows := [{"readings": readings, "labels": label} for readings, label in zip(*ROWS, strict=True)]
        ),
        eval_dataset=rows,
        callbacks=callbacks,
        compute_loss_func=loss,
        optimizers=(optimizer, schedule and schedule(optimizer)),
    )
    transformers.train(site.bundle, trainer)
    return model, [each["learning_rate"] for each in trainer.state.log_history if "learning_rate" in each]


def test_the_trainers_loss_gets_its_count_of_items_in_the_passes_too(site, tmp_path, monkeypatch):
    given, join = {}, transformers.join
    monkeypatch.setattr(transformers, "join", lambda *all_, **named: given.update(named) or join(*all_, **named))
    model, _ = train(site, tmp_path)
    loss = given["loss"](model, batch := {"readings": ROWS[0], "labels": ROWS[1]})
    assert loss.item() == pytest.approx(cross_entropy(model.net(ROWS[0]), batch["labels"]).item())


def test_a_scheduler_that_the_trainer_was_given_spans_the_runs_steps(site, tmp_path):
    _, rates = train(site, tmp_path, lambda optimizer: lr.OneCycleLR(optimizer, 1.0, 20))
    assert len(rates) == STEPS and rates.index(max(rates)) == 10 and rates[-1] < 1e-3


@pytest.mark.parametrize(("own_steps", "warm_up", "peak"), [(4000, 400, 4), (4000, 0.1, 4), (4000, 8, 8), (12, 11, 11)])
def test_a_warm_up_in_the_trainers_steps_does_not_fill_a_shorter_run(site, tmp_path, own_steps, warm_up, peak):
    _, rates = train(site, tmp_path, max_steps=own_steps, warmup_steps=warm_up)
    assert len(rates) == STEPS and rates.index(max(rates)) == peak and 0 < rates[-1] < 0.04


@pytest.mark.parametrize(("scale", "has_stable"), [(1, True), (1, False), (10, True)])
def test_the_trainers_phases_span_the_run_whatever_its_epochs_are(site, tmp_path, scale, has_stable):
    phases = (
        {"num_decay_steps": 16 * scale} | {"num_stable_steps": 20 * scale} if has_stable else {"num_decay_steps": 16}
    )
    settings = {"lr_scheduler_type": "warmup_stable_decay", "lr_scheduler_kwargs": phases, "warmup_steps": 4 * scale}
    _, rates = train(site, tmp_path, num_train_epochs=1000, **settings)
    assert rates[3] < 1 and set(rates[4:25]) == {1} and 0 < rates[-1] < 0.02


def test_a_warm_up_that_is_a_share_leaves_the_decay_in_the_run(site, tmp_path):
    phases = {"num_stable_steps": 800, "num_decay_steps": 100}
    settings = {"lr_scheduler_type": "warmup_stable_decay", "lr_scheduler_kwargs": phases, "warmup_steps": 0.1}
    _, rates = train(site, tmp_path, max_steps=1000, **settings)
    assert rates[3] < 1 and set(rates[4:37]) == {1} and 0 < rates[-1] < 0.2


def test_the_trainers_shares_of_the_steps_are_of_the_runs(site, tmp_path):
    assert len(train(site, tmp_path, logging_steps=0.25)[1]) == 4


@pytest.mark.parametrize("site", [{"steps": None, "updates": STEPS}], indirect=True)
def test_so_they_are_in_a_run_without_steps(site, tmp_path, monkeypatch):
    monkeypatch.setattr(Pace, "progress", lambda _, done, __: done / STEPS)
    monkeypatch.setattr("skerry.trainer.effort.Effort.ends_update", lambda *_: True)
    train(site, tmp_path, save_strategy="steps", save_steps=0.25, num_train_epochs=1)
    assert {each.name for each in (tmp_path / "trainer").iterdir()} == {f"checkpoint-{n}0" for n in range(1, 5)}


@pytest.mark.usefixtures("paced_by_updates")
@pytest.mark.parametrize("site", [{"steps": None, "updates": STEPS}], indirect=True)
@pytest.mark.parametrize(
    ("schedule", "rate"),
    [
        (lambda o: lr.LambdaLR(o, lambda at: 1 - at / 400), lambda at: 1 - at / STEPS),
        (lambda o: lr.ExponentialLR(o, 0.9), lambda at: 0.9**at),
    ],
)
def test_the_trainers_limit_is_the_length_of_a_schedule_that_may_have_an_end(site, tmp_path, schedule, rate):
    assert train(site, tmp_path, schedule, max_steps=400)[1] == pytest.approx([*map(rate, range(STEPS))])


@pytest.mark.parametrize("by", ["the Trainer", "a callback, in mid-run"])
def test_sigterm_stops_the_site_whoever_else_handles_it(site, tmp_path, monkeypatch, by):
    from transformers import TrainerCallback, trainer_jit_checkpoint

    class Signalling(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 2 and by != "the Trainer":
                signal.signal(signal.SIGTERM, lambda *_: heard.append(True))
            if state.global_step == 5:
                signal.raise_signal(signal.SIGTERM)

    heard, before = [], signal.getsignal(signal.SIGTERM)
    monkeypatch.setattr(trainer_jit_checkpoint.CheckpointManager, "_sigterm_handler", lambda *_: heard.append(True))
    monkeypatch.setattr(site, "interrupt", lambda: setattr(site, "stop_at", 5), raising=False)
    try:
        with pytest.raises(SystemExit):
            train(site, tmp_path, callbacks=[Signalling()], enable_jit_checkpoint=by == "the Trainer")
    finally:
        signal.signal(signal.SIGTERM, before)
    assert site.last().label.steps == 5 and heard == [True]


def test_no_callback_ends_the_trainers_run(site, tmp_path):
    from transformers import EarlyStoppingCallback

    settings = {"eval_strategy": "steps", "eval_steps": 4, "metric_for_best_model": "loss"}
    callbacks = [EarlyStoppingCallback(1, early_stopping_threshold=9)]
    train(site, tmp_path, callbacks=callbacks, **settings)
    assert site.last().label.steps == STEPS
