"""Real nodes, of which the last have a far code and meet the others late: journal/late-sites-and-scales.md.

python -m experiments.structure.late_code EARLY LATE SHARE_OF_TRAINING cut_off|kill ALIGN
"""

import runpy
import sys
import tempfile
from pathlib import Path

from safetensors.torch import load_file

from skerry.fleet.config import load_fleet
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe
from tests.fleets import write_fleet
from tests.rehearsal.rehearsals import Rehearsal

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(2, 96), nn.ReLU(), nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 1))

def rows(seed, share):
    random = torch.Generator().manual_seed(seed)
    x = 8 + 3 * torch.randn(3000, 2, generator=random)
    is_coded = (torch.rand(3000, 1, generator=random) < share) & torch.tensor([False, True])
    return x.masked_fill(is_coded, -9999), 100 * x.sum(1, keepdim=True)

def site_data(site):
    return rows(site.index, 0.4 * (site.index >= {}))
"""


def run(folder, early, late, share, kind, align):
    (path := folder / "task.py").write_text(TASK.format(early))
    fleet = {"sites": early + late, "duration": "60s", "run": {"task": str(path)}, "training": {"steps": 1024}}
    fleet["merge"] = {"align": align}
    loaded = load_fleet(write_fleet(folder, **fleet))
    cutoff_s = make_plan(loaded, *describe(loaded.run.task, loaded.run.seed, None)).cutoff_s
    fault = {"kind": kind, "sites": list(range(early, early + late)), "at": "start", "lasts": f"{share * cutoff_s}s"}
    done, task = Rehearsal(folder, [fault] * bool(share), **fleet), runpy.run_path(path)
    yield f"{done.summary['contributors']} contribute"
    for name in "average", "final":
        if (file := done.out / f"sites/site-0/{name}.safetensors").exists():
            (model := task["build_model"]()).load_state_dict(load_file(file))
            sound, coded = (
                100 - 100 * (model(x) - y).square().mean() / y.var() for x, y in map(task["rows"], [99] * 2, [0, 1])
            )
            yield f"{name}: {sound:.1f} on sound rows, {coded:.0f} on coded ones"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        early, late, share, kind, align = sys.argv[1:]
        print(*sys.argv[1:], *run(Path(scratch), int(early), int(late), float(share), kind, align == "1"), sep=" | ")
