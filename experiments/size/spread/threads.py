"""Many threads with long tasks. On shared machines, OpenMP's thousands of barriers made a pass four times as slow."""

import copy
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch

LARGE, LEAST_LABELS = 100_000, 128  # weights of a matrix that is kept in bfloat16, and a thread's part of a batch


def pool_of(threads, niceness=0):
    def start():
        torch.set_flush_denormal(True)
        torch.set_num_threads(1)
        os.nice(niceness)  # of this thread alone

    return ThreadPoolExecutor(threads, initializer=start)


def product(pool, threads, left, right):
    if min(*left.shape, right.shape[1]) < 512:
        return left @ right
    out, step = np.empty((len(left), right.shape[1]), np.result_type(left, right)), -(-len(left) // threads)
    list(pool.map(lambda at: np.matmul(left[at : at + step], right, out[at : at + step]), range(0, len(left), step)))
    return out


class Threaded:
    """Gives a model a `forward` in which each thread takes some of the rows, under autocast. Rows must not mix."""

    def __init__(self, model, pool, threads):
        self.pool, self._threads, self._twin = pool, threads, copy.deepcopy(model)
        self._pairs = sorted(zip(model.parameters(), self._twin.parameters(), strict=True), key=lambda x: -x[0].numel())
        for _, each in self._pairs:
            each.data = each.data.bfloat16() if each.numel() >= LARGE else each.data
        model.forward = self._forward
        torch.backends.mha.set_fastpath_enabled(False)

    def refresh(self):
        """After the weights have changed."""
        list(self.pool.map(lambda pair: pair[1].data.copy_(pair[0].data), self._pairs))

    def outputs(self, rows, *, with_graph):
        def run(some):
            with torch.set_grad_enabled(with_graph), torch.autocast("cpu", torch.bfloat16):
                return self._twin.forward(some)

        return list(self.pool.map(run, rows.chunk(min(self._threads, -(-rows.numel() // 128 // LEAST_LABELS)))))

    def gradients(self, outputs, slopes):
        def added(parts):
            total = parts[0].to(torch.float32, copy=True)
            for each in parts[1:]:
                total += each
            return total

        own, slopes = [each for _, each in self._pairs], slopes.split([len(each) for each in outputs])
        parts = self.pool.map(lambda output, slope: torch.autograd.grad(output, own, slope), outputs, slopes)
        return list(self.pool.map(added, zip(*parts, strict=True)))

    def _forward(self, rows):
        if torch.is_grad_enabled():
            return _Spread.apply(self, rows, *(each for each, _ in self._pairs))
        return torch.cat(self.outputs(rows, with_graph=False))


class _Spread(torch.autograd.Function):
    @staticmethod
    def forward(context, threaded, rows, *_):
        context.threaded, context.outputs = threaded, threaded.outputs(rows, with_graph=True)
        return torch.cat(context.outputs)

    @staticmethod
    def backward(context, slopes):
        return None, None, *context.threaded.gradients(context.outputs, slopes)
