import pytest

from skerry.data import delimited, snapshot, sources, timeline


@pytest.fixture(autouse=True)
def small_chunks_and_own_cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
    monkeypatch.setattr(sources, "CHUNK_BYTES", 30_000)
    monkeypatch.setattr(delimited, "BLOCK_CHARACTERS", 2000)
    monkeypatch.setattr(delimited, "MOST_HEAD_LINES", 50)
    monkeypatch.setattr(timeline, "PART_BYTES", 2000)
    monkeypatch.setattr(snapshot, "QUIET_S", 0.01)
    monkeypatch.setattr(snapshot, "SHRUNK_QUIET_S", 0.02)
