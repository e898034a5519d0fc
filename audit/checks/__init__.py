"""Judges a record against docs/guarantees.md. A check takes the record, and yields a line for each violation."""

from audit.checks import aligning, conduct, model


def violations(record):
    checks = conduct.ALWAYS + aligning.ALWAYS
    if record.finals:
        checks += model.CHECKS + conduct.CHECKS + aligning.CHECKS
    return [f"{check.__name__}: {line}" for check in checks for line in check(record)]
