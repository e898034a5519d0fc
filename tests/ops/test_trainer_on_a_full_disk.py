"""A disk that is full before the trainer has written anything."""

import resource

from skerry.trainer.jobs import run_job


def test_the_trainer_names_the_cause_in_one_line_and_may_try_again(project, capsys, monkeypatch):
    monkeypatch.setattr("sys.dont_write_bytecode", True)  # or it would be cut short
    project.provision()
    bundle, limits = project.bundle("north"), resource.getrlimit(resource.RLIMIT_FSIZE)
    with bundle.occupy():
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, limits[1]))
        try:
            failure = run_job("initial", bundle)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    (line,) = capsys.readouterr().err.splitlines()
    assert "File too large" in line and failure.cause not in ("task", "data")
