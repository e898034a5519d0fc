import errno
import itertools
import os
import shutil

import ml_dtypes
import msgspec
import numpy as np
import pytest
import safetensors
from msgspec.structs import replace
from safetensors import SafetensorError

from skerry.daemon import checkpoints as module
from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.errors import BadInput
from skerry.formats.manifest import FULL_TRAINING, Record, is_outtrained
from skerry.storage import patience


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


def leave_room_for(count, folder, monkeypatch, write=module.write_tensors):
    def save_if_there_is_room(*arguments):
        if len(list(folder.glob("*.safetensors"))) >= count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write(*arguments)

    monkeypatch.setattr(module, "write_tensors", save_if_there_is_room)


def test_a_disk_with_room_for_only_two_still_takes_new_ones(checkpoints, tmp_path, monkeypatch):
    leave_room_for(2, tmp_path, monkeypatch)
    for steps in (4, 5):
        checkpoints.write(checkpoint(steps))
        assert checkpoints.last().label.steps == steps


@pytest.mark.parametrize("is_newest_damaged", [False, True])
def test_a_full_disk_never_costs_the_last_sound_one(checkpoints, tmp_path, monkeypatch, is_newest_damaged):
    if is_newest_damaged:
        max(tmp_path.iterdir()).write_bytes(b"rot")
    leave_room_for(0, tmp_path, monkeypatch)
    for _ in range(2):
        with pytest.raises(OSError, match="No space"):
            checkpoints.write(checkpoint(4))
    assert checkpoints.last().label.steps == (2 if is_newest_damaged else 3)


def test_a_file_that_cannot_be_read_to_its_end_counts_as_damaged(checkpoints, tmp_path, monkeypatch):
    """Cutting it short once it is open stands in for a bad sector. Either is a SIGBUS if the file is mapped."""
    small = checkpoint(4)
    checkpoints.write(Checkpoint(small.label, {"w": np.ones(100_000)}, small.rest))
    newest, safe_open = max(tmp_path.iterdir()), safetensors.safe_open

    def open_and_cut(path, *arguments, **options):
        file = safe_open(path, *arguments, **options)
        os.truncate(newest, 1000)
        return file

    monkeypatch.setattr(safetensors, "safe_open", open_and_cut)
    assert checkpoints.last().label.steps == 3


@pytest.mark.parametrize("stamp", ["", "january north", "february south"])
def test_another_runs_or_sites_checkpoints_are_passed_over_and_kept(tmp_path, stamp):
    own, backup = Checkpoints(tmp_path / "own", stamp="february north"), Checkpoints(tmp_path / "backup", stamp=stamp)
    own.write(checkpoint(1))
    for steps in (101, 102, 103):
        backup.write(checkpoint(steps))
    shutil.copytree(tmp_path / "backup", tmp_path / "own", dirs_exist_ok=True)
    own.write(checkpoint(2))
    assert len(list((tmp_path / "own").iterdir())) == 4
    (tmp_path / "own/00000004.safetensors").unlink()
    shutil.copytree(tmp_path / "backup", tmp_path / "own", dirs_exist_ok=True)
    assert own.last().label.steps == 1


READ_ERRORS = (
    OSError("Input/output error (os error 5)"),
    FileNotFoundError("No such file or directory"),  # for EMFILE or EACCES too
    SafetensorError("Could not read tensor w from file: Input/output error (os error 5)"),
)


def fail_reads(monkeypatch, error, times, safe_open=safetensors.safe_open):
    def failing(*arguments, **options):
        if next(calls) < times:
            raise error
        return safe_open(*arguments, **options)

    calls = itertools.count()
    monkeypatch.setattr(safetensors, "safe_open", failing)


@pytest.mark.parametrize("error", READ_ERRORS)
def test_a_read_error_is_not_damage(checkpoints, monkeypatch, events, error):
    fail_reads(monkeypatch, error, times=3)
    with pytest.raises(OSError):
        checkpoints.last()
    assert checkpoints.last_patiently().label.steps == 3
    assert events == ["disk_error"]


def test_what_could_never_be_read_costs_no_more_than_damage_and_is_never_deleted(checkpoints, tmp_path, monkeypatch):
    unread = {path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr(patience, "READ_PATIENCE_S", 0)
    fail_reads(monkeypatch, READ_ERRORS[0], times=2)
    assert checkpoints.last_patiently() is None
    for steps in (1, 2, 3, 4):
        checkpoints.write(checkpoint(10 * steps))
    assert checkpoints.last().label.steps == 40
    assert unread < {path.read_bytes() for path in tmp_path.iterdir()}


def test_a_newer_format_is_refused(checkpoints):
    newer = checkpoint(4)
    checkpoints.write(Checkpoint(replace(newer.label, version=99), newer.weights, newer.rest))
    with pytest.raises(BadInput, match="newer skerry"):
        checkpoints.last()


@pytest.mark.parametrize(("recorded", "training"), [({"age": 0.06, "progress": 0.5}, 6), ({"progress": 0.5}, 50)])
def test_a_checkpoint_of_an_earlier_release_does_not_count_as_fully_trained(tmp_path, recorded, training):
    label = {"steps": 128, "weight": 7, "typical_weight": 5.0, "behind": False, "version": 1, **recorded}
    Checkpoints(tmp_path).write(Checkpoint(label, checkpoint(1).weights, {}))
    assert Checkpoints(tmp_path).last().label.training == training


def test_a_contribution_of_an_earlier_release_neither_outranks_another_nor_gives_way():
    unknown = msgspec.msgpack.decode(msgspec.msgpack.encode([0, 3, b"digest", 100, 128]), type=Record).training
    assert not is_outtrained(0, unknown) and not is_outtrained(unknown, FULL_TRAINING)
