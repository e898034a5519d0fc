"""The one constant by which a loss's whole gradient is divided. See journal/one-constant.md.

Raw targets make a gradient larger or smaller than standardised ones would, which matters to SGD and to weight decay.
The constant takes that out, and treats all terms alike. A weight that only feeds another head meets no raw target, and
keeps the gradient that the plain program gives it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn

from skerry.tasks.scaling.heads import Heads
from skerry.tasks.scaling.last_layers import spreads_written, writers
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tensors.scales import is_identity

ATTRIBUTE = "_skerry_loss_scale"  # of a converted model
UNEVEN = 2.0  # the largest spread over the smallest, from which the default loss counts each target in its own


class LossScale:
    def __init__(self, scalers: Sequence[OutputScaler]) -> None:
        self._scalers, self._by_shape = scalers, dict[torch.Size, Tensor]()
        self._in_loop = self._in_spreads = False
        self.heads = Heads(scalers)

    @staticmethod
    def of(model: nn.Module) -> "LossScale":
        return vars(model).get(ATTRIBUTE) or LossScale(())

    @property
    def _scaled(self) -> list[OutputScaler]:
        return [each for each in self._scalers if not is_identity(each.values.numpy())]

    @property
    def is_needed(self) -> bool:
        return bool(self._scaled)

    @property
    def spread(self) -> float:
        """One for all targets."""
        spreads = [each.values[1].double() for each in self._scaled]
        return float(torch.cat(spreads).square().mean().sqrt()) if spreads else 1.0

    @property
    def constant(self) -> float:
        """For the task's loss. It is the same at all sites."""
        if not (scaled := self._scaled):
            return 1.0
        spread, slopes = self.spread, scaled[0].slopes
        return scaled[0].gain * (spread * min(max(spread, slopes[0]), slopes[1]) if slopes else 1)

    def divided(self, loss: Tensor) -> Tensor:
        """With the same value."""
        if self._in_loop:
            return loss
        self.heads.multiply_others(loss, constant := self.constant)
        return with_gradient_times(loss, 1 / constant)

    @contextmanager
    def in_loop(self, model: nn.Module, constant: float | None) -> Iterator[None]:
        """A user's loop calls `backward` itself, so meanwhile the gradient is divided as it reaches the weights."""
        constant = constant or self.constant

        def divide(weight: Tensor, gradient: Tensor) -> Tensor:
            is_kept = torch.is_grad_enabled() or self.heads.is_other(weight)  # a loss may go on computing with it
            return gradient if is_kept else gradient / constant

        with ExitStack() as hooks:
            for weight in (each for each in model.parameters() if each.requires_grad) if constant != 1 else ():
                hooks.enter_context(weight.register_hook(partial(divide, weight)))  # type: ignore[no-untyped-call]
            hooks.callback(setattr, self, "_in_loop", False)
            self._in_loop = True
            yield

    @property
    def are_uneven(self) -> bool:
        spreads = torch.cat([each.values[1] for each in self._scalers] or [torch.ones(1)])
        return bool(spreads.max() > UNEVEN * spreads.min())

    @property
    def counts_torchs_losses(self) -> bool:
        """In spreads, as a run goes on doing that began under 0.14.0 or earlier."""
        return any(not each.scaling.raw_loss for each in self._scalers)

    def counted(
        self, model: nn.Module, run: Callable[[], Tensor], outputs: Tensor, targets: Tensor, loss: Callable[..., Tensor]
    ) -> Tensor:
        """The loss of the outputs that `run` has given, as if all targets had one spread."""
        if not self.are_uneven:
            return loss(outputs, targets)
        if (shape := outputs.shape[1:]) not in self._by_shape:
            with torch.inference_mode(False):
                sizes = spreads_written(self._scalers, writers(model, self._scalers, run)[0], outputs)
                self._by_shape[shape] = sizes[0].clone()
        self.heads.note(outputs, are_targets=True)  # all are about to get the usual spread
        usual = self.spread
        spreads, targets = self._by_shape[shape].to(outputs.device), targets.reshape(outputs.shape)
        value = loss(outputs * (usual / spreads), targets * (usual / spreads))
        return (
            value - value.detach() + loss(outputs.detach() / spreads, targets / spreads) if self._in_spreads else value
        )

    @contextmanager
    def in_spreads(self) -> Iterator[None]:
        """Meanwhile the value of such a loss is that for a spread of 1."""
        before, self._in_spreads = self._in_spreads, True
        try:
            yield
        finally:
            self._in_spreads = before


def with_gradient_times(loss: Tensor, factor: float) -> Tensor:
    if factor != 1 and isinstance(loss, Tensor) and loss.requires_grad:
        (loss := loss.clone()).register_hook(lambda gradient: gradient * factor)  # type: ignore[no-untyped-call]
    return loss
