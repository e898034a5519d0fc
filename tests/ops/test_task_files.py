"""A site runs the task's files as they were provisioned, though bundles are copied over each other."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from skerry.errors import BadInput
from skerry.trainer.initial import site_task

JOIN = """
import sys
sys.path.insert(0, sys.argv[1] + "/task")
import labels
from skerry.fleet.bundle import Bundle
Bundle.open(sys.argv[1]).check_task()
print(labels.MONTH)
"""


@pytest.fixture
def site(project, tmp_path):
    """In January `labels` was a package, and in February it is one file."""
    task, package = project.folder / "task.py", project.folder / "labels"
    task.write_text(f"{task.read_text()}\nfrom labels import MONTH\n")
    package.mkdir()
    for module, month in ((package / "__init__.py", "january"), (package.with_suffix(".py"), "february")):
        module.write_text(f"MONTH = {month!r}\n")
        subprocess.run(
            [sys.executable, "-m", "skerry", "provision", project.fleet, "--out", project.out],
            check=True,
            capture_output=True,
        )
        shutil.copytree(project.site("north"), tmp_path / "north", dirs_exist_ok=True)
        shutil.rmtree(package, ignore_errors=True)
    return tmp_path / "north"


def test_last_months_code_makes_way_and_a_program_that_has_imported_it_is_stopped(project, site):
    assert not (project.site("north") / "task/labels").exists()
    first, second = (subprocess.run([sys.executable, "-c", JOIN, site], capture_output=True, text=True) for _ in "12")
    assert "was not provisioned" in first.stderr and not first.stdout
    assert second.stdout == "february\n"
    assert [path.read_text() for path in site.glob("unlisted/*/labels/__init__.py")] == ["MONTH = 'january'\n"]


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_bundle_that_was_copied_in_part_is_refused(project, is_missing):
    (project.folder / "codes.json").write_text("[1]")
    project.add("run", 'files = ["codes.json"]')
    project.provision()
    codes = project.site("north") / "task/codes.json"
    codes.unlink() if is_missing else codes.write_text("[0]")
    with pytest.raises(BadInput, match=r"codes\.json is missing, or is not the file"):
        site_task(project.bundle("north"))


def test_no_file_that_somebody_put_beside_the_task_is_ever_deleted(project, caplog):
    project.provision()
    north = project.site("north")
    commands = [lambda: project.bundle("north").check_task()] * 2 + [project.provision] * 2
    for number, command in enumerate(commands):
        (north / "task/data").mkdir()
        (north / "task/data/log.csv").write_text(str(number))
        caplog.clear()
        command()
        assert "Moved data from" in caplog.text and str(north / "unlisted") in caplog.text
    assert sorted(path.read_text() for path in north.glob("unlisted/*/data/log.csv")) == list("0123")


@pytest.mark.parametrize("name", ["task/task.py", "skerry.service"])
@pytest.mark.parametrize("is_link", [False, True])
def test_provisioning_again_keeps_an_edit_that_was_made_in_a_bundle(project, tmp_path, name, is_link):
    project.provision()
    path, own = project.site("north") / name, tmp_path / "own"
    provisioned = path.read_text()
    own.write_text("mine")
    path.unlink()
    path.symlink_to(own) if is_link else path.write_text("mine")
    project.provision()
    (kept,) = (file for file in project.out.glob("*/*/unlisted/*/*"))
    assert kept.read_text() == own.read_text() == "mine" and path.read_text() == provisioned


def test_so_does_provisioning_over_a_bundle_that_records_no_digests(project):
    project.provision()
    path = project.site("north") / "bundle.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"other_files": {}, "checksum": None}))
    (project.site("north") / "skerry.service").write_text("mine")
    project.provision()
    assert [file.read_text() for file in project.out.glob("*/*/unlisted/*/*")] == ["mine"]


@pytest.mark.parametrize("marker", ["authority.json", "identity/key.pem"])
def test_keys_above_the_task_keep_none_of_its_files_out(project, marker):
    (project.folder.parent / marker).parent.mkdir(exist_ok=True)
    (project.folder.parent / marker).touch()
    (project.folder / "codes.json").write_text("[1]")
    project.add("run", 'files = ["*.json"]')
    project.provision()
    assert project.bundle("north").settings.task_files.keys() == {"task.py", "codes.json"}


def test_a_bundle_that_lists_none_of_its_tasks_files_is_refused(project):
    project.provision()
    path = project.site("north") / "bundle.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"task_files": {}}))
    with pytest.raises(BadInput, match="without its task"):
        site_task(project.bundle("north"))


@pytest.mark.parametrize("forms", [[], ["zip"], ["tar"], ["gztar"], ["bztar"], ["xztar", "tar", "zip"]], ids=str)
def test_no_copy_or_archive_of_the_authority_reaches_a_site(project, tmp_path, forms):
    project.add("run", 'files = ["*"]')
    project.provision()
    packed = project.folder / "authority/authority.json"
    for form in forms:
        packed = Path(shutil.make_archive(tmp_path / form / "backup", form, packed.parent))
    shutil.copy(packed, project.folder / "backup")
    assert "backup holds a fleet's keys" in project.provision(status=2)
    assert not list(project.out.rglob("backup"))


def test_an_archive_that_cannot_be_searched_travels_only_by_its_name(project):
    (project.folder / "tables.7z").write_bytes(b"7z\xbc\xaf\x27\x1c")
    project.add("run", 'files = ["*.7z"]')
    assert "cannot be searched" in project.provision(status=2)
    project.set(files=["tables.7z"])
    project.provision()
