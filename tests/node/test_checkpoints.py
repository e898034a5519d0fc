import ml_dtypes
import numpy as np
import pytest

from skerry.node.checkpoints import Checkpoint, Checkpoints, Label


def checkpoint(steps):
    weights = {
        "w": np.full((4, 3), steps, np.float32),
        "half": np.ones(2, ml_dtypes.bfloat16),
        "count": np.array(steps),
    }
    return Checkpoint(Label(steps=steps, weight=7, typical_weight=5.0, behind=False), weights, {"m": np.arange(9.0)})


@pytest.fixture
def events():
    return []


@pytest.fixture
def checkpoints(tmp_path, events):
    store = Checkpoints(tmp_path, lambda event, **_: events.append(event))
    for steps in (1, 2, 3):
        store.write(checkpoint(steps))
    return store


def test_the_newest_comes_back_and_two_are_kept(checkpoints, tmp_path):
    last = checkpoints.last()
    assert last.label == checkpoint(3).label
    np.testing.assert_equal((last.weights, last.rest), (checkpoint(3).weights, checkpoint(3).rest))
    assert last.weights["half"].dtype == ml_dtypes.bfloat16
    assert not checkpoints.last(weights_only=True).rest
    assert len(list(tmp_path.iterdir())) == 2


def test_no_flipped_bit_or_truncation_goes_unnoticed(checkpoints, tmp_path, events):
    newest = max(tmp_path.iterdir())
    whole = newest.read_bytes()
    for place in range(len(whole)):
        for damaged in (whole[:place], whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :]):
            newest.write_bytes(damaged)
            assert checkpoints.last().label.steps == 2
    assert set(events) == {"checkpoint_damaged"}


def test_what_a_crash_left_half_written_is_ignored_and_cleared(checkpoints, tmp_path):
    (tmp_path / ".00000004.safetensors.1234.tmp").write_bytes(b"half")
    assert checkpoints.last().label.steps == 3
    checkpoints.write(checkpoint(4))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["00000003.safetensors", "00000004.safetensors"]
