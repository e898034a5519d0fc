"""Calls and their answers, in both directions over one connection."""
