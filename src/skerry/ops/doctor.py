"""Finds what would go wrong at a site, before the run does. It changes nothing of the site's state."""

import asyncio
import os
import shutil
from collections.abc import Callable
from importlib.metadata import version

from skerry.daemon.inspection import torch_version
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle, ParentMissing
from skerry.fleet.state_owner import read_owners
from skerry.fleet.units import format_bytes
from skerry.formats.plan import OBSERVER
from skerry.ops.finding import Finding
from skerry.ops.node_check import check_node
from skerry.ops.probe import probing
from skerry.planning.forecast import forecast


async def examine(bundle: Bundle, wait_s: float) -> list[Finding]:
    def check_here() -> list[Finding]:
        from skerry.ops.task_checks import check_data, check_model  # imports torch

        checks = {"bundle": _check_bundle, "version": _check_version, "model": check_model}
        if bundle.index != OBSERVER:
            checks |= {"data": check_data, "disk": _check_disk, "node": check_node}
        if bundle.index != OBSERVER and not bundle.has_rows:
            checks["data"] = lambda bundle: f"a site that {bundle.plan.site(bundle.index).role} needs none"
        as_root = _left_to_owner(bundle)
        return [as_root.get(name) or _finding(name, check, bundle) for name, check in checks.items()]

    if not os.access(bundle.path, os.W_OK):
        return [Finding("disk", "failed", f"this user may not write to {bundle.path}; change its owner")]
    async with probing(bundle, wait_s) as network:  # first, since loading torch would hold up the handshakes
        return [*await asyncio.to_thread(check_here), *network]


def _left_to_owner(bundle: Bundle) -> dict[str, Finding]:
    """Root can read what the node cannot, and would leave files that the node cannot, such as a copy of the rows."""
    if os.geteuid() != 0 or bundle.path.stat().st_uid == 0:
        return {}
    detail = f"that runs the task, so run doctor as the user who owns {bundle.path}, and not as root"
    return {name: Finding(name, "not checked", detail) for name in ("model", "data", "node")}


def _finding(name: str, check: Callable[[Bundle], str], bundle: Bundle) -> Finding:
    try:
        return Finding(name, "ok", check(bundle))
    except ParentMissing as error:
        return Finding(name, "failed" if bundle.index == OBSERVER else "not checked", str(error))
    except (BadInput, OSError) as error:
        return Finding(name, "failed", str(error))


def _check_bundle(bundle: Bundle) -> str:
    for file in bundle.identity_dir.iterdir():
        if file.stat().st_mode & 0o077:
            raise BadInput(f"other users may read {file}; run chmod 600 on it")
    if (stuck := bundle.settings.stuck) and bundle.salvaged_state_dir:
        found = (read_owners(folder, bundle.name) for folder in (bundle.path, bundle.salvaged_state_dir.parent))
        plans = {owners.state.plan for owners in found if owners and owners.state.run == bundle.settings.salvages}
        if plans and stuck.plan not in plans:
            raise BadInput(
                f'this salvages another plan of "{bundle.settings.salvages}" than this site has trained under, so it '
                "would find no checkpoint here. Provision the stuck run with this site's plan, and salvage again"
            )
    earlier = "; an earlier run's files will move to earlier/" if bundle.holds_earlier_run else ""
    return f'{bundle.name} in the run "{bundle.plan.name}", plan {bundle.settings.plan[:12]}{earlier}'


def _check_version(bundle: Bundle) -> str:
    ours, theirs = version("skerry"), bundle.settings.skerry_version
    if ours != theirs:
        raise BadInput(f"this machine has skerry {ours}, but the bundle is from {theirs}; install that version")
    if bundle.settings.torch_version not in (None, torch_version()):
        raise BadInput(
            f"this machine has PyTorch {torch_version()}, but the bundle was made with "
            f"{bundle.settings.torch_version}; install that version"
        )
    return f"skerry {ours} and PyTorch {torch_version()}, as provisioned"


def _check_disk(bundle: Bundle) -> str:
    files = [] if bundle.holds_earlier_run else [*bundle.state_dir.rglob("*"), bundle.final_path]
    needed_bytes = max(0, forecast(bundle.plan).disk_bytes - sum(f.stat().st_size for f in files if f.is_file()))
    free_bytes = shutil.disk_usage(bundle.path).free
    detail = f"{format_bytes(free_bytes)} free, and the run needs {format_bytes(needed_bytes)}"
    if free_bytes < needed_bytes:
        raise BadInput(f"{bundle.path} has {detail}; make room")
    return detail
