"""The page of `watch` in Chromium. Each test leaves a screenshot in its folder."""

import re
import shutil
import signal

import pytest
from msgspec.structs import replace

from skerry.fleet.bundle import Bundle
from skerry.formats.lineage import Form
from skerry.formats.status import Waiting
from skerry.ops.watch.logbook import open_logbook
from skerry.ops.watch.pacing import Account, Pace, share_bytes
from skerry.ops.watch.page import render
from skerry.ops.watch.server import serving
from tests.ops.projects import SITES
from tests.ops.watched import Fleet, current_of, plan_of
from tests.trainer.sites import PATIENCE_S, wait_until

playwright = pytest.importorskip("playwright.sync_api")
pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
expect = playwright.expect
expect.set_options(timeout=1000 * PATIENCE_S)
MARKUP = '"><img src=x><b>&amp;{{7*7}}'


@pytest.fixture
def open_page(tmp_path):
    """Playwright runs an event loop in this thread, so it starts only when the first page is opened."""
    pages, errors, requests, drivers = [], [], [], []

    def open_page(address):
        if not drivers:
            driver = playwright.sync_playwright().start()
            drivers.append((driver, driver.chromium.launch(executable_path=shutil.which("chromium"))))
        pages.append(page := drivers[0][1].new_page(viewport={"width": 1366, "height": 768}))
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: request.url.startswith(address) or requests.append(request.url))
        page.goto(address)
        return page

    yield open_page
    for driver, browser in drivers:
        try:
            pages[0].screenshot(path=tmp_path / "page.png", full_page=True)
            browser.close()
        finally:
            driver.stop()
    assert (errors, requests) == ([], [])


def test_a_real_fleet_from_before_its_nodes_start_until_fetch(project, open_page):
    def observe(command, *options):
        project.start(command, "-m", "skerry", command, *options, folder=project.observer)

    # A score so far exists only during the passes. This budget pays for a look in every second, so none misses them.
    project.set(start="in 1 s", duration="20 min", steps=20_000, budget="400 MB")
    project.add("merge", 'align_time = "20 s"')
    project.provision()
    plan = Bundle.open(project.observer).plan
    assert Pace(plan, 1).due_s(0, Account(asked_s=0, looks=1)) <= 2
    observe("watch", "--port", "0", "--every", "1 s")
    log = project.folder / "watch.log"
    address = wait_until(lambda: re.search(r"http://127\.0\.0\.1:\d+/", log.read_text()), "the address")[0]
    page, other_tab = open_page(address), open_page(address)
    expect(page.locator("#notice")).to_contain_text("No site answers")

    for name in SITES:
        project.start(name)
    expect(page.locator("#phases")).to_contain_text("4 training")
    expect(page.locator("#regions .name")).to_have_text(["inner", "outer"])
    other_tab.get_by_role("link", name="north").click()
    expect(other_tab.locator("#site")).to_contain_text("Cell 0, outer")
    wait_until(lambda: all(project.status(name)["trainer"]["steps"] > 64 for name in SITES), "some steps")
    observe("finish")
    project.wait("finish")
    expect(page.locator("#notice")).to_contain_text("The run has ended: 4 of 4 sites")
    expect(page.locator("#merge")).to_contain_text(re.compile(r"accuracy [\d.]+% on [\d,]+ withheld rows"))
    expect(page.locator("#withheld svg")).to_be_visible()
    expect(page.locator("#score svg")).to_be_visible()
    expect(page.locator("#next")).to_have_text("Next look: none")

    project.processes["watch"].send_signal(signal.SIGINT)
    project.wait("watch")
    expect(page.locator("#lost")).to_contain_text("does not answer")
    bundle = Bundle.open(project.observer)
    project.stop("north")  # which writes its last count
    with open_logbook(bundle) as logbook:
        sent_bytes = project.status("north")["bytes_by_purpose"]["observer"]
        assert (
            0 < sent_bytes <= logbook.accounts[project.bundle("north").index].spent_bytes <= share_bytes(bundle.plan, 0)
        )
    observe("fetch", "--out", project.folder / "result")
    project.wait("fetch")


