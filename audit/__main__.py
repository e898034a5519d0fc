"""The audit's command."""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from pathlib import Path

import click

from audit import runner
from audit.scenarios import SCENARIOS

EPILOG = "\b\n" + "\n".join(f"{name:20}{scenario.__doc__}" for name, scenario in SCENARIOS.items())


def audit(name, folder, seed, jobs, twins):
    began = time.monotonic()
    broken = [] if folder.exists() else runner.play(name, folder, seed, jobs)
    wait(twins)
    found, figures = runner.judge(folder)
    lines = [f"{'FAIL' if broken or found else 'ok':5}{folder.name:22}{time.monotonic() - began:4.0f} s  {figures}"]
    return not broken and not found, "\n       ".join(lines + broken + found)


@click.command(epilog=EPILOG)
@click.argument("scenarios", nargs=-1, type=click.Choice(list(SCENARIOS)), metavar="[SCENARIO]...")
@click.option("--jobs", default=6, help="Scenarios at a time. Each should have two cores, and takes up to 5 GB.")
@click.option("--seed", default=0, help="Of the runs, and of the faults' victims and times.")
@click.option("--seeds", default=1, help="Play each scenario with this many seeds, counting up.")
@click.option("--out", type=click.Path(path_type=Path), help="Where records go. Those already there are judged again.")
def main(scenarios, jobs, seed, seeds, out):
    """Strike fleets of real nodes with faults, and check what they report and hold against each promise."""
    if not runner.can_run():
        raise click.UsageError("The audit needs user namespaces, iproute2 and nftables.")
    # In memory, so that a busy disk does not upset the stories' timing. Only a power loss would test fsync.
    out = out or Path(tempfile.mkdtemp(prefix="skerry-audit-", dir="/dev/shm"))
    click.echo(f"Records go to {out}")
    with ThreadPoolExecutor(jobs) as pool:
        plays, twins = [], []
        for name in sorted(scenarios or SCENARIOS, key=lambda name: not name.startswith("calm")):
            for number in range(seed, seed + seeds):
                plays.append(pool.submit(audit, name, out / f"{name}-{number}", number, jobs, tuple(twins)))
            twins = plays.copy() if name.startswith("calm") else twins
        for play in as_completed(plays):
            click.echo(play.result()[1])
    passed = sum(play.result()[0] for play in plays)
    click.echo(f"{passed} of {len(plays)} passed")
    sys.exit(passed < len(plays))


if __name__ == "__main__":
    main()
