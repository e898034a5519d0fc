"""Looks at real rows before a run: `measuring` what layers meet, the `slopes` of a loss, and the `advice` to print."""
