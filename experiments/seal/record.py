"""Runs the learning simulator, and keeps what a seal could know of each run beside what is true.

    python -m experiments.seal.record FOLDER "task=turbine sites=8 seed=1,2 budget=5" "zoo=mix sites=4 seed=1 budget=7"

For some shares of the correction it keeps the held-out scores, and the loss and error of each withheld row.
Of a `zoo` task, whose held-out rows are like its withheld ones, it also keeps theirs after each judged pass.
It needs commit 8d57c1e6.
"""

import os
import pickle
import sys
import traceback
from pathlib import Path

import torch
from torch.nn import functional

from skerry.data.batches import in_order, row_count
from skerry.learning.align import shared
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.simulate import aligning, members, run
from skerry.learning.simulate.fleet import use_one_core
from skerry.learning.simulate.sweep import grid, trial_of
from skerry.merge.seal.verdict import Standing, verdict
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import load_tensors

SHARES = 0.0, 0.25, 0.5, 0.75, 1.0
TRAIL_EVERY = 2  # of the held-out rows


def loss_and_error(outputs, labels):
    if labels.is_floating_point():
        return [(outputs - labels.view_as(outputs)).square().mean(1)] * 2
    return [functional.cross_entropy(outputs, labels, reduction="none"), outputs.argmax(1) != labels]


def withheld_rows(fleet, adjusts):
    sites, model = [], fleet._model.eval()
    for site, data in fleet._rows.items():
        gradients = TaskGradients(fleet._task, model, data, site)
        gradients.shift.adjust(adjusts)
        if site.index in fleet._deaths or not (batches := list(gradients.judging)):
            continue
        features, labels = (torch.cat(part) for part in zip(*batches, strict=True))
        with torch.no_grad():
            plain = model(features)
            with gradients.shift.applied():
                shifted = model(features)
        (loss, shifted_error), (_, error) = loss_and_error(shifted, labels), loss_and_error(plain, labels)
        sites.append((row_count(data), torch.stack([loss, error, shifted_error]).double().numpy(), labels.numpy()))
    return sites


def record(settings):
    found, judged, align = {"settings": dict(settings)}, members.Members.judged, aligning.align

    def spy(fleet, correction, *, adjusts, **others):
        pooled = judged(fleet, correction, adjusts=adjusts, **others)
        if "shares" not in found:
            average, final = fleet.corrected([]), fleet.corrected(correction)
            found.update(
                adjusts=adjusts, improves=verdict(pooled.withheld, None, [Standing(1, True, True)]).ships, shares={}
            )
            for share in SHARES:
                weights = {
                    name: torch.lerp(each.double(), final[name].double(), share) for name, each in average.items()
                }
                load_tensors(fleet._model, weights)
                found["shares"][share] = scorer[0](weights), withheld_rows(fleet, adjusts)
        return pooled

    def align_and_keep(setup, averaged, scores):
        scorer.append(scores)
        if setup.trial.task.endswith("zoo"):
            heldout = setup.task.heldout(FleetInfo(setup.trial.sites, setup.trial.seed))
            features, labels = (each[::TRAIL_EVERY] for each in next(in_order(heldout, 1 << 20)))
            found.update(trail=[], spread=float(labels.var()) if labels.is_floating_point() else 1.0)

            def step_and_keep(self, totals, progress):
                if self.is_judged:
                    with self.evaluating(self.round):
                        found["trail"].append(torch.stack(loss_and_error(self.model(features), labels)).half().numpy())
                step(self, totals, progress)

            shared.SharedModel._step, shared.PATIENCE = step_and_keep, 1.0
        return align(setup, averaged, scores)

    step = shared.SharedModel._step
    scorer, members.Members.judged, run.align = [], spy, align_and_keep
    if "zoo" in settings:
        os.environ["ZOO"], settings["task"] = settings.pop("zoo"), "experiments.seal.zoo"
        if "cache" in settings:
            settings["cache"] += f"/{os.environ['ZOO']}"
    try:
        found["figures"] = run.run(trial_of(settings))
        return found
    finally:
        members.Members.judged, shared.SharedModel._step = judged, step


if __name__ == "__main__":
    use_one_core()
    folder = Path(sys.argv[1])
    folder.mkdir(parents=True, exist_ok=True)
    for settings in (each for line in sys.argv[2:] for each in grid(line)):
        name = " ".join(f"{key}={value}" for key, value in settings.items() if key != "cache")
        try:
            found = record(settings)
        except Exception:
            traceback.print_exc()
            continue
        (folder / name).write_bytes(pickle.dumps(found))
        scores = [each.get("balanced_accuracy", each.get("r2")) for each, _ in found.get("shares", {}).values()]
        print(name, "|", *(f"{each:.1f}" for each in scores), found.get("improves"), end=" | ")
        print(*(f"{key}={value:.4g}" for key, value in found["figures"].items()), flush=True)
