"""Looks for signs that a task does not mean what its contract says, and for the line that would say it.

This is the only place that may guess. Each public function returns a refusal, the text of a warning, or None, so no
guess can change a row, a weight, a wait or a score.
"""
