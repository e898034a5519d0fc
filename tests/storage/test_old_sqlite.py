"""Python's `sqlite3` has only the error codes of the SQLite that it was built with, which may be as old as 3.7.15."""

import subprocess
import sys

LATER_CODES = [
    "AUTH",
    "VNODE",
    "BEGIN_ATOMIC",
    "COMMIT_ATOMIC",
    "ROLLBACK_ATOMIC",
    "DATA",
    "CORRUPTFS",
    "IN_PAGE",
    "MMAP",
    "GETTEMPPATH",
    "CONVPATH",
]
PROGRAM = f"""
import sqlite3, sys, pathlib
for code in {LATER_CODES}:
    vars(sqlite3).pop("SQLITE_IOERR_" + code, None)
from skerry.storage.sqlite import SqliteDisk
SqliteDisk(pathlib.Path(sys.argv[1])).close()
"""


def test_a_disk_opens_without_the_codes_of_later_releases(tmp_path):
    subprocess.run([sys.executable, "-c", PROGRAM, tmp_path / "books.db"], check=True)
    assert (tmp_path / "books.db").exists()
