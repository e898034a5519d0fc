"""Describes an exception from the user's code twice: in full for the site's own terminal, and for everyone else.

An exception's text often quotes a row, as in "could not convert string to float: '...'". So outside the site an
exception is known by its type and its place, and by its text only where that text cannot have come from a row.
"""

import os
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from skerry.data.devices import is_device_error
from skerry.errors import BadInput, QuotingError, RunFailed, shareable

LONGEST_CAUSE = 200  # it travels with every status


class UnfitTraining(BadInput):
    """No run can be right with this loop or optimizer. Starting again would not help, so the site stops."""


@contextmanager
def blamed(doing: str, folder: Path) -> Iterator[None]:
    """Turns any error but a device's into `BadInput` that names the last line of code under `folder` that it passed."""
    try:
        yield
    except (BadInput, RunFailed):
        raise
    except (Exception, SystemExit) as error:
        if is_device_error(error):
            raise
        frames = [frame for frame in _own_frames(error) if Path(frame.filename).is_relative_to(folder)]
        opening = f"{doing} failed{f' at {_place(frames[-1])}' if frames else ''}: "
        text = str(error).strip().partition("\n")[0]
        raise QuotingError(f"{opening}{type(error).__name__}: {text}", opening + _shareable_cause(error)) from error


def describe_error(error: BaseException) -> str:
    """One line for the site's status, which quotes no row."""
    if isinstance(error, BadInput | RunFailed):
        return shareable(error)
    frames = _own_frames(error) or traceback.extract_tb(error.__traceback__)
    return _shareable_cause(error) + (f" (at {_place(frames[-1])})" if frames else "")


def _shareable_cause(error: BaseException) -> str:
    name = type(error).__name__
    if isinstance(error, OSError) and isinstance(error.errno, int):
        return f"{name}: {os.strerror(error.errno)}"  # a file's name may come from a row
    if isinstance(error, ImportError):
        return f"{name}: {str(error)[:LONGEST_CAUSE]}"
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    if frames and (text := str(error)) and text in frames[-1].f_code.co_consts:  # written out in the source
        return f"{name}: {text.splitlines()[0][:LONGEST_CAUSE]}"
    return f"{name}, whose text is in the site's own log"


def _own_frames(error: BaseException) -> list[traceback.FrameSummary]:
    """Those outside of installed packages, of Python's own library, and of skerry."""
    theirs = Path(os.__file__).parent, Path(__file__).parents[1]
    frames = [(frame, Path(frame.filename)) for frame in traceback.extract_tb(error.__traceback__)]
    return [
        frame
        for frame, path in frames
        if "site-packages" not in path.parts and not any(map(path.is_relative_to, theirs))
    ]


def _place(frame: traceback.FrameSummary) -> str:
    return f"{Path(frame.filename).name} line {frame.lineno}"
