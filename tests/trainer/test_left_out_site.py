"""Four sites' desks and trainers take whole passes, and one of them has flipped the sign of its targets."""

import asyncio
from contextlib import AsyncExitStack

import torch

from tests.trainer.desks import Course, Office, until, write_sites

TASK = """
import torch

def build_model():
    return torch.nn.Linear(8, 4)

def site_data(site):
    features = torch.randn(600, 8, generator=torch.Generator().manual_seed(site.index))
    return features, features[:, :4] * (-0.5 if site.index == 2 else 0.5)
"""


def test_a_site_with_a_flipped_sign_is_left_out_and_says_so(tmp_path):
    """With it, the best model has half of the true slope."""

    async def visits():
        async with AsyncExitStack() as stack:
            offices = [await stack.enter_async_context(Office(each)) for each in write_sites(tmp_path, task)]
            course = Course(len(offices[0].sizes), 150)
            for _ in range(150):
                await course.visit(*offices)
                await until(lambda: not any(each.desk._is_reading_old for each in offices))
            model = await offices[0].corrected(course.states)
            assert model(torch.eye(4, 8)).diagonal().mean() > 0.8 * 0.5
            await until(lambda: offices[2].trainer.status.suspicion)
            return [each.trainer.status.suspicion for each in offices]

    (task := tmp_path / "task" / "flipped.py").parent.mkdir()
    task.write_text(TASK)
    found = asyncio.run(visits())
    assert "was left out of" in found[2] and "sign" in found.pop(2) and not any(found)
