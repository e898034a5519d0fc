"""Runs one life of a node, and keeps its record on a disk that a power loss leaves alone.

The node does not sync its event log, so the witness copies each line as it appears. Nobody can cut a machine's power
within milliseconds of an event. So the witness can freeze the node at that event, and the power is cut at leisure.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

from audit.record import read_lines
from audit.rig.site import DISK, gradient_log

EVIDENCE = ("state/shelf.db", "state/shelf.db-wal", *DISK[1:])
POLL_S = 0.005


def keep_evidence(bundle, folder, names=EVIDENCE):
    (folder / "state").mkdir(parents=True, exist_ok=True)
    if (bundle / "state/checkpoints").exists():
        shutil.copytree(bundle / "state/checkpoints", folder / "state/checkpoints", dirs_exist_ok=True)
    for name in names:
        if (bundle / name).exists():
            shutil.copy(bundle / name, folder / name)


def wipe(bundle):
    shutil.rmtree(bundle / "state")
    for name in DISK[1:]:
        (bundle / name).unlink(missing_ok=True)


def read_lives(record):
    path = record / "lives.json"
    return json.loads(path.read_text()) if path.exists() else []


def new_lines(path, offset, node):
    """The whole lines that the file gains after `offset`, until the node ends."""
    while True:
        ended = node.poll() is not None
        if path.exists() and path.stat().st_size > offset:
            with path.open("rb") as file:
                file.seek(offset)
                *lines, _ = file.read().split(b"\n")
            offset += sum(len(line) + 1 for line in lines)
            yield from (line.decode() for line in lines if line)
        if ended:
            return
        time.sleep(POLL_S)


def live(bundle, record, empty_disk, freeze_at, freeze_after_s):
    """A life counts as killed until its exit is seen, since a power loss takes the witness too."""
    record.mkdir(parents=True, exist_ok=True)
    lives = read_lives(record)
    life = {"disk": "intact" if lives else "new", "killed": True, "exit": None}
    life["first_event"] = len(read_lines(record / "events.jsonl"))
    if lives:
        life["found"] = f"attic/{len(lives)}"
        keep_evidence(bundle, record / life["found"])
    if empty_disk:
        life["disk"] = "empty"
        wipe(bundle)
    (record / "lives.json").write_text(json.dumps([*lives, life]))

    events = bundle / "events.jsonl"
    offset = events.stat().st_size if events.exists() else 0
    with (record / "output.log").open("a") as log, (record / "events.jsonl").open("a", buffering=1) as copy:
        command = [sys.executable, "-m", "skerry", "node", bundle]
        environment = os.environ | gradient_log(bundle, record)
        node = subprocess.Popen(command, stdout=log, stderr=log, env=environment, start_new_session=True)
        signal.signal(signal.SIGTERM, lambda *_: node.terminate())
        signal.signal(signal.SIGCONT, lambda *_: os.killpg(node.pid, signal.SIGCONT))
        for line in new_lines(events, offset, node):
            copy.write(line + "\n")
            if freeze_at and freeze_at.items() <= json.loads(line).items():
                threading.Timer(freeze_after_s, os.killpg, (node.pid, signal.SIGSTOP)).start()
                freeze_at = None
    (record / "lives.json").write_text(json.dumps([*lives, life | {"killed": False, "exit": node.returncode}]))


def close(bundle, record, sent_bytes):
    """Complete the record of a machine whose node has ended."""
    keep_evidence(bundle, record, (*EVIDENCE, "state/initial.safetensors"))
    machine = {"site": record.name, "lives": read_lives(record), "sent_bytes": sent_bytes}
    (record / "machine.json").write_text(json.dumps(machine, indent=1))
