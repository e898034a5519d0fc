"""Compares rules for the seal on what `record` kept.

    python -m experiments.seal.rules FOLDER...

A run with a trail counts as 200: each draws its withheld rows anew, lets the shipped judge pick a pass by them, and
asks the rules about that pass on as many other rows as the seal had. Other runs count once.
It needs commit 8d57c1e6.
"""

import pickle
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from skerry.formats.tally import Tally
from skerry.formats.withheld import Paired, Scored, Withheld
from skerry.learning.align.judge import Judge, Losses
from skerry.merge.seal.verdict import Standing, verdict

BLOCK = 25  # of so many rows, one steered in the recorded runs
DRAWS = 200
HARM, LARGE = 0.6, 5  # in points. The first is about two standard errors of the held-out gain


class Sample(NamedTuple):
    gain: float  # in points, on held-out rows
    rows: float  # in effect
    sites: float
    saved: float  # of the loss
    loss: float  # paired differences in standard errors, row by row
    plain_errors: float
    errors: float  # with each site's mix of classes added to the outputs, if the loss has it
    site_loss: float  # and site by site
    site_plain_errors: float
    site_errors: float
    adjusts: bool
    count: int  # of sites


def sure(differences):
    return differences.sum(-1) / (np.sqrt(np.square(differences).sum(-1)) + 1e-30)


def sample(gain, weights, owners, average, final, adjusts=False):
    rows = (average - final) * weights
    sites, site_weights = np.stack([np.bincount(owners, each) for each in rows]), np.bincount(owners, weights)
    effective = (each.sum() ** 2 / (each @ each) for each in (weights, site_weights))
    saved = rows[0].sum() / (average[0] @ weights)
    return Sample(gain, *effective, saved, *sure(rows), *sure(sites), adjusts, len(site_weights))


def samples(run, random):
    (before, average), (after, final) = run["shares"][0.0], run["shares"][1.0]
    counts = [len(labels) for _, _, labels in average]
    owners = np.repeat(np.arange(len(counts)), counts)
    weights = np.array([rows / len(labels) for rows, _, labels in average])[owners]
    if "trail" not in run:
        name = "r2" if "r2" in before else "balanced_accuracy" if run["adjusts"] else "accuracy"
        average, final = (np.concatenate([site[1] for site in each], 1) for each in (average, final))
        yield sample(after[name] - before[name], weights, owners, average, final, run["adjusts"])
        return
    trail = np.array(run["trail"], float)[:, [0, 1, 1]]
    gains = 100 * (trail[0, 1].mean() - trail[:, 1].mean(1)) / run["spread"]
    steering = min(len(weights), sum(rows for rows, _, _ in average) // BLOCK)
    for _ in range(DRAWS):
        rows = random.choice(trail.shape[2], len(weights) + steering, replace=False)
        drawn, judge = trail[:, :, np.sort(rows[steering:])], Judge()
        losses = trail[:, 0, rows[:steering]].mean(1)
        for number, loss in enumerate(losses):
            judge.keeps(number, Losses(has_withheld=1, withheld=loss, best=losses[judge.best_pass] - loss))
        yield sample(gains[judge.best_pass], weights, owners, drawn[0], drawn[judge.best_pass])


def five_rules(s):
    if s.adjusts:
        return s.saved > min(0.2, 2 / s.count)
    return s.errors > 2 or (s.errors >= 0 and s.saved > 0)


def shipped(s):
    lead, wanted = Paired(s.loss if s.adjusts else s.errors, 1.0), Tally("classes", []) if s.adjusts else None
    sums = {"final": Scored(1 - s.saved), "average": Scored(1.0), "lead": lead, "wanted": wanted}
    pooled = Withheld(weight=s.rows, sites=s.count, rows=s.rows, squared_weights=s.rows, **sums)
    return verdict(pooled, None, [Standing(1, has_scored=True, has_finished=True)]).ships


def bar(s, doubt, most):
    return min(most, doubt / (4 * s.count if s.adjusts else s.rows) ** 0.5)


RULES = {
    "knowing the truth": lambda s: s.gain > 0,
    "a lower loss": lambda s: s.saved > 0,
    "the five rules": five_rules,
    "loss by 1": lambda s: s.loss > 1,
    "loss by 2": lambda s: s.loss > 2,
    "errors by 1": lambda s: s.errors > 1,
    "errors by 2": lambda s: s.errors > 2,
    "loss by site, by 1.5": lambda s: s.site_loss > 1.5,
    "errors and loss, by 30/root": lambda s: s.errors + s.loss > bar(s, 30, 5),
    "errors and sign, by 16/root": lambda s: s.errors + np.sign(s.saved) > bar(s, 16, 3),
    "errors and sign, by 24/root": lambda s: s.errors + np.sign(s.saved) > bar(s, 24, 3),
    "shipped": shipped,
}

if __name__ == "__main__":
    groups, random = defaultdict(list), np.random.default_rng(0)
    for path in sorted(path for folder in sys.argv[1:] for path in Path(folder).iterdir()):
        if "shares" in (run := pickle.loads(path.read_bytes())):
            found = list(samples(run, random))
            rows = "under 40" if found[0].rows < 40 else "under 150" if found[0].rows < 150 else "more"
            groups["adjusted" if run["adjusts"] else f"{rows} rows" if "trail" in run else "as run"] += found
    print(f"Percent of samples that lose over {HARM} point, the mean gain, and percent of gains over {LARGE} refused")
    print(f"{'':28}", *(f"{name} ({len(found)})".rjust(22) for name, found in sorted(groups.items())))
    for name, rule in RULES.items():
        print(f"{name:28}", end="")
        for _, found in sorted(groups.items()):
            gains, ships = np.array([each.gain for each in found]), np.array([bool(rule(each)) for each in found])
            refused = (~ships & (gains > LARGE)).sum() / max(1, (gains > LARGE).sum())
            print(
                f"{100 * (ships & (gains < -HARM)).mean():11.2f}{(ships * gains).mean():6.2f}{100 * refused:6.0f}",
                end="",
            )
        print()
