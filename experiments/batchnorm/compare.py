"""Which treatment of BatchNorm gives the best merged model under skew?

A fleet in lock step in one process, with the shipped recipe and gossip, and one exact weighted merge. The merged state
is scored in the unconverted model. Statistics that an option shares are averaged exactly at each exchange.
Usage: python experiments/batchnorm/compare.py TASK OPTION [SITES] [STEPS] [SEED]
"""

import sys
from contextlib import suppress
from functools import partial
from itertools import pairwise

import torch
from torch import nn
from torch.nn.functional import batch_norm

from skerry.data.batches import label_counts, shuffled
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe, optimizer
from skerry.planning.gossip import partner_in, plan_gossip
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import layout_of, unconverted_model
from skerry.tasks.scoring import score

GOSSIP_MODELS = 2


def norms(model):
    return [module for module in model.modules() if isinstance(module, nn.modules.batchnorm._BatchNorm)]


def running(norm, x):
    return batch_norm(
        x, norm.running_mean.clone(), norm.running_var.clone(), norm.weight, norm.bias, False, 0, norm.eps
    )


def track(norm, x, momentum):
    """Follows the mean, and the spread around the running mean, which includes the spread between sites."""
    values = x.detach().transpose(0, 1).flatten(1)
    norm.running_mean.lerp_(values.mean(1), momentum)
    norm.running_var.lerp_((values - norm.running_mean[:, None]).square().mean(1), momentum)


def batch(norm, x, step, steps):
    return type(norm).forward(norm, x)


def frozen(norm, x, step, steps):
    return running(norm, x)


def batch_then_frozen(norm, x, step, steps, share=0.5):
    return (batch if step < steps * share else frozen)(norm, x, step, steps)


def calibrated(norm, x, step, steps):
    if step == 0:
        track(norm, x, 1.0)
    return running(norm, x)


def slow(norm, x, step, steps):
    track(norm, x, max(0.01 * (1 - step / steps), 1 / (1 + step)))
    return running(norm, x)


def renormalised(norm, x, step, steps, share=1.0):
    """The value of `slow`, with this share of the gradient through batch statistics (Ioffe 2017)."""
    track(norm, x, max(0.01 * (1 - step / steps), 1 / (1 + step)))
    axes = [0, *range(2, x.ndim)]
    variance, mean = torch.var_mean(x, axes, correction=0, keepdim=True)
    deviation = (variance + norm.eps).sqrt()
    return running(norm, x.lerp((x - mean) / deviation * deviation.detach() + mean.detach(), share))


def per_row(norm, x, step, steps, centre=False):
    """Each row by its own statistics over all channels. The running statistics follow their average."""
    axes = list(range(1, x.ndim))
    mean = x.mean(axes, keepdim=True) if centre else x.new_zeros(())
    square = (x - mean).square().mean(axes, keepdim=True)
    momentum = max(0.05, 1 / (1 + step))
    norm.running_mean.lerp_(mean.detach().mean(), momentum)
    norm.running_var.lerp_(square.detach().mean(), momentum)
    shape = [-1] + [1] * (x.ndim - 2)
    scale = (square + norm.eps).rsqrt()
    return (x - mean) * scale * norm.weight.view(shape) + norm.bias.view(shape)


def per_layer(norm, x, step, steps, centre=False):
    """One scale for the whole batch and all channels."""
    mean = x.mean() if centre else x.new_zeros(())
    square = (x - mean).square().mean()
    momentum = max(0.05, 1 / (1 + step))
    norm.running_mean.lerp_(mean.detach(), momentum)
    norm.running_var.lerp_(square.detach(), momentum)
    shape = [-1] + [1] * (x.ndim - 2)
    return torch.addcmul(norm.bias.view(shape), x - mean, norm.weight.view(shape) * (square + norm.eps).rsqrt())


def derive(model):
    """Statistics from the weights of the layer before, as if its inputs were a ReLU of unit noise."""
    for before, norm in pairwise(module for module in model.modules() if hasattr(module, "weight")):
        if norm in norms(model):
            norm.running_var.copy_(before.weight.detach().flatten(1).square().sum(1) / 2)


