"""Trees that go round the links that the log lists as broken."""

from random import Random

import pytest

from skerry.fleet.cells import Topology
from skerry.merge.align.turns.tree import Tree


@pytest.mark.parametrize(("cells", "size"), [(1, 4), (1, 7), (1, 40), (2, 5), (5, 9)])
def test_each_member_is_awaited_by_its_parent_alone_and_reaches_the_root_past_any_two_broken_links(cells, size):
    random, sites = Random(1), range(cells * size)
    topology = Topology(tuple(tuple(sites[cell::cells]) for cell in range(cells)))
    for round in range(200):
        guests, slow = (set(random.sample(sites, random.randrange(1 + size // 7))) for _ in range(2))
        members = [site for site in sites if site not in guests]
        plain = Tree(topology, guests, slow, round, round % 3, 3, 4)
        edges = [(site, parent) for site in members if (parent := plain.parent(site, lambda _: True)) is not None]
        broken = {edge[:: random.choice((1, -1))] for edge in random.sample(edges, 2)}
        tree = Tree(topology, guests, slow, round, round % 3, 3, 4, broken)
        parents = {site: tree.parent(site, lambda _: True) for site in members}
        (root,) = (site for site in members if parents[site] is None)
        assert broken.isdisjoint({*parents.items(), *((parent, site) for site, parent in parents.items())})
        for site in members:
            assert [site, *tree.ancestors(site)][-1] == root
            assert sorted(tree.below(site, lambda _: True)) == [each for each in members if parents[each] == site]
