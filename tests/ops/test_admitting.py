"""Roles and prices in the roster, and a new row during a run, through the commands that an operator types."""

import shutil
import time

import pytest

from skerry.tensors.files import read_manifest
from tests.ops.projects import SITES, await_passes, skerry, skerry_json
from tests.ops.test_pinning import contents, edit
from tests.trainer.sites import free_ports, wait_until

ONLY_MEMBERS_READ_ROWS = """

def site_data(site):
    assert site.name not in ("reader", "new")
    return _made_up_rows(2000, torch.ones(CLASSES), seed=1 + site.index)
"""


def add_row(project, name, role="", budget="", price=""):
    roster = project.folder / "sites.csv"
    text = roster.read_text().replace("region\n", "region,role,budget,price\n", 1)
    roster.write_text(f"{text}{name},127.0.0.1:{free_ports(1)[0]},,{role},{budget},{price}\n")


@pytest.fixture
def live(project, monkeypatch):
    """A run that began ten minutes ago, as far as `provision` can tell."""
    project.set(duration="1 h")
    add_row(project, "reader", "receives")
    project.provision()
    monkeypatch.setattr("time.time", lambda now=time.time: now() + 4200)
    return project


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_admitted_sites_and_receivers_get_the_same_file_and_shape_none_of_it(project, turns):
    members = [*SITES, *"abcd" * (turns == "whole")]
    for name in members[len(SITES) :]:
        add_row(project, name)
    add_row(project, "reader", "receives")
    if turns == "whole":
        add_row(project, "shore", "relays", "unmetered")
        project.add("merge", 'turns = "whole"\ncell_size = 4')
    with (project.folder / "task.py").open("a") as task:
        task.write(ONLY_MEMBERS_READ_ROWS)
    project.set(start="in 1 s", duration="1 h", budget="4 MB")
    project.add("training", 'checkpoint_every = "1 s"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    running = shutil.copytree(project.out, project.folder / "machines")  # which never get another bundle
    planned = [*members, "reader", *["shore"] * (turns == "whole")]
    for name in planned:
        project.start(name, folder=running / "sites" / name)
    wait_until(lambda: time.time() > project.bundle("north").plan.start_unix_s, "the start")
    add_row(project, "new")
    add_row(project, "late", "receives")
    assert "Admitted to the run: new, late." in project.provision()
    for name in planned:
        shutil.rmtree(project.site(name))
        project.site(name).symlink_to(running / "sites" / name)

    project.start("new")
    project.await_event("new", "caught_up")
    for name in "new", "reader", "east":
        project.await_event(name, "caught_up")
        project.processes[name].kill()
        project.processes[name].wait()
        project.start(name)
    for name in members:
        wait_until(lambda name=name: (project.status(name).get("trainer", {}).get("checkpoint_steps") or 0) >= 24, name)
    assert "Problem" not in skerry("status", project.observer) + skerry("status", project.site("reader"))
    skerry("finish", project.observer)
    await_passes(project.site("east"))
    project.start("late")

    for name in "reader", "new", "late", *["shore"] * (turns == "whole"):
        assert f"{name} received the result" in project.wait(name)
    result = project.folder / "result"
    skerry("fetch", project.observer, "--out", result, "--wait", "--audit", 1)
    assert "Receiving reader, new, late: finished" in " ".join(skerry("status", project.observer).split())
    verdict = " ".join(skerry("verify", result).split())
    assert f"{len(members)} of {len(members)} sites report this model" in verdict and "not judged" not in verdict
    manifest, final = read_manifest(result / "final.safetensors"), (result / "final.safetensors").read_bytes()
    assert {each.site for each in manifest.contributors} == {*members} >= {*manifest.shaped_by}
    assert all((project.site(name) / "final.safetensors").read_bytes() == final for name in (*planned, "new", "late"))
    assert project.status("reader")["bytes_spent"] < 0.1 * project.status("north")["bytes_spent"]


def test_a_new_row_keeps_the_plan_and_the_places_of_all_earlier_rows(live):
    plan = live.bundle("north").plan
    add_row(live, "new")
    live.provision()
    edit(live.folder / "sites.csv", "north,", f"first,127.0.0.1:{free_ports(1)[0]},,receives\nnorth,")
    assert "Admitted to the run: first." in live.provision()
    assert "Admitted" not in live.provision()
    assert [live.bundle(name).index for name in ("north", "reader", "new", "first")] == [0, 4, 5, 6]
    assert live.bundle("first").plan.digest == plan.digest and not live.bundle("new").has_rows
    live.set(name="next month", start="in 2 h")
    live.provision()
    assert [site.name for site in live.bundle("new").plan.sites] == [*SITES, "new"]


def test_an_authority_from_before_an_admission_gives_the_next_site_another_index(live, tmp_path):
    backup = shutil.copytree(live.folder / "authority", tmp_path / "backup")
    add_row(live, "new")
    live.provision()
    shutil.rmtree(live.folder / "authority")
    backup.rename(live.folder / "authority")
    edit(live.folder / "sites.csv", "new,", f"newer,127.0.0.1:{free_ports(1)[0]}\nnew,")
    live.provision()
    assert (live.bundle("new").index, live.bundle("newer").index) == (5, 6)


def test_the_sites_tell_a_restored_authority_of_an_admission_or_else_refuse_the_second_by_name(project, tmp_path):
    project.set(start="in 1 s", duration="1 h")
    project.provision()
    roster, kept = project.folder / "sites.csv", (project.folder / "authority", project.observer)
    backups = [shutil.copytree(path, tmp_path / f"old-{path.name}") for path in kept]
    for name in SITES:
        project.start(name)
    for name in SITES:
        project.await_event(name, "caught_up")
    wait_until(lambda: time.time() > project.bundle("north").plan.start_unix_s, "the start")
    add_row(project, "first", "receives")
    project.provision()
    project.start("first")
    for name in SITES:
        project.await_event(name, "admitted")
    for backup, path in zip(backups, kept, strict=True):
        shutil.rmtree(path)
        backup.rename(path)
    add_row(project, "second", "receives")
    edit(roster, "first,", "#first,")
    assert "the roster's first" in " ".join(project.provision(status=2).split())

    out_of_reach = tmp_path / "other-bundles"  # which has no observer to ask with
    skerry("provision", project.fleet, "--out", out_of_reach)
    project.start("second", folder=out_of_reach / "sites" / "second")
    assert "first was admitted in this site's place" in " ".join(project.wait("second", status=2).split())
    edit(roster, "#first,", "first,")
    project.provision()
    assert (project.bundle("first").index, project.bundle("second").index) == (4, 5)
    project.start("second")
    project.await_event("second", "caught_up")


def test_a_bad_roster_during_a_run_changes_nothing(live):
    add_row(live, "new")
    live.provision()
    roster, before = live.folder / "sites.csv", contents(live.out, live.folder / "authority")
    text, taken = roster.read_text(), live.bundle("north").addresses[0][1]
    free = f"127.0.0.1:{free_ports(1)[0]}"
    for edited, named in {
        f"{text}North,{free}\n": 'the site "North" is repeated',
        f"{text}other,127.0.0.1:{taken}\n": f"the address 127.0.0.1:{taken} is repeated",
        f"{text}other,\n": 'the site "other" has no address',
        f"{text}other,{free},,watches\n": "role",
        f"{text}other,{free},,receives,1 kB\n": "too little for a site that receives. Make it at least",
        f"{text.replace(',inner', ',outer', 1)}other,{free}\n": "region of east",
        text.replace(",receives", ",trains"): "role of reader",
        text.replace("new,", "newer,"): "an admission cannot be changed or taken back",
        text[: text.index("new,")]: "the roster's new",
        text + "".join(f"more-{n},127.0.0.1:{n + 1}\n" for n in range(4)): "can serve only as many admitted ones",
    }.items():
        roster.write_text(edited)
        assert named in " ".join(live.provision(status=2).split())
        assert contents(live.out, live.folder / "authority") == before


def test_a_salvage_keeps_the_admitted_sites_unless_it_is_told_to_go_without(live):
    for name in "new", "gone":
        add_row(live, name)
    live.provision()
    options = "--name", "again", "--start", "in 1 h", "--without", "gone", "--without", "reader"
    skerry("salvage", live.fleet, "--out", live.out, *options)
    new = live.bundle("new")
    assert new.plan.name == "again" and new.is_associate
    assert [site.name for site in new.plan.everyone] == [*SITES, "new"]
    live.set(name="again")
    live.provision()
    assert live.bundle("new").plan.digest == new.plan.digest


def test_sites_without_rows_do_not_make_up_a_fleet(project):
    edit(project.folder / "sites.csv", "west", "#west")
    add_row(project, "reader", "receives")
    assert "counting only sites that train: 3 sites are too few" in " ".join(
        skerry("plan", project.fleet, status=2).split()
    )


def test_plan_bills_each_site_by_its_own_price_and_pays_for_serving(project):
    project.set(price="$4/GB", budget="2 MB")
    alone = skerry_json("plan", project.fleet)
    for number in range(8):
        add_row(project, f"reader-{number}", "receives", price="$400/GB" * (not number))
    plan = skerry_json("plan", project.fleet)
    bills = plan["bill"]["sites"]
    assert plan["sites"] == 4 and plan["bytes_by_purpose"]["spread"] > 2 * alone["bytes_by_purpose"]["spread"]
    assert plan["align"]["allowance_bytes"] < alone["align"]["allowance_bytes"]
    assert bills["north"]["at_most"] == pytest.approx(0.008) and bills["reader-0"]["at_most"] == pytest.approx(0.8)
    assert bills["reader-1"]["expected"] < bills["north"]["expected"] / 20
    assert plan["bill"]["expected"] == pytest.approx(sum(each["expected"] for each in bills.values()))
    assert "reader-0 0.01 $ 0.80 $" in " ".join(skerry("plan", project.fleet).split())
    add_row(project, "other", price="4 EUR per GB")
    assert "use one currency" in skerry("plan", project.fleet, status=2)


def test_doctor_says_what_an_admitted_site_will_do_and_what_it_cannot_check(live):
    add_row(live, "new")
    live.provision()
    said = " ".join(skerry("doctor", live.site("new"), "--wait", "0 s").split())
    assert "a site that receives needs none" in said and "learn this site's address when its node starts" in said


def test_doctor_asks_no_data_of_a_site_that_receives(project):
    add_row(project, "reader", "receives")
    with (project.folder / "task.py").open("a") as task:
        task.write(ONLY_MEMBERS_READ_ROWS)
    project.provision()
    assert "a site that receives needs none" in skerry("doctor", project.site("reader"), "--wait", "0 s")
