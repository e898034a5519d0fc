import copy

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from skerry.learning.align.aligner import Aligner
from skerry.learning.align.loss import PassLoss
from skerry.planning.align import plan_align
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tensors.addends import add


def test_sites_with_one_class_each_end_with_a_model_of_all_classes():
    torch.manual_seed(0)
    start = nn.Sequential(nn.Linear(20, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 4))
    rows = [(torch.randn(20) + torch.randn(300, 20), torch.full((300,), site)) for site in range(4)]
    plan = plan_align(layout_of(start), 4, 300_000, 100)
    plan = replace(plan, each_pass=replace(plan.each_pass, slices=2))
    models, loss = [copy.deepcopy(start) for _ in rows], PassLoss(None, None)
    sites = [Aligner(plan, m, state_of(start), site=i, sites=4, rows=300, seed=1) for i, m in enumerate(models)]
    while not sites[0].done:
        addends = []
        for site, model, (x, y) in zip(sites, models, rows, strict=True):
            if site.wanted_rows:
                loss(model, (x[50:], y[50:])).backward()
                site.add_gradient(250)
            addends.append(site.addends(lambda m=model, x=x, y=y: (50 * float(loss(m, (x[:50], y[:50]))), 50)))
        size = plan.each_pass if sites[0].round else plan.preview
        totals = [add(parts, size.total_bytes // size.slices, 0) for parts in zip(*addends, strict=True)]
        for site in sites:
            site.apply(totals, site.round / plan.passes)
    states = [site.corrected() for site in sites]
    load_state(start, {name: np.asarray(np.mean([s[name] for s in states], axis=0)) for name in states[0]})
    assert all((start.eval()(x).argmax(1) == y).float().mean() > 0.9 for x, y in rows)
    assert sites[0].report().loss_after < sites[0].report().loss_before / 2
