"""A fault both trains and judges, whatever the number of turbines, the length of a window or the month."""

import numpy as np
import pytest

from tests.validation.logs import as_file, lines_of, states_of, trained
from tests.validation.test_stored import Site

MONTH = 800  # readings of a turbine


def farm(turbines):
    """Of three months. A line's first reading is its number, and a spell of class 1 comes every 100 readings."""
    times, turbine = np.divmod(np.arange(3 * MONTH * turbines), turbines)
    readings = np.random.default_rng(0).normal(size=(len(times), 24))
    readings[:, 0] = np.arange(len(times))
    return {"x": readings, "label": (times % 100 < 5).astype(int), "time": times, "turbine": turbine}


def strike(log, turbine, first, count):
    log["label"][(log["turbine"] == turbine) & (log["time"] >= first) & (log["time"] < first + count)] = 2


class Months:
    def __init__(self, folder, log, window=None):
        self._folder, self._log, self._window, self._site, self._had_trained = folder, log, window, Site(folder), set()

    def cut(self, first, last, **settings):
        """The lines whose rows judge, and those whose rows train. No reading that ever trained may judge."""
        month = self._log["time"] // MONTH
        data = as_file(lines_of(self._log, (month >= first) & (month <= last)), self._folder, window=self._window)
        cut = self._site.cut(data, **settings)
        assert np.array_equal(cut.untrained, self._site.cut(data, **settings).untrained), "after a restart"
        self._had_trained |= states_of(data, training := trained(data, cut))
        assert self._had_trained.isdisjoint(states_of(data, cut.judging)) and not self._site.parent_has_seen
        self._site.next_run()
        return [np.array([int(data[int(row)][0][..., 0].max()) for row in rows]) for rows in (cut.judging, training)]


def fault_rows(log, lines):
    return [int((log["label"][each] == 2).sum()) for each in lines]


@pytest.mark.parametrize(
    ("turbines", "window", "rows"), [(3, 12, 45), (3, 12, 60), (1, 24, 80), (12, None, 40), (12, 12, 432), (30, 4, 60)]
)
@pytest.mark.parametrize("month", [0, 1])
def test_one_spell_of_a_fault_trains_and_judges(tmp_path, turbines, window, rows, month):
    strike(log := farm(turbines), turbines // 2, month * MONTH + 210, rows)
    months = Months(tmp_path, log, window)
    judging, training = fault_rows(log, [months.cut(0, last) for last in range(month + 1)][-1])
    assert judging >= 2 and training >= 0.6 * rows


@pytest.mark.parametrize("is_pruned", [False, True])
def test_so_does_one_that_strikes_the_turbine_which_was_withheld(tmp_path, is_pruned):
    months = Months(tmp_path, log := farm(12), 4)
    (withheld,) = {*range(12)} - {*log["turbine"][months.cut(0, 0)[1]]}
    strike(log, withheld, MONTH + 210, 200)
    judging, training = fault_rows(log, months.cut(is_pruned, 1))
    assert judging >= 8 and training >= 120
    assert (log["time"][months.cut(is_pruned, 2)[0]] >= 2 * MONTH).sum() > 48, "the next month has judges of its own"


def test_a_spell_that_is_too_short_for_both_trains(tmp_path):
    strike(log := farm(3), 1, 210, 26)
    assert fault_rows(log, Months(tmp_path, log, 24).cut(0, 0)) == [0, 26]


def test_no_turbine_both_trains_and_judges_if_the_fleet_file_says_so(tmp_path):
    strike(log := farm(12), 6, 210, 200)
    judging, training = (log["turbine"][each] for each in Months(tmp_path, log).cut(0, 0, withhold="groups"))
    assert 6 in training and {*judging}.isdisjoint(training)
