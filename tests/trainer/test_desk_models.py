"""Whole passes at a real site honour what its task or its loop asks for."""

import io
import json

import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.daemon.desk import READING
from skerry.merge.align.whole.parts import unwrapped
from skerry.merge.align.whole.steering import Reading
from skerry.passes.whole import choosing, task_source
from skerry.tasks.model import restore
from skerry.trainer.initial import site_task
from skerry.trainer.jobs import train
from skerry.trainer.scoring import site_info, withholding_of
from tests.trainer import task
from tests.trainer.desks import Course, Office, by_task, write_sites
from tests.trainer.sites import TASK
from tests.trainer.test_desk import accuracy, in_loop

ODD = """
import torch
from torch import nn

class Odd(nn.Module):
    def __init__(self):
        super().__init__()
        self.codes = nn.Embedding(40, 8, sparse=True)
        self.frozen = nn.Linear(8, 24).requires_grad_(False)
        self.norm = nn.BatchNorm1d(24)
        self.low = nn.Linear(24, 24).bfloat16()
        self.last = nn.Linear(24, 5).double()
        self.never = nn.Parameter(torch.tensor([0, 0, 0, 0, -12345.678901], dtype=torch.float64))

    def forward(self, codes):
        hidden = self.norm(self.frozen(self.codes(codes)) + 3)
        return self.last(self.low(hidden.bfloat16()).relu().double()) + self.never

build_model = Odd

def project(model):
    model.last.weight.data.clamp_(min=0)

def site_data(site):
    codes = torch.arange(400) % 30
    return codes, codes % 4

import skerry
CONTRACT = skerry.Contract(skerry.Classes())

def loss(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1])
"""
NOTING = """
import json
import torch
from torch import nn

class Noting(nn.Linear):
    def forward(self, rows):
        if torch.is_grad_enabled():
            with open(PATH, "a") as file:
                print(json.dumps((1000 * rows[:, 0] + 1000).round().tolist()), file=file)
        return super().forward(rows[:, 1:])

def build_model():
    return nn.Sequential(Noting(7, 16), nn.ReLU(), nn.Linear(16, 2))

def site_data(site):
    rows = torch.randn(2000, 8, generator=torch.Generator().manual_seed(0))
    rows[:, 0] = torch.arange(2000) / 1000 - 1
    return rows, (rows[:, 1] > 1.3).long()
"""


def own_loop(bundle, *, adds_up=1, gives_loss=False):
    model, data = task.build_model(), TensorDataset(*task.rows(0, 8000))
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    with skerry.join(bundle, model, optimizer, rows=len(data), loss=task.loss if gives_loss else None) as run:
        for number, batch in enumerate(run.batches(DataLoader(data, 32, shuffle=True)), 1):
            task.loss(model.train(), batch).backward()
            if number % adds_up == 0:
                optimizer.step()
                optimizer.zero_grad()
        run.final_model()


@pytest.mark.parametrize(
    "habits", [{}, {"adds_up": 2}, {"gives_loss": True}], ids=["plain", "adds up", "gives its loss"]
)
@in_loop
async def test_a_loop_of_the_users_own_takes_the_passes(tmp_path, habits):
    async with Office(write_sites(tmp_path, TASK)[0], lambda bundle: own_loop(bundle, **habits)) as office:
        course = await Course.of(40, office)
        assert accuracy(await office.corrected(course.states)) > 0.9
        told = office.desk.told(course.steering)
        assert told.loss < told.average_loss / 4


@pytest.mark.parametrize("device", ["cpu", "cuda"])
@in_loop
async def test_an_odd_model_learns_and_keeps_its_mask_its_frozen_layer_and_its_constraint(tmp_path, device):
    if device == "cuda" and not torch.cuda.is_available():
        pytest.skip("needs a GPU")
    (path := tmp_path / "odd.py").write_text(ODD)
    async with Office(write_sites(tmp_path, path)[0], lambda bundle: train(bundle, device)) as office:
        before = {name: each.clone() for name, each in office.model.state_dict().items()}
        model = await office.corrected((await Course.of(40, office)).states)
        assert model.frozen.weight.equal(before["frozen.weight"]) and model.never[4] == before["never"][4]
        assert model.codes.weight[30:].equal(before["codes.weight"][30:])
        restore(model)
    assert model(torch.arange(30)).argmax(1).equal(torch.arange(30) % 4)
    assert model.last.weight.min() >= 0 > before["last.weight"].min()
    assert float(model.norm.running_mean.mean()) == pytest.approx(3, abs=0.5)


