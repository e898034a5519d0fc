"""Who is present, and whose cell's turn it is, moves neither the rate nor the decay."""

import math

import msgspec
import pytest
from msgspec.structs import replace

from skerry.formats.whole import PaceSettings, WholeSettings
from skerry.merge.align.whole.steering import Loss, Reading, Steering, steer

LAPS = 50
FLEETS = pytest.mark.parametrize(("cells", "members"), [(2, 4), (6, 4), (2, 32), (10, 32)])


def paces(cells, members, losses_of, is_away=lambda *_: False, rows_of=lambda _: 1000, has_parent=False):
    """`losses_of` gives a site's trained, withheld and average's loss at some progress."""
    settings, visits = WholeSettings(pace=PaceSettings(has_parent=has_parent)), LAPS * cells
    readings, steering, found = {site: Reading(rows_of(site)) for site in range(cells * members)}, Steering(), []
    for visit in range(visits):
        present = [site for site in readings if site % cells == visit % cells and not is_away(site, visit / visits)]
        steering = steer(settings, steering, {site: readings[site] for site in present}, visit / visits, 1 / visits)
        steering = msgspec.msgpack.decode(msgspec.msgpack.encode(steering), type=Steering)
        found.append(steering.pace)
        for site in present:
            trained, withheld, average = (Loss(100 * each, 100) for each in losses_of(site, visit / visits))
            readings[site] = replace(readings[site], trained=trained, withheld=withheld, average=average)
            readings[site] = replace(readings[site], visit=steering.visits)
    return found


def falling(_, progress):
    return (0.01 + math.exp(-40 * progress),) * 2 + (1.0,)


def retreats(found):
    return any(each.retreats for each in found)


@FLEETS
@pytest.mark.parametrize("away", [(0, 0), (0, 0.15), (0.05, 0.2), (0.3, 0.5)])
def test_harder_sites_may_come_and_go(cells, members, away):
    def is_hard(site):
        return site % cells == 0 and site < cells * members / 4

    def losses_of(site, progress):
        return [each + 6 * is_hard(site) for each in falling(site, progress)]

    found = paces(cells, members, losses_of, lambda site, at: is_hard(site) and away[0] <= at < away[1])
    assert found == paces(cells, members, falling)


@FLEETS
def test_what_absent_sites_have_gained_still_outweighs_what_the_others_gave_up_for_it(cells, members):
    def losses_of(site, progress):
        loss = min(0.2, 0.1 + progress)
        return loss, loss, 4.0 if site % 8 == 0 else 0.1

    assert not retreats(paces(cells, members, losses_of, lambda site, at: site % 8 == 0 and 0.1 < at < 0.4))
    assert retreats(paces(cells, members, lambda _, progress: losses_of(1, progress)))


@FLEETS
@pytest.mark.parametrize("has_parent", [False, True])
def test_one_site_whose_withheld_loss_explodes_undoes_nothing(cells, members, has_parent):
    found = paces(cells, members, lambda site, _: (1.0, 1e6 if site == 0 else 1.0, 1.0), has_parent=has_parent)
    assert not retreats(found)


@FLEETS
def test_harm_is_found_while_a_third_of_the_sites_are_away(cells, members):
    def losses_of(_, progress):
        return (0.1 if progress < 0.1 else 0.25,) * 2 + (0.1,)

    assert retreats(paces(cells, members, losses_of, lambda site, at: site % 3 == 0 and at > 0.08))


@FLEETS
def test_harm_that_sites_saw_before_a_retreat_brings_no_second_one_when_they_return(cells, members):
    def losses_of(_, progress):
        return (1.0 if 0.1 <= progress < 0.12 else 0.1,) * 2 + (0.1,)

    found = paces(cells, members, losses_of, lambda site, at: site % 3 == 0 and 0.12 <= at < 0.3)
    assert retreats(found[: len(found) // 4]) and not retreats(found[len(found) // 4 :])


def test_latecomers_whose_withheld_rows_were_always_harder_bring_no_decay():
    def losses_of(site, _):
        return 1.0, 3.0 if site % 3 == 0 else 1.0, 4.0

    found = paces(10, 32, losses_of, lambda site, at: site % 3 == 0 and at < 0.1)
    assert [each.decay for each in found] == pytest.approx([each.decay for each in paces(10, 32, losses_of)])


def test_the_rate_stays_while_the_large_sites_are_away():
    def rows_of(site):
        return 100_000 if site < 4 else 1000

    found = paces(2, 32, falling, lambda site, at: site < 4 and 0.2 < at < 0.5, rows_of)
    assert found == paces(2, 32, falling, rows_of=rows_of)
