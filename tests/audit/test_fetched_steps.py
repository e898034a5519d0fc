"""The audit allows a site that has fetched a peer's model exactly one count of steps."""

from types import SimpleNamespace

from audit.checks.model import ticks_after_fetching


def machine(site, ticks, *events):
    return SimpleNamespace(site=site, ticks=ticks, events=lambda kind: [e for e in events if e["event"] == kind])


def allowed(own_ticks, steps):
    """The peer takes a step a second. The site starts empty at 28 s, and has the peer's model at 30 s."""
    events = {"event": "started", "time": 28.5}, {"event": "up_to_date", "time": 30.5, "steps": 2}
    site, peer = machine("a", own_ticks, *events), machine("b", [[count, count] for count in range(1, 61)])
    return set(ticks_after_fetching(SimpleNamespace(machines=[site, peer], machines_of=lambda _: [site]), "a", steps))


def test_steps_that_a_later_restart_takes_again_are_not_allowed_twice():
    counts = [1, 2, *range(31, 41), *range(36, 51)]
    assert allowed([[29 + place, count] for place, count in enumerate(counts)], steps=22) == {50}


def test_without_a_further_step_it_holds_a_count_that_the_peer_had_meanwhile():
    assert allowed([[29, 1], [30, 2]], steps=2) == {28, 29, 30}
