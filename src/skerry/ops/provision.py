"""Writing bundles. Only what `provision` owns in a bundle is ever overwritten, never a site's state."""

import dataclasses
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from importlib import metadata, resources
from pathlib import Path

import msgspec

from skerry.daemon.inspection import torch_version
from skerry.errors import BadInput
from skerry.fleet.bundle import (
    ADDRESSES_FILE,
    IDENTITY_DIR,
    PLAN_FILE,
    SETTINGS_FILE,
    SITES_DIR,
    TASK_DIR,
    ParentFile,
    Settings,
    file_digest,
)
from skerry.fleet.config import Fleet
from skerry.fleet.overlay import OverlayTable
from skerry.fleet.roster import Address
from skerry.fleet.schema import site_index
from skerry.fleet.state_owner import StateOwner, check_owner
from skerry.fleet.task_folder import content_digest, unlisted
from skerry.formats.plan import OBSERVER, Plan
from skerry.net.tls.identity import OBSERVER_NAME, Authority
from skerry.ops.overlay import CONFIG_FILE, Overlay, require_nebula
from skerry.ops.run_records import (
    AUTHORITY_DIR,
    authority_folder,
    open_authority,
    pinned_plan,
    record_run,
    recorded_plan,
)
from skerry.ops.task_files import collect_task_files
from skerry.storage.files import remove, write_atomically

UNIT_FILE = "skerry.service"
ALERTS_FILE = "alerts.yml"
MOST_COPIED_BYTES = 16_000_000  # of all copies of the plan; a larger fleet's bundles share the lists of its sites


def site_folder(out: Path, name: str) -> Path:
    return out / SITES_DIR / name


def observer_folder(out: Path) -> Path:
    return out / "observer"


def relay_folder(out: Path, number: int) -> Path:
    return out / "relays" / str(number)


def plan_run(fleet: Fleet) -> Plan:
    from skerry.tasks.model import describe_run  # imports torch

    return pinned_plan(fleet, *describe_run(fleet))


def provision(fleet: Fleet, plan: Plan, out: Path, replace: Sequence[str] = (), salvages: str | None = None) -> None:
    """Write bundles that can be copied to other machines. All is checked before anything is written."""
    if plan != recorded_plan(fleet) and plan.start_unix_s + plan.duration_s < time.time():
        raise BadInput(
            f'{fleet.path}: the deadline of the run "{plan.name}" has passed; '
            + ("give it a new name" if fleet.run.start.delay_s is not None else "set run.start to a time to come")
        )
    if authority_folder(fleet).resolve().is_relative_to(out.resolve()):
        raise BadInput(f"--out: {out} would hold the authority's key; choose a folder of its own, such as bundles")
    task, task_files = collect_task_files(fleet)
    extras = {TASK_DIR / path: content for path, content in task_files.items()}
    extras[Path(UNIT_FILE)] = _unit(plan)
    extras[Path(ALERTS_FILE)] = (resources.files("skerry.ops") / ALERTS_FILE).read_bytes()
    replaced = [_identity_name(fleet, name) for name in dict.fromkeys(replace)]
    bundles = _Bundles(fleet, plan, out, _addresses(fleet), task, extras, fleet.metrics, salvages)
    bundles.check()
    if fleet.overlay:
        require_nebula()
    if salvages is None and plan.version > 1:
        from skerry.ops.feature_columns import columns_for_bundles  # imports torch

        bundles = dataclasses.replace(bundles, columns=columns_for_bundles(fleet))

    authority = open_authority(fleet, out)
    for name in replaced:
        authority.replace(name)
    record_run(fleet, plan)
    bundles.issue(authority)
    if fleet.overlay:
        _write_overlay(fleet, fleet.overlay, authority, out)
    bundles.write()


def write_bundles(
    fleet: Fleet, plan: Plan, out: Path, addresses: Sequence[Address] | None = None, start_in_s: float | None = None
) -> Plan:
    """Write bundles for a rehearsal on this machine: the task stays where it is, and the keys are throwaway.

    `start_in_s` moves the start. It counts from when the keys are synced, which can take long on a busy disk.
    """
    bundles = _Bundles(fleet, plan, out, list(addresses or _addresses(fleet)), fleet.run.task, {}, None, None)
    bundles.check()
    bundles.issue(Authority(out / AUTHORITY_DIR))
    if start_in_s is not None:
        plan = msgspec.structs.replace(plan, start_unix_s=time.time() + start_in_s)
    dataclasses.replace(bundles, plan=plan).write()
    return plan


