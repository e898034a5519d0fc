"""The job that writes `site.safetensors`, once a site holds the final model."""

import torch

from skerry.daemon.site_model import write_site_model
from skerry.fleet.bundle import Bundle
from skerry.tasks.model import load_state
from skerry.tasks.undo import seed_random_state
from skerry.tensors.files import read_manifest, read_state
from skerry.tensors.scales import fold, unfold
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.personal.choosing import personalised
from skerry.trainer.scoring import site_info, withholding_of


def personalise(bundle: Bundle, device: str) -> None:
    """It tunes in the fleet's scales, as training did."""
    plan, task, site = bundle.plan, site_task(bundle), site_info(bundle)
    raw, manifest = read_state(bundle.final_path), read_manifest(bundle.final_path)
    assert manifest
    load_state(model := build_model(bundle, task), unfold(plan.layout, raw, manifest.scales))
    seed_random_state((plan.seed, bundle.index))  # as for training, since a task may draw its rows
    torch.set_flush_denormal(True)
    data, adjusts = task.site_data(site), bool(manifest.withheld and manifest.withheld.reweighted)
    with task.blamed("tuning the site's model"):
        outcome, tuned = personalised(
            task, model.to(device), data, site, plan.training, withholding_of(bundle), adjusts=adjusts
        )
    write_site_model(bundle, outcome, tuned and fold(plan.layout, tuned)[0])
