from contextlib import suppress

import numpy as np
import pytest

from skerry.formats.whole import CodingSettings, StepSettings, WholeSettings
from skerry.learning.whole import snapshot, wire
from skerry.learning.whole.blocks import cut, spread
from skerry.learning.whole.gradients import Received, Sender
from skerry.learning.whole.owner import Owner, Sent, first_handover
from skerry.learning.whole.snapshot import Snapshot
from skerry.learning.whole.steps import Pace
from skerry.learning.whole.wire import Damaged

SETTINGS, SHAPE = WholeSettings(), (120, 90)
WHITENED = WholeSettings(step=StepSettings(ridge=0.1))


def noise(seed, shape=SHAPE):
    return np.random.default_rng(seed).normal(size=shape).astype(np.float32)


BLOCK, TABLE, VECTORS = cut({"matrix": noise(0), "table": noise(1), "vector": noise(2, 999)}, 256, {"table"})


def owner_of(block=BLOCK, settings=SETTINGS):
    return Owner(Snapshot.read(block, first_handover(block, settings).snapshot), settings)


def sent(*gradients, block=BLOCK):
    return {member: Sent(0.1, Sender(block, SETTINGS.coding).send(each)) for member, each in enumerate(gradients)}


def stepped(owner, seeds):
    gradients = (sent(owner.block.freed(noise(seed, owner.block.shape)), block=owner.block) for seed in seeds)
    return [owner.step(each, Pace(1)).changes for each in gradients]


@pytest.mark.parametrize("scale", [1e-15, 1, 1e12])
def test_a_gradient_of_any_size_costs_about_a_bit_and_its_strong_directions_are_nearly_exact(scale):
    strong = 30 * noise(1, (120, 2)) @ noise(2, (2, 90))
    message = Sender(BLOCK, SETTINGS.coding).send(scale * (strong + noise(3)))
    assert 0.8 < 8 * len(message) / strong.size < 1.6
    assert spread(Received(BLOCK, message).values / scale - strong - noise(3)) < 0.06 * spread(strong)


def test_what_rounding_takes_from_one_message_comes_in_the_next():
    def error_of_the_mean(kept):
        sender = Sender(BLOCK, CodingSettings(kept=kept))
        return spread(np.mean([Received(BLOCK, sender.send(noise(1))).values for _ in range(8)], 0) - noise(1))

    assert error_of_the_mean(1) < error_of_the_mean(0) / 3


def test_unused_rows_cost_next_to_nothing():
    few, sender = noise(1) * (np.arange(120) < 6)[:, None], Sender(TABLE, SETTINGS.coding)
    assert 6 * len(Sender(TABLE, SETTINGS.coding).send(few)) < len(sender.send(noise(1)))
    assert Received(TABLE, sender.send(few)).live.sum() == 6
    assert sender.send(0 * few) == b""


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_an_unsound_gradient_is_not_sent_and_leaves_no_trace(value):
    unsound, sender = noise(1), Sender(BLOCK, SETTINGS.coding)
    unsound[3, 3] = value
    with pytest.raises(ValueError, match="gradient"):
        sender.send(unsound)
    assert sender.send(noise(2)) == sent(noise(2))[0].message


def test_messages_keep_within_a_limit_and_the_rest_follows():
    assert 900 < len(Sender(BLOCK, SETTINGS.coding).send(noise(1), most_bytes=1300)) <= 1300
    assert Sender(BLOCK, SETTINGS.coding).send(noise(1), most_bytes=20) == b""
    owner = owner_of()
    assert 0 < len(owner.step(sent(noise(1)), Pace(3), most_bytes=500).changes) <= 500
    assert np.abs((owner.weights - owner.seen.weights) / owner.seen.spacings).max() > 2
    owner.step({}, Pace(1))
    assert np.abs((owner.weights - owner.seen.weights) / owner.seen.spacings).max() < 0.501


def test_a_snapshot_costs_its_bits_and_less_near_the_base():
    far, near = (snapshot.take(BLOCK, each, 5) for each in (noise(1), 0.5 * BLOCK.base + 0.05 * noise(1)))
    assert 4.9 < 8 * len(far) / BLOCK.base.size < 5.2
    assert len(near) < 0.4 * len(far)
    assert np.array_equal(owner_of().weights, BLOCK.base)


