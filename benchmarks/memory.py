"""Peak resident memory, as the kernel records it, of a whole run of `skerry node` programs on this machine.

python -m benchmarks.memory --hidden 3072 --whole
"""

import socket
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import click

from benchmarks.rehearsals import run_folder
from skerry.daemon.snapshot import read_snapshot
from skerry.fleet.bundle import FINAL_FILE, Bundle
from skerry.planning.forecast import forecast
from skerry.tensors.files import read_manifest

CELL_SIZE, LOOK_EVERY_S = 4, 0.1
SKERRY = sys.executable, "-m", "skerry"
TASK = """
from skerry.tasks import turbine
from skerry.tasks.turbine import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout

def build_model():
    return turbine.build_model(hidden=({hidden}, {hidden}))
"""
FLEET = """
run = {{ name = "memory", task = "task.py", start = "in 30 s", duration = "{duration}", budget = "5 models" }}
training = {{ steps = 64 }}
link = {{ up = "400 Mbit/s", down = "400 Mbit/s", round_trip = "10 ms" }}
merge = {{ linger = "1 s", turns = "{turns}", cell_size = {cell_size} }}
sites = {{ file = "sites.csv" }}
"""


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--hidden", default=1024, help="The width of the model's two hidden layers.")
@click.option("--duration", default="3 min")
@click.option("--whole", is_flag=True, help="Two cells of four sites make whole passes. Otherwise there is one cell.")
def main(hidden: int, duration: str, whole: bool) -> None:
    with run_folder() as folder, ExitStack() as stack:
        with ExitStack() as sockets:
            servers = [socket.create_server(("127.0.0.1", 0)) for _ in range(CELL_SIZE * (1 + whole))]
            ports = [sockets.enter_context(server).getsockname()[1] for server in servers]
        (folder / "task.py").write_text(TASK.format(hidden=hidden))
        turns = "whole" if whole else "none"
        (folder / "fleet.toml").write_text(FLEET.format(duration=duration, turns=turns, cell_size=CELL_SIZE))
        (folder / "sites.csv").write_text("name,address\n" + "".join(f"s{port},127.0.0.1:{port}\n" for port in ports))
        subprocess.run([*SKERRY, "provision", "fleet.toml", "--out", "run"], cwd=folder, check=True)
        bundles = sorted(folder.glob("run/sites/*"))
        nodes = [stack.enter_context(subprocess.Popen([*SKERRY, "node", bundle])) for bundle in bundles]
        for node in nodes:
            stack.callback(node.terminate)
        peaks, by_phase = Counter[str](), defaultdict(Counter)
        while any(node.poll() is None for node in nodes):
            for node, bundle in zip(nodes, bundles, strict=True):
                with suppress(OSError, IndexError):  # it has ended
                    now = Counter(daemon=_new_peak(node.pid), trainer=sum(map(_new_peak, children(node.pid))))
                    snapshot = read_snapshot(bundle / "status.json")
                    by_phase[snapshot.site.phase if snapshot else "starting"] |= now
                    peaks |= now
            time.sleep(LOOK_EVERY_S)
        if not any((bundle / FINAL_FILE).exists() for bundle in bundles):
            raise click.ClickException("The run gave no model.")
        expected = forecast(Bundle.open(bundles[0]).plan)
        manifest = read_manifest(next(folder.glob(f"run/sites/*/{FINAL_FILE}")))
    click.echo(f"{len(manifest.contributors)} contributors, and {sum(c.passes for c in manifest.corrections)} passes")
    for phase, each in by_phase.items():
        click.echo(f"{phase:18} daemon_MB={each['daemon'] / 1e6:.0f} trainer_MB={each['trainer'] / 1e6:.0f}")
    figures = {"model": expected.model_bytes, **peaks, "site": peaks.total(), "planned": expected.memory_bytes}
    click.echo(" ".join(f"{name}_MB={amount / 1e6:.0f}" for name, amount in figures.items()))


def children(pid: int) -> list[int]:
    return [int(child) for file in Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()]


def _new_peak(pid: int) -> int:
    """Since the last call."""
    peak = peak_memory_bytes(pid)
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return peak


def peak_memory_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def watch_daemons(folder: Path, until: Path) -> int:
    """The highest peak of any daemon in a rehearsal's folder, once the file `until` exists."""
    most_bytes = 0
    while not until.exists():
        for snapshot in filter(None, map(read_snapshot, folder.glob("sites/*/status.json"))):
            with suppress(OSError, IndexError):  # it has ended
                most_bytes = max(most_bytes, peak_memory_bytes(snapshot.pid))
        time.sleep(LOOK_EVERY_S)
    return most_bytes


if __name__ == "__main__":
    main()
