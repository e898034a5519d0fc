"""How soon 600 sites agree on their scales and outliers, and for how many bytes.

Usage: python experiments/structure/panel.py FEATURES BAD_SHARE
Bad sites log their first feature in another unit. Only profiles travel, on the real schedule of partners.
"""

import copy
import sys

import numpy as np
import torch
from torch import nn

from skerry.fleet.cells import CELL_SIZE, deal
from skerry.formats.gossip import GossipPlan
from skerry.learning.statistics.panel import Profile
from skerry.learning.statistics.scales import FleetScales
from skerry.planning.gossip import leads, partner_in
from skerry.tasks.conversion import convert, scalers_of
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced

SITES, ROUNDS, features, bad_share = 600, 256, int(sys.argv[1]), float(sys.argv[2])
torch.manual_seed(0)
start, cells, sites = nn.Linear(features, 1), deal([""] * SITES, CELL_SIZE), []
convert(start, traced(layout_of(start), start))
is_bad = np.random.default_rng(0).random(SITES) < bad_share
for index in range(SITES):
    scales = FleetScales(model := copy.deepcopy(start), GossipPlan("sketch", ROUNDS, 24_000))
    scales.vote(Profile(index, 0, {}))
    scales.before_step(0)
    readings = 1000 + 10 * (torch.randn(256, features) + 0.5 * torch.randn(features))
    readings[:, 0] *= 1000 if is_bad[index] else 1
    model(readings)
    scales.after_step(0.1)
    sites.append((scales, model))
sent_bytes, times = np.zeros(SITES), {}
for round in range(ROUNDS):
    for index, (ours, _) in enumerate(sites):
        ours.before_step(max(0.1, round / ROUNDS))
        if (peer := partner_in(cells, 0, round, index)) is not None and leads(round, index, peer):
            ours.take(answer := sites[peer][0].answer(offer := ours.offer()))
            sent_bytes[[index, peer]] += len(offer), len(answer)
    distinct = {scalers_of(model)[0].values.numpy().tobytes() for scales, model in sites if not scales.refusal}
    if [bool(scales.refusal) for scales, _ in sites] == is_bad.tolist():
        times.setdefault("named", round + 1)
    if all(scales.refusal or not scales.holds_back for scales, _ in sites):
        times.setdefault("mixing", round + 1)
    if len(distinct) == 1:
        times.setdefault("agreed", round + 1)
wrong = sum(bool(scales.refusal) != bad for (scales, _), bad in zip(sites, is_bad, strict=True))
print(f"{features} features, {is_bad.sum()} bad: rounds {times}, {wrong} misjudged, {sent_bytes.mean():,.0f} B a site")
