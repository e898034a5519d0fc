import json
import shutil

import pytest

from tests.ops.projects import skerry
from tests.stored.test_releases import stored  # noqa: F401
from tests.trainer.sites import free_ports


@pytest.mark.parametrize("name", ["partial/notes.txt", "initial.safetensors", "summaries.json", "final.safetensors"])
def test_a_users_own_files_are_left_alone(project, name):
    project.provision()
    own = project.folder / name
    own.parent.mkdir(exist_ok=True)
    own.write_text("mine")
    assert "already holds" in skerry("fetch", project.observer, "--out", project.folder, status=2)
    assert own.read_text() == "mine"


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
@pytest.mark.parametrize("name", ["final.safetensors", "average.safetensors"])
def test_another_runs_model_is_neither_reported_nor_overwritten(project, stored, name):  # noqa: F811
    project.provision()
    out, last_months = project.folder / "result", stored / "finished/result/final.safetensors"
    out.mkdir()
    shutil.copy(project.observer / "plan.json", out)
    shutil.copy(last_months, out / name)
    assert 'model of the run "stored"' in skerry("fetch", project.observer, "--out", out, status=2)
    assert (out / name).read_bytes() == last_months.read_bytes()
    assert "is a bundle" in skerry("fetch", project.observer, "--out", project.observer, status=2)


def fetch_again_from_nobody(stored):  # noqa: F811
    observer, out = stored / "finished/bundles/observer", stored / "finished/result"
    settings = json.loads((observer / "bundle.json").read_text())
    addresses = [("127.0.0.1", port) for port in free_ports(len(settings["addresses"]))]
    (observer / "bundle.json").write_text(json.dumps(settings | {"addresses": addresses}))
    return observer, out, skerry("fetch", observer, "--out", out)


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_a_summary_from_before_the_end_does_not_stand_in_for_an_answer(stored):  # noqa: F811
    path = stored / "finished/result/summaries.json"
    summaries = json.loads(path.read_text())
    summaries["west"]["site"] |= {"phase": "aligning", "model_digest": None}
    path.write_text(json.dumps(summaries))
    assert "No summary from west." in fetch_again_from_nobody(stored)[2]
    assert json.loads(path.read_text()).keys() == summaries.keys() - {"west"}


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_a_damaged_model_does_not_count_as_fetched(stored):  # noqa: F811
    observer, out, _ = fetch_again_from_nobody(stored)
    content = bytearray((out / "final.safetensors").read_bytes())
    content[-2] ^= 1
    (out / "final.safetensors").write_bytes(content)
    assert "no site answered" in skerry("fetch", observer, "--out", out, status=1)
