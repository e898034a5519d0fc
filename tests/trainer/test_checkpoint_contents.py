"""A checkpoint holds all that the next step depends on, and counts only the batches that are in its weights.

The daemon here is a stand-in that only gives the clock, so that a program can be stopped at any step, many times over.
"""

import random
import time
from collections import defaultdict, deque
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils.data import DataLoader, TensorDataset, default_collate

import skerry
from skerry.daemon.checkpoints import Checkpoints
from skerry.errors import BadInput, RunFailed
from skerry.tasks.undo import seed_random_state
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.tree import flatten, unflatten
from tests.trainer import task
from tests.trainer.lone_site import LoneSite

STEPS = 120
TASK = """
import random, torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(4, 16), nn.ReLU(), nn.Dropout(0.1), nn.Linear(16, 1))

def site_data(site):
    x = torch.randn(200, 4, generator=torch.Generator().manual_seed(0))
    return rows(x, x[:, :1] + x[:, 1:2] ** 2)

def rows(x, y):
    return x, y
"""
TASKS = {
    "plain": "",
    "bfloat16": """
def build_model():
    return nn.Sequential(nn.Linear(4, 16), nn.ReLU(), nn.Linear(16, 1)).bfloat16()
""",
    "raw units and a root": """
def rows(x, y):
    return 50 * x + 1000, 800 * y + 2000

import skerry
CONTRACT = skerry.Contract(skerry.Quantities())

def loss(model, batch):
    return (model(batch[0]) - batch[1]).square().mean().sqrt()

def build_optimizer(parameters):
    return torch.optim.Adam(parameters, 0.01)
""",
    "wild readings": """
def rows(x, y):
    x[:2, 2] = 999999  # more would need stated ranges
    return x, y
""",
    "many wild readings in stated ranges": """
import skerry
plain = build_model

def build_model():
    return skerry.Standardized(plain(), features=[(-4, 4)] * 4)

def rows(x, y):
    x[::40, 2] = 999999
    return x, y
""",
    "shuffled stream": """
class rows(torch.utils.data.IterableDataset):
    def __init__(self, x, y):
        self.rows = list(zip(x, y))

    def __len__(self):
        return len(self.rows)

    def __iter__(self):
        left = list(self.rows)
        while left:
            yield left.pop(random.randrange(len(left)))
""",
    "sparse momentum": """
def build_model():
    return nn.Sequential(nn.EmbeddingBag(30, 8, sparse=True), nn.Linear(8, 1))

def rows(x, y):
    return (x * 4 + 15).long().clamp(0, 29), y

def build_optimizer(parameters):
    return torch.optim.SGD(parameters, 0.01, momentum=0.9)
""",
}


def with_stops(site, program, stops):
    for stop in (*stops, STEPS):
        site.stop_at = stop
        with pytest.raises(Stopped):
            program()
    return site.last().weights


def assert_stops_change_nothing(site, program):
    interrupted = with_stops(site, program, [5, 37, *sorted(random.Random(0).sample(range(45, STEPS - 5), 3))])
    site.wipe()
    np.testing.assert_equal(interrupted, with_stops(site, program, []))


@pytest.fixture
def lone(tmp_path, monkeypatch):
    def make(text=None, **training):
        path = tmp_path / "lone_task.py"
        path.write_text(TASK + text) if text is not None else None
        return LoneSite(tmp_path, monkeypatch, path if text is not None else task.__file__, **training)

    yield make
    torch.set_flush_denormal(False)


@pytest.mark.parametrize("kind", TASKS)
def test_stops_at_any_steps_give_a_task_the_weights_of_an_uninterrupted_run(lone, kind):
    site = lone(TASKS[kind], steps=400)
    assert_stops_change_nothing(site, lambda: jobs.train(site.bundle, "cpu"))


class Notes:
    def __init__(self, **state):
        self.state = state

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state


def loop(site, data, every=1, **extra):
    seed_random_state([0])
    model = task.build_model()
    optimizer = torch.optim.Adam(model.parameters())
    with skerry.join(site.bundle, model, optimizer, extra=extra) as run:
        for number, (features, labels) in enumerate(run.batches(data), 1):
            nn.functional.cross_entropy(model(features), labels).backward()
            if number % every == 0:
                optimizer.step()
                optimizer.zero_grad()
    return run


def loader(rows=300):
    return DataLoader(TensorDataset(*task.rows(0, rows)), 16, shuffle=True)


class Noised(TensorDataset):
    def __getitem__(self, index):
        features, label = super().__getitem__(index)
        return features + (torch.rand(()) + np.random.rand() + random.random()) / 99, label


