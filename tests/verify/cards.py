"""Scorecards of given models on given rows, and the same figures worked out row by row."""

from types import SimpleNamespace

import msgspec
import pytest
import torch

from skerry.formats.completing import completed
from skerry.formats.evidence import MOST_BYTES
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import scorecard
from skerry.formats.withheld import pool
from skerry.tasks.objective import Objective
from skerry.tasks.scoring import prediction
from skerry.validation.evidence import Judged, evidence_of
from skerry.validation.sums import Summing, Trial


def judged(targets, outputs, kind="classes", site=0, metric=None, shares=None):
    """`outputs` are each model's."""
    tried = {name: Trial(0.0, [], [prediction(Objective(kind), x, targets)]) for name, x in outputs.items()}
    return Judged(Summing(site, len(targets), len(targets), kind, metric, shares), {"average": tried["final"]} | tried)


def fleet_of(sites, most_bytes=MOST_BYTES, labels=()):
    names = [f"site-{index}" for index in range(len(sites))]
    training = TrainingPlan(1, 32, 1.0, metric=sites[0].summing.chosen)
    sealed = scorecard(pool(each.summing.sums(each.tried) for each in sites), training, names)
    reports = {name: evidence_of([x], "final", labels, most_bytes) for name, x in zip(names, sites, strict=True)}
    return SimpleNamespace(names=names, sealed=sealed, reports=reports, card=completed(sealed, reports, names))


def outputs_for(labels, classes, lead=3.0):
    return torch.randn(len(labels), classes) + lead * torch.nn.functional.one_hot(labels, classes)


def average_precision(is_own, odds, weights):
    is_own, weights = (each[odds.argsort(descending=True)] for each in (is_own, weights))
    weights = torch.where(is_own, weights[is_own].mean(), weights)
    return 100 * float(((weights * is_own).cumsum(0) / weights.cumsum(0))[is_own].mean())


def check_class(line, model, is_own, is_raised, odds, weights, pr_auc_within=0.5):
    line, alarms = msgspec.to_builtins(line), weights[is_raised & ~is_own].sum() / weights[~is_own].sum()
    assert [line["rows"], line["false_alarms"]["rows"]] == [is_own.sum(), (~is_own).sum()]
    assert line[model] == pytest.approx(100 * float(is_raised[is_own].double().mean()), rel=1e-3)
    assert line["false_alarms"][model] == pytest.approx(100 * float(alarms), rel=1e-3)
    assert line["pr_auc"][model] == pytest.approx(average_precision(is_own, odds, weights), abs=pr_auc_within)
    assert all(each["low"] <= each["final"] <= each["high"] for each in (line, line["false_alarms"], line["pr_auc"]))