@pytest.mark.parametrize("habit", ["validates", "pickles"])
@in_loop
async def test_a_loops_other_work_neither_fails_nor_shapes_the_statistics(tmp_path, habit):
    def loop(bundle):
        odd = site_task(bundle)
        model, codes = odd.build_model(), torch.arange(400) % 30
        optimizer = torch.optim.SGD(model.parameters())
        with skerry.join(bundle, model, optimizer, rows=len(codes)) as run:
            for batch in run.batches(DataLoader(TensorDataset(codes, codes % 4), 64, shuffle=True)):
                optimizer.zero_grad()
                odd.loss(model, batch).backward()
                optimizer.step()
                if habit == "pickles":
                    torch.save(vars(model), io.BytesIO())  # its class cannot be imported
                if habit == "validates":
                    with torch.no_grad():
                        model.norm.eval()(torch.full((8, 24), -100.0))
            run.final_model()

    (path := tmp_path / "odd.py").write_text(ODD)
    async with Office(write_sites(tmp_path, path)[0], loop) as office:
        restore(model := await office.corrected((await Course.of(10, office)).states))
    assert float(model.norm.running_mean.mean()) == pytest.approx(3, abs=0.5)


@in_loop
async def test_a_batchnorm_that_trains_in_eval_mode_keeps_its_statistics(tmp_path):
    held = "    def train(self, mode=True):\n        return super().train(False)\n\n    def forward"
    (path := tmp_path / "odd.py").write_text(ODD.replace("    def forward", held))
    async with Office(write_sites(tmp_path, path)[0]) as office:
        restore(model := await office.corrected((await Course.of(3, office)).states))
    assert not model.norm.running_mean.any() and model.norm.bias.any()


async def rows_of_passes(tmp_path, within_s, **training):
    """The rows in each of a few gradients, with the site's labels, the rows that it withholds, and its reading."""
    (path := tmp_path / "noting.py").write_text(NOTING + f"PATH = {str(notes := tmp_path / 'notes')!r}")
    bundle, passes = write_sites(tmp_path, path, rows=512, **training)[0], []
    async with Office(bundle, by_task) as office:
        course = Course(len(office.sizes), 8)
        for _ in range(8):
            notes.write_text("")
            await course.visit(office, within_s=within_s)
            passes.append([int(row) for line in notes.read_text().splitlines() for row in json.loads(line)])
        reading = unwrapped(READING, office.desk.reading(), Reading)
    data = site_task(bundle).site_data(site_info(bundle))
    return passes, data.labels, set(withholding_of(bundle).cut(data).untrained.tolist()), reading


@pytest.mark.parametrize("metric", ["accuracy", "balanced_accuracy"])
@in_loop
async def test_a_pass_takes_the_rows_that_it_has_time_for_and_none_that_is_withheld(tmp_path, metric, monkeypatch):
    """The first pass takes rows in turn. Chosen ones count by their weights, here as in the last passes."""
    weights, weighted = [torch.ones(512)], task_source.weighted
    monkeypatch.setattr(choosing, "LEANING", 0.0)
    monkeypatch.setattr(task_source, "weighted", lambda *given: weights.append(given[-1]) or weighted(*given))
    passes, labels, withheld, reading = await rows_of_passes(tmp_path, 100, metric=metric)
    assert {len(rows) for rows in passes} == {512}
    assert withheld and not withheld & {row for rows in passes for row in rows}
    assert float((labels[torch.tensor(passes).flatten()] * torch.cat(weights)).mean()) == pytest.approx(
        0.5 if reading.classes else 0.1, abs=0.05
    )
    assert bool(reading.classes) == (metric == "balanced_accuracy")


@pytest.mark.parametrize("least_rows", [48, 130])
@in_loop
async def test_a_pass_with_no_time_still_takes_enough_rows_to_hide_one(tmp_path, least_rows):
    passes, *_ = await rows_of_passes(tmp_path, 0, least_rows=least_rows)
    assert all(least_rows <= len(set(rows)) < least_rows + 64 for rows in passes)
