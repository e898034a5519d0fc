"""Plays a scenario in user, network, mount and process namespaces of its own, so that nothing outlives it."""

import os
import subprocess
import sys
from pathlib import Path

from audit.checks import accuracy, violations
from audit.record import Record

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
ENVIRONMENT = os.environ | {"OMP_NUM_THREADS": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}


def can_run():
    """Whether this machine has user namespaces, iproute2 and nftables."""
    probe = " ".join(UNSHARE) + " sh -ec 'nft add table ip probe; ip link add probe type ifb; tc qdisc show'"
    return subprocess.run(probe, shell=True, env=ENVIRONMENT, capture_output=True).returncode == 0


def play(name, folder, seed, jobs=1):
    """Leave the scenario's records in `folder`. So many `jobs` share this process's cores."""
    cores = len(os.sched_getaffinity(0)) / jobs
    command = [*UNSHARE, sys.executable, "-m", "audit.rig.stage", *map(str, (name, folder.resolve(), seed, cores))]
    stage = subprocess.run(command, env=ENVIRONMENT, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    return [f"the audit itself failed: {stage.stderr}"] if stage.returncode else []


def judge(folder):
    """The violations in a scenario's records, and a line of figures about each."""
    records = [Record(path.parent) for path in sorted(folder.glob("*/log.json"))]
    found = [line for record in records for line in violations(record)]
    return found if records else ["there is no record"], "; ".join(map(figures, records))


def figures(record):
    sent = max(sum(machine.sent_bytes for machine in record.machines_of(name)) for name in record.names)
    return (
        f"{len(record.contributors) if record.averages else 0} of {len(record.names)} sites, "
        f"{min((event['steps'] for event in record.events('frozen')), default=0)} steps or more, "
        f"{aligning(record)}, {accuracy.figures(record)}, "
        f"{sum(len(machine.lives) for machine in record.machines)} lives, "
        f"{sent / record.plan['sites'][0]['budget_bytes']:.0%} of the budget"
    )


def aligning(record):
    if not (record.align and record.finals):
        return "no seal"
    sealed = f"pass {record.corrections[0]['best_pass']}" if record.corrections else "none"
    reason = f" ({record.manifest['cut_short']})" if record.manifest.get("cut_short") else ""
    return f"{record.passes} of {record.planned_passes} passes{reason}, sealed {sealed}"
