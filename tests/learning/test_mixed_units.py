"""More sites log a column in another unit than the panel takes for outliers."""

from functools import cache
from unittest.mock import patch

import pytest

from skerry.learning.simulate import trial as trials
from skerry.learning.simulate.fleet import Fleet
from skerry.learning.simulate.training import train
from tests.learning.test_dirty_data import RPM, Case, sound, task_of

SITES, QUARTER = 16, (1, 5, 9, 13)
FEATURE, TARGET = "input 1 of the layer 0", "target 0 of the layer 4"


@cache
def found(column, odd, factor=1000):
    """The sites that are refused, and those that remark on a unit, with their words."""

    def rows(site):
        x, y = sound()
        (y if column == TARGET else x[:, RPM]).mul_(factor if site in odd else 1)
        return x, y

    with patch.object(trials, "load_task", lambda _: task_of(Case(rows), None)):
        setup = trials.set_up(trials.Trial(sites=SITES, steps=64, gossip=60, align=trials.Aligning(on=False)))
    with Fleet(setup) as fleet:
        train(fleet)
        scales = dict(enumerate(fleet.each_site(lambda site: site.mixer.scales)))
    notes = {site: note for site, each in scales.items() for note in each.notes() if "unit" in note}
    return tuple(site for site, each in scales.items() if each.refusal), notes


@pytest.mark.parametrize("column", [FEATURE, TARGET])
def test_the_other_sites_name_a_column_that_a_quarter_log_in_watts(column):
    _, notes = found(column, QUARTER)
    assert set(notes) == set(range(SITES)) - set(QUARTER)
    assert all(note.startswith(f"{column} is over 100 times larger at 4 of 16 sites") for note in notes.values())


@pytest.mark.parametrize("factor", [1000, 0.001])
def test_fewer_such_sites_are_refused_and_the_others_say_nothing(factor):
    assert found(FEATURE, QUARTER[:3], factor) == (QUARTER[:3], {})
