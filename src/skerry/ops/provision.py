"""Writing bundles. Only what `provision` owns in a bundle is ever overwritten, never a site's state."""

import dataclasses
import logging
import tempfile
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from importlib import metadata, resources
from importlib.metadata import version
from pathlib import Path

import msgspec

from skerry.daemon.inspection import torch_version
from skerry.errors import BadInput
from skerry.fleet.bundle import (
    ADDRESSES_FILE,
    IDENTITY_DIR,
    PARENT_FILE,
    PLAN_FILE,
    SETTINGS_FILE,
    SITES_DIR,
    Bundle,
    ParentFile,
    Settings,
    StuckPlace,
    file_digest,
)
from skerry.fleet.config import Fleet, MetricsTable, is_loopback
from skerry.fleet.overlay import OverlayTable
from skerry.fleet.roster import Address, Site
from skerry.fleet.schema import site_index
from skerry.fleet.state_owner import STATE_DIR, StateOwner, check_owner, read_owners
from skerry.fleet.task_folder import content_digest, drop_stale_bytecode, installed_digest
from skerry.fleet.units import list_names
from skerry.formats.manifest import MANIFEST_VERSION
from skerry.formats.migration import read_plan
from skerry.formats.orders import Admit
from skerry.formats.plan import OBSERVER, Plan, SitePlan
from skerry.formats.task_version import TaskVersion
from skerry.net.tls.identity import OBSERVER_NAME, Authority
from skerry.net.tls.signatures import sign_order
from skerry.ops.admitting import pinned_with_admissions
from skerry.ops.bundle_files import ParentCopies, Written, write_files, write_or_link
from skerry.ops.observer import sites_by_plan
from skerry.ops.overlay import CONFIG_FILE, Overlay, require_nebula
from skerry.ops.overlay_places import Places, overlay_folder
from skerry.ops.overlay_recovery import GivenKeys
from skerry.ops.parent_holders import note_replaced, sites_without_parent
from skerry.ops.pinning import requested_sites
from skerry.ops.run_records import (
    AUTHORITY_DIR,
    UNKNOWN_DELAY_S,
    Inputs,
    Record,
    authority_folder,
    earlier_records,
    last_record,
    open_authority,
    record_run,
)
from skerry.ops.sites_word import SITES_PLAN_FILE
from skerry.ops.task_files import collect_task_files, task_folder
from skerry.ops.task_modules import TaskModules
from skerry.storage.files import write_atomically
from skerry.tensors.files import read_manifest

log = logging.getLogger(__name__)

UNIT_FILE = "skerry.service"
ALERTS_FILE = "alerts.yml"
MOST_ASKED_SITES = 64
MOST_COPIED_BYTES = 16_000_000  # of all copies of the plan; a larger fleet's bundles share the lists of its sites


def site_folder(out: Path, name: str) -> Path:
    return out / SITES_DIR / name


def observer_folder(out: Path) -> Path:
    return out / "observer"


def relay_folder(out: Path, number: int) -> Path:
    return out / "relays" / str(number)


def present_run(fleet: Fleet, out: Path) -> Record:
    """The run that the fleet file names, with today's task and data. A salvage keeps those of the stuck run."""
    last = last_record(fleet) or unrecorded_salvage(fleet, out, fleet.run.name)
    if last and last.inputs and last.inputs.salvages:
        log.warning("This run is a salvage, so it keeps its settings, task and data. Addresses and keys can change.")
        return last
    from skerry.ops.feature_columns import columns_for_bundles  # imports torch
    from skerry.tasks.loading import load_task

    modules = TaskModules(Path(fleet.run.task))
    if fleet.run.task.endswith(".py"):
        drop_stale_bytecode(modules.imported(()))
    load_task(fleet.run.task, check_names=False)
    if last and (name := salvaged_in(out, last.plan)) and (stuck := last_record(fleet, name)):  # by an earlier release
        inputs = as_salvage(_with_task(fleet, modules, None), fleet, stuck.plan, last.plan.sites)
        return dataclasses.replace(last, inputs=inputs)
    today = _with_task(fleet, modules, last.inputs if last else None)
    record = pinned_with_admissions(fleet, observer_folder(out), today)
    columns = columns_for_bundles(fleet) if record.plan.version > 1 else None
    if columns == [] and record.inputs and record.inputs.columns:
        log.warning("The bundles keep the columns that this run was provisioned with.")
        columns = record.inputs.columns
    inputs = msgspec.structs.replace(_with_task(fleet, modules, record.inputs), columns=columns)
    if outside := list_names(sorted(map(str, modules.outside))):
        log.warning("The task imports %s from outside its folder. No bundle has that, so each site must.", outside)
    return dataclasses.replace(record, inputs=inputs)


