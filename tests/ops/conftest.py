import os
import signal
from contextlib import suppress

import pytest

from skerry.daemon.snapshot import read_snapshot
from tests.ops.projects import Project


@pytest.fixture
def project(tmp_path):
    project = Project(tmp_path / "my project")
    yield project
    for name, process in project.processes.items():
        process.kill()
        process.wait()
        snapshot = read_snapshot(project.site(name) / "status.json")
        if snapshot and project.bundle(name).is_occupied:  # a daemon that `skerry.join` started
            with suppress(ProcessLookupError):  # or a dying child of the node still holds the lock
                os.kill(snapshot.pid, signal.SIGKILL)
