import json

import pytest

from skerry.fleet.overlay import OverlayTable
from skerry.ops.overlay import Overlay

CERTIFICATE = {"details": {"issuer": "ab12", "name": 'a "fingerprint":"00"'}, "fingerprint": "cd34"}


@pytest.mark.parametrize("printed", [CERTIFICATE, [CERTIFICATE]], ids=["1.6", "1.10"])
def test_a_replaced_key_is_on_the_blocklist(tmp_path, monkeypatch, printed):
    def nebula_cert(_, command, *arguments):
        for path in arguments if command == "sign" else ():
            if not isinstance(path, str):
                path.touch()
        return json.dumps(printed, separators=",:").encode()

    monkeypatch.setattr(Overlay, "_run", nebula_cert)
    (tmp_path / "ca.crt").touch()
    table = OverlayTable(relays=["127.0.0.1:4242"])
    Overlay(table, tmp_path, {"north": 1}, 0.1).member_config("north", "192.0.2.2")
    config = Overlay(table, tmp_path, {"north": 2}, 0.1).relay_config(1)
    assert json.loads(config)["pki"]["blocklist"] == ["cd34"]
