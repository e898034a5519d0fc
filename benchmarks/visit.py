"""Times a site's own work in a visit, and measures its memory, with a real trainer in a process of its own.

Usage: python -m benchmarks.visit MILLIONS_OF_WEIGHTS

It owns every part here. In a fleet it would own about a thirtieth of them.
"""

import asyncio
import math
import multiprocessing
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from skerry.formats.whole import WholeSettings
from skerry.linux import processor_s
from skerry.merge.desk import ViewName
from tests.trainer.desks import Office, by_task, write_sites

ROWS, VISITS = 256, 3
TASK = """
import torch
from torch import nn

def build_model():
    hidden = (layer for _ in range(3) for layer in (nn.Linear(WIDTH, WIDTH), nn.ReLU()))
    return nn.Sequential(nn.Linear(64, WIDTH), nn.ReLU(), *hidden, nn.Linear(WIDTH, 8))

def site_data(site):
    rows = torch.randn(2000, 64, generator=torch.Generator().manual_seed(0))
    return rows, rows[:, :8].argmax(1)
"""


def peak_mb(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


async def main(folder, millions):
    (task := folder / "wide.py").write_text(TASK + f"WIDTH = {round(math.sqrt(millions * 1e6 / 3))}")
    bundle = write_sites(folder, task, rows=ROWS, settings=WholeSettings())[0]
    trainer = multiprocessing.get_context("spawn").Process(target=by_task, args=[bundle])
    spent_s = Counter()

    async def timed(what, work):
        began_s = time.process_time() + processor_s(trainer.pid)
        result = await work
        spent_s[what] += time.process_time() + processor_s(trainer.pid) - began_s
        return result

    office = Office(bundle, lambda _: (trainer.start(), trainer.join()))
    Path("/proc/self/clear_refs").write_text("5")  # a real daemon has neither torch nor a model
    before_mb = peak_mb("self")
    async with office:
        desk, states, steering = office.desk, [b""] * len(office.sizes), b""
        for _ in range(VISITS):
            spent_s.clear()
            steering = await desk.steer(steering, {0: desk.reading()}, 0.2, 0.001)
            for part, saved in enumerate(desk._saved):
                before = saved.view
                await timed("follow", desk.follow(ViewName(part), states[part]))
                update, saved.view = await desk.update_since(ViewName(part), before.lineage), before
                await timed("apply", desk.apply(ViewName(part), update))
            gradients = await timed("gradients", desk.gradients(steering, 1000, 1.0))
            await asyncio.sleep(0.1)
            async with desk._dialogue:  # so that the trainer has scored its withheld rows
                for part, gradient in enumerate(gradients):
                    total = await timed("step", desk.total(part, {0: gradient}, steering))
                    states[part] = await timed("step", desk.step(part, states[part], total))
        await timed("correction", desk.correction(states))
        print(f"{sum(office.sizes):,} weights:", ", ".join(f"{what} {each:.3f} s" for what, each in spent_s.items()))
        print(f"The desk took {peak_mb('self') - before_mb} MB at most, and the trainer {peak_mb(trainer.pid)} MB.")
        trainer.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch), float(sys.argv[1])))
