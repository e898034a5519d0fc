"""`doctor`'s check that this machine and user can run a node. It tries each thing, in a folder of its own."""

import asyncio
import importlib
import os
import socket
import tempfile
from contextlib import closing
from pathlib import Path

from skerry.daemon.folder import StateFolder
from skerry.daemon.workers import in_process
from skerry.errors import BadInput
from skerry.fleet.bundle import LOCK_FILE, Bundle
from skerry.fleet.state_owner import EARLIER_DIR, EVENTS_FILE, KEPT_DIR
from skerry.storage.sqlite import SqliteDisk

_PROGRAMS = "skerry.daemon.supervisor", "skerry.trainer.jobs"


def check_node(bundle: Bundle) -> str:
    state = StateFolder(bundle.state_dir)
    rewritten = [bundle.path / name for name in (LOCK_FILE, EVENTS_FILE, EARLIER_DIR, KEPT_DIR)]
    for path in (*rewritten, state.path, state.checkpoints, state.control_db, state.piece_db, state.trainer_lock):
        if path.exists() and not os.access(path, os.R_OK | os.W_OK):
            raise BadInput(f"this user may not write to {path}; give the whole bundle to the node's user with chown -R")
    try:
        for program in _PROGRAMS:
            importlib.import_module(program)
    except ImportError as error:
        raise BadInput(f"this Python cannot run a node ({error}); install skerry again") from error
    with tempfile.TemporaryDirectory(".tmp", ".doctor.", bundle.path) as scratch:
        trial = StateFolder(Path(scratch))
        try:
            with (
                closing(SqliteDisk(trial.control_db)),
                socket.socket(socket.AF_UNIX) as own,
                trial.socket_address() as at,
            ):
                own.bind(at)
        except OSError as error:
            raise BadInput(f"{bundle.path} cannot hold a database and a socket ({error}); use a local disk") from error
    if failure := asyncio.run(in_process("start", bundle)):
        raise BadInput(f"a node could not start its trainer: {failure.problem}")
    return "it can keep its state here, and start a trainer"
