"""Which sites stand out by what they say of their rows."""

import pytest
import torch
from torch import nn
from torch.utils.data import IterableDataset

from skerry.daemon.traits import by_traits
from skerry.data.batches import Rows, as_data
from skerry.tasks.loading import SiteInfo, load_task
from skerry.trainer.traits import traits_of


def named(change, sites=20, odd=1, form=Rows):
    """Three features show the class. Then come a temperature, a rating, and a state that few sites ever have."""
    torch.manual_seed(0)
    task, model, traits = load_task("skerry.tasks.tiny"), nn.Linear(6, 3, bias=False), {}
    model.weight.data = 6 * torch.eye(3, 6)
    for site in range(sites):
        labels = torch.multinomial(torch.tensor([0.8, 0.1, 0.1]), 1000, replacement=True)
        features = torch.eye(3, 6)[labels] + 0.3 * torch.randn(1000, 6)
        features[:, 3] = 50 + 3 * torch.randn(()) + 8 * torch.randn(1000)
        features[:, 4], features[:, 5] = site, (torch.rand(1000) < 0.3 * (site % 4 == 1)).float()
        if site < odd:
            change(features, labels)
        info = SiteInfo(site, sites, "", "", 0)
        traits[str(site)] = traits_of(task, model, form(features, labels), info, 48, adjusts=False)
    return {each.site: each.reason for each in reversed([*by_traits(traits)])}


@pytest.mark.parametrize(("sites", "odd"), [(4, 1), (40, 4)])
@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda x, y: x[:, 3].fill_(51), "feature [3] never varies"),
        (lambda x, y: x[:, 3].mul_(3.6), "feature [3] varies 3."),
        (lambda x, y: x[:, 3].neg_(), "feature [3] mirrors"),
        (lambda x, y: x[:, 1].neg_(), "Check its sensors and labels"),
        (lambda x, y: y.copy_(y.roll(1)), "depend on nothing"),
        (lambda x, y: y[:400].random_(3), "Check its sensors and labels"),
        (lambda x, y: y.zero_(), "all of its 1,000 labels are the same"),
    ],
)
def test_each_kind_of_bad_site_is_named_with_its_evidence(change, words, sites, odd):
    found = named(change, sites, odd)
    assert set(found) == set(map(str, range(odd))) and all(words in each for each in found.values()), found


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(lambda x, y: (x.copy_(x[y == 0][:500].repeat(2, 1)), y.zero_()), id="no faults"),
        pytest.param(lambda x, y: None, id="usual"),
        pytest.param(lambda x, y: x[:, 3].sub_(45).mul_(1.8), id="another climate"),
        pytest.param(lambda x, y: x[::200, 3].fill_(1e4), id="a few spikes"),
        pytest.param(lambda x, y: (x[:900, :3].copy_(x[y == 2][:90, :3].repeat(10, 1)), y[:900].fill_(2)), id="faults"),
    ],
)
def test_a_sound_site_is_not_named(change):
    assert not named(change)


def test_a_site_at_a_standstill_is_not_named():
    def stand_still(features, labels):
        features[:, :4] = torch.tensor([1, 0, 0, 50])
        labels.zero_()

    assert not named(stand_still)


def streamed(features, labels):
    class Log(IterableDataset):
        def __len__(self):
            return len(labels)

        def __iter__(self):
            return zip(features, labels, strict=True)

    return as_data(Log(), "site_data()")


@pytest.mark.parametrize(("idle_rows", "suspects"), [(600, set()), (1000, {"0"})])
def test_a_streams_sensor_is_stuck_only_if_it_stays_so(idle_rows, suspects):
    assert set(named(lambda x, y: x[:idle_rows, 3].fill_(51), sites=6, form=streamed)) == suspects


def test_three_sites_name_nobody():
    assert not named(lambda x, y: (x[:, 3].fill_(51), y.zero_()), sites=3)
