import functools
import math
from contextlib import suppress

import numpy as np
import pytest

from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.merge.align.whole import gradients, owner, totals, wire
from skerry.merge.align.whole.blocks import cut, spread
from skerry.merge.align.whole.parts import Part, joined
from skerry.merge.align.whole.rounding import Rounded, spacing_for
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Steering
from skerry.merge.align.whole.steps import Pace, orthogonal
from skerry.merge.align.whole.views import View
from skerry.merge.align.whole.wire import Damaged

SETTINGS, SHAPE = WholeSettings(), (200, 150)
CODING = CodingSettings(up_bits=0.5, down_grid=1.45, dead_zone=0.1)


def noise(seed, shape=SHAPE):
    return np.random.default_rng(seed).normal(size=shape).astype(np.float32)


BLOCK, TABLE, VECTORS = cut({"matrix": noise(0), "table": noise(1), "vector": noise(2, 999)}, SETTINGS, {"table"})
KINDS = [BLOCK, TABLE, VECTORS]
STRONG = noise(1, (200, 3)) @ noise(2, (3, 150))


def write(block, gradient, most_bytes=None):
    return gradients.Sender(block, CODING).send(gradient, most_bytes)


def sent(*each, block=BLOCK):
    return {member: write(block, gradient) for member, gradient in enumerate(each)}


def step(state, messages, rate=1.0, decay=0.0):
    return owner.step(state, messages, Steering(Pace(rate, decay), shares=dict.fromkeys(messages, 0.1)))


def passes(state, seeds, rate=1.0):
    """Returns the change after each step."""
    changes, view = [], View.first(block := state.block)
    for seed in seeds:
        step(state, sent(*(block.freed(noise([seed, each], block.shape)) for each in range(3)), block=block), rate)
        changes.append(owner.change_for(view, state))
        view = view.changed(changes[-1])
    return changes


def handed_on(state):
    return State.read(state.block, SETTINGS, state.write())


def bits(message):
    return 8 * len(message) / BLOCK.size


@pytest.mark.parametrize("scale", [1e-15, 1, 1e12])
def test_a_gradient_of_any_size_costs_half_a_bit_and_keeps_its_strong_directions(scale):
    message = write(BLOCK, scale * (STRONG + 0.1 * noise(3)))
    assert 0.45 < bits(message) < 0.6
    assert spread(gradients.read(BLOCK, message) / scale - STRONG) < 0.06 * spread(STRONG)


@pytest.mark.parametrize("gradient", [np.ones(SHAPE, np.float32), np.eye(*SHAPE, 149, np.float32), STRONG])
def test_a_gradient_with_few_directions_gains_no_others(gradient):
    found = gradients.read(BLOCK, write(BLOCK, gradient))
    assert spread(found - gradient) < 0.15 * spread(gradient)


def test_what_one_message_leaves_out_comes_in_later_ones():
    def error_of_the_mean(kept):
        sender = gradients.Sender(BLOCK, CodingSettings(kept=kept, up_bits=1))
        return spread(np.mean([gradients.read(BLOCK, sender.send(noise(1))) for _ in range(30)], 0) - noise(1))

    assert error_of_the_mean(1) < error_of_the_mean(0) / 3


def test_one_wild_gradient_is_soon_forgotten():
    sender = gradients.Sender(BLOCK, CODING)
    messages = [sender.send(each) for each in (1e6 * noise(1), STRONG, STRONG)]
    assert spread(gradients.read(BLOCK, messages[-1])) < 3 * spread(STRONG)


def test_unused_rows_of_an_embedding_cost_next_to_nothing():
    few = noise(1) * (np.arange(200) < 6)[:, None]
    assert 20 * len(message := write(TABLE, few)) < len(write(TABLE, noise(1)))
    assert gradients.read(TABLE, message).any(axis=1).sum() == 6
    assert write(TABLE, 0 * few) == b""


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_an_unsound_gradient_is_not_sent(value):
    unsound = noise(1)
    unsound[3, 3] = value
    with pytest.raises(ValueError, match="gradient"):
        write(BLOCK, unsound)


