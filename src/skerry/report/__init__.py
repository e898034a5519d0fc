"""Checking a finished run, and showing it."""
