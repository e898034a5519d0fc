import itertools

import torch

from skerry.learning.align.judge import Judge, Losses
from skerry.validation.sample import MOST_BATCHES, BatchSample


def sample_of(batches, epochs):
    sample = BatchSample(4 * batches)
    for number in list(range(batches)) * epochs:
        sample.see(batch := torch.full((4,), number), 4)
        batch.fill_(-1)  # as a loop may
    return sample


def numbers(batches):
    return [int(batch[0]) for batch in batches]


def test_a_small_sites_passes_are_shuffled_and_never_see_the_batches_that_judge():
    sample = sample_of(100, epochs=3)
    judging, others = numbers([*sample, *sample.judging()]), numbers(itertools.islice(sample.others(), 160))
    assert len(set(judging)) == 20 and numbers([*sample, *sample.judging()]) == judging
    assert sorted(others) == sorted(2 * [number for number in range(100) if number not in judging])
    assert others[:80] != sorted(others[:80])


def test_a_large_site_is_judged_on_batches_from_all_over_its_rows():
    sample = sample_of(20 * MOST_BATCHES, epochs=1)
    assert sample.others() is None
    assert min(numbers(sample)) < 5 * MOST_BATCHES and max(numbers(sample)) > 15 * MOST_BATCHES


def test_a_sample_can_reject_passes_but_does_not_lift_their_limits():
    judge = Judge()
    assert not judge.keeps(8, Losses(has_withheld=1, withheld=3.0, best=-2.5))
    assert judge.is_blind
    judge.measure(Losses(has_withheld=1, withheld=0.4, best=0.1, has_training=1, training=0.3))
    assert not judge.is_blind