def test_members_hold_the_owners_integers_and_refuse_changes_out_of_order():
    owner = owner_of()
    seen, changes = owner.seen, stepped(owner, range(4))
    for wrong in (changes[1], stepped(owner_of(TABLE), [0])[0]):
        with pytest.raises(Damaged):
            seen.changed(wrong)
    for each in changes:
        seen = seen.changed(each)
        with pytest.raises(Damaged):
            seen.changed(each)
    assert seen.points.any() and seen.weights.tobytes() == owner.seen.weights.tobytes()


def test_changes_of_a_second_owner_do_not_mix_with_those_of_the_first():
    seen, first, second = owner_of().seen, stepped(owner_of(), [1, 2]), stepped(owner_of(), [3, 4])
    with pytest.raises(Damaged):
        seen.changed(first[0]).changed(second[1])


def test_a_member_with_huge_gradients_is_bounded_and_named():
    sound, owner = [noise(0) + noise(seed) for seed in range(1, 32)], owner_of()
    result = owner.step(sent(*sound, -256 * noise(0)), Pace(1))
    assert list(result.bounded) == [31] and result.bounded[31] > 100
    assert np.vdot(BLOCK.base - owner.weights, noise(0)) > 0


def test_a_damaged_or_misdirected_gradient_is_left_out_and_named():
    owner, without, messages = owner_of(), owner_of(), sent(noise(1), noise(2))
    wrong = {5: Sent(0.1, messages[0].message[:-1]), 6: sent(noise(3), block=TABLE)[0]}
    assert owner.step(wrong | dict(reversed(messages.items())), Pace(1)).damaged == [5, 6]
    without.step(messages, Pace(1))
    assert np.array_equal(owner.weights, without.weights)


def test_a_block_that_hears_nothing_stands_still():
    stepped(owner := owner_of(), [1])
    before = owner.weights.copy()
    assert owner.step({0: Sent(0.1, b"")}, Pace(1, 0.1)).changes == b""
    assert np.array_equal(owner.weights, before)


@pytest.mark.parametrize(
    ("block", "settings"), [(BLOCK, SETTINGS), (BLOCK, WHITENED), (TABLE, SETTINGS), (VECTORS, SETTINGS)]
)
def test_the_next_owner_goes_on_as_the_last_would_have(block, settings):
    stepped(last := owner_of(block, settings), range(15))
    handed = last.hand_over()
    heir, fresh = (Owner(Snapshot.read(block, handed.snapshot), settings, state) for state in (handed.state, b""))
    for each in (last, heir, fresh):
        stepped(each, range(20, 23))
    assert spread(heir.weights - last.weights) < 0.25 * spread(fresh.weights - last.weights)


def test_a_hand_over_needs_its_own_snapshot_and_optimizer():
    stepped(owner := owner_of(), [1])
    handed = owner.hand_over()
    for seen, settings in ((owner.seen, SETTINGS), (Snapshot.read(BLOCK, handed.snapshot), WHITENED)):
        with pytest.raises(Damaged):
            Owner(seen, settings, handed.state)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("block", "settings"), [(BLOCK, WHITENED), (TABLE, SETTINGS), (VECTORS, SETTINGS)])
def test_wrong_numbers_under_a_right_checksum_are_refused_or_leave_finite_weights(block, settings, monkeypatch):
    """As from a peer whose memory is faulty."""
    random, pack, refused = np.random.default_rng(0), wire.pack, 0

    def pack_wrongly(label, *arrays):
        arrays = [each.ravel().copy() for each in arrays]
        if random.random() < 0.3 and (chosen := arrays[at := random.integers(len(arrays))]).size:
            chosen[random.integers(min(3, chosen.size))] = random.choice([-1, 1]) * int(2 ** random.uniform(0, 24))
            arrays[at] = chosen[: len(chosen) - (random.random() < 0.2)]
        return pack(label, *arrays)

    monkeypatch.setattr(wire, "pack", pack_wrongly)
    for _ in range(120):
        refused += 1
        with suppress(Damaged):
            stepped(owner := owner_of(block, settings), [1])
            handed = owner.hand_over()
            stepped(heir := Owner(Snapshot.read(block, handed.snapshot), settings, handed.state), [2])
            assert np.isfinite(heir.weights).all() and np.isfinite(heir.seen.weights).all()
            refused -= 1
    assert 20 < refused < 110
