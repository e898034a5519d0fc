"""The learning simulator, with things that no fleet can have, to find what bounds the gap.

python experiments/step/oracles.py "task=gearbox sites=600 seed=1 budget=5 align.pooled=true o.mixed=0,1" --processes 2

o.half: gradients in bfloat16. o.initial: no gossip. o.mixed: every turn draws its rows from all sites.
o.bits: of a hand-over, for free. o.size, o.passes and o.laps: the plan's, times that, for free.
"""

import argparse
import functools
import multiprocessing
import os
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from types import SimpleNamespace

import torch
from msgspec.structs import replace

from skerry.lab.simulate import members, pooled, run
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import set_up
from skerry.merge.align.turns import course
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.source import class_mix
from skerry.tasks.model import layout_of, tensors_of


def trial(settings):
    oracle = {name[2:]: float(value) for name, value in settings.items() if name.startswith("o.")}
    torch.set_flush_denormal(True)
    if oracle.get("half"):
        loss = pooled.CellGradients._loss
        pooled.CellGradients._loss = lambda *given: torch.autocast("cpu", torch.bfloat16)(loss)(*given).float()
    if oracle.get("initial"):
        run._trained_or_cached = lambda setup: (
            {k: v.clone() for k, v in tensors_of(setup.initial).items()},
            {},
            {},
            [],
        )
    if oracle.get("narrow"):
        course._widened = lambda course, *_: course
    class_mix.ClassMix.shift = functools.cache(class_mix.ClassMix.shift)
    class_mix.BLEND = oracle.get("blend", class_mix.BLEND)
    if oracle.get("plain_turns"):
        Aligner.adjusts = property(lambda self: bool(self._shared.notes.adjusts) and self.turn.is_closing)
    if oracle.get("unjudged"):
        members.Members.judged = lambda *_, **__: SimpleNamespace(improves=True, scores=lambda *_: None)
    build = members.Members.__init__

    def built(fleet, setup, averaged, worker):
        sums, scale = setup.align.sums, 1
        if "quarter" in setup.trial.task:  # with the plan of the full model, which fixed costs do not dominate
            full = set_up(replace(setup.trial, task="skerry.workloads.gearbox"))
            sums, scale = full.align.sums, layout_of(setup.initial).size / layout_of(full.initial).size
            sums = replace(sums, each_pass=replace(sums.each_pass, slices=2))
        size = int(sums.each_pass.total_bytes * scale * oracle.get("size", 1))
        laps, bits = round(sums.laps * oracle.get("laps", 1)), oracle.get("bits", sums.correction_bits)
        sums = replace(
            sums,
            each_pass=replace(sums.each_pass, addend_bytes=size, total_bytes=size),
            turn_passes=int(sums.turn_passes * oracle.get("passes", 1) / oracle.get("laps", 1)),
            laps=laps,
            correction_bits=bits,
            handover_bytes=int(sums.handover_bytes * scale * bits / sums.correction_bits),
        )
        object.__setattr__(setup, "align", replace(setup.align, sums=sums))
        build(fleet, setup, averaged, worker)
        if oracle.get("mixed"):
            cells = [cell[-1][1] for cell in fleet._cells]
            rows = {site: data for cell in cells for site, data in cell._rows.items()}
            everyone = pooled.CellGradients(setup.task, fleet._model, rows)
            fleet._cells = [{-1: (cell[-1][0], everyone, cell[-1][2])} for cell in fleet._cells]

    members.Members.__init__ = built
    named = {name.replace("s.", "align.settings.", name.startswith("s.")): value for name, value in settings.items()}
    os.environ.update({name: value for name, value in settings.items() if name.startswith("x.")})
    return run.run(trial_of({name: value for name, value in named.items() if name[:2] not in ("o.", "x.")}))


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("grids", nargs="+")
    parser.add_argument("--common", default="")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    lines = [line for g in options.grids for line in ([g] if "=" in g else Path(g).read_text().splitlines())]
    common, context = next(grid(options.common)), multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(options.processes, context, use_one_core, max_tasks_per_child=1) as pool:
        running = {pool.submit(trial, common | each): each for line in lines if line.strip() for each in grid(line)}
        for done in as_completed(running):
            if error := done.exception():
                traceback.print_exception(error)
                continue
            figures = " ".join(f"{name}={value:.4g}" for name, value in done.result().items())
            print(*(f"{name}={value}" for name, value in running[done].items()), "|", figures, flush=True)


if __name__ == "__main__":
    main()
