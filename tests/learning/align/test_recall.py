"""No row that a site has trained on is withheld later, whatever becomes of its place."""

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader, TensorDataset

from skerry.learning.align.recall import Recall
from skerry.learning.align.withheld import withheld_rows
from skerry.storage.records import Record
from skerry.trainer.aligning.loop_rows import split_loader

READINGS = torch.randn(3000, 8, generator=torch.Generator().manual_seed(0))


@pytest.fixture
def record(tmp_path):
    return Record(tmp_path / "rows.json", "a")


@pytest.fixture(params=[lambda rows: rows, lambda rows: ConcatDataset([rows])])
def start(record, request):
    """Takes the numbers of the rows that a site has, and gives those that steer, judge and train."""

    def started(numbers, readings=READINGS, **place):
        numbers, place = np.array(numbers), {"site": 1, "sites": 4} | place
        found = withheld_rows(request.param(TensorDataset(readings[numbers])), seed=0, recall=Recall(record), **place)
        return set(numbers[found.steering]), set(numbers[found.judging]), set(np.delete(numbers, found.untrained))

    return started


@pytest.mark.parametrize("later", [[2999, *range(1000)], range(13, 1000), range(501, 1700), range(999, -1, -1)])
def test_no_row_that_has_trained_is_withheld_once_others_are_put_before_it(start, later):
    steered, _, trained = start(range(1000))
    steering, judging, training = found = start(later)
    assert trained.isdisjoint(steering | judging) and steered.isdisjoint(judging)
    assert len(steering) > 30 and len(judging) > 50 and len(training) > 0.85 * len(later)
    assert start(later) == found


def test_nor_one_that_was_gone_for_a_while(start):
    _, _, trained = start(range(1000))
    start(range(500, 1000))
    assert trained.isdisjoint(start(range(3, 1000))[1])


@pytest.mark.parametrize("readings", [READINGS, 2 * READINGS])
def test_a_new_roster_changes_nothing_even_if_the_rows_are_in_new_units(start, readings):
    assert start(range(1000)) == start(range(1000), readings, site=2)


def test_nor_does_a_smaller_fleet_withhold_rows_that_have_trained(start):
    _, _, trained = start(range(3000), sites=600)
    assert trained.isdisjoint(start(range(3000))[1])


def test_a_damaged_record_changes_nothing(start, record):
    found = start(range(1000))
    record.path.write_text("{")
    assert start(range(1000)) == found and not Recall(record, has_trained=True).is_of_old


def judged_by_loop(site, recall):
    _, withheld = split_loader(DataLoader(range(1000), 8, shuffle=True), site=site, sites=4, seed=0, recall=recall)
    return set(torch.cat(list(withheld.judging())).tolist())


def test_the_loops_of_two_sites_withhold_other_places():
    assert judged_by_loop(1, Recall()) != judged_by_loop(2, Recall())


def test_a_loop_that_has_trained_without_a_record_keeps_the_first_sites_places(record):
    assert judged_by_loop(2, Recall(record, has_trained=True)) == judged_by_loop(0, Recall())
    assert judged_by_loop(2, Recall(record, has_trained=True)) == judged_by_loop(0, Recall())


def test_a_short_log_that_has_trained_without_a_record_gives_up_no_more_rows(record):
    data = TensorDataset(READINGS[:200].unfold(0, 30, 1))
    assert withheld_rows(data, site=1, sites=8, seed=0).judging == list(range(8))
    for _ in range(2):
        assert not withheld_rows(data, site=1, sites=8, seed=0, recall=Recall(record, has_trained=True)).untrained
