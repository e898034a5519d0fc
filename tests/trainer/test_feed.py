import itertools
import random
import weakref
from collections import Counter

import numpy as np
import pytest
import torch
from torch.utils.data import BatchSampler, DataLoader, Dataset

from skerry.errors import BadInput
from skerry.tasks.undo import random_state, seed_random_state, set_random_state
from skerry.trainer.aligning.loop_rows import _Without
from skerry.trainer.feed import Feed, is_plain, rebuilt
from skerry.trainer.tree import flatten, unflatten


class Augmented(Dataset):
    def __len__(self):
        return 10

    def __getitem__(self, index):
        return index + (torch.rand(()).item() + np.random.rand() + random.random()) / 3


def prepared(withholds):
    from accelerate.data_loader import prepare_data_loader

    loader = DataLoader(Augmented(), 3, shuffle=True)
    loader = prepare_data_loader(loader, num_processes=1, process_index=0, use_seedable_sampler=True, data_seed=1)
    others = BatchSampler(_Without(loader.batch_sampler.sampler, {0}, 3), 3, drop_last=False)
    return rebuilt(loader, batch_sampler=others) if withholds else loader


LOADERS = {
    "seeded by the epoch": lambda: prepared(withholds=False),
    "seeded by the epoch, with rows withheld": lambda: prepared(withholds=True),
    "global generator": lambda: DataLoader(Augmented(), 3, shuffle=True),
    "own generator": lambda: DataLoader(Augmented(), 3, shuffle=True, generator=torch.Generator().manual_seed(1)),
    "persistent workers": lambda: DataLoader(Augmented(), 3, shuffle=True, num_workers=1, persistent_workers=True),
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
    with pytest.raises(BadInput, match="more than once"):
        draw(Feed(), iter([torch.zeros(1)]), 2)


class Truncated(torch.utils.data.IterableDataset):
    def __iter__(self):
        yield from torch.arange(6.0)
        raise ValueError("a truncated line")


@pytest.mark.parametrize("stop", range(6))
def test_a_stream_that_fails_late_loses_the_rest_of_its_epoch_also_across_a_restart(stop):
    before = [*itertools.islice((feed := Feed()).batches(DataLoader(Truncated(), 2), 7), stop)]
    (resumed := Feed()).load_state_dict(feed.state_dict())
    after = itertools.islice(resumed.batches(DataLoader(Truncated(), 2), 7), 8 - stop)
    found = [str(each) if isinstance(each, Exception) else each.tolist() for each in [*before, *after]]
    assert found == [[0, 1], [2, 3], [4, 5], "a truncated line"] * 2


def test_a_stream_that_loses_most_of_its_rows_ends_the_loop():
    with pytest.raises(ValueError, match="truncated"):
        list(itertools.islice(Feed().batches(DataLoader(Truncated(), 2), 13), 8))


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


class DataLoaderShard:
    """As Accelerate's: it passes for a DataLoader, and holds one."""

    __class__ = DataLoader

    def __init__(self, dataset, device=None, **options):
        self.base_dataloader, self.device = DataLoader(dataset, **options), device

    def __getattr__(self, name):
        return getattr(self.base_dataloader, name)

    def __iter__(self):
        return (batch.to(self.device) for batch in self.base_dataloader)


def test_rows_can_be_withheld_from_a_prepared_loader_and_still_reach_its_device():
    loader = DataLoaderShard(torch.arange(8), "meta", batch_size=4)
    assert is_plain(loader)
    assert [(batch.device.type, len(batch)) for batch in rebuilt(loader, batch_sampler=[[0, 5]])] == [("meta", 2)]
