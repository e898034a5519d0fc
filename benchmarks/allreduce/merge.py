"""Skerry's half: a whole rehearsal with a few steps, of which the merge is timed."""

from dataclasses import replace

import numpy as np

from benchmarks.allreduce.outcome import Outcome, error_of
from benchmarks.rehearsals import FLEET, faults_of, is_verified, run_folder, surveyed_plan, with_steps
from skerry.cli.output import console
from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.errors import RunFailed
from skerry.fleet.config import Fleet, MergeTable, load_fleet, with_budget
from skerry.fleet.state_owner import STATE_DIR
from skerry.fleet.units import parse_budget
from skerry.lab.rehearsal.rehearsal import Options, run_plan
from skerry.planning.forecast import forecast
from skerry.tensors.files import read_manifest, read_state
from skerry.verify.record import RunRecord
from skerry.verify.verify import verify

STEPS = 4
AMPLE_BUDGET = parse_budget("12 models")  # for a precision that is given; the default has the reference budget
ROUND_TRIP_S = 0.001  # Gloo's links have no delay either


def measure(sites: int, precision: str | None, killed: int, rate_bytes_s: float, seed: int) -> Outcome:
    plan, surveyed = surveyed_plan(fleet := _fleet(sites, precision, rate_bytes_s, seed))
    kill = {"kind": "kill", "silent": True, "at": f"cutoff+{forecast(plan).floor_s / 2} s"}
    options = Options(faults_of(*(kill | {"sites": [site]} for site in range(killed))), kernel_links=True)
    with run_folder() as folder:
        summary = run_plan(fleet, with_steps(plan, surveyed, STEPS), surveyed, folder, options, console(stderr=True))
        if summary.finished and not is_verified(verify(folder)):
            raise RunFailed("The merge did not pass `skerry verify`.")
        return Outcome(
            precision=f"{plan.merge.bits:g} bits" if plan.merge.bits else "lossless",
            finished=summary.finished,
            contributors=summary.contributors,
            distinct_results=summary.distinct_final_models,
            error=_error(RunRecord(folder)) if summary.finished else None,
            window_s=summary.merge_window_s,
            max_sent_bytes=summary.max_kernel_bytes,
        )


def _fleet(sites: int, precision: str | None, rate_bytes_s: float, seed: int) -> Fleet:
    fleet = load_fleet(FLEET, sites, seed)
    fleet = replace(
        fleet,
        run=fleet.run.model_copy(update={"task": "benchmarks.noise_task"}),
        link=fleet.link.model_copy(update={"round_trip_s": ROUND_TRIP_S}),
        merge=MergeTable.model_validate({"align": False} | ({"precision": precision} if precision else {})),
        sites=tuple(replace(site, up_bytes_s=rate_bytes_s, down_bytes_s=rate_bytes_s) for site in fleet.sites),
    )
    return with_budget(fleet, AMPLE_BUDGET) if precision else fleet


def _error(run: RunRecord) -> float:
    final_path = run.finished[0].final_path
    names = {contributor.site for contributor in read_manifest(final_path).contributors}
    folders = [site.folder for site in run.sites if site.name in names]
    lasts = (Checkpoints(StateFolder(folder / STATE_DIR).checkpoints, print).last() for folder in folders)
    exact = sum(last.weights["weight"].astype(np.float64) for last in lasts) / len(folders)
    return error_of(read_state(final_path)["weight"], exact)