def _with_task(fleet: Fleet, modules: TaskModules, before: Inputs | None) -> Inputs:
    """Comes after the task has run here. Less of it runs after the start, so what it loaded `before` stays."""
    if not fleet.run.task.endswith(".py"):
        inputs = _inputs(fleet, *collect_task_files(fleet, ()))
        return msgspec.structs.replace(inputs, installed_task=installed_digest(fleet.run.task))
    folder = task_folder(fleet)
    loaded = modules.loaded() | {
        folder / name for name in (before.loaded if before else ()) if (folder / name).exists()
    }
    unnamed = sorted(str(file.relative_to(folder)) for file in loaded - modules.imported(()))
    return msgspec.structs.replace(_inputs(fleet, *collect_task_files(fleet, modules.imported(loaded))), loaded=unnamed)


def unrecorded_salvage(fleet: Fleet, out: Path, name: str) -> Record | None:
    """The salvage of that name in `out`, for an authority whose backup is older than it."""
    if not (salvaged := salvaged_in(out)) or (plan := Bundle.open(observer_folder(out)).plan).name != name:
        return None
    stuck, place = last_record(fleet, salvaged), Bundle.open(site_folder(out, plan.sites[0].name)).settings.stuck
    if not (stuck and stuck.inputs and place and place.plan == stuck.plan.digest):
        raise BadInput(
            f'{out} holds "{name}", which salvages "{salvaged}", but {authority_folder(fleet)} lacks the records of '
            "both. Restore it from a later backup"
        )
    sites = requested_sites(plan.sites)
    request = dataclasses.replace(stuck.request, name=name, start_unix_s=plan.start_unix_s, sites=sites)
    return Record(plan, UNKNOWN_DELAY_S, request, as_salvage(stuck.inputs, fleet, stuck.plan, plan.sites))


def as_salvage(inputs: Inputs, fleet: Fleet, stuck: Plan, sites: Sequence[SitePlan]) -> Inputs:
    places = {site.name: (index, len(fleet.sites)) for index, site in enumerate(fleet.sites)}
    places |= {site.name: (index, len(stuck.sites)) for index, site in enumerate(stuck.sites)}
    names = {site.name for site in sites}
    gone = tuple(index for index, site in enumerate(stuck.sites) if site.name not in names)
    data = {site.name: site.data for site in fleet.everyone} | inputs.data
    return msgspec.structs.replace(inputs, data=data, salvages=(stuck.name, stuck.digest), places=places, gone=gone)


def salvaged_in(out: Path, plan: Plan | None = None) -> str | None:
    """The stuck run, if the bundles in `out` are those of a salvage, and of `plan` if one is given."""
    with suppress(BadInput):
        bundle = Bundle.open(observer_folder(out))
        return bundle.settings.salvages if plan in (None, bundle.plan) else None
    return None


