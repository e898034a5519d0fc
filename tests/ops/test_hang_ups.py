"""`status` in a loop must not use up the knocks that keep a site's port open to `finish`."""

from skerry.daemon.calling import HUNG_UP
from skerry.daemon.inspection import STATUS
from skerry.fleet.bundle import Bundle
from skerry.net.sockets.pauses import Pauses
from skerry.net.tcp import Unmetered
from skerry.ops import observer
from skerry.ops.hang_ups import FREE_HANG_UPS


def test_status_in_a_loop_knocks_less_often_than_a_site_allows_and_still_asks_the_others(project, monkeypatch):
    project.provision()
    bundle, asked = Bundle.open(project.observer), []
    plan, (first, *others) = bundle.plan, [site.name for site in bundle.plan.sites]

    def inspect(_, __, sites):
        asked.append(sites)
        return dict.fromkeys(others), {first: HUNG_UP} if 0 in sites else {}

    monkeypatch.setattr(observer, "inspect_sites", inspect)
    for step in range(3000):
        monkeypatch.setattr(observer.time, "time", lambda step=step: plan.start_unix_s + plan.duration_s * step / 1000)
        assert observer.inspect_fleet(bundle, STATUS) == (dict.fromkeys(others), {first: HUNG_UP})
    allowed = Pauses(Unmetered(), plan.sites[0].budget_bytes, plan.link.patience_s, plan.duration_s, 0).knocks_left
    assert FREE_HANG_UPS + 1 < sum(0 in sites for sites in asked) < allowed
    assert all(1 in sites for sites in asked)
