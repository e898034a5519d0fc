"""An open bug: `fetch --wait` reads the observer's bundle only when it begins."""

import pytest

from skerry.fleet.bundle import Bundle
from skerry.verify.fetched import FetchedFolder
from tests.ops.test_fetch_wait import overdue  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it writes the digest that it read before the wait")
def test_a_waiting_fetch_records_the_task_that_was_provisioned_meanwhile(project, overdue, tmp_path):  # noqa: F811
    def mend_once(*_):
        if "mended" not in (text := (task := project.folder / "task.py").read_text()):
            task.write_text(f"{text}\nVERSION = 'mended'\n")
            project.provision()
        return False  # no site is out

    overdue(mend_once)
    assert FetchedFolder(tmp_path / "out").task() == Bundle.open(project.observer).task_digest
