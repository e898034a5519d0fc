"""A run in which every site is excluded is over, and its nodes must not be started again and again."""

from tests.ops.projects import SITES


def test_nodes_then_exit_with_a_status_of_their_own(project):
    project.add("training", "least_rows = 1000000")
    project.add("merge", 'align = false\ngrace = "1 s"')
    project.set(start="in 1 s", duration="15 s", linger="1 s")
    project.provision()
    for name in SITES:
        project.start(name)
    assert all("every site was excluded" in project.wait(name, status=4) for name in SITES)
