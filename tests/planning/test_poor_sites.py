"""A poor or slow site takes a smaller part, but some things it needs in full."""

import dataclasses

import pytest
from msgspec.structs import replace

from skerry.formats.layout import TensorSpec
from skerry.formats.structure import Structure
from skerry.planning.buffers import _sending_rounds, held_share
from skerry.planning.gossip import gossip_bytes, paced_bytes
from skerry.planning.planner import plan_for
from tests.planning.test_align import request
from tests.planning.test_uneven import with_sites

BOOK = TensorSpec("book", (1024, 16), "float32", trainable=False)


def with_book(usual):
    layout = replace(usual.layout, tensors=(*usual.layout.tensors, BOOK), structure=Structure(held=("book",)))
    return dataclasses.replace(usual, layout=layout)


@pytest.mark.parametrize("models", [2.6, 3, 4])
def test_a_poor_site_has_the_rounds_to_copy_a_codebook_while_it_is_held(models):
    usual = with_book(request(8, models=20))
    plan = plan_for(with_sites(usual, 1, budget_bytes=round(models * usual.layout.model_bytes)))
    rounds = plan.gossip.rounds * (paced_bytes(plan, 0) / gossip_bytes(plan.gossip) or 1)
    assert held_share(plan.gossip, BOOK.size) * rounds >= _sending_rounds(plan.gossip, BOOK.size)


def test_gossip_suits_the_slowest_site_if_all_must_agree_on_a_codebook():
    plan = plan_for(with_sites(with_book(request(20, models=60)), 1, up_bytes_s=2000))
    assert 0 < gossip_bytes(plan.gossip) <= 2000 * plan.cutoff_s / 2


def test_a_poor_site_can_answer_the_observer():
    usual = request(5, [(200, 200)], models=20)
    plan = plan_for(with_sites(usual, 1, budget_bytes=800_000))
    assert plan.budget.share(plan.sites[0].budget_bytes) * plan.budget.observer_bytes < 20_000 <= plan.observer_bytes(0)
