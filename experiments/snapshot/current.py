"""What `fetch --current` scores at each precision, on the final model of a fetched run.

python -m experiments.snapshot.current OBSERVER FETCHED
"""

import sys
import tempfile
from pathlib import Path

from skerry.daemon.current import current_codec
from skerry.daemon.rounded_model import assembled
from skerry.fleet.bundle import Bundle
from skerry.formats.score import describe_scores
from skerry.lab.rehearsal.survey import score_model
from skerry.tasks.loading import FleetInfo
from skerry.tensors.files import read_manifest, read_state, write_state
from skerry.tensors.scales import fold, unfold
from skerry.verify.fetched import FetchedFolder

bundle, folder = Bundle.open(sys.argv[1]), FetchedFolder(Path(sys.argv[2]))
plan, path, initial = bundle.plan, Path(tempfile.mkdtemp(), "model.safetensors"), read_state(folder.initial_path)
final = unfold(plan.layout, read_state(folder.final_path), read_manifest(folder.final_path).scales)
for bits in (2, 3, 3.5, 4, 5, 8, 16):
    codec = current_codec(plan, bits)
    state = assembled(codec, codec.encode(final, initial, 1, 1, plan.seed), initial)
    write_state(path, plan.layout.plain, fold(plan.layout, state)[0])
    print(bits, describe_scores(score_model(bundle.task, FleetInfo(len(plan.sites), plan.seed), path), None))