@pytest.mark.parametrize("sites", [4, 600, 2000])
def test_any_fleet_fits_the_page_and_its_names_stay_text(sites, open_page):
    plan = plan_of(sites)
    roster = [replace(site, region=f"region {index % 40}") for index, site in enumerate(plan.sites)]
    roster[:2] = replace(roster[0], name=MARKUP, region=MARKUP), replace(roster[1], name="long" * 30)
    fleet = Fleet(replace(plan, name=MARKUP, sites=tuple(roster)))
    fleet.now_s, fleet.down = 50 * 3600, dict.fromkeys(range(3, sites, 40), "no reply")
    for site in range(0, sites, 25):
        fleet.changes[site] = {"warning": MARKUP, "waiting": (Waiting(f"piece {site}", (MARKUP,)),)}
    sight = fleet.run(56, 900)
    with serving(0, lambda *asked: render(sight, fleet.now_s, *asked)) as address:
        page = open_page(address)
        expect(page.locator("#cells a")).to_have_count(sites)
        expect(page.locator("#cells .no_answer")).to_have_count(len(fleet.down))
        expect(page.locator(".turn b")).to_have_text(f"Cell {sight.losses[-1][0] % len(plan.cells)}'s turn")
        assert page.locator("main").bounding_box()["height"] < 2.5 * 768
        page.locator("#cells").get_by_title(MARKUP).click()
        for place in ("h1", "#site h2", "#regions", "#waits", "#problems"):
            expect(page.locator(place)).to_contain_text(MARKUP)
        assert not page.locator("img").count()
        for width in (400, 1366):
            page.set_viewport_size({"width": width, "height": 768})
            assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_the_score_the_recalls_and_a_rising_loss_are_shown_with_their_ages(open_page):
    plan = plan_of(64)
    plan = replace(plan, layout=replace(plan.layout, form=Form(outputs=("ok", "gear", MARKUP))))
    fleet = Fleet(plan)

    def learn():
        passes = max(0, int(fleet.now_s - plan.cutoff_s) // 60)
        for site in range(64) if passes else ():
            recalls = 90, min(80, 20 + passes // 4), 40 if site == 0 else None
            losses = (1, 0.5, 0.7, 0.8, 0.9) if passes > 500 else (1, 0.5)
            fleet.changes[site] = {"current": current_of(passes, recalls, losses=losses)}

    early = fleet.run(54, between=learn), fleet.now_s
    late, shown = (fleet.run(62, between=learn), fleet.now_s), [early]
    with serving(0, lambda *asked: render(*shown[-1], *asked)) as address:
        page = open_page(address)
        expect(page.locator("#score p")).to_contain_text(re.compile(r"accuracy 8\d\.\d%, balanced accuracy 70.0%"))
        expect(page.locator("#recalls .name")).to_have_text([MARKUP, "gear", "ok"])
        expect(page.locator("#recalls tr").nth(1)).to_contain_text("80.0%")
        heights = [float(x.split(",")[1]) for x in page.locator("#score polyline").get_attribute("points").split()]
        assert len(heights) > 3 and heights[0] > heights[-1]
        expect(page.locator("#problems")).not_to_contain_text("keeps rising")

        shown.append(late)
        expect(page.locator("#problems")).to_contain_text("keeps rising, from 0.5 to 0.9")
        shown.append((late[0], late[1] + 100 * 3600))  # in which no site was heard
        for place in "#score h2 .age", "#recalls .age >> nth=0", "#problems tr:has-text('keeps rising') .age":
            expect(page.locator(place)).to_have_text(re.compile(r"^(1\d\d|4)[.\d]* (h|d)"))
        assert not page.locator("img").count()
        for width in (400, 1366):
            page.set_viewport_size({"width": width, "height": 768})
            assert page.evaluate("document.documentElement.scrollWidth") <= width