def provision(fleet: Fleet, record: Record, out: Path, replace: Sequence[str] = ()) -> None:
    """Write bundles that can be copied to other machines. All is checked before anything is written."""
    plan = record.plan
    assert record.inputs
    inputs = msgspec.structs.replace(record.inputs, revision=_next_revision(fleet, plan, out))
    record = dataclasses.replace(record, inputs=inputs)
    if plan.start_unix_s + plan.duration_s < time.time() and not _was_provisioned(fleet, plan, out):
        raise BadInput(
            f'{fleet.path}: the deadline of the run "{plan.name}" has passed; set its start to a time to come'
        )
    if authority_folder(fleet).resolve().is_relative_to(out.resolve()):
        raise BadInput(f"--out: {out} would hold the authority's key; choose a folder of its own, such as bundles")
    if salvaged_in(out) == plan.name:
        salvage = Bundle.open(observer_folder(out)).plan.name
        raise BadInput(
            f'--out: {out} holds "{salvage}", which salvages this run. To mend its addresses or keys, set name = '
            f'"{salvage}" in the fleet file. For bundles of the stuck run, choose another --out'
        )
    fleet = dataclasses.replace(fleet, sites=fleet.everyone, associates=())
    if places := fleet.overlay and Places.of(fleet, fleet.overlay, observer_folder(out), out / SITES_DIR):
        fleet = places.fleet
    listed = {site.name: site for site in fleet.sites}
    if absent := [site.name for site in plan.everyone if site.name not in listed]:
        raise BadInput(f'{fleet.path}: the run "{plan.name}" has a site "{absent[0]}", which the roster lacks')
    fleet = dataclasses.replace(fleet, sites=tuple(listed[site.name] for site in plan.everyone))
    extras = {UNIT_FILE: _unit(plan), ALERTS_FILE: (resources.files("skerry.ops") / ALERTS_FILE).read_bytes()}
    replaced = [_identity_name(fleet, name) for name in dict.fromkeys(replace)]
    lacking = sites_without_parent(fleet, record, replaced)
    bundles = _Bundles(plan, inputs, out, _addresses(fleet), extras, fleet.metrics, lacking)
    bundles.check()
    if fleet.overlay:
        require_nebula()

    authority = open_authority(fleet, out)
    if (last := last_record(fleet, plan.name)) and last.plan != plan and last.may_have_begun:
        _check_undo(fleet, last.plan, listed, bundles, authority)
    if fleet.overlay:
        GivenKeys.found_in(out, overlay_folder(fleet)).keep()
    note_replaced(fleet, plan.name, replaced)
    for name in replaced:
        authority.replace(name)
    if places:
        places.keep()
    record_run(fleet, record)
    bundles.issue(authority)
    if fleet.overlay:
        _write_overlay(fleet, fleet.overlay, authority, out)
    bundles.write()
    if lacking:
        log.warning(
            "No summaries.json beside the model of init_from shows it at %s, so their bundles carry it as %s.",
            list_names([site.name for site in plan.everyone if site.name in lacking]),
            PARENT_FILE,
        )


def _next_revision(fleet: Fleet, plan: Plan, out: Path) -> int:
    """Higher than any before. Starting from the time keeps that true even if the records are from an older backup."""
    last, written = last_record(fleet, plan.name), provisioned_task(out, plan)
    return max(
        round(time.time()),
        1 + (last.inputs.revision if last and last.inputs else 0),
        1 + (written.revision if written else 0),
    )


def provisioned_task(out: Path, plan: Plan) -> TaskVersion | None:
    """That of the bundles in `out`, if they are this run's."""
    with suppress(BadInput):
        if (bundle := Bundle.open(observer_folder(out))).plan == plan:
            return bundle.settings.task_version
    return None


