"""Errors that are the user's to fix, as opposed to bugs, and the exit statuses that tell of them."""

import errno
import os
from typing import TypeGuard

BAD_INPUT_STATUS = 2
EXCLUDED_STATUS = 3  # the site holds the final model, but is not in it
NO_MODEL_STATUS = 4  # the run is over, and every site was excluded
_OF_THE_INPUT = {  # errors that only the user can mend. A damaged archive can ask for an invalid seek
    *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG),
    *(errno.EACCES, errno.EPERM, errno.EINVAL, errno.ESPIPE),
}


class BadInput(Exception):
    """A wrong file, option or task. The message names the place, the cause and the fix. Exit status 2."""


class QuotingError(BadInput):
    """Raised with two texts. The first may quote a row, and stays at the site. The second may go anywhere."""

    def __str__(self) -> str:
        return str(self.args[0])


class WrongCopy(BadInput):
    """A bundle's files do not fit each other or the site. A copy can mend that, so it never ends a node for good."""


class RunFailed(Exception):
    """The input was fine, but the job could not be done. Exit status 1."""


class NoModel(RunFailed):
    """No restart can change how the run has ended. Exit status 4."""


def _is_of_disk(error: BaseException | None) -> TypeGuard[OSError]:
    return isinstance(error, OSError) and bool(error.errno) and error.errno not in _OF_THE_INPUT


def is_disk_full(error: BaseException) -> bool:
    """Libraries that write files by themselves raise errors of their own, with the system's text."""
    return any(os.strerror(number) in str(error) for number in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG))


def raise_if_of_disk(error: Exception, path: object) -> None:
    """Comes before a failed read is called bad input, after which nothing starts a node again."""
    if _is_of_disk(error):
        raise OSError(error.errno, os.strerror(error.errno or 0), str(path)) from None


def shareable(error: Exception) -> str:
    """The text of one of skerry's own errors, for a status or an event."""
    return str(error.args[1] if isinstance(error, QuotingError) else error)


def exit_status(error: Exception) -> int:
    """Whatever goes wrong in a task's code is blamed on it, but a disk's error is not its fault."""
    if isinstance(error, NoModel):
        return NO_MODEL_STATUS
    return BAD_INPUT_STATUS if isinstance(error, BadInput) and not _is_of_disk(error.__cause__) else 1
