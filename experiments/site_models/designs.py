"""Ways to tune a site's model that have no stand-ins of their own. None is judged."""

from functools import partial
from itertools import islice

import torch
from torch.nn import functional

from skerry.data.batches import shuffled

STEPS = 200


def tune(model, final, data, share=1.0, offsets=False):
    optimizer = torch.optim.Adam(model.parameters(), 1e-4)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min((step + 1) / 10, 1 - step / STEPS))
    offset = mix_offset(final, *next(shuffled(data, 2048, [1]))) if offsets else 0
    for batch in islice(shuffled(data, 64, [0]), STEPS):
        x, y = batch
        (functional.mse_loss if y.is_floating_point() else functional.cross_entropy)(model(x) + offset, y).backward()
        optimizer.step()
        schedule.step()
        model.zero_grad()
    for weight, start in zip(model.parameters(), final.parameters(), strict=True):
        weight.data.lerp_(start.data, 1 - share)


@torch.no_grad()
def mix_offset(final, x, y):
    """What gives the final model the site's own mix of classes, so that the weights need not learn it."""
    logits = final(x)
    counts, offset = y.bincount(minlength=logits.shape[1]), torch.zeros(logits.shape[1])
    for _ in range(50):
        offset += ((counts + 1e-4) / ((logits + offset).softmax(1).sum(0) + 1e-4)).log()
    return offset


DESIGNS = {
    "plain": tune,
    "half": partial(tune, share=0.5),
    "quarter": partial(tune, share=0.25),
    "offset": partial(tune, offsets=True),
}
