"""Sites switch a model between training and evaluating at any time, and load weights into it in either mode."""

import torch
from torch import nn

from skerry.errors import BadInput


def check_modes_keep_weights(spare: nn.Module) -> None:
    """Spoils the model. An adapter begins at zero, where merging it would show nothing."""
    with torch.no_grad():
        for weight in spare.parameters():
            if weight.is_floating_point() and not weight.any():
                weight.fill_(0.5)
        spare.train()
        before = _sums(spare)
        spare.eval()
        changed = [name for name, total in _sums(spare).items() if total != before.get(name, total)]
    if changed:
        raise BadInput(
            f"The model's eval() changes its {changed[0]}, so aligning would spoil it. "
            "Merge adapters only after the run: with loralib, pass merge_weights=False."
        )


def _sums(model: nn.Module) -> dict[str, float]:
    return {
        name: float(weight.nan_to_num(0, 0, 0).sum(dtype=torch.float64)) for name, weight in model.named_parameters()
    }
