"""Only a site that has really missed visits is excused for what the model has lost on its rows."""

from unittest import mock

import pytest
from torch import nn

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole.steering import Loss, Steering, steer
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica

SITES, VISITS, SETTINGS = 8, 100, WholeSettings()


def started():
    source = mock.Mock(classes={}, unrecorded=(), begin_pass=lambda *_: 0, fit=lambda _: None)
    source.shift.take_leaning.return_value = None
    return Member(Replica(nn.Linear(2, 2), WholeSettings()), source, SETTINGS.coding, 1000, 48, cells=2), source


@pytest.mark.parametrize(("missed", "retreats"), [(0, 1), (20, 0)])
def test_harm_that_sites_find_after_a_restart_counts_unless_they_were_away(missed, retreats):
    members, steering = [started() for _ in range(SITES)], Steering()
    for visit in range(36):
        if visit == 30:
            members[:4] = [started() for _ in range(4)]
        present = [site for site in range(visit % 2, SITES, 2) if site >= 4 or not 30 - missed <= visit < 30]
        readings = {site: members[site][0].reading() for site in present}
        steering = steer(SETTINGS, steering, readings, visit / VISITS, 1 / VISITS)
        for site in present:
            member, source = members[site]
            losses = 900 if visit >= 30 and site < 4 else 100, 100  # of the view, and of the average
            source.steering_loss.side_effect = [Loss(each, 100) for each in losses]
            member.send(steering, 48)
            member.score_view(has_time=lambda: False)
            member.score_average()
    assert steering.attempt.number == retreats
