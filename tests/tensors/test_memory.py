"""How many copies of a model each stage of the merge takes, beyond those that it is given."""

import tracemalloc

import numpy as np
import pytest

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole.blocks import cut
from skerry.tensors import correction
from skerry.tensors.codec import Codec

LAYOUT = Layout((TensorSpec("weight", (2048, 2048), "float32"),))
CODEC = Codec(LAYOUT, 3, 128)


@pytest.fixture(scope="module")
def states():
    before, change = np.random.default_rng(0).standard_normal((2, 2048, 2048), np.float32)
    return {"weight": before + change / 100}, {"weight": before}


def copies_for(work, *arguments):
    tracemalloc.start()
    try:
        work(*arguments)
        return tracemalloc.get_traced_memory()[1] / LAYOUT.model_bytes
    finally:
        tracemalloc.stop()


def test_a_contribution_is_made_and_checked_in_one_copy(states):
    assert copies_for(CODEC.encode, *states, 1, 1, 0) < 2.25


def test_the_average_is_assembled_in_its_own_memory(states):
    assert copies_for(CODEC.assemble, CODEC.encode(*states, 1, 1, 0), 1, states[1]) < 1.25


def test_a_correction_takes_no_copy(states):
    assert copies_for(correction.encode, *states, LAYOUT, 3) < 0.5


def test_blocks_take_only_their_base(states):
    assert copies_for(cut, states[0], WholeSettings()) < 1.25
