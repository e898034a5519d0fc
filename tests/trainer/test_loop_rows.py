"""Which rows of a user's loader are withheld."""

import pytest
import torch
from torch.utils.data import DataLoader, SubsetRandomSampler, WeightedRandomSampler

from skerry.trainer.aligning.loop_rows import split_loader
from tests.validation.logs import withholding


def rows_of(batches):
    return {row for batch in batches for row in batch.tolist()}


def split(loader):
    return split_loader(loader, withholding())


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("rows", [32, 33, 100, 1000, 1027])
def test_withheld_rows_never_train_and_batches_keep_their_sizes(rows, drop_last):
    loader = DataLoader(range(rows), 32, shuffle=True, drop_last=drop_last)
    training, parts = split(loader)
    withheld = [*parts, *parts.judging()]
    assert rows_of(parts).isdisjoint(rows_of(parts.judging()))
    copies = torch.cat(list(parts.judging())).unique(return_counts=True)[1]
    assert parts.repeats == pytest.approx(float(copies @ copies / copies.sum()))
    assert len(copies) == pytest.approx(min(0.12 * rows, 64), abs=2)
    trained = set().union(*(rows_of(training) for _ in range(10)))
    assert trained.isdisjoint(rows_of(withheld))
    assert rows - len(trained | rows_of(withheld)) == pytest.approx(0.015 * rows, abs=1)  # the gaps
    assert len(rows_of(parts)) == pytest.approx(0.04 * rows, abs=1)
    assert {len(batch) for batch in [*training, *withheld]} == {len(batch) for batch in loader}
    assert torch.equal(torch.cat(withheld), torch.cat([*parts, *parts.judging()]))


def test_a_loader_that_does_not_shuffle_loses_whole_batches():
    loader = DataLoader(range(4010), 32)
    training, parts = split(loader)
    training, withheld = ([batch.tolist() for batch in part] for part in (training, [*parts, *parts.judging()]))
    assert len(withheld) == 10 and training == sorted(training)
    whole = [batch.tolist() for batch in loader]
    assert all(batch in whole for batch in training + withheld) and len(training) == len(whole) - 11


def test_a_large_one_is_judged_by_some_whole_batches():
    _, parts = split_loader(DataLoader(range(400_000), 32), withholding(sites=600))
    judging = [batch.tolist() for batch in parts.judging()]
    assert 50 < len(judging) <= 64 and all(batch == list(range(batch[0], batch[0] + 32)) for batch in judging)


def test_rows_that_the_sampler_leaves_out_judge_nothing():
    training, parts = split(DataLoader(range(2000), 32, sampler=SubsetRandomSampler(range(1000))))
    withheld = [*parts, *parts.judging()]
    assert len(rows_of(withheld)) == 104 and rows_of(withheld) | rows_of(training) <= set(range(1000))


@pytest.mark.parametrize("loader", [[1, 2], lambda start: [1], DataLoader(range(900), batch_sampler=[range(900)])])
def test_other_loaders_are_left_as_they_are(loader):
    assert split(loader) == (loader, None)


@pytest.mark.parametrize("draws", [2000, 4000, 40_000])
def test_a_weighted_sampler_steers_by_its_own_mix_and_judges_by_each_row_that_it_can_draw(draws):
    torch.manual_seed(0)
    weights = torch.tensor([0.0, 30, *[1] * 8]).repeat(400)
    _, parts = split(DataLoader(range(4000), 8, sampler=WeightedRandomSampler(weights, draws)))
    assert parts.repeats < 1.15 and len(judging := rows_of(parts.judging())) > 70 and all(row % 10 for row in judging)
    assert (torch.cat([*parts]) % 10 == 1).float().mean() > 0.6


@pytest.mark.parametrize("sampler", [SubsetRandomSampler, lambda indexes: indexes])
def test_indexes_in_a_tensor_are_withheld_like_those_in_a_list(sampler):
    def parts_of(indexes):
        torch.manual_seed(0)
        training, parts = split(DataLoader(torch.arange(2000), 32, sampler=sampler(indexes)))
        return [*map(rows_of, (training, parts, parts.judging()))]

    indexes = torch.randperm(2000, generator=torch.Generator().manual_seed(0))[:1800]
    assert all(found := parts_of(indexes)) and found == parts_of(indexes.tolist())


@pytest.mark.parametrize("size", [600, 1000, 4096])
def test_a_loader_in_order_without_a_batch_to_spare_is_judged_by_a_sample(size):
    assert split(loader := DataLoader(range(1000), size)) == (loader, None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gives up only whole batches")
def test_a_loader_in_order_with_few_batches_trains_on_most_of_its_rows():
    assert len(rows_of(split(DataLoader(range(4000), 1000))[0])) > 0.85 * 4000
