"""Readings and targets that are rarely far from the others, whether they are real or faults."""

import pytest
import torch
from torch import nn

from skerry.learning.statistics.panel import Panel, Profile, summed_up
from skerry.tasks.conversion import readings_of
from skerry.tasks.scaling.readings import Readings
from skerry.tasks.targets import FarTargets, Targets
from tests.contracts import QUANTITIES
from tests.learning.test_scales import play, scales, trained, unexplained


def stops(lost=lambda: 300 + 3000 * torch.rand(64, 1), pitch=60.0, share=0.03):
    """In a few rows the second feature marks a stop, and the target is not just noise."""

    def source():
        is_stopped, x = torch.rand(64, 1) < share, 10 + 3 * torch.randn(64, 2)
        return x + is_stopped * torch.tensor([0, pitch]), torch.where(is_stopped, lost(), 2 * torch.randn(64, 1))

    return source


def derated(share=0.02):
    """The second feature is a set point, which is rarely lowered. The target's mean is much the same in those rows."""

    def source():
        is_lowered, x = torch.rand(64) < share, torch.tensor([1500, 3600]) + torch.tensor([500, 3]) * torch.randn(64, 2)
        x[:, 1] = torch.where(is_lowered, 1000 + 2000 * torch.rand(64), x[:, 1])
        return x, x.amin(1, keepdim=True)

    return source


def with_real_targets(*sources, rounds=range(30)):
    """As with any `target_range`."""
    for site in (sites := trained(*sources, rounds=())):
        readings_of(site.model).has_real_targets = True
    play(sites, rounds)
    return sites


def test_rare_far_targets_train_if_they_are_real():
    assert unexplained(with_real_targets(*[stops()] * 4)[0], stops()) < 0.4


def test_a_features_rare_far_readings_train_as_they_are_if_most_sites_have_them():
    assert unexplained(trained(*[derated()] * 4)[0], derated()) < 0.05


@pytest.mark.parametrize("state", [derated, stops])
def test_a_site_with_a_few_more_of_those_readings_is_not_far_from_the_fleet(state):
    sites = with_real_targets(*[state(share=0.02)] * 3, state(share=0.08), rounds=range(12))
    assert all(site.mixer.may_contribute for site in sites)


def test_a_site_with_many_more_spikes_than_the_others_does_not_set_the_scales():
    def spiking(share):
        def source():
            x = 8 + 3 * torch.randn(64, 2)
            return torch.where(torch.rand(64, 2) < share, 6553.5 * torch.rand(64, 2), x), x[:, :1]

        return source

    sites = trained(*[spiking(0.02)] * 3, spiking(0.1), rounds=range(12))
    assert scales(sites[0])[1, 0] < 130


def counter_resets():
    """In a tenth of the stops."""
    return (torch.rand(64, 1) < 0.1) * (-20_000 - 400_000 * torch.rand(64, 1))


SOUND = stops(lambda: torch.zeros(64, 1), 0)
FAULTS = {
    "at one site, in one weather": [stops(pitch=9), *[SOUND] * 3],
    "at half of the sites": [stops(), stops(), SOUND, SOUND],
    "at one site, beside codes at all": [stops(), *[stops(lambda: torch.full((64, 1), -9999))] * 3],
    "at random": [stops(pitch=0)] * 4,
    "one value in each stop": [stops(lambda: torch.full((64, 1), -1000))] * 4,
    "in some stops of all sites": [stops(counter_resets)] * 4,
}


FAULTS["varied, in a few more of one site's rows"] = [stops(pitch=0, share=0.045), *[SOUND] * 3]


def targets(real=None):
    return Targets(lambda: nn.Linear(2, 1), lambda: QUANTITIES, real)


@pytest.mark.parametrize("name", FAULTS)
def test_faulty_targets_stop_a_site_and_a_range_leaves_them_out_whatever_state_they_go_with(name):
    torch.manual_seed(0)
    far, limited = FarTargets(targets()), targets(((-20, 20),))
    for _ in range(30):
        far.see(FAULTS[name][0]())
    assert far.are_many
    sources = [lambda source=source: limited.within(source())[0] for source in FAULTS[name]]
    for site in with_real_targets(*sources, rounds=range(12)):
        assert site.mixer.may_contribute and scales(site)[1, -1] < 4


@pytest.mark.parametrize("share", [0.02, 0.04, 0.05])
def test_spikes_at_every_site_set_none_apart(share):
    torch.manual_seed(0)
    profiles = []
    for site in range(200):
        x = 8 + 3 * torch.randn(1024, 2)
        found = Readings([torch.where(torch.rand(1024, 2) < share, 6553.5 * torch.rand(1024, 2), x)]).columns[-1]
        parts, far = summed_up({"-1": (found.measures, found.measures.roomy)})
        profiles.append(Profile(site, 32, parts, far=far))
    (panel := Panel()).add(profiles)
    assert not any(map(panel.far_column, profiles))


def test_a_wild_cell_is_named_though_it_comes_after_the_scales_are_known():
    site, (x, y) = trained(*[SOUND] * 4, rounds=range(12))[0], SOUND()
    x[3, 1] = 999999
    assert not site.mixer.scales.notes() and readings_of(site.model).see((x, y))
    assert site.mixer.scales.notes()[0].startswith("feature 1 is far from its usual values in some of the rows")
