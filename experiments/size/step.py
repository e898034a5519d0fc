"""The shipped step: Muon with even rows for matrices, and Adam for vectors."""

import math
from collections import defaultdict
from itertools import count

import torch
from torch.nn import functional as F

from .coding import Whitening, in_blocks, spread

WARM_UP, TAIL, FRESH, END_SHARE, MOST_ASPECT, VECTOR_RATE = 0.03, 0.9, 0.1, 0.25, 1.5, 0.01


def pace_at(progress):
    return min(1.0, progress / WARM_UP, (1 - progress) / TAIL)


def _direction(matrices):
    is_tall = matrices.shape[-2] > matrices.shape[-1]
    x = F.normalize(matrices.mT if is_tall else matrices, dim=(-2, -1), eps=1e-30).bfloat16()
    for _ in range(5):
        gram = x @ x.mT
        x = torch.baddbmm(x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
    return F.normalize((x.mT if is_tall else x).float(), dim=-1) * math.sqrt(matrices.shape[-1])


class Stack:
    """Matrices of one shape."""

    def __init__(self, layers, rate):
        self.layers, self.weights = layers, torch.stack([each.weight.detach() for each in layers])
        self.momentum, self.total = torch.zeros_like(self.weights), torch.zeros_like(self.weights)
        self.stride, self.last_step = rate * spread(self.weights), torch.zeros_like(self.weights)
        self._whitening, self._steps = None, count()
        for layer, weights in zip(layers, self.weights, strict=True):
            layer.weight.data = weights

    def step(self, options, pace, decay):
        total = self.total / spread(self.total)
        mixed = self.momentum.lerp_(total, 1 - options.momentum).lerp(total, FRESH)
        if options.damp and min(total.shape[1:]) > 64:
            step = self._damped(total, mixed, options).mul_(-pace * self.stride)
        else:
            step = in_blocks(_direction, mixed, options.side).mul_(-pace * self.stride)
        self.weights.mul_(1 - decay).add_(step)
        self.last_step.lerp_(step, 1 - options.smooth)
        self.total.zero_()

    def _damped(self, total, mixed, options):
        """Shorter along the inputs that make up most of the totals, where the loss is steep."""
        self._whitening = self._whitening or Whitening(len(total), total.shape[2], options.top, options.damp)
        self._whitening.see(total.bfloat16())
        if next(self._steps) % 8 == 0:
            self._whitening.renew()
        step = self._whitening.applied(in_blocks(_direction, self._whitening.applied(mixed), options.side))
        return step / spread(step)


class Stepper:
    def __init__(self, model, options, decay):
        self._model, self._options, self._decay, by_shape = model, options, decay, defaultdict(list)
        for layer in model.wide:
            by_shape[layer.weight.shape].append(layer)
        self.stacks = [
            Stack(layers, options.rate * min(max(inputs / outputs, 1 / MOST_ASPECT), MOST_ASPECT))
            for (outputs, inputs), layers in by_shape.items()
        ]
        self.places = {layer: (stack, at) for stack in self.stacks for at, layer in enumerate(stack.layers)}
        self._ends = [Stack([each], options.rate * END_SHARE) for each in (model.stem, model.head[1])]
        vectors = [each for each in model.parameters() if each.ndim == 1]
        self._adam = torch.optim.Adam(vectors, betas=(options.momentum, 0.95), eps=1e-12, fused=True)
        self.small = [*vectors, model.stem.weight, model.head[1].weight]  # which the twin does not round

    def hold(self, view=None):
        """A view has a tensor for each stack."""
        view = dict(zip(self.stacks, view or [each.weights for each in self.stacks], strict=True))
        view = {stack: each.bfloat16() for stack, each in view.items()}
        self._model.hold(view[stack][at] for stack, at in map(self.places.get, self._model.wide))

    @torch.no_grad()
    def step(self, progress):
        options, pace = self._options, pace_at(progress)
        decay = (self._decay if progress > 0.2 else min(self._decay, 0.3)) * pace / options.passes
        for end in self._ends:
            end.total[0] = end.layers[0].weight.grad
        for stack in (*self.stacks, *self._ends):
            stack.step(options, pace, decay / (1 - (WARM_UP + TAIL) / 2))
        self._adam.param_groups[0]["lr"] = pace * VECTOR_RATE * min(1, options.rate / 0.06)
        self._adam.step()
        self._model.zero_grad()
