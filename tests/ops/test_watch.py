"""What `watch` refuses, and what its page says."""

import socket
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from skerry.fleet.bundle import Bundle
from skerry.formats.status import Waiting
from skerry.ops.watch.logbook import open_logbook
from skerry.ops.watch.pacing import Account
from skerry.ops.watch.page import Page, render
from skerry.ops.watch.server import serving
from tests.ops.projects import skerry
from tests.ops.watched import Fleet, plan_of


@pytest.mark.parametrize(
    ("host", "status"),
    [
        ("127.0.0.1:7380", 200),
        ("localhost:9000", 200),
        ("example.test", 403),
        ("localhost.example.test:80", 403),
        ("", 403),
    ],
)
def test_only_this_machines_names_are_served(host, status):
    with serving(0, lambda *_: "the fleet") as address, closing(HTTPConnection(urlsplit(address).netloc)) as client:
        client.request("GET", "/", headers={"Host": host})
        answer = client.getresponse()
        assert (answer.status, b"the fleet" in answer.read()) == (status, status == 200)


def test_each_refusal_names_its_cause(project):
    project.provision()
    assert "use the observer's bundle" in skerry("watch", project.site("north"), status=2)
    assert not list(project.site("north").glob("watch.*"))
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert f"port {port}: another program uses it" in skerry("watch", project.observer, "--port", port, status=2)
        with open_logbook(Bundle.open(project.observer)):
            assert "another `skerry watch` runs" in skerry("watch", project.observer, "--port", port, status=2)
    (project.observer / "watch.sqlite").write_text("torn" * 100)
    assert "If it is damaged, remove it" in skerry("watch", project.observer, status=1)


def test_the_next_run_starts_with_an_empty_logbook(project):
    project.provision()
    for looks in (0, 1):
        with open_logbook(Bundle.open(project.observer)) as logbook:
            assert logbook.accounts[0].looks == looks
            logbook.write({0: Account().charged(1.0)})
    project.set(name="february")
    project.provision()
    with open_logbook(Bundle.open(project.observer)) as logbook:
        assert logbook.accounts[0] == Account()


@pytest.mark.parametrize(
    ("now_s", "are_down", "words"),
    [
        (-60, False, "The run has not begun"),
        (60, True, "No site answers. Start the nodes"),
        (80 * 3600, True, "No site answers. The run may have ended"),
        (80 * 3600, False, "The run has ended: 4 of 4 sites"),
    ],
)
def test_a_fleet_that_is_not_running_is_explained(now_s, are_down, words):
    fleet = Fleet(plan_of(4))
    fleet.now_s, fleet.down = now_s, dict.fromkeys(range(4 * are_down), "Connection refused")
    assert words in render(fleet.run((now_s + 1) / 3600), now_s)


def test_each_wait_has_its_own_age_and_the_newest_comes_first():
    fleet = Fleet(plan_of(4))
    for site in range(4):
        fleet.changes[site] = {"waiting": (Waiting(f"piece {site}", ()),)}
    page = Page(fleet.run(60), fleet.now_s)
    newest_first = sorted(range(4), key=lambda site: -fleet.asked[site][-1])
    assert len(set(page.ages)) > 1
    assert page.rows["waits"] == [("Waiting", f"for piece {x} (at s{x})", page.ages[x]) for x in newest_first]


def test_a_suspect_is_listed_and_marked():
    fleet = Fleet(plan_of(4))
    fleet.suspicions[2] = "its model has drifted"
    page = Page(fleet.run(1), fleet.now_s)
    assert (page.rows["suspects"], page.flagged) == ([("Suspect", "s2: its model has drifted", "60 min ago")], {"s2"})


def test_a_page_that_has_spent_its_share_says_so():
    fleet = Fleet(plan_of(4, 20_000))
    page = render(fleet.run(10), fleet.now_s)
    assert "4 site(s) have no bytes left" in page and "Next look: none" in page and "heard 10 h ago" in page
    assert Page(fleet.watcher.sight, fleet.now_s).states == ["no_longer_asked"] * 4
