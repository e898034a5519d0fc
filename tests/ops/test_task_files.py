"""A site runs the task's files as they were provisioned, though bundles are copied over each other."""

import json
import os
import py_compile
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.serialization import (
    BestAvailableEncryption,
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)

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


@pytest.mark.parametrize("form", ["copy", "key alone", "DER", "in JSON", "with a password"])
def test_no_machines_key_reaches_another(project, form):
    project.add("run", 'files = ["*.pem"]')
    (project.folder / "database.pem").write_text("-----BEGIN CERTIFICATE-----")
    project.provision()
    key = load_pem_private_key(pem := (project.observer / "identity/key.pem").read_bytes(), None)
    forms = {
        "copy": pem,
        "key alone": key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
        "DER": key.private_bytes(Encoding.DER, PrivateFormat.PKCS8, NoEncryption()),
        "in JSON": json.dumps(pem.decode()).encode(),
        "with a password": key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, BestAvailableEncryption(b"x")),
    }
    (project.folder / "spare.pem").write_bytes(forms[form])
    assert "spare.pem" in project.provision(status=2)
    assert not list(project.out.rglob("spare.pem"))
    project.set(files=["spare.pem"])
    project.provision(status=0 if form == "with a password" else 2)


def test_files_go_with_a_task_that_is_an_installed_module(project, tmp_path, monkeypatch):
    (tmp_path / "library").mkdir()
    shutil.move(project.folder / "task.py", tmp_path / "library/installed_turbines.py")
    monkeypatch.syspath_prepend(tmp_path / "library")
    project.set(task="installed_turbines")
    project.add("run", 'files = ["loop.py"]')
    (project.folder / "loop.py").write_text("RATE = 1")
    project.provision()
    (project.folder / "loop.py").write_text("RATE = 2")
    assert "The task has changed" in project.provision()
    assert (project.site("north") / "task/loop.py").read_text() == "RATE = 2"
    assert project.bundle("north").settings.installed_task


@pytest.mark.parametrize(
    ("code", "file"),
    [
        ("try:\n    from . import sizes_a\nexcept ImportError:\n    import sizes_a", "sizes_a.py"),
        ("try:\n    from .sizes_b import *\nexcept ImportError:\n    from sizes_b import *", "sizes_b.py"),
        ("import importlib\nimportlib.import_module('sizes_c')", "sizes_c.py"),
        ("import os, sys\nsys.path.append(os.path.dirname(__file__) + '/lib')\nimport sizes_d", "lib/sizes_d.py"),
        ("rows_of = site_data\ndef site_data(site):\n    return __import__('sizes_e') and rows_of(site)", "sizes_e.py"),
    ],
    ids=["relative", "relative names", "importlib", "sys.path", "in site_data"],
)
def test_a_module_travels_however_the_task_loads_it(project, monkeypatch, code, file):
    for name in (file, "only_at_a_site.py", "unused.py", "env/installed_here.py"):
        (project.folder / name).parent.mkdir(exist_ok=True)
        (project.folder / name).write_text("def later():\n    import only_at_a_site\n")
    monkeypatch.syspath_prepend(project.folder / "env")
    (task := project.folder / "task.py").write_text(f"{task.read_text()}\nimport installed_here\n{code}\n")
    project.provision()
    del sys.modules["installed_here"], sys.modules[Path(file).stem]
    assert project.bundle("north").settings.task_files.keys() == {"task.py", file, "only_at_a_site.py"}


@pytest.mark.parametrize("name", ["task.py", "at_once.py", "at_a_site.py"])
def test_a_syntax_error_gets_one_line(project, name):
    (task := project.folder / "task.py").write_text(f"{task.read_text()}\ndef later():\n    import at_a_site\n")
    task.write_text(task.read_text() + "import at_once\n" * (name == "at_once.py"))
    with (project.folder / name).open("a") as file:
        file.write("def oops(:\n")
    (line,) = project.provision(status=2).splitlines()
    assert f"{name}, line" in line and not project.out.exists()


def test_a_site_runs_no_bytecode_of_an_earlier_module_of_the_same_size_and_time(project):
    (task := project.folder / "task.py").write_text(f"{task.read_text()}\nimport labels\n")
    module = project.site("north") / "task/labels.py"
    for month in ("june", "july"):
        (project.folder / "labels.py").write_text(f"MONTH = {month!r}\n")
        project.provision()
        del sys.modules["labels"]
        os.utime(module, (0, 0))
        if month == "june":
            py_compile.compile(module, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    command = [sys.executable, "-c", JOIN, project.site("north")]
    first, second = (subprocess.run(command, capture_output=True, text=True) for _ in "12")
    assert "the bytecode of an earlier" in first.stderr and not first.stdout
    assert second.stdout == "july\n"
