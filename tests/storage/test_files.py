import os

import pytest

from skerry.storage.files import replacing, write_atomically


def test_a_failed_write_leaves_the_old_file_and_no_draft(tmp_path):
    path = tmp_path / "new" / "folder" / "file"
    write_atomically(path, b"old")
    with pytest.raises(OSError), replacing(path) as draft:
        draft.write_bytes(b"half")
        raise OSError("the disk is full")
    assert [file.read_bytes() for file in path.parent.iterdir()] == [b"old"]


def test_a_private_file_is_private_from_the_start(tmp_path):
    with replacing(tmp_path / "key", mode=0o600) as draft:
        assert draft.stat().st_mode & 0o777 == 0o600
    assert (tmp_path / "key").stat().st_mode & 0o777 == 0o600


def test_only_abandoned_drafts_are_removed(tmp_path):
    abandoned = tmp_path / ".[model].0000.tmp"
    abandoned.touch()
    os.utime(abandoned, (0, 0))
    with replacing(tmp_path / "[model]") as draft:
        draft.write_bytes(b"slower")
        write_atomically(tmp_path / "[model]", b"faster")
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"slower"]
