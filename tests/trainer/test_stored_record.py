from types import SimpleNamespace

from skerry.merge.align.contradiction import Finding
from skerry.passes.judge.pass_record import PassRecord
from skerry.trainer.stored_record import read_record, write_record


def test_the_record_outlives_a_restart_and_counts_in_no_other_run(tmp_path):
    ours, other = (SimpleNamespace(state_dir=tmp_path, plan=SimpleNamespace(digest=each)) for each in "ab")
    write_record(ours, PassRecord(passes=9))
    assert not list(tmp_path.iterdir())
    write_record(ours, PassRecord(3, 3, 6, Finding("sign", 9.0, -1.0)))
    assert not read_record(ours).may_judge and read_record(other).may_judge
    next(tmp_path.iterdir()).write_text("[")
    assert read_record(ours) == PassRecord()
