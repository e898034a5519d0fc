import pytest

from tests.ops.projects import skerry


@pytest.mark.parametrize("name", ["partial/notes.txt", "initial.safetensors", "summaries.json", "final.safetensors"])
def test_a_users_own_files_are_left_alone(project, name):
    project.provision()
    own = project.folder / name
    own.parent.mkdir(exist_ok=True)
    own.write_text("mine")
    assert "already holds" in skerry("fetch", project.observer, "--out", project.folder, status=2)
    assert own.read_text() == "mine"
