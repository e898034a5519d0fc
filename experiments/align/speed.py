"""One site's processor time for the arithmetic of a pass, and its memory, without the gradient itself.

python experiments/align/speed.py --width 7000 --passes 8 [--device cuda]
"""

import argparse
import resource
import time
from collections import Counter

import torch

from skerry.formats.align import AlignPlan, Course, SumSize
from skerry.merge.align.turns.course import next_turn
from skerry.passes.sketched.aligner import Aligner
from skerry.tasks.model import layout_of, state_of
from skerry.tasks.turbine import CLASSES, FEATURES, build_model
from skerry.tensors.addends import add

parser = argparse.ArgumentParser()
parser.add_argument("--width", type=int, default=960)
parser.add_argument("--passes", type=int, default=60)
parser.add_argument("--size", type=float, default=0.0028, help="of a pass, against the model")
parser.add_argument("--device", default="cpu")
options = parser.parse_args()
torch.set_num_threads(1)
torch.set_flush_denormal(True)

model = build_model((options.width, options.width)).to(options.device)
layout, average = layout_of(model), state_of(model)
size = SumSize(4, *[int(options.size * layout.model_bytes)] * 2)
plan = AlignPlan(size, 0, 0, 4000, 1, 5.0, 0)
rows, labels = torch.randn(64, FEATURES).to(options.device), torch.randint(CLASSES, (64,)).to(options.device)
aligner, spent_s = Aligner(plan, model, average, average, rows=64, seed=0), Counter()
aligner.begin(next_turn(plan, Course(), 1))


def timed(name, function, *arguments):
    began_s = time.perf_counter() if options.device == "cuda" else time.thread_time()
    result = function(*arguments)
    if aligner.round > 2:
        spent_s[name] += (time.perf_counter() if options.device == "cuda" else time.thread_time()) - began_s
    return result


for round in range(options.passes + 3):
    (loss := torch.nn.functional.cross_entropy(model(rows), labels)).backward()
    timed("add_gradient", aligner.add_gradient, 64)
    addends = timed("addends", aligner.addends)
    totals = [add([addend] * 2, size.total_bytes // size.slices) for addend in addends]
    timed("apply", aligner.apply, totals, round / plan.closing_passes)
print(f"{layout.size:,} weights, passes of {size}, last loss {loss.item():.3f}")
print({name: f"{1000 * seconds / options.passes:.1f} ms" for name, seconds in spent_s.items()})
print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")
