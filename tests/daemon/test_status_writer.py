from contextlib import closing
from types import SimpleNamespace

from skerry.daemon.event_log import EventLog, read_events
from skerry.daemon.status_writer import StatusWriter
from skerry.storage.records import Record


def test_a_damaged_score_makes_way_for_a_new_one(tmp_path):
    bundle = SimpleNamespace(state_dir=tmp_path, status_path=tmp_path / "status.json", stamp="february")
    score = tmp_path / "score.json"
    with closing(EventLog(tmp_path / "events.jsonl", "north")) as log:
        writer = StatusWriter(bundle, log, lambda: 0.0)
        score.write_bytes(b'{"accur\0\0')
        writer.look_for_score()
        assert not score.exists()
        Record(score, "january").write({"accuracy": 80})
        writer.look_for_score()
        assert not score.exists()
        Record(score, "february").write({"accuracy": 90})
        writer.look_for_score()
    assert [event["score"] for event in read_events(tmp_path / "events.jsonl")] == [{"accuracy": 90}]
