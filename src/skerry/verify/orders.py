"""The record of the orders that a run was given. Only those that its observer signed for its plan count."""

from pathlib import Path

from msgspec import Struct

from skerry.formats.documents import read_json
from skerry.formats.orders import Order, Terms
from skerry.formats.plan import Plan
from skerry.net.tls.signatures import signers_generation


class OrderRecord(Struct, frozen=True):
    authority: str = ""  # the fleet's certificate
    orders: tuple[Order, ...] = ()

    @staticmethod
    def read(path: Path) -> "OrderRecord":
        return read_json(path, OrderRecord, "delete it") if path.is_file() else OrderRecord()

    def terms(self, plan: Plan) -> Terms:
        digest = plan.digest if self.orders else ""
        return Terms.of(order.deed for order in self.orders if signers_generation(self.authority, digest, order))


def rehearsed_terms(folder: Path, plan: Plan) -> Terms:
    """Of the orders that were given with the observer of the rehearsal in this folder."""
    return next((OrderRecord.read(path).terms(plan) for path in folder.glob("observer/orders-*.json")), Terms())


def notes_path(observer_path: Path, plan_digest: str) -> Path:
    return observer_path / f"orders-{plan_digest[:12]}.json"