OPTIONS = {  # how a layer normalises in training, and whether exchanges carry its statistics
    "batch": (batch, False),
    "batch-then-frozen": (batch_then_frozen, True),
    "frozen": (frozen, False),
    "derived": (frozen, False),
    "derived-plain": (frozen, False),
    "frozen-late": (partial(batch_then_frozen, share=0.75), True),
    "frozen-early": (partial(batch_then_frozen, share=0.2), True),
    "calibrated": (calibrated, True),
    "slow": (slow, False),
    "slow-shared": (slow, True),
    "renormalised": (renormalised, True),
    "half-renormalised": (partial(renormalised, share=0.5), True),
    "per-row": (per_row, False),
    "per-row-centred": (partial(per_row, centre=True), False),
    "per-layer": (per_layer, False),
    "per-layer-centred": (partial(per_layer, centre=True), False),
}


def exchange(leader, follower, round):
    with suppress(StopIteration):
        leading = leader.lead(round)
        following = follower.follow(round, next(leading))
        answer = next(following)
        while True:
            answer = following.send(leading.send(answer))


def main(name, option, count=16, steps=768, seed=0):
    task, (normalise, shared) = load_task(f"skerry.tasks.{name}"), OPTIONS[option]
    data = [task.site_data(SiteInfo(index, count, str(index), "", seed)) for index in range(count)]
    models = [unconverted_model(task, seed) for _ in data]
    layout = layout_of(models[0])
    link = {"training_s": 1e6, "round_trip_s": 1, "up_bytes_s": 1e6}
    gossip = plan_gossip(layout, "sketch", GOSSIP_MODELS * layout.model_bytes, steps=steps, **link)
    if option == "derived-plain":  # the optimizer treats the layers as it would without a norm
        optimizer.NORMS = ()
    if option.startswith("derived"):
        for model in models:
            derive(model)
    recipes = [Recipe(model, label_counts(rows), sites=count) for model, rows in zip(models, data, strict=True)]
    mixers = [Mixer(gossip, seed, m, r.optimizer, len(d), [r]) for m, r, d in zip(models, recipes, data, strict=True)]
    batches = [shuffled(rows, 32, (seed, index)) for index, rows in enumerate(data)]

    round = 0
    for step in range(steps):
        for model, recipe, mixer, rows in zip(models, recipes, mixers, batches, strict=True):
            for norm in norms(model):
                norm.forward = partial(normalise, norm, step=step, steps=steps)
            recipe.step(next(rows), step / steps)
            mixer.after_step(step / steps)
        while round < gossip.rounds * step // steps:
            for site in range(count):
                if (peer := partner_in([range(count)], seed, round, site)) is not None and site < peer:
                    exchange(mixers[site], mixers[peer], round)
                    for ours, theirs in zip(models[site].buffers(), models[peer].buffers(), strict=True):
                        if shared and ours.is_floating_point():
                            theirs.copy_(ours.lerp_(theirs, 0.5))
            round += 1

    merged, total, states = task.build_model(), sum(map(len, data)), [model.state_dict() for model in models]
    merged.load_state_dict(
        {
            key: sum(state[key] * len(rows) / total for state, rows in zip(states, data, strict=True))
            for key in states[0]
        }
    )
    heldout = task.heldout(FleetInfo(count, seed))
    accuracy = score(task, merged, heldout)["accuracy"]
    pooled = torch.cat([rows.features for rows in data])
    torch.optim.swa_utils.update_bn(pooled[torch.randperm(len(pooled))[:4096]].split(256), merged)
    ideal = score(task, merged, heldout)["accuracy"]
    print(
        f"{name} {option} sites={count} steps={steps} seed={seed}: {accuracy:.1f} ({ideal:.1f} with pooled statistics)"
    )


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    main(*sys.argv[1:3], *map(int, sys.argv[3:]))
