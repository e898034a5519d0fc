from skerry.daemon.folder import StateFolder
from tests.trainer.sites import running_fleet


def test_initial_weights_that_go_bad_during_training_are_derived_again(tmp_path):
    sites = running_fleet(tmp_path, 4, training_s=20, steps=64)
    try:
        for site in sites:
            site.fork()
        sites[0].wait_for("checkpoint")
        initial = StateFolder(sites[0].bundle.state_dir).initial
        initial.write_bytes(initial.read_bytes()[:-4] + b"rot!")
        for site in sites:
            site.wait_for("finished")
        assert len({site.bundle.final_path.read_bytes() for site in sites}) == 1
        assert not sites[0].manifest.excluded
    finally:
        for site in sites:
            site.clean_up()
