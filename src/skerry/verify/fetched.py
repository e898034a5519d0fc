"""The folder that `fetch` writes, and that `verify` and `report` read."""

from pathlib import Path

import msgspec

from skerry.daemon.snapshot import Snapshot
from skerry.fleet.bundle import AVERAGE_FILE, FINAL_FILE, PLAN_FILE
from skerry.formats.documents import read_file, read_json
from skerry.formats.migration import read_plan
from skerry.formats.orders import Terms
from skerry.formats.plan import Plan
from skerry.storage.files import write_atomically
from skerry.verify.orders import OrderRecord
from skerry.verify.record import INITIAL_FILE

REFUSED_FILE = "refused-candidate.safetensors"  # it has no manifest, so nothing takes it for a run's model
CURRENT_FILE = "current.safetensors"


class _Audit(msgspec.Struct):
    pieces: list[int]


class FetchedFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.plan_path = path / PLAN_FILE
        self.initial_path = path / INITIAL_FILE
        self.average_path = path / AVERAGE_FILE
        self.correction_path = path / "correction.msgpack"
        self.final_path = path / FINAL_FILE
        self.refused_path = path / REFUSED_FILE
        self.current_path = path / CURRENT_FILE
        self.current_download_path = path / "partial-current" / "pieces.db"
        self.summaries_path = path / "summaries.json"
        self.orders_path = path / "orders.json"
        self.download_path = path / "partial" / "pieces.db"
        self._audit_path = path / "audit.json"
        self._pieces_dir = path / "audit"
        self._task_path = path / "task.json"

    def contents(self) -> list[Path]:
        """All that `fetch` writes, replaces or deletes once it has put the plan here."""
        models = [self.final_path, self.average_path, self.correction_path, self.initial_path, self.refused_path]
        return [
            *models,
            self.current_path,
            self.current_download_path.parent,
            self.summaries_path,
            self.orders_path,
            self.download_path.parent,
            self._audit_path,
            self._pieces_dir,
            self._task_path,
        ]

    def plan(self) -> Plan:
        return read_plan(self.plan_path)

    def terms(self) -> Terms:
        return OrderRecord.read(self.orders_path).terms(self.plan())

    def task(self) -> str:
        """The digest of the version in the observer's bundle, at the last `fetch`."""
        return read_json(self._task_path, str) if self._task_path.exists() else ""

    def write_task(self, digest: str) -> None:
        write_atomically(self._task_path, msgspec.json.encode(digest))

    def summaries(self) -> dict[str, Snapshot]:
        return read_json(self.summaries_path, dict[str, Snapshot]) if self.summaries_path.exists() else {}

    def correction(self) -> list[bytes] | None:
        """Its chunks."""
        path = self.correction_path
        return read_file(path, msgspec.msgpack.Decoder(list[bytes]).decode) if path.exists() else None

    def audit(self) -> list[int]:
        """The pieces that were chosen to be brought of every contribution."""
        return read_json(self._audit_path, _Audit).pieces if self._audit_path.exists() else []

    def write_audit(self, pieces: list[int]) -> None:
        write_atomically(self._audit_path, msgspec.json.encode(_Audit(pieces)))

    def piece_path(self, site: int, piece: int) -> Path:
        return self._pieces_dir / f"{site}-{piece}.piece"
