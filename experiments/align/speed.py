"""One site's processor time for the arithmetic of a pass, and its memory, without the gradient itself.

python experiments/align/speed.py --width 7000 --passes 8 [--device cuda]
"""

import argparse
import resource
import time
from collections import Counter

import torch
from msgspec.structs import replace

from skerry.learning.align.aligner import Aligner
from skerry.planning.align import plan_align
from skerry.tasks.model import layout_of, state_of
from skerry.tasks.turbine import CLASSES, FEATURES, build_model
from skerry.tensors.addends import add

parser = argparse.ArgumentParser()
parser.add_argument("--width", type=int, default=960)
parser.add_argument("--passes", type=int, default=60)
parser.add_argument("--device", default="cpu")
options = parser.parse_args()
torch.set_num_threads(1)
torch.set_flush_denormal(True)

model = build_model((options.width, options.width)).to(options.device)
layout, initial = layout_of(model), state_of(model)
plan = plan_align(layout, int(1.5 * layout.model_bytes), 1024)
slices = [replace(size, slices=min(64, size.total_bytes // 2800 + 1)) for size in (plan.preview, plan.each_pass)]
plan = replace(plan, preview=slices[0], each_pass=slices[1])
for parameter in model.parameters():
    parameter.data += 0.01 * torch.randn_like(parameter)
rows, labels = torch.randn(64, FEATURES).to(options.device), torch.randint(CLASSES, (64,)).to(options.device)
aligner, spent_s = Aligner(plan, model, initial, rows=64, seed=0), Counter()


def timed(name, function, *arguments):
    began_s = time.thread_time()
    result = function(*arguments)
    spent_s[name if aligner.round > 1 else "before the steps"] += time.thread_time() - began_s
    return result


for round in range(options.passes + 2):
    size = plan.each_pass if round else plan.preview
    if round:
        (loss := torch.nn.functional.cross_entropy(model(rows), labels)).backward()
        timed("add_gradient", aligner.add_gradient, 64)
    addends = timed("addends", aligner.addends)
    totals = [timed("add", add, [addend] * 6, size.total_bytes // size.slices) for addend in addends]
    timed("apply", aligner.apply, totals, round / plan.passes)
print(f"{layout.size:,} weights, {plan.passes} passes of {plan.each_pass}, last loss {loss.item():.3f}")
print(f"before the steps {spent_s.pop('before the steps'):.2f} s")
print({name: f"{1000 * seconds / options.passes:.1f} ms" for name, seconds in spent_s.items()})
print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")
