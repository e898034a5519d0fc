import networkx
import pytest

from skerry.fleet.cells import Topology, deal
from skerry.formats.layout import Layout, TensorSpec
from skerry.planning.gossip import gossip_bytes, leads, partner_in, plan_gossip, round_progress

LAYOUT = Layout((TensorSpec("weight", (1000, 1000), "float32"), TensorSpec("bias", (1000,), "float32")))
NORTH_SEA = {"training_s": 250_000, "steps": 2048, "round_trip_s": 1.2, "up_bytes_s": 250_000}


@pytest.mark.parametrize("sites", [4, 7, 33, 96, 101, 230])
def test_partners_are_mutual_neighbours_and_connect_the_fleet(sites):
    cells = deal([""] * sites)
    topology, met = Topology(cells), networkx.empty_graph(sites)
    for round in range(12):
        partners = [partner_in(cells, 5, round, site) for site in range(sites)]
        assert partners.count(None) <= len(cells)
        for site, peer in enumerate(partners):
            if peer is not None:
                assert partners[peer] == site
                assert peer in topology.neighbours(site)
                assert leads(round, site, peer) != leads(round, peer, site)
                met.add_edge(site, peer)
    assert networkx.is_connected(met)


@pytest.mark.parametrize("method", ["sketch", "whole"])
@pytest.mark.parametrize("models", [0.01, 0.3, 2.2, 30])
@pytest.mark.parametrize("overhead_bytes", [0, 60])
def test_a_plan_fits_its_allowance(method, models, overhead_bytes):
    allowance_bytes = int(models * LAYOUT.model_bytes)
    gossip = plan_gossip(LAYOUT, method, allowance_bytes, packet_overhead_bytes=overhead_bytes, **NORTH_SEA)
    assert gossip_bytes(gossip, overhead_bytes) <= allowance_bytes
    assert gossip_bytes(gossip, overhead_bytes) > 0.99 * allowance_bytes
    assert 0 < round_progress(gossip, 0) < round_progress(gossip, gossip.rounds - 1) < 1


def test_a_short_run_has_fewer_and_larger_rounds():
    long = plan_gossip(LAYOUT, "sketch", 2 * LAYOUT.model_bytes, **NORTH_SEA)
    short = plan_gossip(LAYOUT, "sketch", 2 * LAYOUT.model_bytes, **NORTH_SEA | {"training_s": 300})
    assert short.rounds * 2 * 1.2 < 300
    assert short.round_bytes > 2 * long.round_bytes


@pytest.mark.parametrize("change", [{"training_s": 1}, {"steps": 3}])
def test_a_run_too_short_for_one_round_has_no_gossip(change):
    assert plan_gossip(LAYOUT, "sketch", LAYOUT.model_bytes, **NORTH_SEA | change).method == "none"
