"""Checks a finished run against the promises, with code that shares no arithmetic with the merge."""
