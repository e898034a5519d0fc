"""A site with too few rows to hide one sends nothing computed from them, and is a full member otherwise."""

from skerry.daemon.folder import StateFolder
from tests.trainer.sites import running_fleet, wait_until


def test_it_neither_trains_nor_gossips_and_still_keeps_and_gets_the_model_and_the_reason(tmp_path):
    small, *others = sites = running_fleet(tmp_path, 4, training_s=8, steps=50)
    try:
        for site in sites:
            site.fork(mischief="few rows" if site is small else "")
        for site in sites:
            wait_until(site.bundle.final_path.exists, "the final model")
        trainer = wait_until(lambda: small.status, "its status").trainer
    finally:
        for site in sites:
            site.clean_up()
    assert len({site.bundle.final_path.read_bytes() for site in sites}) == 1
    (excluded,), contributors = small.manifest.excluded, small.manifest.contributors
    assert excluded.site == small.name and "fewer than 48 rows" in excluded.reason
    assert [each.site for each in contributors] == [site.name for site in others]
    assert any(small.name in each.keepers for each in contributors)
    assert (trainer.steps, trainer.exchanges, trainer.problem) == (0, 0, excluded.reason)
    folder = StateFolder(small.bundle.state_dir)
    assert not [*folder.checkpoints.glob("*"), *folder.corrected.glob("*")]
