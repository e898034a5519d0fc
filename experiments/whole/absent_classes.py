"""Passes that go on without sites that have classes of their own, for each least share of a class that counts as left.

python -m experiments.whole.absent_classes "task=clusters.py sites=5 whole.away=0.4 whole.away_until=1 least=1,0.001"

With `least=1`, the loss is the plain one. See journal/bug-passes-unlearn-the-absent.md.
"""

import json
import sys
from unittest.mock import patch

from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.passes.source import absent_classes

SHOWN = "accuracy", "balanced_accuracy", "plain_accuracy", "candidate", "retreats"

if __name__ == "__main__":
    for each in grid(sys.argv[1]):
        settings = dict(each)
        with patch.object(absent_classes, "LEAST_SHARE", float(settings.pop("least"))):
            found = run(trial_of(settings))
        print(json.dumps(dict(each) | {name: round(found[name], 1) for name in SHOWN if name in found}), flush=True)
