"""What a site that stops early costs the average."""

import pytest

from experiments.seal.stale_site import headline_of, stopping_at
from skerry.learning.simulate.training import average
from skerry.learning.simulate.trial import Trial, set_up
from skerry.tasks.model import tensors_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site weighs as its rows, however little it trained")
def test_a_site_that_has_hardly_trained_costs_the_average_under_two_points():
    setup = set_up(Trial("flags", sites=4, seed=1, steps=256, budget=10))
    with stopping_at(setup, 0.12) as fleet:
        of_all, sites = average(fleet), fleet.each_site(lambda site: (site.rows, tensors_of(site.model)))
    assert headline_of(setup, [(1, of_all)]) > headline_of(setup, sites[:1] + sites[2:]) - 2
