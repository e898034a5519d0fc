"""Takes a prepared fleet through a list of faults, and scores the file that it ships on rows that never trained."""

import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from simulator.broken import Broken, require
from simulator.faults import Trouble
from simulator.fleet import Event
from simulator.learning.fleet import LearningFleet, simulate
from simulator.learning.preparing import Prepared
from simulator.learning.strikes import Strike, schedule
from simulator.loop import Livelock
from simulator.summary import summary
from skerry.fleet.bundle import file_digest
from skerry.formats.manifest import Manifest
from skerry.tasks.loading import FleetInfo, fleets_site, fleets_task
from skerry.tasks.model import load_state
from skerry.tasks.scoring import Scores, score
from skerry.tensors.files import read_state

LATENESS = 4.0  # in durations of the run: faults recur for so long, and the fleet then has one more to end
LOOKS = 100  # in one duration, at whether it has
COMPARED = "accuracy", "balanced_accuracy", "r2"


@dataclass(frozen=True)
class Shipped:
    manifest: Manifest
    sealed_s: float
    scores: Scores  # on the task's `heldout`
    average: Scores
    by_site: dict[int, Scores]  # on each one's `site_heldout`
    summary: list[str]
    history: list[Event]

    @property
    def by_class(self) -> dict[int, float]:
        """The recall of each that has rows. Like the other scores, it is in percent."""
        return {label: each for label, each in enumerate(self.scores.get("recall", ())) if each is not None}

    def gaps(self, twin: "Shipped") -> dict[str, float]:
        """By how much it is worse."""
        return {name: twin.scores[name] - self.scores[name] for name in COMPARED if name in twin.scores}


def run(prepared: Prepared, strikes: Sequence[Strike] = (), seed: int = 0, slowness: float = 1.0) -> Shipped:
    """Raises `Broken` unless all sites that are alive end with one file, within their budgets."""
    with simulate(prepared, seed, slowness) as fleet:
        schedule(Trouble(fleet), strikes)
        fleet.timeline.calls_left *= 100
        try:
            _finish(fleet)
        except Livelock as error:
            raise Broken(f"progress: {error}") from None
        told = [*summary(fleet), *_effort(fleet)]
    task, bundle = fleets_task(prepared.fleet), prepared.bundles[next(m.site for m in fleet.machines if m.final)]
    task.kind, model = task.kind or prepared.plan.kind, task.build_model()
    heldout = task.heldout(FleetInfo(len(prepared.bundles), prepared.plan.seed))
    assert heldout is not None, "the task needs a heldout()"

    def scores_of(path: Path) -> Scores:
        load_state(model, read_state(path))
        return score(task, model, heldout)

    average, scores = scores_of(bundle.average_path), scores_of(bundle.final_path)
    rows = ((site, task.site_heldout(fleets_site(prepared.fleet, site))) for site in range(len(prepared.bundles)))
    by_site = {site: score(task, model, each) for site, each in rows if each is not None}
    sealed_s = fleet.events("sealed")[0].time_s
    return Shipped(fleet.finals[0].manifest, sealed_s, scores, average, by_site, told, fleet.history)


def _finish(fleet: LearningFleet) -> None:
    plan = fleet.plan
    while late := [each.site for each in fleet.machines if not (each.final or each.is_dead)]:
        require(fleet.now_s < (LATENESS + 1) * plan.duration_s, f"progress: sites {late} have no final model")
        fleet.run_for(plan.duration_s / LOOKS)
        errors = ("".join(traceback.format_exception(each)) for each in fleet.timeline.unseen_errors())
        require(not (error := next(errors, None)), f"no crashes: {error}")
    files = {file_digest(fleet.prepared.bundles[each.site].final_path) for each in fleet.machines if each.final}
    require(len(files) == 1, f"one model: there are {len(files)}")
    for site, sent in zip(plan.everyone, fleet.network.sent_bytes, strict=True):
        require(sent.total() <= site.budget_bytes, f"budget: {site.name} sent {sent.total()} of {site.budget_bytes}")


def _effort(fleet: LearningFleet) -> Iterator[str]:
    figures = {
        "gradients in a step": ("visit_stepped", "members"),
        "rows in a gradient": ("gradient_taken", "rows"),
        "of a sender's view is fresh": ("visit_sent", "fresh"),
    }
    found = {what: [each.fields[field] for each in fleet.events(name)] for what, (name, field) in figures.items()}
    yield "; ".join(f"{fmean(values):.4g} {what}" for what, values in found.items() if values)
