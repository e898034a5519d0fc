"""Room that a node keeps back on its disk, and gives up when it has to start on a full one.

A node may send nothing until it has written its meter. With this room it can open its databases, vote, and serve what
it has acknowledged. Its large writes wait until there is more.
"""

import os
from contextlib import suppress
from pathlib import Path

SPARE_BYTES = 2**19
_FILE, _TRIAL = ".spare-room", ".spare-room-trial"


def keep_or_give_up_room(folder: Path) -> None:
    """Only a trial tells whether there is room, since a quota is not in the disk's figures."""
    try:
        for name in (_FILE, _TRIAL):
            with (folder / name).open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, SPARE_BYTES)
    except OSError:
        _give_up(folder / _FILE)
    _give_up(folder / _TRIAL)


def _give_up(path: Path) -> None:
    with suppress(OSError):
        path.unlink()
