"""Downloading one site's present model, while the run goes on."""

import asyncio
import random
from dataclasses import dataclass
from pathlib import Path

import msgspec

from skerry.daemon.rounded_model import RoundedModel
from skerry.errors import RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.schema import site_index
from skerry.formats.messages import MODEL
from skerry.net.transport import Unreachable
from skerry.ops.fetch import planned_weights
from skerry.ops.observer import observing
from skerry.storage.files import make_folder
from skerry.tensors.files import write_state
from skerry.tensors.scales import fold

SNAPSHOT_FILE = "snapshot.safetensors"
MOST_TRIES = 8


@dataclass(frozen=True)
class FetchedSnapshot:
    snapshot: Path
    site: str
    steps: int
    bits: float


async def fetch_snapshot(bundle: Bundle, out: Path, name: str | None) -> FetchedSnapshot:
    """Without a name, sites are tried at random, so that repeated snapshots draw on different allowances."""
    plan, names = bundle.plan, [site.name for site in bundle.plan.sites]
    everyone = random.sample(range(len(names)), len(names))
    asked = everyone[:MOST_TRIES] if name is None else [site_index(name, names, "--site")]
    reasons = []
    async with observing(bundle) as observer:
        make_folder(out)
        initial = await asyncio.to_thread(planned_weights, bundle)  # first, so that a failure here wastes no bytes
        for site in asked:
            try:
                answer = await observer.ask(site, MODEL, bytes, hold_s=plan.merge.grace_s)
            except Unreachable as error:
                reasons.append(f"{names[site]}: {error}")
                continue
            model = msgspec.msgpack.decode(answer, type=RoundedModel)
            write_state(
                out / SNAPSHOT_FILE, plan.layout.plain, fold(plan.layout, model.decode(plan.layout, initial))[0]
            )
            return FetchedSnapshot(out / SNAPSHOT_FILE, names[site], model.steps, model.bits)
    raise RunFailed(f"no site sent its model ({'; '.join(reasons[:3])})")
