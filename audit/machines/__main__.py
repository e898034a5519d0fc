"""The commands of the audit on separate machines."""

import json
import subprocess
import sys
import time
from pathlib import Path

import click

from audit import runner
from audit.checks import violations
from audit.machines import counter, verdict, witness
from audit.record import Record
from audit.rig.fleet import OBSERVER_INTERVAL_S
from audit.rig.provision import Settings, write_bundles

FOLDER = click.Path(path_type=Path)


@click.group()
def main():
    """Audit a fleet on separate machines.

    Provision, copy a bundle to each machine and sync it, then `count` and `witness` there. After each power loss,
    `witness` again. At the end, send the witnesses SIGTERM, `close` their records, and copy each into
    FOLDER/bundles/sites/SITE. Put the observer's in FOLDER/views.jsonl, the faults in FOLDER/faults.json, and `judge`.
    """


@main.command()
@click.argument("folder", type=FOLDER)
@click.argument("addresses", nargs=-1, required=True)
@click.option(
    "--settings", default="{}", type=json.loads, help="JSON, with the fields of audit.rig.provision.Settings."
)
@click.option("--seed", default=0)
def provision(folder, addresses, settings, seed):
    """Write FOLDER/bundles for the audit's task, with a site at each address, which may name a port."""
    write_bundles(folder, Settings(**settings), addresses, seed)


@main.command()
@click.argument("interface")
@click.argument("port", type=int)
def count(interface, port):
    """Have the kernel count what this machine sends for the fleet on PORT, which no earlier fleet may have used."""
    counter.start(interface, port)


@main.command("witness")
@click.argument("bundle", type=FOLDER)
@click.argument("record", type=FOLDER)
@click.option("--empty-disk", is_flag=True, help="Delete the site's state first.")
@click.option(
    "--freeze-at", type=json.loads, help='Stop the node at an event such as {"event": "saved"}, until SIGCONT.'
)
@click.option("--freeze-after-s", default=0.0, help="So long after that event.")
def witness_life(bundle, record, empty_disk, freeze_at, freeze_after_s):
    """Run a life of the node. RECORD is named after the site, and must outlast a power loss."""
    witness.live(bundle, record, empty_disk, freeze_at, freeze_after_s)


@main.command()
@click.argument("bundle", type=FOLDER)
@click.argument("views", type=click.File("a"))
def observe(bundle, views):
    """Poll the fleet with the observer's bundle until stopped."""
    while True:
        command = [sys.executable, "-m", "skerry", "status", bundle, "--json"]
        answer = subprocess.run(command, capture_output=True, text=True)
        view = {"time": time.time(), "exit": answer.returncode, "stdout": answer.stdout, "stderr": answer.stderr}
        print(json.dumps(view), file=views, flush=True)
        time.sleep(OBSERVER_INTERVAL_S)


@main.command()
@click.argument("bundle", type=FOLDER)
@click.argument("record", type=FOLDER)
@click.option(
    "--counted", type=(str, int), help="Interface and port. Leave out where the observer's bytes are mixed in."
)
def close(bundle, record, counted):
    """Add the disk and the kernel's count to the record of a node that has ended."""
    witness.close(bundle, record, counter.sent_bytes(*counted) if counted else 0)


@main.command()
@click.argument("folder", type=FOLDER)
def judge(folder):
    """Check a gathered folder against each promise. audit/machines/verdict.py describes faults.json."""
    verdict.write_log(folder)
    record = Record(folder)
    found = violations(record)
    click.echo("\n       ".join([f"{'FAIL' if found else 'ok':5}{runner.figures(record)}", *found]))
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
