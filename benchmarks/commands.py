"""How long the operator's commands take for a large fleet, and what watching it costs each site.

    python -m benchmarks.commands --sites 1000

The sites are stand-ins on this machine: the real transport, TLS and answers, with a made-up status and no training.
"""

import asyncio
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from random import Random

import click
import msgspec
import tomli_w
import uvloop

from benchmarks.links.fleet import FORKS, fork
from benchmarks.rehearsals import REAL_SIZE_FLEET
from skerry.budget.meter import Purpose
from skerry.daemon.doctor_usage import Allowance
from skerry.daemon.inspection import answer_inspection
from skerry.daemon.snapshot import Progress, Snapshot, TrainerStatus, write_snapshot
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_bytes
from skerry.formats.messages import Inspect
from skerry.formats.status import SiteStatus
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Identity
from skerry.net.transport import Parcel
from skerry.ops.provision import site_folder

HOSTS = 8  # processes that share the stand-ins


def made_up_snapshot(name: str) -> Snapshot:
    random = Random(name)
    site = SiteStatus(
        site=name, phase="training", elapsed_s=2e5, clock_error_s=random.random(), budget_bytes=20_000_000,
        bytes_spent=random.randrange(10**7), bytes_by_purpose={"upkeep": 345_678, "gossip": 4_567_890}, saved=False,
        outcome="unknown", reason=None, pieces_held=0, pieces=992, waiting=(), unreachable=(), model_digest=None,
    )  # fmt: skip
    history = tuple(Progress(5e3 * k + random.random(), 40 * k, random.random(), random.random()) for k in range(40))
    trainer = TrainerStatus(state="training", steps=1600, loss=random.random(), drift=random.random())
    return Snapshot(time=time.time(), pid=1, running=True, site=site, trainer=trainer, history=history, score=None)


def host(out: Path, names: list[str], pipe) -> None:
    """Answers each word on the pipe with the bytes that each of its sites has sent."""

    async def stand_in(name: str) -> Allowance:
        bundle, snapshot, meter = Bundle.open(site_folder(out, name)), made_up_snapshot(name), Allowance(10**9)
        write_snapshot(bundle.status_path, snapshot)

        async def answer(peer: int, request: bytes) -> Parcel:
            question = msgspec.msgpack.decode(request, type=Inspect)
            return Parcel(msgspec.msgpack.encode(answer_inspection(question, lambda: snapshot)), Purpose.OBSERVER)

        identity = Identity.load(bundle.identity_dir)
        await TcpTransport(bundle.plan, bundle.index, bundle.addresses, identity, print).start(meter, answer)
        return meter

    async def serve() -> None:
        meters = [await stand_in(name) for name in names]
        while await asyncio.to_thread(pipe.recv):
            pipe.send([meter.sent_bytes for meter in meters])

    uvloop.run(serve())


def timed(label: str, repeats: int, *arguments: object) -> str:
    walls_s, before = [], resource.getrusage(resource.RUSAGE_CHILDREN)
    for _ in range(repeats):
        began_s = time.monotonic()
        output = subprocess.check_output([sys.executable, "-m", "skerry", *map(str, arguments)], text=True)
        walls_s.append(time.monotonic() - began_s)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) / repeats
    print(f"{label:18} median {statistics.median(walls_s):5.2f} s, worst {max(walls_s):5.2f} s, CPU {cpu_s:5.2f} s")
    return output


@click.command(help=__doc__)
@click.option("--sites", default=1000)
@click.option("--repeats", default=5)
@click.option("--port", default=17400, help="Each site listens on this port of a loopback address of its own.")
def main(sites: int, repeats: int, port: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder, names = Path(scratch), [f"site-{index:04}" for index in range(sites)]
        rows = (f"{name},127.0.{1 + index // 250}.{1 + index % 250}:{port}\n" for index, name in enumerate(names))
        (folder / "sites.csv").write_text("name,address\n" + "".join(rows))
        tables = tomllib.loads(REAL_SIZE_FLEET.read_text()) | {"sites": {"file": "sites.csv"}}
        tables["run"] |= {"task": "skerry.tasks.turbine", "start": "in 1 h"}
        (folder / "fleet.toml").write_text(tomli_w.dumps(tables))
        out = folder / "bundles"
        timed("--help", repeats, "--help")
        timed("plan, with torch", 1, "plan", folder)
        timed("provision", 1, "provision", folder, "--out", out)
        files = [file for file in site_folder(out, names[0]).rglob("*") if file.is_file()]
        print(f"a bundle is {format_bytes(sum(file.stat().st_size for file in files))}")

        pipes = [FORKS.Pipe() for _ in range(HOSTS)]
        for share, (_, theirs) in enumerate(pipes):
            fork(host, out, names[share::HOSTS], theirs)

        def sent_bytes() -> list[int]:
            return [amount for ours, _ in pipes for amount in (ours.send(True) or ours.recv())]

        sent_bytes()
        timed("status, a site", repeats, "status", site_folder(out, names[0]))
        fleet = json.loads(timed("status, observer", repeats, "status", out / "observer", "--json"))
        print(f"{len(fleet['sites'])} of {sites} sites answered the last one")
        print(f"one status costs a site {format_bytes(max(sent_bytes()) / repeats)}")


if __name__ == "__main__":
    main()
