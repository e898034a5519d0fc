"""Errors that are the user's to fix, as opposed to bugs."""


class BadInput(Exception):
    """A wrong file, option or task. The message names the place, the cause and the fix. Exit status 2."""


class RunFailed(Exception):
    """The input was fine, but the job could not be done. Exit status 1."""