def noised(**options):
    return DataLoader(Noised(*task.rows(0, 300)), 16, shuffle=True, **options)


def prepared():
    from accelerate.data_loader import prepare_data_loader

    return prepare_data_loader(noised(), num_processes=1, process_index=0, use_seedable_sampler=True, data_seed=1)


LOADERS = {
    "plain": loader,
    "prepared": prepared,
    "own generator": lambda: noised(generator=torch.Generator().manual_seed(1)),
    "persistent workers": lambda: noised(num_workers=1, persistent_workers=True),
}


@pytest.mark.parametrize(
    ("data", "every"), [*((each, 1) for each in LOADERS.values()), (loader, 4)], ids=[*LOADERS, "adds up"]
)
def test_stops_at_any_steps_give_a_loop_the_weights_of_an_uninterrupted_run(lone, data, every):
    site = lone(steps=400)
    assert_stops_change_nothing(site, lambda: loop(site, data(), every))


def test_a_stop_inside_an_update_of_several_batches_counts_none_of_them(lone):
    site = lone(steps=None, updates=2048)
    site.stop_at = 11
    with pytest.raises(Stopped):
        loop(site, loader(8192))  # so each update takes four batches
    assert site.last().label.steps == unflatten(site.last().rest)["feed"]["drawn"] == 8


def test_without_gossip_the_time_that_has_passed_is_no_training(lone):
    site = lone(steps=None, updates=2048)
    site.stop_at, site.progress = 205, lambda drawn: 0.05 if drawn < 50 else 0.9
    with pytest.raises(Stopped):
        loop(site, loader())
    assert site.last().label.progress > 0.89 and site.last().label.training == 10


def test_a_restart_on_fewer_rows_is_as_far_through_its_updates_as_before(lone):
    site = lone(steps=None, updates=8192)
    site.stop_at = 64
    with pytest.raises(Stopped):
        loop(site, loader(65536))
    done = unflatten(site.last().rest)["feed"]["updates"]
    model = task.build_model()
    with skerry.join(site.bundle, model, torch.optim.Adam(model.parameters()), rows=300) as run:
        assert run._trainee.feed.updates == done // 4 > 0


def test_a_program_that_is_run_again_after_the_cutoff_gets_its_extra_back(lone):
    site = lone(steps=400, align=False)
    site.cutoff_at = 20
    loop(site, loader(), notes=Notes(trained=True))
    loop(site, loader(), notes=(notes := Notes(trained=False)))
    assert notes.state == {"trained": True}


def test_a_loop_that_has_trained_and_finds_too_few_rows_fails_rather_than_rest(lone):
    site = lone(steps=400)
    with_stops(site, lambda: loop(site, loader()), [])
    site.stop_at += 1
    with pytest.raises(RunFailed, match="Run this again"):
        loop(site, loader(6))


def test_what_no_checkpoint_can_hold_is_refused_after_the_first_update(lone):
    site, notes = lone(steps=400), Notes()

    def collate(rows):
        if site.statuses[-1].state == "training":
            notes.state["open file"] = time
        return default_collate(rows)

    batches = DataLoader(loader().dataset, 16, collate_fn=collate)
    with pytest.raises(BadInput, match="cannot hold a module"):
        loop(site, batches, notes=notes)
    assert site.statuses[-1].steps == 1
    assert "cannot hold" in site.statuses[-1].problem


def test_a_stop_whose_checkpoint_fails_is_a_failure(lone, monkeypatch):
    site = lone(steps=400)
    site.stop_at = 5
    monkeypatch.setattr(Checkpoints, "write", lambda *_: Path("/dev/full").write_text("!"))
    with pytest.raises(RunFailed, match="No space left"):
        loop(site, loader())


def test_arrays_and_containers_of_any_kind_reach_the_disk_and_come_back(lone):
    site = lone(steps=400)
    with_stops(site, lambda: loop(site, loader()), [])
    names = np.unique(["ok", "worn"])
    state = {
        names[1]: [names, names.astype(object), np.datetime64("2027-01-01"), torch.ones(2, dtype=torch.complex128)],
        "containers": [defaultdict(list, a=[b"1"]), deque([1], 3), {2}],
    }
    site.checkpoints.write(type(last := site.last())(replace(last.label), last.weights, flatten(state)))
    assert repr(unflatten(site.last().rest)) == repr(state)


