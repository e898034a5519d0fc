"""Holds what a manifest says of whole passes against what the sealed states are made of."""

from simulator.annals import PartState
from simulator.broken import require
from simulator.fleet import Fleet
from skerry.formats.manifest import Manifest

LEAST_CALM_MEMBERS = 0.9  # of a cell
LEAST_PROGRESS = 0.8  # by which the rate has fallen


def sealed_states(fleet: Fleet, manifest: Manifest) -> list[PartState]:
    """That the correction was made from, or its closing passes began with."""
    bases = {event.fields["digest"]: event.fields.get("base_digest") for event in fleet.events("handed_over")}
    names = [bases.get(correction.id) or correction.id for correction in manifest.corrections]
    return [state for name in names for state in fleet.annals.corrections.get(name, ())]


def mean_steps(fleet: Fleet, manifest: Manifest) -> float:
    """Of a weight."""
    sizes = fleet.annals.sizes
    return sum(state.steps * sizes[state.part] for state in sealed_states(fleet, manifest)) / sum(sizes)


def check_steps(fleet: Fleet, manifest: Manifest, *, is_undisturbed: bool) -> None:
    if not (states := sealed_states(fleet, manifest)):
        return
    stated = min([manifest.corrections[0].passes, max(event.fields["passes"] for event in fleet.events("visits_over"))])
    steps = mean_steps(fleet, manifest)
    require(abs(steps - stated) <= 1, f"steps: {stated} passes are stated, and {steps:.1f} were made")
    progress = max(state.steering.progress + state.steering.share / 2 for state in states)
    require(manifest.cut_short or progress >= LEAST_PROGRESS, f"steps: they ended at {progress:.2f} of the schedule")
    for state in states if is_undisturbed else ():
        least_gradients = LEAST_CALM_MEMBERS * stated * min(map(len, fleet.plan.cells))
        is_whole = state.steps == stated and not state.restarts and state.gradients >= least_gradients
        require(is_whole, f"steps: without faults, {stated} passes made {state}")
