"""The default optimizer: SGD that takes its preconditioner from other sites.

Adam and its kin scale a step by the statistics of the same site's gradients. Where sites hold different data, that
shrinks exactly what a site has to teach, and the fleet converges to the wrong place. So here both parts of the scaling
come from the fleet, in a few hundred bytes of each exchange:

- Each weight matrix damps the few input directions along which gradients are largest, as K-FAC and Shampoo do, which
  allows a far higher rate in all others. It learns them from random sums of its *peers'* gradients, never its own.
- Each tensor's step is sized against its weights, and divided by the fleet's mean gradient norm for that tensor. So
  one rate fits any model and any scale of loss, and a site with little to learn still takes small steps.
- Where most gradients are tiny and a few are huge, that mean is too small a yardstick: full steps keep undoing what has
  been learned. Sites with one class each are the usual case. So the rate falls as the fleet's steps grow uneven.
"""

import math
from typing import Annotated, Any

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from skerry.learning import coding
from skerry.learning.core import Core
from skerry.learning.structure import followed_by, tables_of

RATE = 0.52  # the length of a typical step over all matrices, each measured against its initial spectral norm
VECTOR_SCALE = 0.004  # stands in for that norm in each bias or gain, which a site would soon bend to its own classes
EMBEDDING_BOOST = 0.25  # a step falls on few of a table's rows
EMBEDDING_DECAY = 0.003  # or a rare row would stay the noise that it started as
NORMALISED_BOOST = 2.0  # a layer whose output is normalised cannot blow up,
NORMALISED_DECAY = 0.006  # and would slow down as its weights grew
NORMS = (nn.modules.batchnorm._NormBase, nn.GroupNorm)

CLIP = 3.0  # the longest step, in typical steps
NORM_MEMORY_STEPS = 400
CALM = 1.5  # past this mean square of the steps' lengths, the rate falls in proportion
OUTLIER = 30.0  # one gradient counts towards the mean norm as no more than this many typical ones
NEGLIGIBLE = 1e-5  # against the largest gradient: rounding noise, as in a bias before a norm

DIRECTIONS = 12
DAMPING = 0.02  # a direction that holds this share of the gradients is halved
SAMPLES = 4  # the most that are sent of one matrix at a time
SAMPLE_EVERY_STEPS = 2
SAMPLE_MEMORY = 200
UNDAMPED_RATE, ENOUGH_SAMPLES = 0.3, 16  # a matrix starts at that share of the rate, and has all within this many


class News(msgspec.Struct, array_like=True):
    norms: bytes
    counts: bytes  # of each matrix's samples
    samples: bytes
    spikes: Annotated[float, msgspec.Meta(ge=0, le=OUTLIER**2)] = 1.0


