"""Errors that are the user's to fix, as opposed to bugs, and the exit statuses that tell of them."""

BAD_INPUT_STATUS = 2
EXCLUDED_STATUS = 3  # the site holds the final model, but is not in it


class BadInput(Exception):
    """A wrong file, option or task. The message names the place, the cause and the fix. Exit status 2."""


class QuotingError(BadInput):
    """Raised with two texts. The first may quote a row, and stays at the site. The second may go anywhere."""

    def __str__(self) -> str:
        return str(self.args[0])


class RunFailed(Exception):
    """The input was fine, but the job could not be done. Exit status 1."""


def shareable(error: Exception) -> str:
    """The text of one of skerry's own errors, for a status or an event."""
    return str(error.args[1] if isinstance(error, QuotingError) else error)


def exit_status(error: Exception) -> int:
    return BAD_INPUT_STATUS if isinstance(error, BadInput) else 1
