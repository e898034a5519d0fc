"""After an outage that heals, the model that ships is as good on fresh rows as that of a run without it."""

import runpy
from functools import cache

import pytest
import torch

from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of

pytestmark = pytest.mark.xdist_group("outages")

FLEET = "sites=8 cell_size=4 seed=1 method=none train=false turns=whole align.models=24"
TASK = '''
from pathlib import Path

import torch
from torch import nn

FEATURES, CLASSES, CLUSTERS = 16, 16, 12


def build_model():
    model = nn.Sequential(nn.Linear(FEATURES, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, CLASSES))
    if (path := Path(__file__).with_name("pretrained.pt")).exists():
        model.load_state_dict(torch.load(path))
    return model


def site_data(site):
    """Each has two classes of its own, of which all but the first few may be rare."""
    mix = torch.zeros(CLASSES)
    mix[2 * site.index : 2 * site.index + 2] = 1
    return _rows(round(2000 / (RARE if site.index < 2 else 1)), mix, 1 + site.index)


def heldout():
    return _rows(8000, torch.ones(CLASSES), 0)


def _rows(count, mix, seed):
    """The last classes are the hardest."""
    centres = torch.randn(CLASSES, CLUSTERS, FEATURES, generator=torch.Generator().manual_seed(7))
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(mix, count, replacement=True, generator=random)
    noise = torch.randn(count, FEATURES, generator=random) * (0.4 + 0.3 * (labels >= 14))[:, None]
    return centres[labels, torch.randint(CLUSTERS, (count,), generator=random)] + noise, labels
'''


def pretrain(path):
    torch.manual_seed(0)
    task = runpy.run_path(str(path))
    optimizer = torch.optim.Adam((model := task["build_model"]()).parameters(), 0.005)
    for step in range(400):
        features, labels = task["_rows"](256, torch.ones(task["CLASSES"]), 1000 + step)
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
        optimizer.zero_grad()
    torch.save(model.state_dict(), path.with_name("pretrained.pt"))


@pytest.fixture(scope="module")
def figures(tmp_path_factory):
    @cache
    def of(line="", rare=1, is_pretrained=False):
        path = tmp_path_factory.mktemp("outage") / "task.py"
        path.write_text(f"RARE = {rare}\n{TASK}")
        if is_pretrained:
            pretrain(path)
        return run(trial_of(next(grid(f"task={path} {FLEET} {line}"))))

    return of


def away(sites, start, end):
    return f"whole.away={sites / 8} whole.away_from={start} whole.away_until={end}"


@pytest.mark.parametrize("outage", [away(2, 0.12, 0.22), away(4, 0, 0.2), away(5, 0.3, 0.5)])
def test_sites_with_classes_of_their_own_return(figures, outage):
    assert figures(outage)["accuracy"] > figures()["accuracy"] - 2 > 90 and not figures(outage)["retreats"]


def test_the_passes_wait_for_sites_that_are_away_for_most_of_their_time(figures):
    assert figures("whole.away=0.25 whole.away_from=0.1 whole.away_for=0.85")["accuracy"] > figures()["accuracy"] - 2


def test_sites_that_return_after_the_wait_with_a_quarter_of_the_passes_left_cost_under_two_points(figures):
    found = figures(away(2, 0.1, 0.75))
    assert found["accuracy"] > figures()["accuracy"] - 2 and not found["retreats"]


def test_classes_that_were_learned_last_until_their_sites_return_for_the_last_passes(figures):
    found = figures(away(2, 0.5, 0.95))
    assert found["accuracy"] > figures()["accuracy"] - 2 and not found["retreats"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="away until the deadline, they are taken for dead")
def test_sites_that_return_only_for_the_last_passes_cost_under_two_points(figures):
    assert figures(away(2, 0.1, 0.95))["accuracy"] > figures()["accuracy"] - 2


@pytest.mark.parametrize("outage", ["", away(5, 0.3, 0.5)])
def test_a_good_start_is_kept_where_rare_classes_are_drawn_more_often(figures, outage):
    twin, found = (figures(f"metric=balanced_accuracy align.models=12 {each}", 0.1, True) for each in ("", outage))
    assert found["retreats"] == twin["retreats"] > 0
    assert found["whole_balanced_accuracy"] > found["plain_balanced_accuracy"] - 0.5