@pytest.mark.parametrize("block", [BLOCK, TABLE])
def test_messages_keep_within_a_limit(block):
    assert 500 < len(write(block, noise(1), most_bytes=1300)) <= 1300
    assert write(block, noise(1), most_bytes=20) == b""


def test_a_change_costs_a_bit_and_a_half_decay_costs_nothing_and_what_is_left_out_follows():
    view, moved = View.first(BLOCK), 0.01 * noise(5)
    for most in (0.5, 0.25, 0.125):
        change = view.change_to(0.7 * BLOCK.base + moved, CODING)
        assert 1.3 < bits(change) < 1.7
        view = view.changed(change)
        assert spread(view.weights - 0.7 * BLOCK.base - moved) < most * spread(moved)
    assert View.first(BLOCK).change_to(BLOCK.base, CODING) == b""


def test_the_rounding_of_a_change_spares_steep_directions():
    view, moved = View.first(BLOCK), BLOCK.base + 0.01 * noise(5)
    plain, shaped = view.change_to(moved, CODING), view.change_to(moved, CODING, steep=STRONG)
    errors = [spread((view.changed(each).weights - moved) @ STRONG.T) for each in (plain, shaped)]
    assert errors[1] < errors[0] / 3 and len(shaped) < 1.08 * len(plain)


@pytest.mark.parametrize("block", KINDS)
def test_members_follow_the_weights_and_refuse_changes_out_of_order(block):
    view, changes = View.first(block), passes(state := State(block, SETTINGS), range(4))
    with pytest.raises(Damaged):
        view.changed(changes[1])
    for each in changes:
        view = view.changed(each)
        with pytest.raises(Damaged):
            view.changed(each)
    assert spread(view.weights - state.weights) < 0.4 * spread(block.base - state.weights)
    assert View.read(block, view.write()).weights.tobytes() == view.weights.tobytes()


@pytest.mark.parametrize("block", KINDS)
def test_a_retreat_takes_state_and_view_back_to_the_base_exactly(block):
    view = functools.reduce(View.changed, passes(state := State(block, SETTINGS), range(4)), View.first(block))
    owner.step(state, sent(noise(1, block.shape), block=block), Steering(Pace(0, retreats=True), shares={0: 1}))
    change = owner.change_for(view, state := handed_on(state))
    assert np.array_equal(view.changed(change).weights, block.base) and len(change) < 200
    assert not state.rule.state["momentum"].any()


def test_changes_of_another_owner_or_block_do_not_mix_in():
    first, second = passes(State(BLOCK, SETTINGS), [1, 2]), passes(State(BLOCK, SETTINGS), [3, 4])
    with pytest.raises(Damaged):
        View.first(BLOCK).changed(first[0]).changed(second[1])
    with pytest.raises(Damaged):
        View.first(TABLE).changed(first[0])


def test_a_member_with_huge_gradients_is_bounded_and_named():
    sound, state = [STRONG + 0.1 * noise(seed) for seed in range(1, 30)], State(BLOCK, SETTINGS)
    result = step(state, sent(*sound, -256 * STRONG))
    assert list(result.bounded) == [29] and result.bounded[29] > 100
    assert np.vdot(BLOCK.base - state.weights, STRONG) > 0


def test_a_damaged_or_misdirected_gradient_is_left_out_and_named():
    state, without, messages = State(BLOCK, SETTINGS), State(BLOCK, SETTINGS), sent(noise(1), noise(2))
    wrong = {5: messages[0][:-1], 6: sent(noise(3), block=TABLE)[0]}
    assert step(state, wrong | dict(reversed(messages.items()))).damaged == [5, 6]
    step(without, messages)
    assert np.array_equal(state.weights, without.weights)


def test_a_block_stands_still_if_it_hears_nothing_from_members_with_a_share():
    passes(state := State(BLOCK, SETTINGS), [1])
    before = state.weights.copy()
    owner.step(state, {0: b"", 1: write(BLOCK, STRONG)}, Steering(Pace(1, 0.1), shares={0: 0.1}))
    assert np.array_equal(state.weights, before)


