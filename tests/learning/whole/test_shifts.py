from collections import Counter

import pytest

from skerry.learning.simulate.trial import Shifts
from skerry.learning.simulate.whole.shifts import Rota
from skerry.whole.losses import Loss


def taken(settings, cells, forgetting=1.1, laps=40, learning=0.0):
    rota, visits, turns = Rota(settings, cells), laps * cells, []
    for visit in range(visits):
        turns.append(turn := rota.next_turn(visit / visits, visits - visit))
        rota.note(turn, {turn.cell: Loss(100 * (forgetting if turn.joins else 1) * (1 - learning) ** visit, 100)})
    return [each.cell for each in turns], rota


@pytest.mark.parametrize("cells", [8, 18, 20, 61])
def test_shifts_shorten_the_laps_end_wide_and_give_every_cell_the_same_visits(cells):
    order, rota = taken(Shifts(width=4), cells)
    assert Counter(order) == dict.fromkeys(range(cells), 40) and rota.rounds == 4
    assert len(set(order[:24])) <= 5 and order[-8 * cells :] == [*range(cells)] * 8


def test_a_fleet_that_forgets_its_resting_cells_goes_wide_after_one_round():
    order, rota = taken(Shifts(width=4), 20, forgetting=2.0)
    assert rota.forgetting == pytest.approx(2.0) and order[160:] == [*range(20)] * 32


def test_a_loss_that_falls_quickly_for_all_is_no_forgetting():
    assert taken(Shifts(width=4), 20, learning=0.02)[1].rounds == 4


@pytest.mark.parametrize(("width", "cells"), [(0, 20), (4, 7)])
def test_without_shifts_or_with_few_cells_all_rotate(width, cells):
    assert taken(Shifts(width=width), cells)[0] == [*range(cells)] * 40
