"""How often four small sites ship a loss or a gain, by their exact sums and by their coarse votes.

python -m experiments.seal.votes

It needs commit 8d57c1e6.
"""

import torch
from torch import nn

from skerry.formats.withheld import Withheld, pool
from skerry.merge.seal.verdict import Standing, verdict
from skerry.tasks.scoring import Prediction
from skerry.validation.sums import Summing, Trial, vote_of

DRAWS, SITES = 500, (100, 137, 174, 211)
JUDGING_SHARE = 0.12


def tried(noise, features):
    """A model that is misled by other features."""
    outputs, labels = (
        2 * (features[:, :4] + noise[0] * features[:, 4:8] + noise[1] * features[:, 8:]),
        features[:, :4].argmax(1),
    )
    loss = nn.functional.cross_entropy(outputs, labels).item()
    return Trial(loss, [], [Prediction(outputs.argmax(1, keepdim=True), labels[:, None], 4)])


def accuracy(noise):
    (guesses, labels, _), *_ = tried(noise, torch.randn(200_000, 12)).guesses
    return 100 * (guesses == labels).double().mean().item()


def verdicts(average, final):
    exact = []
    for site, weight in enumerate(SITES):
        features = torch.randn(rows := round(JUDGING_SHARE * weight), 12)
        models = {"average": tried(average, features), "final": tried(final, features)}
        exact.append(Summing(site, weight, rows, "classes", None).sums(models))
    votes = [Withheld(each.weight, 1, vote=vote_of(each)) for each in exact]
    return [verdict(pool(each), None, [Standing(1, True, True)]) for each in (exact, votes)]


if __name__ == "__main__":
    torch.manual_seed(0)
    for final in ((0.3, 0.58), (0.3, 0.46), (0.27, 0.3), (0.2, 0.2)):
        found = zip(*(verdicts((0.5, 0), final) for _ in range(DRAWS)), strict=True)
        shares = (
            f"ships {sum(v.ships for v in each) / DRAWS:.0%}, clear {sum(v.is_clear for v in each) / DRAWS:.0%}"
            for each in found
        )
        print(f"gain {accuracy(final) - accuracy((0.5, 0)):+.1f}; exact and votes:", *shares, sep="  ")
