"""One forward pass, cut apart at its layers.

Each layer's output is replaced by a fresh leaf of autograd with the same values. So the pass takes its usual branches,
and what is left of the graph joins each layer's output to the inputs of the next ones, through whatever residuals,
concatenations and functions lie between. Gradients then show which unit reaches which column.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional as F
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from skerry.tasks.tracing.passes import Call, floats_in

DENSE = {F.linear, torch.conv1d, torch.conv2d, torch.conv3d}  # their weight has a row for each output
TRANSPOSED = {torch.conv_transpose1d, torch.conv_transpose2d, torch.conv_transpose3d}
TABLES = {F.embedding, F.embedding_bag}
RECURRENT = {torch.lstm, torch.gru, torch.rnn_tanh, torch.rnn_relu}
RECURRENT |= {torch.lstm_cell, torch.gru_cell, torch.rnn_tanh_cell, torch.rnn_relu_cell}
OTHER_LAYERS = {*TRANSPOSED, *RECURRENT, F.multi_head_attention_forward, torch.bilinear}
CHANNEL_NORMS = {F.batch_norm, F.group_norm, F.instance_norm}
NORMS = {*CHANNEL_NORMS, F.layer_norm, F.rms_norm}


@dataclass(frozen=True, eq=False)
class Port:
    """What one call of a layer reads or writes. `axis` runs over its columns or units."""

    tensor: Tensor
    axis: int = -1
    weight: nn.Parameter | None = None  # set only if the layer's columns or rows can be cut
    module: nn.Module | None = None  # whose `forward` made the call
    table: bool = False
    is_first: bool = False  # no layer ran before, so it is made of the inputs, even if they were detached


class Recorder(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        self.inputs: list[Tensor] = []
        self.reads: list[Port] = []
        self.writes: list[Port] = []
        self.normalised: list[Port] = []  # what each norm over channels reads
        self.outputs: list[Tensor] = []  # of the model
        self.losses: list[Tensor] = []
        self.gate = torch.ones(())  # at 0, no gradient passes a norm
        self._modules: list[nn.Module | None] = [None]

    def record(self, model: nn.Module, call: Call, batch: Any, *, is_loss: bool) -> None:
        def leave(module: nn.Module, _: object, result: object) -> None:
            self._modules.pop()
            if module is model:
                self.outputs += [tensor.clone() for tensor in floats_in(result)]

        batch = tree_map_only(Tensor, lambda part: self._leaf(part, self.inputs.append), batch)
        hooks = nn.modules.module
        with (
            hooks.register_module_forward_pre_hook(lambda module, _: self._modules.append(module)),
            hooks.register_module_forward_hook(leave),
            torch.enable_grad(),
            self,
        ):
            (self.losses if is_loss else self.outputs).extend(floats_in(call(model, batch)))

    def __torch_function__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        with _saving_copies():
            result, is_first = func(*args, **kwargs), bool(self.inputs) and not self.writes
        if func in DENSE and len(args) > 1 and isinstance(weight := args[1], nn.Parameter) and weight.ndim > 1:
            axis = 1 - weight.ndim
            cuttable = weight if args[0].shape[axis] == weight.shape[1] else None  # a grouped convolution is not
            self.reads.append(Port(args[0].clone(), axis, cuttable, self._modules[-1], is_first=is_first))
            return self._write(result, axis, cuttable)
        if func in TABLES:
            is_free = isinstance(args[1], nn.Parameter) and not kwargs.get("sparse")
            return self._write(result, -1, args[1] if is_free else None, table=True)
        if func in DENSE or func in OTHER_LAYERS:
            module = self._modules[-1]
            own = set(module.parameters()) if module is not None and func not in DENSE else set()
            first, *others = (tensor.clone() for tensor in floats_in((args, kwargs)) if tensor not in own)
            self.reads += [Port(first, module=module, is_first=is_first), *map(Port, others)]
            return tree_map_only(Tensor, self._write, result)
        if func in NORMS:
            return self._pass_through(func, args[0], floats_in((args[1:], kwargs)), result)
        return result

    def _pass_through(self, func: Any, read: Tensor, gains: list[Tensor], result: Tensor) -> Tensor:
        """A norm ties each unit to all others, but too loosely to matter. So its gradient goes straight through."""
        if func in CHANNEL_NORMS:
            self.normalised.append(Port(read.clone(), 1, module=self._modules[-1]))
        return result.detach() + (read - read.detach()) * self.gate + 0 * sum(gain.sum() for gain in gains)

    def _write(self, result: Tensor, axis: int = -1, weight: nn.Parameter | None = None, table: bool = False) -> Tensor:
        return self._leaf(result, lambda leaf: self.writes.append(Port(leaf, axis, weight, self._modules[-1], table)))

    def _leaf(self, tensor: Tensor, note: Callable[[Tensor], None]) -> Tensor:
        if not tensor.is_floating_point():
            return tensor
        note(leaf := tensor.detach().requires_grad_())
        return leaf.clone()  # the next operation may work in place


@contextmanager
def _saving_copies() -> Iterator[None]:
    """Gradients are taken after other passes, which may write in place to a buffer or weight that this one read."""
    hooks = torch.autograd.graph.saved_tensors_hooks(lambda tensor: tensor.detach().clone(), lambda tensor: tensor)
    with ExitStack() as stack:
        with suppress(RuntimeError):  # `torch.func.grad` allows none
            stack.enter_context(hooks)
        yield
