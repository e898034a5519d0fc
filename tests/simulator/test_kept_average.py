"""What a fleet says when it seals no correction."""

import pytest

from skerry.verify.use import notes
from skerry.verify.wording import NO_GAIN
from tests.simulator.telling import contributors, status
from tests.simulator.turns import aligning


@pytest.mark.parametrize("loss", [0.7, 1.1])
def test_a_fleet_that_makes_all_passes_and_keeps_its_average_says_why(loss):
    with aligning(4, passes=16) as (fleet, _):
        fleet.loss = lambda passes: loss
        contributors(fleet)
        assert any(NO_GAIN in note for note in notes(fleet.finals[0].manifest)) == (loss > 1)
        assert not any(NO_GAIN in note for note in notes(fleet.averages[0].manifest))
        assert status(fleet, 0).no_gain == (loss > 1)