@dataclasses.dataclass(frozen=True)
class _Bundles:
    fleet: Fleet
    plan: Plan
    out: Path
    addresses: list[Address]
    task: str
    extras: Mapping[Path, bytes]
    metrics: Address | None
    salvages: str | None
    columns: list[str] | None = None

    def check(self) -> None:
        digest = self.plan.digest
        for site in self.fleet.sites:
            check_owner(site_folder(self.out, site.name), StateOwner(self.plan.name, digest, site.name))

    def issue(self, authority: Authority) -> None:
        authority.issue(OBSERVER_NAME, observer_folder(self.out) / IDENTITY_DIR)
        for site in self.fleet.sites:
            authority.issue(site.name, site_folder(self.out, site.name) / IDENTITY_DIR)

    def write(self) -> None:
        init_from, common = self.fleet.training.init_from, {PLAN_FILE: msgspec.json.encode(self.plan)}
        if is_large := len(common[PLAN_FILE]) * len(self.plan.sites) > MOST_COPIED_BYTES:
            common[ADDRESSES_FILE] = msgspec.json.encode(self.addresses)
        observer = Settings(
            skerry_version=metadata.version("skerry"),
            written_unix_s=round(time.time()),
            plan=self.plan.digest,
            index=OBSERVER,
            task=self.task,
            data="",
            parent=ParentFile(str(init_from), file_digest(init_from)) if init_from else None,
            salvages=self.salvages,
            metrics=self.metrics,
            addresses=None if is_large else self.addresses,
            torch_version=torch_version(),
            columns=self.columns,
            task_files={
                str(path.relative_to(TASK_DIR)): content_digest(content)
                for path, content in self.extras.items()
                if path.is_relative_to(TASK_DIR)
            },
        )
        machines = [(observer_folder(self.out), observer)]
        for index, site in enumerate(self.fleet.sites):
            settings = msgspec.structs.replace(observer, index=index, data=site.data)
            machines.append((site_folder(self.out, site.name), settings))
        for folder, settings in machines:
            for stray in list(unlisted(folder / TASK_DIR, settings.task_files or {})):
                remove(stray)
            for name, content in common.items():
                _write_or_link(folder / name, content, observer_folder(self.out) / name if is_large else None)
            for path, content in (dict(self.extras) | {Path(SETTINGS_FILE): msgspec.json.encode(settings)}).items():
                (folder / path).parent.mkdir(parents=True, exist_ok=True)
                (folder / path).write_bytes(content)


def _write_overlay(fleet: Fleet, table: OverlayTable, authority: Authority, out: Path) -> None:
    members = {OBSERVER_NAME: (observer_folder(out), str(table.observer_host))}
    members |= {site.name: (site_folder(out, site.name), site.address[0]) for site in fleet.sites if site.address}
    generations = {name: authority.generation(name) for name in members}
    overlay = Overlay(table, authority_folder(fleet) / "overlay", generations, fleet.link.round_trip_s)
    configs = {folder: overlay.member_config(name, host) for name, (folder, host) in members.items()}
    configs |= {relay_folder(out, 1 + place): overlay.relay_config(1 + place) for place in range(len(table.relays))}
    for folder, config in configs.items():
        write_atomically(folder / IDENTITY_DIR / CONFIG_FILE, config, mode=0o600)


def _write_or_link(path: Path, content: bytes, same_as: Path | None) -> None:
    """A hard link takes no room, and is an ordinary file to whatever copies one bundle. Some disks have none."""
    path.unlink(missing_ok=True)
    if same_as and same_as != path:
        with suppress(OSError):
            return path.hardlink_to(same_as)
    path.write_bytes(content)


def _addresses(fleet: Fleet) -> list[Address]:
    for site in fleet.sites:
        if site.address is None:
            raise BadInput(f'{fleet.path}: the site "{site.name}" has no address; list name and address in sites.csv')
    return [site.address for site in fleet.sites if site.address]


def _identity_name(fleet: Fleet, name: str) -> str:
    names = [site.name for site in fleet.sites]
    return OBSERVER_NAME if name == "observer" and name not in names else names[site_index(name, names, "--replace")]


def _unit(plan: Plan) -> bytes:
    longest_ms = round(1000 * plan.merge.grace_s / 2)
    template = (resources.files("skerry.ops") / UNIT_FILE).read_text()
    return template.format(first_delay_ms=min(10_000, longest_ms // 4), longest_delay_ms=longest_ms).encode()
