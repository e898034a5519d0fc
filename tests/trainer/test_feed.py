import itertools
import random
import weakref
from collections import Counter

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, Dataset

from skerry.errors import BadInput
from skerry.tasks.undo import random_state, seed_random_state, set_random_state
from skerry.trainer.feed import Feed
from skerry.trainer.tree import flatten, unflatten


class Augmented(Dataset):
    def __len__(self):
        return 10

    def __getitem__(self, index):
        return index + (torch.rand(()).item() + np.random.rand() + random.random()) / 3


LOADERS = {
    "global generator": lambda: DataLoader(Augmented(), 3, shuffle=True),
    "list": lambda: list(torch.arange(4.0)),
    "function": lambda: lambda start: map(torch.tensor, itertools.count(start)),
}


def draw(feed, loader, count):
    """With a draw on the random state between batches, as dropout makes."""
    return [(batch.tolist(), torch.rand(()).item()) for batch in itertools.islice(feed.batches(loader), count)]


@pytest.mark.parametrize("kind", LOADERS)
@pytest.mark.parametrize("stop", [1, 4, 6])
def test_a_resumed_feed_goes_on_where_it_stopped(kind, stop):
    seed_random_state([0])
    expected = draw(Feed(), LOADERS[kind](), 14)
    seed_random_state([0])
    before = draw(feed := Feed(), LOADERS[kind](), stop)
    saved = unflatten(flatten([feed.state_dict(), random_state()]))

    seed_random_state([1])
    (feed := Feed()).load_state_dict(saved[0])
    set_random_state(saved[1])
    assert before + draw(feed, LOADERS[kind](), 14 - stop) == expected


def test_a_loader_that_runs_dry_is_refused():
    with pytest.raises(BadInput, match="lost all of its rows"):
        draw(Feed(), iter([torch.zeros(1)]), 2)


def test_state_keeps_its_types_and_is_a_copy():
    tensor = torch.ones(2, 3, dtype=torch.bfloat16).T
    plain = {0: (1, [2**100, None]), "best": float("inf"), "milestones": Counter([3, 3]), "rate": np.float32(0.5)}
    arrays = flatten([plain, tensor])
    tensor.zero_()
    again, copy = unflatten(arrays)
    assert repr(again) == repr(plain)
    assert torch.equal(copy, torch.ones(3, 2, dtype=torch.bfloat16))


def test_state_that_would_need_a_pickle_is_refused():
    with pytest.raises(BadInput, match="cannot hold a function"):
        flatten({"schedule": lambda: 0})


def test_a_copy_is_freed_without_waiting_for_the_collector():
    copy = weakref.ref(flatten([np.zeros(3)])["0"])
    assert copy() is None
