"""All that comes before the cutoff. Sites train and gossip in lock step and without faults, once for all runs."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from simulator.plans import START_UNIX_S
from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import Fleet
from skerry.formats.plan import Plan
from skerry.lab.simulate import fleet as lock_step
from skerry.lab.simulate.real import RealRun
from skerry.lab.simulate.site import Site, classes_of
from skerry.lab.simulate.training import train
from skerry.lab.simulate.trial import following, set_up
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe_run, state_of
from skerry.tensors.files import write_state
from skerry.tensors.state import State


@dataclass(frozen=True)
class Prepared:
    """The bundles' state belongs to the last run, so only one may go on at a time."""

    fleet: Fleet
    plan: Plan
    bundles: list[Bundle]
    initial: State
    checkpoints: list[Checkpoint]

    def reset(self, site: int, *, has_trained: bool) -> None:
        """Gives the site the disk that it has at the cutoff, or an empty one."""
        bundle = self.bundles[site]
        shutil.rmtree(bundle.state_dir, ignore_errors=True)
        for path in bundle.average_path, bundle.final_path:
            path.unlink(missing_ok=True)
        bundle.state_dir.mkdir()
        write_state(StateFolder(bundle.state_dir).initial, self.plan.layout, self.initial)
        if has_trained:
            Checkpoints.of(bundle).write(self.checkpoints[site])


def prepare(fleet: Fleet, folder: Path) -> Prepared:
    plan = replace(make_plan(fleet, *describe_run(fleet)), start_unix_s=START_UNIX_S)
    write_bundles(fleet, plan, folder, [("127.0.0.1", 1 + site) for site in range(len(plan.everyone))])  # never dialled
    setup = set_up(following(real := RealRun(fleet, plan)), real)
    with lock_step.Fleet(setup) as sites:
        train(sites)
        checkpoints = sites.each_site(_checkpoint)
    bundles = [Bundle.open(site_folder(folder, site.name)) for site in plan.sites]
    return Prepared(fleet, plan, bundles, state_of(setup.initial), checkpoints)


def _checkpoint(site: Site) -> Checkpoint:
    record = site.record()
    label = Label(
        steps=record.steps,
        weight=site.rows,
        typical_weight=site.mixer.typical_weight,
        behind=not site.weight,
        classes=classes_of(site.data, site.objective),
        unmoved=record.unmoved,
    )
    return Checkpoint(label, state_of(site.model), {})
