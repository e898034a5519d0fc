from collections import Counter

import pytest

from skerry.fleet.cells import KEEPERS, Topology, deal

SIZES = [4, 5, 7, 31, 63, 64, 96, 600, 1000]


def topology_of(sites):
    return Topology(deal([f"region-{site * 4 // sites}" for site in range(sites)]))


@pytest.mark.parametrize("sites", SIZES)
def test_every_site_is_in_one_cell_and_neighbourhood_is_mutual(sites):
    topology = topology_of(sites)
    assert sorted(site for cell in topology.cells for site in cell) == list(range(sites))
    assert all(min(sites, 32) <= len(cell) < 64 for cell in topology.cells)
    assert all(site in topology.neighbours(peer) for site in range(sites) for peer in topology.neighbours(site))


@pytest.mark.parametrize("sites", SIZES)
def test_every_site_keeps_three_copies_and_may_fall_back_on_its_whole_cell(sites):
    topology = topology_of(sites)
    kept = Counter(keeper for site in range(sites) for keeper in topology.keepers(site)[:KEEPERS])
    assert set(kept.values()) == {KEEPERS}
    assert all(sorted([site, *topology.keepers(site)]) == sorted(topology.members(site)) for site in range(sites))


def test_no_region_holds_most_copies_of_a_contribution():
    topology = topology_of(600)
    for site in range(600):
        regions = Counter(holder * 4 // 600 for holder in (site, *topology.keepers(site)[:KEEPERS]))
        assert max(regions.values()) <= 2


def test_a_dead_members_pieces_go_to_different_substitutes():
    topology = topology_of(600)
    pieces = range(0, topology.piece_count(1), topology.columns)
    assert len({topology.workers(0, piece)[0] for piece in pieces}) == 1
    assert len({topology.workers(0, piece)[1] for piece in pieces}) == len(pieces)
