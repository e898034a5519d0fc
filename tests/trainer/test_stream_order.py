"""A stream's batches are shuffled, each comes once in a pass, and a restart finds its place."""

import itertools
import weakref

import pytest
import torch

from skerry.data.batches import as_data
from skerry.data.usable import begins_anew
from skerry.trainer import stream_order


def numbered(start):
    return map(torch.tensor, itertools.count(start))


def taken(start, source=numbered):
    return list(map(int, itertools.islice(stream_order.mixed(source, 50, [0], 0, start), 100 - start)))


@pytest.mark.parametrize("room", [5, 25, 1000])
def test_each_batch_comes_once_and_a_restart_goes_on_alike(monkeypatch, room):
    monkeypatch.setattr(stream_order, "MOST_BYTES", room * (8 + stream_order.UPKEEP_BYTES))
    whole, held = taken(0), 50 if room * stream_order.MOST_READS >= 50 else room
    assert sorted(whole) == list(range(100)) and sorted(whole[:held]) == list(range(held)) != whole[:held]
    assert all(taken(start) == whole[start:] for start in (1, 49, 50, 77))


def test_a_slow_stream_is_not_waited_for(monkeypatch):
    monkeypatch.setattr(stream_order, "monotonic", (clock := itertools.count()).__next__)
    assert taken(0) == list(range(100)) and next(clock) < 5


def test_a_stream_that_fails_gives_what_came_before():
    def failing(start):
        yield from itertools.islice(numbered(start), 7)
        raise OSError

    batches = stream_order.mixed(failing, 50, [0], 0, 0)
    assert list(itertools.islice(batches, 7)) == list(range(7))
    with pytest.raises(OSError):
        next(batches)


TOO_MANY_READS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only what is held at once is shuffled")


@pytest.mark.parametrize("room", [10, pytest.param(5, marks=TOO_MANY_READS)])
def test_a_stream_that_does_not_fit_is_shuffled_as_a_whole(monkeypatch, room):
    monkeypatch.setattr(stream_order, "MOST_BYTES", room * (8 + stream_order.UPKEEP_BYTES))
    assert max(taken(0)[:10]) > 25


def test_no_more_is_held_than_fits_although_the_first_batch_is_small(monkeypatch):
    def growing(start):
        for number in itertools.count(start):
            alive.add(batch := torch.full([1 + 1000 * (number % 50 > 0)], number))
            sizes.append(sum(each.nbytes for each in alive))
            yield batch

    monkeypatch.setattr(stream_order, "MOST_BYTES", 120_000)
    alive, sizes = weakref.WeakSet(), []
    order = [int(each[0]) for each in itertools.islice(stream_order.mixed(growing, 50, [0], 0, 0), 100)]
    assert order == taken(0) and max(sizes) < 120_000


def test_a_stream_that_is_too_slow_for_that_is_shuffled_in_parts(monkeypatch):
    monkeypatch.setattr(stream_order, "MOST_BYTES", 10 * (8 + stream_order.UPKEEP_BYTES))
    monkeypatch.setattr(stream_order, "monotonic", itertools.count(0, 0.25).__next__)
    assert sorted(whole := taken(0)) == list(range(100)) and sorted(whole[:10]) == list(range(10)) != whole[:10]


def test_a_gap_in_its_first_row_does_not_hide_that_a_stream_begins_alike():
    class Log(torch.utils.data.IterableDataset):
        def __len__(self):
            return 4

        def __iter__(self):
            return zip(torch.tensor([torch.nan, 1, 2, 3]), torch.zeros(4), strict=True)

    assert begins_anew(as_data(Log(), "the log", takes_gaps=lambda _: True))
