"""A loop whose key is retired ends with the status after which its unit does not start it again."""

from skerry.errors import BAD_INPUT_STATUS
from skerry.net.tls.identity import Authority
from tests.trainer import own_loop
from tests.trainer.sites import daemon_alone, still_fleet


def test_it_exits_as_for_bad_input(tmp_path):
    (old, *peers), authority = still_fleet(tmp_path, steps_due=5), Authority(tmp_path / "keys")
    authority.issue(old.name, old.bundle.identity_dir)
    authority.replace(old.name)
    try:
        for peer in peers:
            authority.issue(peer.name, peer.bundle.identity_dir)
            peer.fork(daemon_alone)
        old.fork(own_loop.train)
        assert old.wait() == BAD_INPUT_STATUS
    finally:
        for site in (old, *peers):
            site.clean_up()
