"""A site that was off while the roster changed comes back with the address that it had."""

import json
import shutil

import pytest

from skerry.fleet.bundle import Bundle
from tests.fleets import write_fleet
from tests.ops.projects import skerry

pytestmark = pytest.mark.skipif(not shutil.which("nebula-cert"), reason="needs Nebula")


def provision(folder, run, names, *options):
    """Returns the last number of each site's address."""
    (folder / "sites.csv").write_text("name\n" + "\n".join(names))
    fleet = write_fleet(folder, duration="1 h", run={"name": run}, overlay={"relays": ["192.0.2.1:4242"]})
    fleet.write_text(fleet.read_text().replace("count = 5", 'file = "sites.csv"'))
    skerry("provision", fleet, "--out", folder / run, *options)
    hosts = [host for host, _ in Bundle.open(folder / run / "observer").addresses]
    return {name: int(host.rpartition(".")[2]) for name, host in zip(names, hosts, strict=True)}


def blocked(folder, run):
    return json.loads((folder / run / "relays/1/identity/nebula.yml").read_text())["pki"]["blocklist"]


def test_no_address_moves_when_rows_are_deleted_inserted_or_reordered(tmp_path):
    assert provision(tmp_path, "january", "abcde") == {"a": 10, "b": 11, "c": 12, "d": 13, "e": 14}
    assert provision(tmp_path, "february", "fbdce") == {"f": 15, "b": 11, "c": 12, "d": 13, "e": 14}
    assert len(blocked(tmp_path, "february")) == 1
    assert provision(tmp_path, "march", "gbcdf") == {"g": 16, "b": 11, "c": 12, "d": 13, "f": 15}


def test_an_authority_from_a_backup_takes_the_newcomers_addresses_from_the_observers_bundle(tmp_path):
    provision(tmp_path, "january", "cdef")
    shutil.copytree(tmp_path / "authority", tmp_path / "backup")
    provision(tmp_path, "february", "bcdef")
    given = provision(tmp_path, "march", "abcdef")
    shutil.rmtree(tmp_path / "authority")
    (tmp_path / "backup").rename(tmp_path / "authority")
    assert provision(tmp_path, "march", "abcdef") == given and given["b"] < given["a"]


@pytest.mark.parametrize("run", ["february", "march"])
def test_an_authority_that_went_by_rows_keeps_its_last_addresses_and_blocks_their_earlier_holders(tmp_path, run):
    overlay = tmp_path / "authority/overlay"
    provision(tmp_path, "january", "abcde")
    (overlay / "places.json").write_text(json.dumps({name: row for row, name in enumerate("bcde")}))
    by_rows = provision(tmp_path, "february", "bcde")
    (overlay / "places.json").unlink()
    assert by_rows == {"b": 10, "c": 11, "d": 12, "e": 13}
    names = "bcde" if run == "february" else "fedcb"
    assert provision(tmp_path, run, names) == by_rows | ({"f": 15} if "f" in names else {})
    assert len(blocked(tmp_path, run)) == 4  # January's of a, b, c and d


def restore(folder):
    shutil.rmtree(folder / "authority")
    shutil.copytree(folder / "backup", folder / "authority")


def test_an_authority_from_a_backup_keeps_the_address_of_a_site_that_came_and_went(tmp_path):
    provision(tmp_path, "january", "abcd")
    shutil.copytree(tmp_path / "authority", tmp_path / "backup")
    given = provision(tmp_path, "january", "abcde")
    provision(tmp_path, "january", "abcd")
    restore(tmp_path)
    assert provision(tmp_path, "january", "abcdg")["g"] != given["e"]
    assert provision(tmp_path, "january", "abcde") == given


def test_a_backup_from_before_the_overlay_founds_no_second_one(tmp_path):
    provision(tmp_path, "january", "abcd")
    configs = {path: path.read_bytes() for path in tmp_path.rglob("nebula.yml")}
    shutil.rmtree(tmp_path / "authority/overlay")
    command = "provision", tmp_path / "fleet.toml", "--out", tmp_path / "january"
    assert "a later backup" in " ".join(skerry(*command, status=2).split())
    assert {path: path.read_bytes() for path in configs} == configs
    for path in configs:
        path.unlink()
    skerry(*command)


@pytest.mark.parametrize(
    ("names", "options", "count"), [("abcde", (), 0), ("abcde", ("--replace", "e"), 1), ("abcd", (), 1)]
)
def test_an_authority_from_a_backup_keeps_or_retires_a_newcomers_key(tmp_path, names, options, count):
    provision(tmp_path, "january", "abcd")
    shutil.copytree(tmp_path / "authority", tmp_path / "backup")
    provision(tmp_path, "february", "abcde")
    shutil.copytree(tmp_path / "february", tmp_path / "march")
    shutil.copytree(tmp_path / "february", tmp_path / "april")
    provision(tmp_path, "march", names, *options)
    restore(tmp_path)
    provision(tmp_path, "april", names, *options)
    assert blocked(tmp_path, "april") == blocked(tmp_path, "march") and len(blocked(tmp_path, "april")) == count
    first, last = ((tmp_path / run / "sites/e/identity/nebula.yml").read_text() for run in ("february", "april"))
    assert (first == last) == (not options)


def test_an_authority_from_a_backup_goes_on_blocking_keys_that_it_never_had(tmp_path):
    provision(tmp_path, "january", "abcd")
    shutil.copytree(tmp_path / "authority", tmp_path / "backup")
    for _ in range(2):
        provision(tmp_path, "january", "abcd", "--replace", "a")
    before = blocked(tmp_path, "january")
    restore(tmp_path)
    for run in ("january", "february"):
        provision(tmp_path, run, "abcd")
        assert blocked(tmp_path, run) == before and len(before) == 2


def test_a_site_that_returns_to_the_roster_is_blocked_no_more(tmp_path):
    for names, count in (("abcde", 0), ("abcd", 1), ("abcde", 0)):
        provision(tmp_path, "january", names)
        assert len(blocked(tmp_path, "january")) == count


def test_a_salvage_keeps_the_addresses_and_keys_of_a_run_that_went_by_rows(tmp_path):
    provision(tmp_path, "january", "abcde")
    (tmp_path / "authority/overlay/places.json").unlink()
    (tmp_path / "sites.csv").write_text("name\ne\nd\nc\nb\n")
    out = tmp_path / "january"

    def certificates():
        return [json.loads((out / f"sites/{name}/identity/nebula.yml").read_text())["pki"]["cert"] for name in "bcde"]

    before = certificates()
    skerry("salvage", tmp_path / "fleet.toml", "--out", out, "--start", "in 1 h", "--without", "a")
    assert certificates() == before and len(blocked(tmp_path, "january")) == 1
