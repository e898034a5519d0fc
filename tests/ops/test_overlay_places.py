"""A site that was off while the roster changed comes back with the address that it had."""

import json
import shutil

import pytest

from skerry.fleet.bundle import Bundle
from tests.fleets import write_fleet
from tests.ops.projects import skerry

pytestmark = pytest.mark.skipif(not shutil.which("nebula-cert"), reason="needs Nebula")


def provision(folder, run, names):
    """Returns the last number of each site's address."""
    (folder / "sites.csv").write_text("name\n" + "\n".join(names))
    fleet = write_fleet(folder, duration="1 h", run={"name": run}, overlay={"relays": ["192.0.2.1:4242"]})
    fleet.write_text(fleet.read_text().replace("count = 5", 'file = "sites.csv"'))
    skerry("provision", fleet, "--out", folder / run)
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
