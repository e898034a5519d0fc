"""Which of a model's untrained tensors training changes, so that the plan can pay for them."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.tasks.tracing.passes import Call, trial_pass
from skerry.tensors.masks import has_lost_sentinel

NUDGE = 0.01


def frozen_copies(model: nn.Module) -> tuple[tuple[str, str], ...]:
    """Each frozen weight that starts equal to a trained one, as a teacher does, and that trained one."""
    trained = [(name, weight) for name, weight in model.named_parameters() if weight.requires_grad]
    copies = []
    for name, frozen in model.named_parameters():
        if not frozen.requires_grad and frozen.numel() and frozen.max() > frozen.min():
            twins = (other for other, weight in trained if weight.dtype == frozen.dtype and weight.equal(frozen))
            copies += [(name, twin) for twin in list(twins)[:1]]
    return tuple(copies)


def may_differ_by_choice(model: nn.Module) -> set[str]:
    """Untrained tensors but those whose average means what each does: scalars, and PyTorch's own running statistics."""
    names = set()
    for path, module in model.named_modules():
        if not isinstance(module, nn.modules.batchnorm._NormBase) and not type(module).__module__.startswith(
            "torch.ao."
        ):
            own = (*module.named_buffers(path, recurse=False), *module.named_parameters(path, recurse=False))
            names |= {
                n for n, tensor in own if tensor.is_floating_point() and tensor.numel() > 1 and not tensor.requires_grad
            }
    return names


def changing_tensors(model: nn.Module, calls: Iterable[Call], batch: Any) -> set[str]:
    """Raises `BadInput` for a change that no average could follow."""
    trained = dict.fromkeys(weight for weight in model.parameters() if weight.requires_grad)
    state = model.state_dict(keep_vars=True)
    before = {name: tensor.detach().clone() for name, tensor in state.items() if tensor not in trained}
    with trial_pass(model, training=True):
        for weight in trained:  # as a step would, or whatever follows the weights would stand still
            weight.data.add_(torch.randn_like(weight), alpha=NUDGE)
        for call in calls:
            with suppress(Exception):
                call(model, batch)
        after = {name: tensor.clone() for name, tensor in model.state_dict().items() if name not in trained}
    for name in sorted(after.keys() - state.keys()) + [n for n, old in before.items() if after[n].shape != old.shape]:
        raise BadInput(
            f"Training creates or resizes the model's {name}, so it cannot be averaged. "
            "Pass one batch through the model inside build_model(), or register it with persistent=False."
        )
    changed = {name for name, old in before.items() if not after[name].equal(old)}
    for name in sorted(changed):
        check_start(name, after[name], before[name])
    return changed


def check_start(name: str, now: Tensor, before: Tensor) -> None:
    """A buffer is averaged as its change from the start, which cannot spell a value that is far smaller than that."""
    if has_lost_sentinel(*(each.detach().to("cpu", _wide(each)).numpy() for each in (now, before))):
        start = "infinities" if before.isinf().any() else "huge values"
        raise BadInput(
            f"The model's {name} starts with {start} and training replaces them, so it cannot be averaged. "
            "Start it from values near those that it will hold, such as 100, or register it with persistent=False."
        )


def _wide(tensor: Tensor) -> torch.dtype:
    """NumPy has no bfloat16 of its own."""
    return torch.float32 if tensor.dtype == torch.bfloat16 else tensor.dtype