class FleetSGD(torch.optim.Optimizer):
    """A step whose gradient is not finite changes nothing.

    Weights that get no gradient fade, if they began as noise. In a `pretrained` model they hold what it knows, so stay.
    """

    def __init__(self, model: nn.Module, *, pretrained: bool = False) -> None:
        super().__init__([p for p in model.parameters() if p.requires_grad], {"lr": RATE})
        self._tensors: list[nn.Parameter] = [p for p in self.param_groups[0]["params"] if p.numel()]
        self._matrices = [p for p in self._tensors if p.ndim > 1 and p[0].numel() > 1]
        normalised = {layer.weight for layer, _ in followed_by(model, NORMS)}
        depth = math.sqrt(max(len(self._matrices), 3))
        tables = [table.weight for table in tables_of(model)]
        boosts = dict.fromkeys(tables, EMBEDDING_BOOST) | dict.fromkeys(normalised, NORMALISED_BOOST)
        fading = [] if pretrained else tables
        self._decays = dict.fromkeys(fading, EMBEDDING_DECAY) | dict.fromkeys(normalised, NORMALISED_DECAY)
        self._scales: dict[Tensor, float] = {p: _scale(p.detach()) * boosts.get(p, 1) / depth for p in self._tensors}
        self._core, self._pretrained = Core(model), pretrained

    def confine(self, core: Core) -> None:
        self._core = core

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        gradients = {p: self._gradient(p, p.grad) for p in self._tensors if p.grad is not None}
        along, squares = {}, []
        for p, gradient in gradients.items():
            squares.append(gradient.flatten().dot(gradient.flatten()))
            if (damped := self._state(p).get("damped")) is not None:
                along[p] = gradient.flatten(1) @ damped.float().T
                squares[-1] -= along[p].square().sum()
        if not squares or not (stacked := torch.stack(squares)).isfinite().all():
            return

        norms = stacked.clamp_min(0).sqrt().tolist()
        means = [self._note_norm(p, norm) for p, norm in zip(gradients, norms, strict=True)]
        means = [max(mean, NEGLIGIBLE * max(means), coding.TINY) for mean in means]
        length = math.hypot(*(norm / mean for norm, mean in zip(norms, means, strict=True))) / math.sqrt(len(means))
        self._spikes += (min(length, OUTLIER) ** 2 - self._spikes) / NORM_MEMORY_STEPS
        rate = self.param_groups[0]["lr"] * CALM / max(self._spikes, CALM)
        for (p, gradient), mean in zip(gradients.items(), means, strict=True):
            self._descend(p, gradient, along.get(p), rate, CLIP / max(length, CLIP) / mean)

    def tell(self, room_bytes: float, random: np.random.Generator) -> bytes:
        widths = sum(self._inputs(p) for p in self._matrices)
        affordable = min(SAMPLES, room_bytes * 8 / coding.ROUNDED_BITS / max(widths, 1))
        counts, samples = [], []
        for p in self._matrices:
            state = self._state(p)
            gathered = state.setdefault("samples", torch.zeros(SAMPLES, self._inputs(p), device=p.device))
            counts.append(int(affordable + random.random()) if gathered.any() else 0)
            if counts[-1]:
                samples.append(gathered[: counts[-1]].float().cpu().numpy())
                state["samples"] = torch.zeros_like(gathered, dtype=torch.float32)
        norms = np.array([self._state(p)["norm"] for p in self._tensors], np.float32)
        return msgspec.msgpack.encode(News(norms.tobytes(), bytes(counts), coding.pack(samples), self._spikes))

    def hear(self, told: bytes, pull: float) -> None:
        news = coding.decode(told, News)
        if len(news.counts) != len(self._matrices):
            raise coding.BadTurn("its optimizer has other tensors")
        sampled = {p: (count, self._inputs(p)) for p, count in zip(self._matrices, news.counts, strict=True) if count}
        for p, samples in zip(sampled, coding.unpack(news.samples, list(sampled.values())), strict=True):
            self._learn(self._state(p), torch.from_numpy(samples).to(p.device))
        self._spikes = (self._spikes + news.spikes) / 2
        for p, norm in zip(self._tensors, coding.floats(news.norms, len(self._tensors)).tolist(), strict=True):
            if norm > 0:
                self._state(p)["norm"] = ((self._state(p)["norm"] or norm) + norm) / 2

    def _gradient(self, p: Tensor, whole: Tensor) -> Tensor:
        return self._core.of(p, whole.to_dense()).float().contiguous()

    def _inputs(self, p: Tensor) -> int:
        return self._core.of(p)[0].numel()

    def _state(self, p: Tensor) -> dict[str, Any]:
        state: dict[str, Any] = self.state[p]
        if not state:
            state.update(steps=0, norm=0.0, heard=0)
        return state

    def _note_norm(self, p: Tensor, norm: float) -> float:
        state = self._state(p)
        state["steps"] += 1
        counted = min(norm, OUTLIER * state["norm"] or norm)
        state["norm"] += (counted - state["norm"]) / min(state["steps"], NORM_MEMORY_STEPS)
        return float(state["norm"])

    @property
    def _spikes(self) -> float:
        """The fleet's mean square of a step's length before it is clipped. It is saved with the first tensor."""
        return float(self._state(self._tensors[0]).get("spikes", 1.0))

    @_spikes.setter
    def _spikes(self, spikes: float) -> None:
        self._state(self._tensors[0])["spikes"] = spikes

    def _descend(self, p: Tensor, gradient: Tensor, along: Tensor | None, rate: float, size: float) -> None:
        state = self._state(p)
        if "samples" in state and state["steps"] % SAMPLE_EVERY_STEPS == 0:
            mix = torch.randn(SAMPLES, len(gradient), generator=torch.Generator().manual_seed(state["steps"]))
            state["samples"] += mix.to(p.device) @ gradient.flatten(1)
        if along is not None:
            gradient = gradient.flatten(1).addmm_(along, state["damped"].float(), alpha=-1).view_as(gradient)
        if p in self._decays:
            (self._core.of(p) if self._pretrained else p).mul_(1 - self._decays[p] * rate)
        if p.ndim > 1:
            size *= min(1.0, UNDAMPED_RATE + state["heard"] / ENOUGH_SAMPLES)
        size *= rate * self._scales[p]
        self._core.of(p).add_(gradient, alpha=-size)

    def _learn(self, state: dict[str, Any], samples: Tensor) -> None:
        """`factor`'s Gram matrix is the samples' covariance; the preconditioner is 1 minus that of `damped`."""
        state["heard"] += len(samples)
        share = len(samples) * max(2 / (state["heard"] + 2 * SAMPLES), 1 / SAMPLE_MEMORY)
        rows = nn.functional.normalize(samples, dim=1, eps=coding.TINY) * math.sqrt(share / len(samples))
        if "factor" in state:
            rows = torch.cat([state["factor"].float() * math.sqrt(1 - share), rows])
        energies, turn = torch.linalg.eigh(rows @ rows.T)
        state["factor"] = turn[:, -DIRECTIONS:].T @ rows
        state["damped"] = state["factor"] * (energies[-DIRECTIONS:, None] + DAMPING).rsqrt()


def _scale(weight: Tensor) -> float:
    """The spectral norm of a random matrix of this size and spread. One that starts at zero gets a usual spread."""
    if weight.ndim < 2:
        return VECTOR_SCALE * math.sqrt(weight.numel())
    outputs, inputs = len(weight), weight[0].numel()
    typical = max(float(weight.float().square().mean().sqrt()), 0.3 / math.sqrt(inputs))
    return typical * (math.sqrt(outputs) + math.sqrt(inputs))
