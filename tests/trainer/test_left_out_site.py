"""Four sites' desks and trainers take whole passes, and one of them has flipped the sign of its targets."""

import asyncio
from contextlib import AsyncExitStack

import torch

from skerry.formats.whole import WholeSettings
from tests.trainer.desks import Course, Office, until, write_sites

TASK = """
import torch

def build_model():
    return torch.nn.Linear(8, 4)

def site_data(site):
    features = torch.randn(600, 8, generator=torch.Generator().manual_seed(site.index))
    return features, features[:, :4] * (-0.5 if site.index == {} else 0.5)
"""


def after_passes(tmp_path, flipped, **plan):
    """The model's slopes, and what each site says of itself."""

    async def visits():
        async with AsyncExitStack() as stack:
            offices = [await stack.enter_async_context(Office(each)) for each in write_sites(tmp_path, task, **plan)]
            course = Course(len(offices[0].sizes), 150)
            for _ in range(150):
                await course.visit(*offices)
            model = await offices[0].corrected(course.states)
            await until(lambda: flipped is None or offices[flipped].trainer.status.suspicion)
            await until(lambda: flipped is None or offices[flipped].trainer.status.is_barred)
            return model(torch.eye(4, 8)).diagonal(), [each.trainer.status.suspicion for each in offices]

    (task := tmp_path / "task" / "flipped.py").parent.mkdir(parents=True)
    task.write_text(TASK.format(flipped))
    return asyncio.run(visits())


def test_a_site_with_a_flipped_sign_is_left_out_and_says_so(tmp_path):
    """With it, the best model has half of the true slope."""
    slopes, found = after_passes(tmp_path, 2)
    assert slopes.min() > 0.9 * 0.5
    assert "was left out of" in found[2] and "sign" in found.pop(2) and not any(found)


def test_whole_passes_learn_every_slope_of_a_linear_model(tmp_path):
    """At the rate that plans have. That of the other tests, which suits a few visits, overshoots and retreats."""
    assert after_passes(tmp_path, None, settings=WholeSettings())[0].min() > 0.9 * 0.5
