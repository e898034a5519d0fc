"""The next rehearsal deletes only what the last one wrote."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal.folder import OWN_FILES, RUNS_FOLDER, own_folder
from tests.ops.projects import Project

LAST = ["rehearsal.json", "plan.json", "sites/north/identity/key.pem", "sites/north/final.safetensors"]


def write(folder, names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(name)


@pytest.mark.parametrize(("inner", "own_files"), [("", OWN_FILES), ("runs/5000", (RUNS_FOLDER,))])
def test_other_files_are_kept(tmp_path, inner, own_files):
    out, theirs = tmp_path / "out", ["sites/north/data/log.csv", "sites/notes.txt", "runs/curves/events"]
    write(out, LAST[:1])
    write(out / inner, LAST + theirs)
    with own_folder(out, own_files, load_fleet(Project(tmp_path / "project").fleet)):
        left = {path.read_text() for path in out.rglob("*") if path.is_file() and path != out / LAST[0]}
    assert left == set(theirs)


@pytest.mark.parametrize("needed", ["sites/north/final.safetensors", "authority/runs/january.json"])
def test_the_parent_and_a_real_authority_are_never_cleared(tmp_path, needed):
    out, project = tmp_path / "out", Project(tmp_path / "project")
    write(out, [*LAST, needed])
    if needed in LAST:
        project.set(init_from=str(out / needed))
    with pytest.raises(BadInput, match="would delete"), own_folder(out, OWN_FILES, load_fleet(project.fleet)):
        pass
    assert (out / needed).exists()