@pytest.mark.parametrize("rate", [1, 0.03])
@pytest.mark.parametrize("block", KINDS)
def test_a_state_that_is_handed_on_at_every_pass_goes_where_one_that_stays_would(block, rate):
    passes(staying := State(block, SETTINGS), range(40), rate)
    moving = State.read(block, SETTINGS, b"")
    for seed in range(40):
        passes(moving, [seed], rate)
        moving = handed_on(moving)
    assert spread(moving.weights - staying.weights) < 0.35 * spread(block.base - staying.weights)


def test_a_state_takes_about_eleven_bits_a_weight_and_keeps_the_weak_directions_of_its_momentum():
    passes(state := State(BLOCK, SETTINGS), range(40))
    momentum = state.rule.state["momentum"] = STRONG + 0.02 * noise(3)
    assert 10 < bits(state.write()) < 12
    wanted, found = orthogonal(momentum), orthogonal(handed_on(state).rule.state["momentum"])
    plain = orthogonal(Rounded.of(momentum, spacing_for(3), by_row=False).values())
    assert spread(found - wanted) < spread(plain - wanted) / 4


def test_a_state_needs_its_own_block_and_all_of_its_bytes():
    passes(state := State(BLOCK, SETTINGS), [1])
    whole = state.write()
    flipped = whole[:9000] + bytes([whole[9000] ^ 1]) + whole[9001:]
    for block, message in ((TABLE, whole), (BLOCK, b"\x90"), (BLOCK, whole[:-1]), (BLOCK, flipped)):
        with pytest.raises(Damaged):
            State.read(block, SETTINGS, message)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("block", KINDS)
def test_wrong_numbers_under_a_right_checksum_are_refused_or_leave_finite_weights(block, monkeypatch):
    """As from a peer whose memory is faulty."""
    random, pack, refused = np.random.default_rng(0), wire.pack, 0

    def pack_wrongly(label, *arrays):
        arrays = [each.ravel().copy() for each in arrays]
        if random.random() < 0.2 and (chosen := arrays[at := random.integers(len(arrays))]).size:
            chosen[random.integers(min(3, chosen.size))] = random.choice([-1, 1]) * int(2 ** random.uniform(0, 24))
            arrays[at] = chosen[: len(chosen) - (random.random() < 0.2)]
        return pack(label, *arrays)

    monkeypatch.setattr(wire, "pack", pack_wrongly)
    for _ in range(100):
        refused += 1
        with suppress(Damaged):
            passes(state := State(block, SETTINGS), [1])
            (change,) = passes(heir := handed_on(state), [2])
            assert np.isfinite(handed_on(heir).weights).all()
            assert np.isfinite(View.first(block).changed(change).weights).all()
            refused -= 1
    assert 20 < refused < 90


def test_a_rounded_total_steps_nearly_as_the_exact_one_also_in_its_weak_directions():
    total = noise(3) @ (noise(4, (150, 150)) / np.arange(1, 151, dtype=np.float32)[:, None])
    message = totals.write(BLOCK, total, SETTINGS.coding)
    exact, rounded = orthogonal(total), orthogonal(totals.read(BLOCK, message))
    assert spread(rounded - exact) < 0.12 * spread(exact)
    assert (
        8 * len(message) < (SETTINGS.coding.momentum_bits + 0.3) * BLOCK.size + math.log2(BLOCK.fineness) * BLOCK.size
    )


@pytest.mark.parametrize("block", KINDS)
@pytest.mark.parametrize("size", [0, 1e-30, 1e-12, 1e12, 1e15])
@pytest.mark.parametrize("share", [1e-3, 100])
def test_no_gradient_that_a_member_can_send_stops_an_owner_or_its_standby(block, size, share):
    part = Part(0, [block], SETTINGS)
    gradients = {member: joined([write(block, size * noise(member, block.shape) / 2)]) for member in range(3)}
    total = part.total(gradients, Steering(Pace(1.0), shares=dict.fromkeys(gradients, share)))
    (state,) = part.states(part.step(b"", total))
    assert np.isfinite(state.weights).all()
