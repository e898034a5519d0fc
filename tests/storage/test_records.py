import pytest

from skerry.storage.records import Record


def test_no_flipped_bit_changes_what_a_record_says(tmp_path):
    record = Record(tmp_path / "generations.json", "run")
    record.write({"s1": 2})
    sound = record.path.read_bytes()
    assert record.read() == {"s1": 2}
    for bit in range(8 * len(sound)):
        record.path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert record.read() is None


def test_a_record_of_another_run_is_absent_and_only_an_old_run_reads_one_without_a_checksum(tmp_path):
    path = tmp_path / "score.json"
    Record(path, "january").write({"loss": 0.1})
    assert Record(path, "february").read() is Record(path, "").read() is None
    path.write_text('{"loss": 0.1}')
    assert (Record(path, "").read(), Record(path, "february").read()) == ({"loss": 0.1}, None)


def test_a_read_error_is_raised(tmp_path):
    with pytest.raises(OSError):
        Record(tmp_path, "run").read()
