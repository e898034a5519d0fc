import pytest

from skerry.fleet.state_owner import StateOwner, check_owner, record_owner

RECORDS = "occupant.json", "state/occupant.json"
NORTH = StateOwner("first", "digest", "north")


@pytest.mark.parametrize("record", RECORDS)
def test_no_flipped_bit_or_cut_in_one_record_changes_whose_the_state_is(tmp_path, record):
    record_owner(tmp_path, NORTH)
    sound = (tmp_path / record).read_bytes()
    flipped = [(int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)) for bit in range(8 * len(sound))]
    for damaged in (*flipped, *(sound[:length] for length in range(len(sound)))):
        (tmp_path / record).write_bytes(damaged)
        assert check_owner(tmp_path, NORTH) is None
        assert check_owner(tmp_path, StateOwner("second", "other", "north")) == NORTH


@pytest.mark.parametrize(("damaged", "kept_at"), [(RECORDS[:1], "."), (RECORDS[1:], "."), (RECORDS, "earlier/*")])
def test_a_site_mends_its_records_and_keeps_its_state_unless_both_are_bad(project, damaged, kept_at):
    project.provision()
    bundle = project.bundle("north")
    with bundle.occupy():
        (bundle.state_dir / "votes").touch()
    sound = (bundle.path / RECORDS[0]).read_bytes()
    for record in damaged:
        (bundle.path / record).write_bytes(bytes(len(sound)))
    with bundle.occupy():
        assert [(bundle.path / record).read_bytes() for record in RECORDS] == [sound, sound]
        assert list(bundle.path.rglob("votes")) == list(bundle.path.glob(f"{kept_at}/state/votes")) != []
