"""`site.safetensors`. One file holds the weights and why they were kept, so no kill can part the two."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.daemon.workers import Failure
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.site_model import SiteModel
from skerry.tensors.files import read_manifest, read_metadata, read_state, write_tensors
from skerry.tensors.state import State, tensors_digest

METADATA_KEY = "skerry.site"
TRIES, PAUSE_S = 3, 2.0
LONGEST_TRY_S = 1800.0
LONGEST_TUNING_S = TRIES * (LONGEST_TRY_S + PAUSE_S)


class _Label(msgspec.Struct):
    site: str
    plan: str
    final_digest: str
    model_digest: str
    outcome: SiteModel


def write_site_model(bundle: Bundle, outcome: SiteModel, tuned: State | None = None) -> None:
    state = read_state(bundle.final_path) if tuned is None else tuned
    arrays = {name: state[spec.name] for spec in bundle.plan.layout.own_tensors for name in (spec.name, *spec.aliases)}
    label = msgspec.json.encode(_label(bundle, arrays, outcome)).decode()
    write_tensors(bundle.site_model_path, arrays, {METADATA_KEY: label})


def read_site_model(bundle: Bundle) -> SiteModel | None:
    """None unless the file is whole, and was made at this site from this run's final model."""
    with suppress(BadInput, OSError, KeyError, msgspec.DecodeError):
        label = _read_label(bundle.site_model_path)
        if label == _label(bundle, read_state(bundle.site_model_path), label.outcome):
            return label.outcome
    return None


def leftover_models(bundle: Bundle) -> str | None:
    """In words. Copying a bundle runs no code, so an earlier run's models keep their names until the node starts."""
    paths = bundle.final_path, bundle.average_path, bundle.site_model_path
    if not (names := [each.name for each in paths if _plan_of(each) not in (None, bundle.settings.plan)]):
        return None
    return f'left from another run than "{bundle.plan.name}", until the node starts: {", ".join(names)}'


def _plan_of(path: Path) -> str | None:
    with suppress(BadInput, OSError, KeyError, msgspec.DecodeError):
        return (read_manifest(path) or _read_label(path)).plan
    return None


def _read_label(path: Path) -> _Label:
    return msgspec.json.decode(read_metadata(path)[METADATA_KEY], type=_Label)


async def ensure_site_model(bundle: Bundle, tune: Callable[[], Awaitable[Failure | None]]) -> SiteModel:
    """If tuning keeps failing, the file gets the final model. Raises `OSError` or `BadInput` if even that fails."""
    if (outcome := await asyncio.to_thread(read_site_model, bundle)) and not outcome.has_failed:
        return outcome
    for tried in range(TRIES):
        await asyncio.sleep(PAUSE_S if tried else 0)
        try:
            failure = await asyncio.wait_for(tune(), LONGEST_TRY_S)
        except TimeoutError:
            failure = Failure("it took too long")
        if (outcome := await asyncio.to_thread(read_site_model, bundle)) and not outcome.has_failed:
            return outcome
    problem = failure.problem if failure else "its file could not be read back"
    outcome = SiteModel("final", f"tuning failed, and is tried again at the next start: {problem}", has_failed=True)
    await asyncio.to_thread(write_site_model, bundle, outcome)
    return outcome


def _label(bundle: Bundle, tensors: State, outcome: SiteModel) -> _Label:
    if (manifest := read_manifest(bundle.final_path)) is None:
        raise BadInput(f"{bundle.final_path} has lost its manifest.")
    return _Label(bundle.name, bundle.plan.digest, manifest.model_digest, tensors_digest(tensors), outcome)