def test_a_task_whose_data_has_gone_fails_and_keeps_its_steps_for_the_next_trainer(lone, monkeypatch):
    text = """
import os

class rows(torch.utils.data.Dataset):
    def __init__(self, x, y):
        self.rows = list(zip(x, y))

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        return open("/rotated/away") if "GONE" in os.environ else self.rows[index]
"""
    site = lone(text, steps=400, checkpoint_every="0.001s")
    site.stop_at = 300
    site.emit = lambda event, **_: monkeypatch.setenv("GONE", "yes") if event == "checkpoint" else None
    with pytest.raises(FileNotFoundError):
        jobs.train(site.bundle, "cpu")
    assert unflatten(site.last().rest)["feed"]["updates"] == site.last().label.steps > 0


def test_a_file_name_that_is_not_utf_8_stops_no_report(lone, monkeypatch):
    monkeypatch.setattr("skerry.data.agreement.notes", lambda: ["empty files: m\udcf8lle.csv"])
    site = lone(steps=400)
    with_stops(site, lambda: loop(site, loader()), [])
    assert site.statuses[-1].data_notes == ("empty files: m\\udcf8lle.csv",)


def test_a_task_with_too_few_rows_looks_again_and_leaves_once_it_has_enough(lone, monkeypatch):
    text = """
import os

def rows(x, y):
    return (x[:6], y[:6]) if os.environ.pop("NOT_MOUNTED", None) else (x, y)
"""
    site = lone(text, steps=400)
    monkeypatch.setenv("NOT_MOUNTED", "yet")
    jobs.train(site.bundle, "cpu")
    assert (site.statuses[-1].state, site.statuses[-1].problem) == ("stopped", site.bundle.plan.training.too_few_rows)


@pytest.mark.parametrize("optimized", [0, 10])
def test_a_loop_that_moves_the_weights_by_itself_keeps_its_steps(lone, optimized):
    site, model = lone(steps=400), task.build_model()
    site.stop_at, optimizer = 200, torch.optim.SGD(model.parameters())
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=300) as run:
        for number, _ in enumerate(run.batches(loader())):
            optimizer.step() if number < optimized else model[0].bias.data.add_(1e-3)
    assert site.last().label.steps == 200


def test_a_loop_that_never_updates_again_says_so(lone):
    site, model = lone(steps=2000), task.build_model()
    site.stop_at, optimizer = 1100, torch.optim.SGD(model.parameters())
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, loss="task") as run:
        for _ in run.batches(DataLoader(loader().dataset, 64)):
            optimizer.step() if not run.steps else None
    assert site.statuses[-1].steps == 1 and "without a checkpoint" in site.statuses[-1].problem


def unfreezing(site, is_due, *, is_extra=False, spoils_at=None):
    seed_random_state([0])
    model, is_added = task.build_model(), False
    first, tuning = torch.optim.Adam([model[3].bias]), torch.optim.Adam([model[3].weight])
    main, other = (first, tuning) if is_extra else (tuning, first)
    with skerry.join(site.bundle, model, main, rows=300, extra={"other": other}) as run:
        for number, (features, labels) in enumerate(run.batches(loader())):
            if not is_added and is_due(run.steps):
                tuning.add_param_group({"params": model[0].parameters(), "lr": 0.01})
                is_added = True
            model.zero_grad()
            nn.functional.cross_entropy(model(features), labels).backward()
            first.step()
            tuning.step()
            if number == spoils_at:
                model[0].bias.data.fill_(torch.nan)


@pytest.mark.parametrize("is_extra", [False, True])
@pytest.mark.parametrize("is_due", [lambda steps: steps == 20, lambda steps: steps >= 20], ids=["at", "from"])
def test_a_loop_that_adds_a_group_to_its_optimizer_resumes_exactly(lone, is_due, is_extra):
    site = lone(steps=400)
    assert_stops_change_nothing(site, lambda: unfreezing(site, is_due, is_extra=is_extra))


def test_a_rollback_may_pass_the_step_at_which_a_group_was_added(lone):
    site = lone(steps=400)
    for site.stop_at, spoils_at in [(10, None), (40, 15)]:
        with pytest.raises(Stopped):
            unfreezing(site, lambda steps: steps >= 20, spoils_at=spoils_at)
    assert site.statuses[-1].rollbacks == 1 and np.isfinite(site.last().weights["0.bias"]).all()


def test_a_task_whose_loss_stays_nan_on_sound_weights_fails_so_that_it_is_restarted(lone):
    text = """
import skerry
CONTRACT = skerry.Contract(skerry.Quantities())

def loss(model, batch, calls=[]):
    calls.append(1)
    return (model(batch[0]) - batch[1]).square().mean() * (torch.nan if len(calls) > 60 else 1)
"""
    site = lone(text, steps=800)
    site.stop_at = 400
    with pytest.raises(RunFailed, match="NaN or infinite"):
        jobs.train(site.bundle, "cpu")
