"""One seed beside its calm twin. The seed draws the rows, the initial weights, the faults and all else."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from simulator.broken import Broken
from simulator.learning.preparing import prepare
from simulator.learning.run import COMPARED, LATENESS, Shipped, run
from simulator.learning.strikes import Strike, drawn
from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal.faults import Faults

MOST_GAP = 2.0  # in points
WORST_SHOWN = 3


class Case(msgspec.Struct):
    """With its fleet file, all that a run depends on."""

    seed: int
    slowness: float
    strikes: list[Strike]


def compare(fleet: Path, faults: Path, slowness: float, keep: Path | None, trace: bool, seed: int) -> tuple[str, bool]:
    """What to print, and whether the seed has failed. A stored case brings its own seed."""
    stored = msgspec.json.decode(faults.read_bytes(), type=Case) if faults.suffix == ".json" else None
    with TemporaryDirectory() as folder:
        prepared = prepare(load_fleet(fleet, seed=stored.seed if stored else seed), Path(folder))
        until_s = LATENESS * prepared.plan.duration_s
        case = stored or Case(seed, slowness, drawn(Faults.read(faults), prepared.plan, until_s))
        try:
            calm, struck = (run(prepared, each, case.seed, case.slowness) for each in ((), case.strikes))
            lines = [*map(str, struck.history if trace else ()), *_report(calm, struck)]
            has_failed = any(gap > MOST_GAP for gap in struck.gaps(calm).values())
        except Broken as error:
            lines, has_failed = [str(error)], True
    if has_failed and keep:
        keep.mkdir(parents=True, exist_ok=True)
        (keep / f"seed-{case.seed}.json").write_bytes(msgspec.json.encode(case))
    return "\n".join([f"seed {case.seed}: {'FAILED' if has_failed else 'passed'}", *lines]), has_failed


def _report(calm: Shipped, struck: Shipped) -> Iterator[str]:
    names = [name for name in COMPARED if name in calm.scores]
    for title, shipped in ("calm", calm), ("struck", struck):
        scores = (f"{name} {shipped.scores[name]:.1f} (the average: {shipped.average[name]:.1f})" for name in names)
        yield f"  {title}: {', '.join(scores)}; sealed at {shipped.sealed_s:.0f} s"
        yield from (f"    {line}" for line in shipped.summary)
    yield f"  classes that lost most: {_worst(calm.by_class, struck.by_class)}"
    for name in names[:1]:
        by_site = ({site: scores[name] for site, scores in each.by_site.items()} for each in (calm, struck))
        yield f"  sites that lost most: {_worst(*by_site)}"


def _worst(calm: Mapping[int, float], struck: Mapping[int, float]) -> str:
    worst = sorted(calm, key=lambda each: struck[each] - calm[each])[:WORST_SHOWN]
    return ", ".join(f"{each} has {struck[each]:.1f} for {calm[each]:.1f}" for each in worst)
