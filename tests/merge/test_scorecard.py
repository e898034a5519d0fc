"""The scorecard, as the seal carries it and as manifests store it."""

import msgspec
import pytest

from skerry.formats.canonical import canonical_json
from skerry.formats.score import Metric
from skerry.formats.scorecard import FEW, Line, Scorecard, Unjudged, WithheldScores

SITES = tuple(
    Line(f"site-{site}", 2048, 60 + site / 17, 59 + site / 19, 70.0, 9.0 * (site == 599)) for site in range(600)
)
CARD = Scorecard(
    site_metric=Metric.named("accuracy"),
    classes=(),
    sites=SITES,
    unjudged=Unjudged(sites=tuple(f"dead-{site}" for site in range(30)), site_count=30),
    sites_beside_parent=600,
    sites_behind_parent=1,
)


def test_with_bytes_enough_every_site_keeps_its_line():
    assert Scorecard.unpacked(CARD.packed(20_000)) == CARD


@pytest.mark.parametrize("most_bytes", [0, 2000])
def test_a_small_budget_keeps_the_worst_sites_and_those_behind_the_parent_and_counts_the_rest(most_bytes):
    card = Scorecard.unpacked(packed := CARD.packed(most_bytes))
    assert len(packed) <= max(most_bytes, 400) and card.sites[:FEW] == SITES[:FEW] and card.sites[-1] == SITES[-1]
    assert (len(card.sites) + card.left_out, card.unjudged.site_count, card.sites_beside_parent) == (600, 30, 600)


def test_the_scores_of_an_earlier_release_keep_their_checksum():
    stored = (
        b'{"metric":"r2","final":9.0,"average":8.0,"constant":0.0,"parent":null,"final_loss":1.0,"average_loss":2.0,'
        b'"rows":7,"sampled_rows":0,"sites":4,"beats_constant":null,"trails_parent":null,"worst":[],"reweighted":false}'
    )
    assert canonical_json(msgspec.json.decode(stored, type=WithheldScores)) == stored
