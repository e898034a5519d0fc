"""A sample of `experiments/months/table.py`: several of its stories in one month."""

from dataclasses import replace

from experiments.months import table
from experiments.months.table import STORIES, Month
from tests.rehearsal.rehearsals import skerry


def with_all_steps(log, command, *arguments, plainly=table.skerry):
    """A month of far fewer steps learns less and keeps less: see the README's known issues."""
    if command != "local":
        return plainly(log, command, *arguments)
    log.write_text((done := skerry(command, *arguments, steady="patient_clock")).stdout + done.stderr)
    return done.returncode


def test_spikes_a_new_sensor_a_new_fault_and_a_quiet_week_cost_no_class_and_verify_agrees(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "skerry", with_all_steps)
    story = replace(STORIES["new-output"], change=STORIES["spikes"].change, last_week=STORIES["quiet-week"].last_week)
    (first := Month(tmp_path / "first", "classes")).run(0)
    (second := Month(tmp_path / "second", "classes", story)).run(0, first)
    line, wrong = second.beside(first)
    assert min(first.scores().values()) > 80 and not wrong, line
