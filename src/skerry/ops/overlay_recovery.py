"""What bundles know of the overlay that an older backup of the authority does not. Nebula's keys are random."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from skerry.errors import BadInput
from skerry.fleet.bundle import IDENTITY_DIR, SITES_DIR
from skerry.net.tls.identity import FIRST_GENERATION, Identity
from skerry.ops.overlay import CONFIG_FILE, adopt_key, issued_keys, keep_blocked


class _Pki(msgspec.Struct):
    ca: str
    cert: str
    key: str
    blocklist: list[str] = []


class _Config(msgspec.Struct):
    pki: _Pki


class GivenKeys(NamedTuple):
    folder: Path  # the authority's, for the overlay
    by_identity: dict[Path, _Pki]

    @classmethod
    def found_in(cls, out: Path, folder: Path) -> "GivenKeys":
        """Refuses to found a second overlay, whose keys no machine of the first would accept."""
        found = {}
        for place in ("*", f"{SITES_DIR}/*"):
            for path in sorted(out.glob(f"{place}/{IDENTITY_DIR}/{CONFIG_FILE}")):
                with suppress(OSError, UnicodeDecodeError, msgspec.DecodeError):  # it is about to be written anew
                    found[path.parent] = msgspec.json.decode(path.read_bytes(), type=_Config).pki
        ours = (folder / "ca.crt").read_text() if (folder / "ca.crt").exists() else None
        own = {identity: pki for identity, pki in found.items() if pki.ca == ours}
        if found and not own:
            raise BadInput(
                f"{next(iter(found)) / CONFIG_FILE} is from an overlay whose key is not in {folder}. Restore that "
                f"from a later backup. To found a new overlay, delete each {CONFIG_FILE} in {out}: no machine then "
                "reaches another until both, and the relay, have their new files"
            )
        return cls(folder, own)

    def keep(self) -> None:
        """Comes before any key is replaced, or any bundle written."""
        known = {key.certificate.read_text() for key in issued_keys(self.folder)}
        for path, pki in self.by_identity.items():
            if pki.cert not in known:
                with suppress(BadInput):  # nothing says whose it is
                    identity = Identity.load(path)
                    generation = identity.generations.get(identity.name, FIRST_GENERATION)
                    adopt_key(self.folder, identity.name, generation, pki.cert, pki.key)
        keep_blocked(self.folder, {each for pki in self.by_identity.values() for each in pki.blocklist})
