"""A matrix's step damps the directions that have made most of its recent totals."""

import numpy as np
import pytest
from msgspec import UNSET

from skerry.formats.whole import StepSettings, WholeSettings
from skerry.merge.align.whole import owner
from skerry.merge.align.whole.blocks import cut, spread
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steps import DAMPING_STEPS, Pace
from skerry.planning.visits import STEEP_BITS

SHAPE = 64, 128


def state_of(shape=SHAPE, damping=1.0):
    settings = WholeSettings(step=StepSettings(momentum=0.9, fresh=0.2, damping=damping))
    (block,) = cut({"matrix": np.random.default_rng(0).normal(size=shape).astype(np.float32)}, settings)
    return State(block, settings)


def stepped(state, total, pace):
    """As by an owner who then hands the state on."""
    owner.apply(state, total.astype(np.float32), pace)
    return State.read(state.block, state.settings, state.write())


def error_left(damping, power):
    """Of the weights. The root of the loss's curvature falls by this power of a direction's rank, on both sides."""
    random, state, visits = np.random.default_rng(1), state_of(damping=damping), 300
    left, right = (
        np.linalg.qr(random.normal(size=(each, each)))[0] / np.arange(1, each + 1) ** power for each in SHAPE
    )
    best = state.weights + random.normal(size=SHAPE)
    for visit in range(visits):
        state = stepped(state, left @ left.T @ (state.weights - best) @ right @ right.T, Pace(1 - visit / visits))
    return spread(state.weights - best)


def test_flat_directions_are_learned_beside_very_steep_ones():
    assert error_left(1.0, 1) < error_left(UNSET, 1) / 5


def test_an_error_that_stands_out_is_mended_all_the_same():
    assert error_left(1.0, 0.5) < 0.003


def test_steep_directions_are_found_outlast_handovers_and_shape_the_views():
    random, state = np.random.default_rng(1), state_of()
    steep = np.linalg.qr(random.normal(size=(SHAPE[1], 3)))[0].T
    for _ in range(40):
        state = stepped(state, 30 * random.normal(size=(SHAPE[0], 3)) @ steep + random.normal(size=SHAPE), Pace(1.0))
    found = state.rule.steep
    assert len(found) < SHAPE[0] and np.square(found[:3] @ steep.T).sum() > 0.95 * np.square(found).sum()


@pytest.mark.parametrize("shape", [(128, 256), (500, 32), (32, 500)])
def test_they_lengthen_a_state_by_about_what_the_plan_allows_in_any_shape(shape):
    total = np.random.default_rng(1).normal(size=shape)
    damped, plain = (len(stepped(state_of(shape, each), total, Pace(1.0)).write()) for each in (1.0, UNSET))
    assert 0.7 * STEEP_BITS < 8 * (damped - plain) / total.size < 1.3 * STEEP_BITS


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("shape", [SHAPE, (2, 2), (3, 500)])
@pytest.mark.parametrize("size", [0, 1e-30, 1, 1e14])
def test_no_total_or_retreat_stops_a_damped_step(shape, size):
    state = state_of(shape)
    state.rule.steps = DAMPING_STEPS
    for pace in Pace(1.0), Pace(0.0, retreats=True), Pace(1.0):
        for total in np.eye(*shape), np.ones(shape), np.eye(*shape, shape[1] - 1):
            state = stepped(state, size * total, pace)
    assert np.isfinite(state.weights).all() and (size < 1 or spread(state.weights - state.block.base) > 0.01)
