import pytest

from skerry.formats.layout import Layout, TensorSpec
from skerry.planning.align import commit_bits, plan_align


def layout(*shapes):
    return Layout(tuple(TensorSpec(f"w{index}", shape, "float32") for index, shape in enumerate(shapes)))


def payload_bytes(plan):
    sizes = [plan.preview, *[plan.each_pass] * plan.passes]
    return sum(size.addend_bytes + size.total_bytes for size in sizes)


@pytest.mark.parametrize("shapes", [[(1000, 1000)], [(210, 210)], [(250_000, 4)], [(1_000_000,), ()]])
def test_any_model_aligns_and_spends_a_larger_payload_on_more_and_larger_passes(shapes):
    model, plans = layout(*shapes), []
    for models in 1.5, 10, 40:
        plans.append(plan_align(model, int(models * model.model_bytes), 10_000))
        assert 0.98 * models < payload_bytes(plans[-1]) / model.model_bytes <= models
    assert plans[0].passes < plans[1].passes < plans[2].passes
    assert plans[0].each_pass.total_bytes < plans[1].each_pass.total_bytes < plans[2].each_pass.total_bytes


def test_a_pass_is_not_padded_far_past_the_whole_gradient():
    assert plan_align(layout((30, 30)), 10**9, 100).each_pass.total_bytes < 2000


def test_there_is_no_plan_where_the_preview_would_be_too_rough_or_the_passes_too_few():
    model = layout((1000, 1000))
    assert plan_align(model, int(0.18 * model.model_bytes), 1000) is None
    assert plan_align(model, 2 * model.model_bytes, 10) is None


def test_larger_fleets_commit_in_fewer_bits():
    assert commit_bits(6) > commit_bits(96) > commit_bits(1000) > 1
