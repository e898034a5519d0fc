"""What docs/operating.md tells an operator to do when machines are gone for good."""

import shutil
import subprocess
import time

from audit.rig.provision import SKERRY

RECORDS = shutil.ignore_patterns("*.sock", "events.jsonl", "output.log", "machine.json")


def write_bundles(fleet, command, folder, *options):
    line = [SKERRY, command, fleet.folder / "fleet.toml", "--out", folder, *options]
    subprocess.run(line, check=True, stdout=subprocess.DEVNULL)


def salvage(stage):
    """All holders of a saved contribution die for good. Nobody finishes, and a salvage run merges the others' work."""
    stuck = stage.fleet("stuck", sites=10, precision="lossless", budget="14 models", duration_s=100)
    stuck.start()
    stuck.at(1)
    saved = stuck.first_event("saved")
    dead = [stuck.named(name) for name in [saved["site"], *saved["keepers"]]]
    stuck.cut_off(dead)
    for site in dead:
        site.kill()
    rest = stuck.others(dead)
    stuck.note("stranded", *stuck.sites)
    time.sleep(3 * stuck.settings.grace_s)
    stuck.claim("nobody has the average without the holders", not any(site.averaged for site in stuck.sites))
    stuck.close()
    stuck.heal()

    bundles = stage.folder / "salvage/bundles"
    write_bundles(stuck, "salvage", bundles, "--start", "in 40 s", *(f"--without={site}" for site in dead))
    shutil.copy(stuck.folder / "settings.json", bundles.parent)
    for site in rest:
        new = (bundles / "sites" / site.name).rename(bundles / "new")
        shutil.copytree(site.bundle, bundles / "sites" / site.name, ignore=RECORDS)
        shutil.copytree(new, bundles / "sites" / site.name, dirs_exist_ok=True)
        shutil.rmtree(new)
    fleet = stage.adopt("salvage", stuck.settings, {site.name: site.host for site in rest})
    fleet.start()
    for site in rest:
        before, after = site.events("frozen")[0], fleet.until_event(fleet.named(site.name), "frozen")
        fleet.claim("it contributes the stuck run's steps", after["steps"] == before["steps"] > 0, (before, after))


def replaced_machine(stage):
    """A site gets a new machine and key in training. The old one is started again, and must not get back in."""
    fleet = stage.fleet(sites=6, budget="10 models", duration_s=130)
    site = stage.random.choice(fleet.sites)
    fleet.start()
    fleet.at(0.2)
    old = fleet.clone(site)
    site.kill()
    site.lose_disk()
    write_bundles(fleet, "provision", stage.folder / "new", "--replace", site.name)
    shutil.copytree(stage.folder / "new/sites" / site.name, site.bundle, dirs_exist_ok=True)
    site.start()
    fleet.until_event(site, "caught_up")
    time.sleep(5)
    old.start()
    old.lives[-1]["retired_key"] = True
    fleet.until_finished(fleet.sites)
    fleet.claim("the old key never catches up", not old.events("caught_up") and not old.finished, old.events()[-3:])
    fleet.claim("the new machine contributes", site.events("saved") and not site.events("superseded"), site)
    told = "key was retired" in (old.bundle / "output.log").read_text()
    fleet.claim("the old machine says why, and exits with 2", told and old.process.poll() == 2, old.process.poll())


SCENARIOS = [salvage, replaced_machine]
