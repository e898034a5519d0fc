"""Errors that are the user's to fix, as opposed to bugs, and the exit statuses that tell of them."""

BAD_INPUT_STATUS = 2
EXCLUDED_STATUS = 3  # the site holds the final model, but is not in it


class BadInput(Exception):
    """A wrong file, option or task. The message names the place, the cause and the fix. Exit status 2."""


class RunFailed(Exception):
    """The input was fine, but the job could not be done. Exit status 1."""


def exit_status(error: Exception) -> int:
    return BAD_INPUT_STATUS if isinstance(error, BadInput) else 1
