import json
import resource
import subprocess
import sys
from contextlib import closing

from skerry.daemon.event_log import EventLog, read_events


def test_a_torn_last_line_is_skipped_by_readers_and_dropped_by_the_next_life(tmp_path):
    path = tmp_path / "events.jsonl"
    with closing(EventLog(path, 'north "1"')) as log:
        log.emit("started", steps=3)
    with path.open("ab") as file:
        file.write(b'{"time":17,"eve\0\0')
    assert [event["event"] for event in read_events(path)] == ["started"]

    with closing(EventLog(path, 'north "1"')) as log:
        log.emit("resumed", loss=float("nan"))
    first, second = map(json.loads, path.read_text().splitlines())
    assert (first["site"], first["steps"], second["event"], second["loss"]) == ('north "1"', 3, "resumed", None)


def test_the_daemon_does_not_import_torch():
    check = "import sys, skerry.cli.node; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", check]).returncode == 0


def test_a_line_that_a_full_disk_tears_is_written_once_there_is_room(tmp_path):
    path, limits = tmp_path / "events.jsonl", resource.getrlimit(resource.RLIMIT_FSIZE)
    path.write_bytes(b'{"time":1,"event":"\xff"}\n{}\n')
    with closing(EventLog(path, "north")) as log:
        log.emit("before")
        resource.setrlimit(resource.RLIMIT_FSIZE, (path.stat().st_size + 10, limits[1]))
        log.emit("torn")
        log.emit("refused")
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        log.emit("after")
    assert [event["event"] for event in read_events(path)] == ["before", "torn", "refused", "after"]
