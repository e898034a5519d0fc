"""Which sites the scores and the rollbacks point at."""

import pytest

from skerry.formats.score import Metric
from skerry.formats.scorecard import Line, Scorecard, Unjudged
from skerry.formats.suspects import by_errors, by_rollbacks


def card(odd, others=3):
    sites = (odd, *(Line(f"s{number}", 100, 2.0, 2.0, 1.5, constant=8.0) for number in range(others)))
    counts = {"sites_beside_parent": 0, "sites_behind_parent": 0}
    return Scorecard(site_metric=Metric.named("rmse"), classes=(), sites=sites, unjudged=Unjudged(), **counts)


@pytest.mark.parametrize(
    ("final", "parent", "constant", "is_named"),
    [
        pytest.param(12.0, None, 8.0, True, id="flipped"),
        pytest.param(7.0, 12.0, 8.0, True, id="flipped, and partly learned"),
        pytest.param(7.0, 7.5, 11.0, False, id="noisy"),
        pytest.param(2.5, 30.0, 8.0, False, id="new, and learned"),
        pytest.param(1.0, None, 0.1, False, id="idle"),
    ],
)
def test_a_site_is_named_if_its_rows_contradict_the_fleets(final, parent, constant, is_named):
    odd = Line("odd", 100, final, final, parent, constant=constant)
    assert [each.site for each in by_errors(card(odd))] == ["odd"] * is_named
    assert not list(by_errors(card(odd, others=1)))


def test_a_site_is_named_if_it_alone_keeps_exploding():
    assert [each.site for each in by_rollbacks({"a": 9, "b": 0, "c": 1, "d": 0})] == ["a"]
    assert not list(by_rollbacks({"a": 9, "b": 4, "c": 1, "d": 0}))
