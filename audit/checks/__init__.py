"""Judges a record against docs/guarantees.md. A check takes the record, and yields a line for each violation."""

from audit.checks import accuracy, aligning, conduct, model, sealing


def violations(record):
    checks = conduct.ALWAYS + aligning.ALWAYS
    if record.averages:
        checks += model.CHECKS + conduct.CHECKS
    if record.averages and record.finals:
        checks += aligning.CHECKS + sealing.CHECKS + accuracy.CHECKS
    return [f"{check.__name__}: {line}" for check in checks for line in check(record)]
