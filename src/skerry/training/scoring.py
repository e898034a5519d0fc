"""A site's own verdict on the final model, which its daemon passes ashore."""

import msgspec

from skerry.fleet.bundle import Bundle
from skerry.node.folder import StateFolder
from skerry.storage.files import write_atomically
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import load_state
from skerry.tasks.scoring import score
from skerry.tensors.files import read_state


def site_info(bundle: Bundle) -> SiteInfo:
    return SiteInfo(bundle.index, len(bundle.plan.sites), bundle.name, bundle.data, bundle.plan.seed)


def score_final_model(bundle: Bundle) -> None:
    """Does nothing if it was done before. The score is None if the task has no held-out rows."""
    path = StateFolder(bundle.state_dir).score
    if path.exists():
        return
    task, scores = load_task(bundle.task), None
    if (rows := task.site_heldout(site_info(bundle))) is not None:
        model = task.build_model()
        load_state(model, read_state(bundle.final_path))
        scores = score(task, model, rows)
    write_atomically(path, msgspec.json.encode(scores, enc_hook=str))
