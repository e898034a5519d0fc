"""Many threads with long tasks. On shared machines, OpenMP's thousands of barriers made a pass four times as slow."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import numpy as np
import torch
from torch import nn

MOST_ROWS = 256  # of a thread's task


def pool_of(threads, inner=1):
    def start():
        torch.set_flush_denormal(True)
        torch.get_num_threads()  # or PyTorch would set it again at this thread's first call
        torch.set_num_threads(inner)

    return ThreadPoolExecutor(threads, initializer=start)


def product(pool, threads, left, right):
    if min(*left.shape, right.shape[1]) < 512:
        return left @ right
    out, step = np.empty((len(left), right.shape[1]), np.result_type(left, right)), -(-len(left) // threads)
    list(pool.map(lambda at: np.matmul(left[at : at + step], right, out[at : at + step]), range(0, len(left), step)))
    return out


class Threaded:
    """Gives a model a `forward` in which each thread takes some of the rows, under autocast. Rows must not mix.

    The `large` weights of linear layers get no `.grad`. Their gradients are worked out later, a block at a time.
    """

    def __init__(self, model, pool, threads, large=()):
        self._model, self._pool, self._threads = model, pool, threads
        layers = ((f"{name}.weight", each) for name, each in model.named_modules() if type(each) is nn.Linear)
        self._layers = {name: _Layer(each) for name, each in layers if name in large and each.bias is not None}
        self._others = {name: each for name, each in model.named_parameters() if name not in self._layers}
        self.rows, self.spent_s, self.check, self._parts = 0, 0.0, lambda: None, []
        self._is_warm = False
        torch.backends.mha.set_fastpath_enabled(False)
        self._install()
        self.refresh()

    def refresh(self):
        """After the weights have changed."""
        list(self._pool.map(_Layer.refresh, self._layers.values()))

    @contextmanager
    def plain(self):
        """Meanwhile the model is as it was."""
        for each in self._model, *(layer.module for layer in self._layers.values()):
            del each.forward
        try:
            yield
        finally:
            self._install()

    def gradient(self, block):
        """Of the last backward pass."""
        name, _, (rows, columns), _ = block.pieces[0]
        if layer := self._layers.get(name):
            inputs = torch.cat([each[:, columns] for each, _ in layer.seen])
            return block.freed((torch.cat([each[:, rows] for _, each in layer.seen]).T @ inputs).float().numpy())
        names = {piece.name for piece in block.pieces}
        return block.take({name: sum(part[name] for part in self._parts).numpy() for name in names})

    def outputs(self, rows, *, with_graph):
        def run(some):
            self.check()
            with torch.set_grad_enabled(with_graph), torch.autocast("cpu", torch.bfloat16):
                return type(self._model).forward(self._model, some)

        began_s, rounds = time.monotonic(), -(-len(rows) // (self._threads * MOST_ROWS))
        outputs = list(self._pool.map(run, rows.chunk(min(rounds * self._threads, -(-len(rows) // 64)))))
        if len(rows) >= 64 * self._threads:
            self.rows, self.spent_s = self.rows + len(rows), self.spent_s + time.monotonic() - began_s
        return outputs

    def backward(self, outputs, slopes):
        def run(output, slope):
            self.check()
            return dict(zip(self._others, torch.autograd.grad(output, [*self._others.values()], slope), strict=True))

        for layer in self._layers.values():
            layer.seen = []
        self._parts = list(self._pool.map(run, outputs, slopes.split([len(each) for each in outputs])))

    def _install(self):
        self._model.forward = self._forward
        for layer in self._layers.values():
            layer.module.forward = partial(_Linear.apply, layer, layer.module.bias)

    def _forward(self, rows):
        if not self._is_warm:  # a scaler's first call is not safe among threads
            self._is_warm = bool(self.outputs(rows[:1], with_graph=False))
        if torch.is_grad_enabled():
            return _Spread.apply(self, rows, torch.empty(0, requires_grad=True))
        return torch.cat(self.outputs(rows, with_graph=False))


class _Layer:
    def __init__(self, module):
        self.module, self.seen = module, []

    def refresh(self):
        self.weight, self.bias = self.module.weight.detach().bfloat16(), self.module.bias.detach().bfloat16()
        self.packed = torch.ops.mkldnn._reorder_linear_weight(self.weight, MOST_ROWS)


class _Linear(torch.autograd.Function):
    @staticmethod
    def forward(context, layer, _, inputs):
        context.layer, context.inputs = layer, inputs.detach().bfloat16()
        return torch.ops.mkldnn._linear_pointwise(context.inputs, layer.packed, layer.bias, "none", [], "")

    @staticmethod
    def backward(context, slopes):
        context.layer.seen.append((context.inputs.flatten(0, -2), lines := slopes.flatten(0, -2)))
        return None, lines.sum(0).float(), slopes @ context.layer.weight


class _Spread(torch.autograd.Function):
    @staticmethod
    def forward(context, threaded, rows, _):
        context.threaded, context.outputs = threaded, threaded.outputs(rows, with_graph=True)
        return torch.cat(context.outputs)

    @staticmethod
    def backward(context, slopes):
        context.threaded.backward(context.outputs, slopes)
        del context.outputs
        return None, None, None
