"""A model that has hardly trained is in the average, but counts for little."""

import dataclasses
import math

import pytest

from simulator.stand_ins import StandInLearner, weight_of
from tests.simulator.telling import contributors
from tests.simulator.turns import aligning


@pytest.mark.parametrize(
    ("steps", "ages", "share"),
    [
        pytest.param([0.03, 1, 1, 1, 1], [0.03, 1, 1, 1, 1], 1 / 16, id="it stopped at once"),
        pytest.param([0.25, 1, 1, 1, 1], [0.25, 1, 1, 1, 1], 1 / 4, id="it stopped after a quarter"),
        pytest.param([0.03, 1, 1, 1, 1], [0.3] * 5, 1, id="it is slow, and gossips"),
        pytest.param([1] * 5, [0.2, 1, 1, 1, 1], 1, id="it was cut off, and trained alone"),
        pytest.param([0.03] * 4 + [1], [0.03] * 4 + [0.5], 1, id="all but one stopped"),
    ],
)
def test_a_contribution_is_light_only_if_neither_steps_nor_gossip_kept_it_up(monkeypatch, steps, ages, share):
    async def freeze(self, original=StandInLearner.freeze):
        await original(self)
        return dataclasses.replace(self._trained(round(100 * steps[self._site])), age=ages[self._site])

    monkeypatch.setattr(StandInLearner, "freeze", freeze)
    weights = [math.ceil(share * weight_of(0)), *map(weight_of, range(1, 5))]
    monkeypatch.setattr("simulator.checks.weight_of", weights.__getitem__)  # by which it recomputes the average
    with aligning(5, passes=0) as (fleet, _):
        assert len(contributors(fleet)) == 5
    entries = sorted(fleet.finals[0].manifest.contributors, key=lambda each: each.site)
    assert [each.weight for each in entries] == weights and (entries[0].rows or weights[0]) == weight_of(0)
