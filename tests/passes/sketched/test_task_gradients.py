import msgspec
import pytest
import torch

from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Trial
from skerry.tasks.data_check import mix_note
from skerry.tasks.loading import SiteInfo, load_task

TASK = """
import torch

def rows(count, seed, mix, site):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(mix, count, True, generator=random)
    signal = torch.eye(4)[labels] + 0.7 * torch.randn(count, 4, generator=random)
    return torch.cat([signal, torch.eye(4)[[site] * count]], 1), labels  # the features give the site away

def usual(site):
    return 1 + 30 * torch.eye(4)[site] + 10 * torch.eye(4)[0]

def build_model():
    return torch.nn.Linear(8, 4)

def site_data(site):
    return rows(2000, site.index, usual(site.index), site.index)

def site_heldout(site):
    features, labels = rows(400, 10 + site.index, {mix}, site.index)
    return features * {scramble}, labels

def heldout():
    parts = [rows(1000, 20 + site, torch.ones(4), site) for site in range(4)]
    return torch.cat([part[0] for part in parts]), torch.cat([part[1] for part in parts])
"""


def figures(path, mix, scramble=1, asks=False, **settings):
    path.write_text(TASK.format(mix=mix, scramble=scramble) + "ANY_CLASS_ANYWHERE = True" * asks)
    align = {"models": 2000, "most_passes": 60, "settings": {"fleet_rows": 1024}}
    torch.set_num_threads(1)
    found = run(msgspec.convert({"task": str(path), "sites": 4, "steps": 50, "align": align, **settings}, Trial))
    return found["accuracy"], found["passes"], found.get("loss_after")


def test_held_out_rows_do_not_decide_whether_a_sites_own_mix_is_taken_out(tmp_path):
    plain, adjusted = (figures(tmp_path / f"any_{asks}.py", "torch.ones(4)", asks=asks) for asks in (False, True))
    assert figures(tmp_path / "usual.py", "usual(site.index)")[1:] == plain[1:]  # they do judge the seal
    assert figures(tmp_path / "asks.py", "usual(site.index)", asks=True)[1:] == adjusted[1:]
    assert figures(tmp_path / "scrambled.py", "torch.ones(4)", scramble=-3, asks=True) == adjusted
    assert adjusted[0] > plain[0] + 10


@pytest.mark.parametrize(("mix", "asks"), [("torch.ones(4)", 0), ("torch.ones(4)", 1), ("usual(site.index)", 0)])
def test_more_even_held_out_rows_bring_a_hint(tmp_path, mix, asks):
    (path := tmp_path / "task.py").write_text(TASK.format(mix=mix, scramble=1) + "ANY_CLASS_ANYWHERE = True" * asks)
    task, site = load_task(path), SiteInfo(0, 4, "north", None, 0)
    assert bool(mix_note(task, site, task.site_data(site))) == ("ones" in mix and not asks)


RAW_UNITS = """
import torch

def rows(count, seed):
    readings = torch.randn(count, 6, generator=torch.Generator().manual_seed(seed))
    return 1500 + 200 * readings, 3000 + 500 * readings[:, :3].tanh().sum(1, keepdim=True)

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(6, 32), torch.nn.ReLU(), torch.nn.Linear(32, 1))

def site_data(site):
    return rows(2000, 1 + site.index)

def heldout():
    return rows(2000, 0)
"""


def test_passes_use_the_fleets_scales_for_raw_units(tmp_path):
    (path := tmp_path / "raw.py").write_text(RAW_UNITS)
    align = {"models": 200, "most_passes": 40, "settings": {"fleet_rows": 1024}}
    found = run(msgspec.convert({"task": str(path), "sites": 3, "steps": 200, "gossip": 50, "align": align}, Trial))
    assert found["loss_before"] < 2 * found["plain_rmse"] ** 2
    assert found["r2"] > found["plain_r2"] > 80


PENALTY = """
import skerry
CONTRACT = skerry.Contract(skerry.Quantities())

def loss(model, batch):
    assert model.training
    features = batch[0].clone().requires_grad_()
    error = (model(features) - batch[1]).square().mean()
    return error + torch.autograd.grad(error, features, create_graph=True)[0].square().mean()
"""


def test_a_loss_that_needs_gradients_and_training_mode_is_judged_too(tmp_path):
    (path := tmp_path / "penalty.py").write_text(RAW_UNITS + PENALTY)
    align = {"models": 200, "most_passes": 20, "settings": {"fleet_rows": 256}}
    found = run(msgspec.convert({"task": str(path), "sites": 2, "steps": 50, "align": align}, Trial))
    assert 0 < found["loss_after"] <= found["loss_before"]
