"""What `fetch --snapshot` costs and scores at each precision, on a site's last checkpoint in a rehearsal.

python -m experiments.snapshot.precision REHEARSAL/sites/NAME
"""

import sys
import tempfile
import time
from pathlib import Path

import msgspec

from skerry.daemon.folder import StateFolder
from skerry.daemon.rounded_model import RoundedModel, round_checkpoint
from skerry.fleet.bundle import Bundle
from skerry.lab.rehearsal.survey import score_model
from skerry.tasks.loading import FleetInfo
from skerry.tensors.files import write_state
from skerry.tensors.scales import fold

bundle = Bundle.open(sys.argv[1])
plan, folder, path = bundle.plan, StateFolder(bundle.state_dir), Path(tempfile.mkdtemp(), "model.safetensors")
print(f"The observer's allowance is {plan.budget.observer_bytes:,} B.")
for bits in (1, 1.5, 2, 3, 4, 8, 16):
    began_s = time.process_time()
    answer = round_checkpoint(bundle, bits)
    took_s = time.process_time() - began_s
    state = msgspec.msgpack.decode(answer, type=RoundedModel).decode(plan.layout, folder.initial_weights(plan))
    write_state(path, plan.layout.plain, fold(plan.layout, state)[0])
    score = score_model(bundle.task, FleetInfo(len(plan.sites), plan.seed), path)
    print(f"{bits:4} bits {len(answer):10,} B {took_s:5.2f} s  accuracy {score['accuracy']:.2f}")
