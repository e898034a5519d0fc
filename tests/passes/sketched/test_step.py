import numpy as np
import pytest
import torch

from skerry.formats.align import AlignSettings
from skerry.passes.sketched.descent import Descent
from skerry.passes.sketched.remainders import Remainders

SHAPE = 96, 128


def descent_of(pass_bytes=400, seed=0, **settings):
    random = np.random.default_rng(0)
    start = {"matrix": random.normal(0, 0.1, SHAPE).astype(np.float32), "bias": np.zeros(SHAPE[0], np.float32)}
    return Descent(start, pass_bytes, AlignSettings(**settings), seed, torch.device("cpu"))


def train(descent, gradient, passes, planned=None):
    """One site, whose values are not rounded."""
    remainders = Remainders(descent, 1.0)
    for done in range(passes):
        values = remainders.values({"matrix": gradient(descent.weights["matrix"])}, 1)
        remainders.remove(values)
        descent.step(values, min(1, 2.5 * (1 - done / passes)), planned or passes)
    return descent


class Valley:
    """Least squares on inputs that share a few loud directions, as a layer's activations do."""

    def __init__(self):
        torch.manual_seed(0)
        self.best = 0.1 * torch.randn(SHAPE)
        self.mixing = torch.eye(SHAPE[1]) + 3 * (loud := torch.randn(4, SHAPE[1])).T @ loud / SHAPE[1] ** 0.5

    def gradient(self, weights):
        inputs = torch.randn(64, SHAPE[1]) @ self.mixing
        return ((weights - self.best) @ inputs.T + torch.randn(SHAPE[0], 64)) @ inputs

    def distance(self, descent):
        return float((descent.weights["matrix"] - self.best).norm())


def test_whitening_gets_along_a_steep_valley():
    valley = Valley()
    plain, white = (valley.distance(train(descent_of(directions=n), valley.gradient, 400)) for n in (0, 16))
    assert white < 0.5 * plain


@pytest.mark.parametrize("passes", [100, 3000])
def test_pure_noise_moves_weights_no_further_in_a_long_run(passes):
    torch.manual_seed(0)
    descent = train(descent_of(), lambda weights: torch.randn_like(weights), passes)
    assert 0.1 < descent.weights["matrix"].std() < 0.1 * (1 + AlignSettings().reach)


@pytest.mark.parametrize(("passes", "holds"), [(300, False), (1024, False), (6000, True)])
def test_a_rate_whose_steps_mostly_overshoot_sinks_only_in_a_short_run(passes, holds):
    block = descent_of().blocks[0]
    block.units["slope"], first = 1.0, block.rate
    for slope in [1.0, *[-1.0] * 29] * 10:
        block.adapt_rate(slope, passes)
    assert (block.rate >= first) == holds


@pytest.mark.parametrize("room_bytes", [0, 400, 4000])
def test_the_saved_state_fits_its_room_and_carries_the_strongest_directions_first(room_bytes):
    valley = Valley()
    first, second = train(descent_of(), valley.gradient, 300), descent_of(seed=1)
    second.load(chunks := first.save(room_bytes))
    assert sum(map(len, chunks)) <= max(room_bytes, 64)
    assert [block.rate for block in second.blocks] == pytest.approx([block.rate for block in first.blocks])
    loudest = torch.linalg.eigh(valley.mixing)[1][:, -1:].T
    assert (second.blocks[0].sides[1].whiten(loudest).norm() < 0.3) == bool(room_bytes)


def test_the_signs_of_eigenvectors_change_neither_weights_nor_saved_bytes(monkeypatch):
    usual = train(descent_of(), Valley().gradient, 100)
    eigh, signs = torch.linalg.eigh, np.random.default_rng(0)

    def flipped(matrix):
        energies, turn = eigh(matrix)
        return energies, turn * torch.from_numpy(signs.choice([-1.0, 1.0], len(turn)))

    monkeypatch.setattr(torch.linalg, "eigh", flipped)
    other = train(descent_of(), Valley().gradient, 100)
    assert other.save(4000) == usual.save(4000)
    torch.testing.assert_close(other.weights, usual.weights)
