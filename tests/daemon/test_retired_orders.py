"""Which orders to finish a real site takes."""

import asyncio
from contextlib import ExitStack

import msgspec
import pytest

from skerry.daemon.daemon import Daemon
from skerry.formats.messages import ORDERER, Finish
from skerry.formats.orders import End
from skerry.formats.plan import OBSERVER
from skerry.net.tls.signatures import sign_order
from skerry.net.transport import Refusal
from tests.trainer.sites import still_fleet


@pytest.fixture
def daemon(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=5)[0].bundle
    with bundle.occupy(), ExitStack() as stack:
        yield Daemon(bundle, stack, lambda: 0.0, None)


def order_for(daemon, plan_digest):
    return sign_order(daemon.bundle.path.parents[1] / "observer/identity", plan_digest, End(1.0))


def test_a_site_takes_no_order_before_it_has_heard_of_retirements_nor_one_by_a_retired_key(daemon):
    site, order = daemon.site, order_for(daemon, daemon.bundle.plan.digest)
    with pytest.raises(Refusal, match="no other site"):
        asyncio.run(site._router.answer(ORDERER, Finish(order)))
    site._host.transport.generations.hear({})
    assert site._host.is_genuine(order)
    site._host.transport.generations.hear({OBSERVER: 2})
    with pytest.raises(Refusal, match="present key"):
        asyncio.run(site._router.answer(1, Finish(order)))
    assert site.clock.cutoff_s == site.plan.cutoff_s


@pytest.mark.parametrize("key", ["orders", "order"])  # the second is how 0.14.0 stored it
@pytest.mark.parametrize("is_for_this_run", [True, False])
def test_a_stored_order_stands_if_it_was_for_this_run(daemon, is_for_this_run, key):
    site, order = daemon.site, order_for(daemon, daemon.bundle.plan.digest if is_for_this_run else "last month's")
    site._host.transport.generations.hear({OBSERVER: 2})
    stored = [order] if key == "orders" else (1.0, order.certificate, order.signature)
    asyncio.run(site._host.control_db.put({key: msgspec.msgpack.encode(stored)}))
    asyncio.run(site.orders.open())
    assert (site.clock.cutoff_s == 1.0) == is_for_this_run


def test_an_order_that_half_the_cell_took_before_its_key_was_retired_reaches_the_rest(daemon):
    site, order = daemon.site, order_for(daemon, daemon.bundle.plan.digest)

    async def story():
        await site.orders.open()
        site._host.transport.generations.hear({OBSERVER: 2})
        for caller in (ORDERER, 1, 1, ORDERER):
            with pytest.raises(Refusal):
                await site._router.answer(caller, Finish(order))
        return [(await site._router.answer(peer, Finish(order))).cutoff_s for peer in (2, 3)]

    assert asyncio.run(story()) == [1.0, 1.0]
