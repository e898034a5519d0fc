import asyncio
from collections import Counter
from contextlib import closing
from types import SimpleNamespace

from skerry.formats.messages import Pieces, Standing
from skerry.net.transport import Unreachable
from skerry.ops.download import Downloader
from skerry.storage.sqlite import SqliteDisk

PIECES = {piece: bytes([piece]) * 100 for piece in range(60)}


class Sites:
    """Each answers its number of calls, and is then cut off."""

    plan = SimpleNamespace(merge=SimpleNamespace(batch_bytes=500))

    def __init__(self, *calls_left):
        self.calls_left = list(calls_left)
        self.served = Counter()

    async def ask(self, site, request, form, expect_bytes):
        await asyncio.sleep(0)
        if not self.calls_left[site]:
            raise Unreachable("cut off")
        self.calls_left[site] -= 1
        self.served[site] += len(request.pieces)
        return Pieces({piece: PIECES[piece] for piece in request.pieces}, False, Standing())


def download(folder, sites):
    with closing(SqliteDisk(folder / "pieces.db")) as disk:
        downloader = Downloader(sites, disk, lambda: None)
        return asyncio.run(downloader.get("total", list(PIECES), 100, list(range(len(sites.calls_left)))))


def test_others_make_up_for_a_site_that_is_cut_off(tmp_path):
    sites = Sites(0, 1, 99, 99)
    assert download(tmp_path, sites) == PIECES
    assert sites.served.total() == len(PIECES)


def test_in_a_large_fleet_no_site_pays_for_more_than_a_piece(tmp_path):
    sites = Sites(*[99] * 100)
    assert download(tmp_path, sites) == PIECES
    assert set(sites.served.values()) == {1}


def test_a_download_that_was_cut_off_goes_on_where_it_stopped(tmp_path):
    assert len(download(tmp_path, Sites(2, 3))) == 15
    again = Sites(99, 99)
    assert download(tmp_path, again) == PIECES
    assert again.served.total() == 45
