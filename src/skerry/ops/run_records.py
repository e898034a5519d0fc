"""What stays beside the fleet file: the authority's key, and the plan of each run that was provisioned."""

from dataclasses import replace
from pathlib import Path

import msgspec
from msgspec import Raw, Struct, field

from skerry.errors import BadInput
from skerry.fleet.bundle import IDENTITY_DIR, SITES_DIR
from skerry.fleet.config import Fleet, Start
from skerry.formats.documents import read_file, read_json
from skerry.formats.layout import Layout
from skerry.formats.migration import decode_plan
from skerry.formats.plan import Plan
from skerry.net.tls.identity import AUTHORITY_FILE, FLEET_FILE, Authority
from skerry.planning.planner import make_plan
from skerry.planning.request import PlanRequest, request_of
from skerry.storage.files import write_atomically

AUTHORITY_DIR = "authority"


class _Provisioned(Struct):
    text: Raw = field(name="plan")
    delay_s: float | None
    request: PlanRequest


def authority_folder(fleet: Fleet) -> Path:
    """It serves every run of the fleet, and lies outside all that is copied to sites."""
    return fleet.path.parent / AUTHORITY_DIR


def open_authority(fleet: Fleet, out: Path) -> Authority:
    """Founds one only for a new fleet. Keys from a second authority would be refused by every site of the first."""
    folder = authority_folder(fleet)
    issued = [
        path.parent for place in ("*", f"{SITES_DIR}/*") for path in out.glob(f"{place}/{IDENTITY_DIR}/{FLEET_FILE}")
    ]
    traces = [identity.parent for identity in issued] + list(folder.glob("runs/*.json"))
    if traces and not (folder / AUTHORITY_FILE).exists():
        raise BadInput(
            f"{traces[0]} shows that this fleet has an authority, but {folder / AUTHORITY_FILE} is missing. Restore "
            f"{folder} from your backup. To found a new fleet, whose keys no present site accepts, "
            "move that folder away and choose an empty --out"
        )
    authority = Authority(folder)
    if foreign := [identity.parent for identity in issued if not authority.recognises(identity)]:
        raise BadInput(
            f"--out: {foreign[0]} has keys from another authority than {folder}. "
            "Put that fleet's authority there, or choose an empty --out"
        )
    return authority


def record_run(fleet: Fleet, plan: Plan) -> None:
    request = replace(request_of(fleet, plan.layout, plan.initial_digest, plan.parent), start_unix_s=plan.start_unix_s)
    record = _Provisioned(Raw(msgspec.json.encode(plan)), fleet.run.start.delay_s, request)
    write_atomically(_path(fleet), msgspec.json.encode(record))
    (authority_folder(fleet) / ".gitignore").write_text("*\n")


def recorded_plan(fleet: Fleet) -> Plan | None:
    """The plan under which a run of this name was last provisioned."""
    return read_file(_path(fleet), _decode_plan) if _path(fleet).exists() else None


def pinned_plan(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> Plan:
    """A run keeps its plan while the fleet asks for the same, even if today's planner would choose another.

    A start such as "in 10 min" counts from the first time.
    """
    if not (plan := recorded_plan(fleet)):
        return make_plan(fleet, layout, initial_digest, parent)
    record, delay_s = read_json(_path(fleet), _Provisioned), fleet.run.start.delay_s
    if delay_s is not None and delay_s == record.delay_s:
        fleet = replace(fleet, run=fleet.run.model_copy(update={"start": Start(plan.start_unix_s, delay_s)}))
    planned = record.request.layout if layout.is_same_model(record.request.layout) else layout
    is_unchanged = request_of(fleet, planned, initial_digest, parent) == record.request
    return plan if is_unchanged else make_plan(fleet, layout, initial_digest, parent)


def _decode_plan(record: bytes) -> Plan:
    return decode_plan(bytes(msgspec.json.decode(record, type=_Provisioned).text))


def _path(fleet: Fleet) -> Path:
    return authority_folder(fleet) / "runs" / f"{fleet.run.name}.json"