def _check_undo(
    fleet: Fleet, present: Plan, listed: Mapping[str, Site], bundles: "_Bundles", authority: Authority
) -> None:
    """An earlier plan is either an undo of an edit that the sites never got, or a stale draft. Only they know which."""
    known = {name: site.address for name, site in listed.items() if site.address}
    sites = [index for index, site in enumerate(present.sites) if site.name in known]
    addresses = [known.get(site.name, bundles.addresses[0]) for site in present.everyone]
    with tempfile.TemporaryDirectory() as scratch:
        observer = observer_folder(Path(scratch))
        authority.issue(OBSERVER_NAME, observer / IDENTITY_DIR)
        dataclasses.replace(bundles, plan=present, out=Path(scratch), addresses=addresses).write(only_observer=True)
        running, others = sites_by_plan(Bundle.open(observer), sites[:: len(sites) // MOST_ASKED_SITES + 1])
    if len(running) > len(others):
        raise BadInput(
            f'the run "{present.name}" has begun at {list_names(running)} under the plan that it was last given, and '
            "this asks for an earlier draft. Nothing was written. Undo that to go on with the run, or give it a new "
            "name to start afresh. If the other sites have that draft, stop these nodes first"
        )
    wanted, copy = bundles.plan, authority_folder(fleet) / SITES_PLAN_FILE
    if len(others) > len(running) or all(each.plan != wanted for each in earlier_records(fleet, wanted.name)):
        return  # the latter is no draft, but a plan that a restored authority has found in the observer's bundle
    kept = [copy, *(site_folder(bundles.out, site.name) / STATE_DIR / PLAN_FILE for site in wanted.sites)]
    if not any(read_plan(path) == wanted for path in kept if path.exists()):
        raise BadInput(
            f'this asks for an earlier draft of the run "{present.name}", which has begun, and no site shows that it '
            "has that draft. Nothing was written. Undo that to go on with the plan that was last provisioned. If the "
            f"sites began under the draft, copy one's {STATE_DIR}/{PLAN_FILE} to {copy}, and repeat this"
        )


def _was_provisioned(fleet: Fleet, plan: Plan, out: Path) -> bool:
    records = *filter(None, [last_record(fleet, plan.name)]), *earlier_records(fleet, plan.name)
    with suppress(BadInput):
        return any(each.plan == plan for each in records) or read_plan(observer_folder(out) / PLAN_FILE) == plan
    return False


def _inputs(fleet: Fleet, task: str, task_files: dict[str, bytes]) -> Inputs:
    init_from = fleet.training.init_from
    manifest = read_manifest(init_from) if init_from else None
    is_comparable = manifest is None or manifest.version >= MANIFEST_VERSION
    parent = (
        ParentFile(str(init_from), file_digest(init_from), is_comparable, init_from.stat().st_size)
        if init_from
        else None
    )
    return Inputs(
        task,
        task_files,
        {site.name: site.data for site in fleet.everyone},
        parent,
        target_range=fleet.training.target_range,
        release=version("skerry"),
    )


def write_bundles(
    fleet: Fleet, plan: Plan, out: Path, addresses: Sequence[Address] | None = None, start_in_s: float | None = None
) -> Plan:
    """Write bundles for a rehearsal on this machine: the task stays where it is, and the keys are throwaway.

    `start_in_s` moves the start. It counts from when the keys are synced, which can take long on a busy disk.
    """
    bundles = _Bundles(plan, _inputs(fleet, fleet.run.task, {}), out, list(addresses or _addresses(fleet)), {}, None)
    bundles.check()
    bundles.issue(Authority(out / AUTHORITY_DIR))
    if start_in_s is not None:
        plan = msgspec.structs.replace(plan, start_unix_s=time.time() + start_in_s)
    dataclasses.replace(bundles, plan=plan).write()
    return plan


@dataclasses.dataclass(frozen=True)
class _Bundles:
    plan: Plan
    inputs: Inputs
    out: Path
    addresses: list[Address]
    extras: Mapping[str, bytes]
    metrics: MetricsTable | None
    without_parent: frozenset[str] = frozenset()  # the sites whose bundles must carry it

    def check(self) -> None:
        digest = self.plan.digest
        for site in self.plan.everyone:
            check_owner(site_folder(self.out, site.name), StateOwner(self.plan.name, digest, site.name))
        for site, (host, _) in zip(self.plan.everyone, self.addresses, strict=True):
            if not is_loopback(host) and _has_run_here(folder := site_folder(self.out, site.name), site.name):
                raise BadInput(
                    f"--out: a trial on this machine has left its state in {folder}, and each copy of that bundle "
                    f"would overwrite the state at {host}. Move {self.out} away, or choose another --out"
                )

    def issue(self, authority: Authority) -> None:
        authority.issue(OBSERVER_NAME, observer_folder(self.out) / IDENTITY_DIR)
        for site in self.plan.everyone:
            authority.issue(site.name, site_folder(self.out, site.name) / IDENTITY_DIR)

    def write(self, *, only_observer: bool = False) -> None:
        inputs, common = self.inputs, {PLAN_FILE: msgspec.json.encode(self.plan)}
        if is_large := len(common[PLAN_FILE]) * len(self.plan.sites) > MOST_COPIED_BYTES:
            common[ADDRESSES_FILE] = msgspec.json.encode(self.addresses)
        observer = Settings(
            skerry_version=metadata.version("skerry"),
            written_unix_s=round(time.time()),
            plan=self.plan.digest,
            index=OBSERVER,
            task=inputs.task,
            data="",
            parent=inputs.parent,
            salvages=inputs.salvages[0] if inputs.salvages else None,
            metrics=self.metrics.listen if self.metrics else None,
            meters_scrapes=not self.metrics or self.metrics.metered,
            addresses=None if is_large else self.addresses,
            torch_version=torch_version(),
            columns=inputs.columns,
            target_range=inputs.target_range,
            revision=inputs.revision,
            installed_task=inputs.installed_task,
            task_files={name: content_digest(content) for name, content in inputs.task_files.items()},
            other_files={name: content_digest(content) for name, content in self.extras.items()},
        )
        machines = [(observer_folder(self.out), observer, False)]
        for index, site in enumerate(() if only_observer else self.plan.everyone):
            place = inputs.places.get(site.name, (index, len(self.plan.sites)))
            stuck = StuckPlace(inputs.salvages[1], *place, inputs.gone) if inputs.salvages else None
            settings = msgspec.structs.replace(observer, index=index, data=inputs.data[site.name], stuck=stuck)
            if index >= len(self.plan.everyone) - len(self.plan.admitted or ()):
                deed, keys = Admit(index, site, self.addresses[index]), observer_folder(self.out) / IDENTITY_DIR
                settings = msgspec.structs.replace(settings, admission=(sign_order(keys, observer.plan, deed),))
            machines.append((site_folder(self.out, site.name), settings, site.name in self.without_parent))
        parent = ParentCopies(inputs.parent)
        for folder, settings, needs_parent in machines:
            before = Written.read(folder)
            write_files(folder, before, inputs.task_files, self.extras)
            settings = msgspec.structs.replace(settings, carries_parent=parent.write(folder, before, needs_parent))
            for name, content in common.items():
                write_or_link(folder / name, content, observer_folder(self.out) / name if is_large else None)
            write_or_link(folder / SETTINGS_FILE, settings.encode())


def _has_run_here(folder: Path, site: str) -> bool:
    with suppress(BadInput):
        if read_owners(folder, site):
            bundle = Bundle.open(folder)
            return is_loopback(bundle.addresses[bundle.index][0])
    return False


def _write_overlay(fleet: Fleet, table: OverlayTable, authority: Authority, out: Path) -> None:
    members = {OBSERVER_NAME: (observer_folder(out), str(table.observer_host))}
    members |= {site.name: (site_folder(out, site.name), site.address[0]) for site in fleet.sites if site.address}
    generations = {name: authority.generation(name) for name in members}
    holders = {host: name for name, (_, host) in members.items()}
    overlay = Overlay(table, overlay_folder(fleet), generations, fleet.link.round_trip_s, holders)
    configs = {folder: overlay.member_config(name, host) for name, (folder, host) in members.items()}
    configs |= {relay_folder(out, 1 + place): overlay.relay_config(1 + place) for place in range(len(table.relays))}
    for folder, config in configs.items():
        write_atomically(folder / IDENTITY_DIR / CONFIG_FILE, config, mode=0o600)


def _addresses(fleet: Fleet) -> list[Address]:
    for site in fleet.everyone:
        if site.address is None:
            raise BadInput(f'{fleet.path}: the site "{site.name}" has no address; list name and address in sites.csv')
    return [site.address for site in fleet.everyone if site.address]


def _identity_name(fleet: Fleet, name: str) -> str:
    names = [site.name for site in fleet.sites]
    if name == "observer" and name in names:
        log.warning("That is the site called observer. For the observer's own key, pass --replace %s.", OBSERVER_NAME)
    elif name in ("observer", OBSERVER_NAME):
        return OBSERVER_NAME
    return names[site_index(name, names, "--replace")]


def _unit(plan: Plan) -> bytes:
    longest_ms = round(1000 * plan.merge.grace_s / 2)
    template = (resources.files("skerry.ops") / UNIT_FILE).read_text()
    return template.format(first_delay_ms=min(10_000, longest_ms // 4), longest_delay_ms=longest_ms).encode()
