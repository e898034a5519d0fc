"""What aligning did, in the words that `status`, `local` and the report share."""

from skerry.formats.align import AlignReport
from skerry.formats.manifest import Correction


def describe_losses(aligned: AlignReport | Correction) -> str:
    if aligned.loss_before is None or aligned.loss_after is None:
        return "no site had rows to measure its gain on"
    if not aligned.best_pass:
        return f"none has lowered the loss of {aligned.loss_before:.3g} on withheld rows, so the plain average stands"
    losses = f"{aligned.loss_before:.3g} to {aligned.loss_after:.3g}"
    return f"the loss on withheld rows fell from {losses}, at pass {aligned.best_pass}"
