from contextlib import suppress

import numpy as np
import pytest

from skerry.formats.whole import CodingSettings, StepSettings, WholeSettings
from skerry.whole import gradients, wire
from skerry.whole.blocks import cut, spread
from skerry.whole.owner import Owner, Sent
from skerry.whole.steps import Pace
from skerry.whole.views import View
from skerry.whole.wire import Damaged

SETTINGS, WHITENED, SHAPE = WholeSettings(), WholeSettings(step=StepSettings(ridge=0.1)), (200, 150)
CODING = CodingSettings(up_bits=0.5)


def noise(seed, shape=SHAPE):
    return np.random.default_rng(seed).normal(size=shape).astype(np.float32)


BLOCK, TABLE, VECTORS = cut({"matrix": noise(0), "table": noise(1), "vector": noise(2, 999)}, 256, {"table"})
KINDS = [(BLOCK, SETTINGS), (BLOCK, WHITENED), (TABLE, SETTINGS), (VECTORS, SETTINGS)]
STRONG = noise(1, (200, 3)) @ noise(2, (3, 150))


def write(block, gradient, most_bytes=None):
    return gradients.Sender(block, CODING).send(gradient, most_bytes)


def sent(*each, block=BLOCK):
    return {member: Sent(0.1, write(block, gradient)) for member, gradient in enumerate(each)}


def passes(owner, seeds, cohorts=1):
    """Returns the change after each step."""
    changes, block = [], owner.block
    for number, seed in enumerate(seeds):
        owner.step(sent(*(block.freed(noise([seed, each], block.shape)) for each in range(3)), block=block), Pace(1))
        changes.append(owner.change_for(number % cohorts))
    return changes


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
    assert 500 < len(View.first(block).change_to(noise(5), CODING, most_bytes=1300)) <= 1300
    assert write(block, noise(1), most_bytes=20) == b""


def test_a_change_costs_a_bit_and_a_half_decay_costs_nothing_and_what_is_left_out_follows():
    view, moved = View.first(BLOCK), 0.01 * noise(5)
    for most in (0.5, 0.25, 0.125):
        change = view.change_to(0.7 * BLOCK.base + moved, CODING)
        assert 1.3 < bits(change) < 1.7
        view = view.changed(change)
        assert spread(view.weights - 0.7 * BLOCK.base - moved) < most * spread(moved)
    assert View.first(BLOCK).change_to(BLOCK.base, CODING) == b""


@pytest.mark.parametrize(("block", "settings"), KINDS)
def test_members_hold_the_owners_integers_and_refuse_changes_out_of_order(block, settings):
    view, changes = View.first(block), passes(owner := Owner(block, settings), range(4))
    with pytest.raises(Damaged):
        view.changed(changes[1])
    for each in changes:
        view = view.changed(each)
        with pytest.raises(Damaged):
            view.changed(each)
    assert view.points.any() and view.weights.tobytes() == owner.views[0].weights.tobytes()


def test_changes_of_another_owner_or_block_do_not_mix_in():
    first, second = passes(Owner(BLOCK, SETTINGS), [1, 2]), passes(Owner(BLOCK, SETTINGS), [3, 4])
    with pytest.raises(Damaged):
        View.first(BLOCK).changed(first[0]).changed(second[1])
    with pytest.raises(Damaged):
        View.first(TABLE).changed(first[0])


def test_a_member_with_huge_gradients_is_bounded_and_named():
    sound, owner = [STRONG + 0.1 * noise(seed) for seed in range(1, 30)], Owner(BLOCK, SETTINGS)
    result = owner.step(sent(*sound, -256 * STRONG), Pace(1))
    assert list(result.bounded) == [29] and result.bounded[29] > 100
    assert np.vdot(BLOCK.base - owner.weights, STRONG) > 0


def test_a_damaged_or_misdirected_gradient_is_left_out_and_named():
    owner, without, messages = Owner(BLOCK, SETTINGS), Owner(BLOCK, SETTINGS), sent(noise(1), noise(2))
    wrong = {5: Sent(0.1, messages[0].message[:-1]), 6: sent(noise(3), block=TABLE)[0]}
    assert owner.step(wrong | dict(reversed(messages.items())), Pace(1)).damaged == [5, 6]
    without.step(messages, Pace(1))
    assert np.array_equal(owner.weights, without.weights)


def test_a_block_that_hears_nothing_stands_still():
    passes(owner := Owner(BLOCK, SETTINGS), [1])
    before = owner.weights.copy()
    owner.step({0: Sent(0.1, b"")}, Pace(1, 0.1))
    assert np.array_equal(owner.weights, before)


@pytest.mark.parametrize(("block", "settings"), KINDS)
def test_an_heir_goes_on_as_the_owner_would_have_and_a_stand_in_from_the_cohorts_views(block, settings):
    passes(last := Owner(block, settings), range(19), cohorts=4)
    views = {cohort: View.read(block, view.write()) for cohort, view in last.views.items()}
    heir, stand_in = Owner.handed(block, settings, last.hand_over()), Owner(block, settings, views)
    assert np.array_equal(stand_in.weights, last.views[2].weights)
    passes(last, range(20, 24), cohorts=4)
    for owner in (heir, stand_in):
        for cohort, change in enumerate(passes(owner, range(20, 24), cohorts=4)):
            assert np.array_equal(views[cohort].changed(change).weights, owner.views[cohort].weights)
    assert spread(heir.weights - last.weights) < 0.25 * spread(stand_in.weights - last.weights)


def test_a_hand_over_needs_its_own_block_and_optimizer_and_all_of_its_bytes():
    passes(owner := Owner(BLOCK, SETTINGS), [1])
    handed = owner.hand_over()
    flipped = handed[:9000] + bytes([handed[9000] ^ 1]) + handed[9001:]
    cases = [(TABLE, SETTINGS, handed), (BLOCK, WHITENED, handed)]
    for case in (*cases, *((BLOCK, SETTINGS, each) for each in (b"", b"\x90", handed[:-1], flipped))):
        with pytest.raises(Damaged):
            Owner.handed(*case)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("block", "settings"), KINDS[1:])
def test_wrong_numbers_under_a_right_checksum_are_refused_or_leave_finite_weights(block, settings, monkeypatch):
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
            passes(owner := Owner(block, settings), [1])
            passes(heir := Owner.handed(block, settings, owner.hand_over()), [2])
            assert np.isfinite(heir.weights).all() and np.isfinite(heir.views[0].weights).all()
            refused -= 1
    assert 20 < refused < 90
