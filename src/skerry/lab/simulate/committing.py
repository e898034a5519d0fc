"""The second stage of a simulated run: the average of contributions that are rounded as the commit rounds them."""

from torch import Tensor

from skerry.lab.simulate.fleet import Fleet, Shard
from skerry.lab.simulate.site import Site
from skerry.lab.simulate.trial import Setup
from skerry.planning.core import with_core_of
from skerry.tasks.model import layout_of, state_of, to_torch
from skerry.tensors.codec import Codec
from skerry.tensors.sizes import Sizes


def commit(fleet: Fleet, bits: float) -> dict[str, Tensor]:
    codec, weights = _codec(fleet.setup, bits), [weight for weight in fleet.each_site(_weight) if weight]
    sums = [each for each in fleet.each_shard(_sum, bits, sum(weights) / len(weights)) if each is not None]
    total = codec.add_sums(0, sums, sum(weights))
    state = codec.assemble([total], sum(weights), state_of(fleet.setup.initial))
    return {name: to_torch(values) for name, values in state.items()}


def _codec(setup: Setup, bits: float) -> Codec:
    layout = layout_of(setup.initial)
    sizes = Sizes(with_core_of(layout, setup.gossip), bits, pieces=1)
    return Codec(layout, bits, pieces=1, limit_bytes=sizes.contribution_bytes)


def _weight(site: Site) -> int:
    return site.weight


def _sum(shard: Shard, bits: float, typical_weight: float) -> bytes | None:
    """Sums are exact, so a worker can stand for a cell."""
    codec, initial = _codec(shard.setup, bits), state_of(shard.setup.initial)
    sites = list(filter(_weight, shard.sites.values()))
    parts = [codec.encode(state_of(site.model), initial, site.rows, typical_weight, site.index)[0] for site in sites]
    return codec.add_parts(0, parts, [site.rows for site in sites]) if sites else None
