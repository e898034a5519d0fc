"""Whether a site's rows may shape and judge the correction.

Sites compare their readings while they train. One without a checkpoint has missed or forgotten that, so it goes by what
the average's manifest says of it.
"""

from contextlib import suppress

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest
from skerry.learning.statistics.panel import REFUSED_READINGS
from skerry.storage.patience import patiently
from skerry.tensors.files import read_manifest
from skerry.trainer.trainee import Trainee


def is_admitted(bundle: Bundle, trainee: Trainee) -> bool:
    """Ask once the site has the average."""
    if trainee.refusal or bundle.name in bundle.plan.training.keep_outliers:
        return not trainee.refusal
    with suppress(OSError, BadInput):
        if average := patiently(lambda: read_manifest(bundle.average_path)):
            if trainee.steps:
                return not _was_refused(bundle.name, average)
            return is_trusted(bundle.name, average, has_raw_readings=trainee.mixer.scales.has_raw_readings)
    return trainee.steps > 0


def is_trusted(site: str, average: Manifest, *, has_raw_readings: bool) -> bool:
    """Readings that nobody has compared are known to be like the fleet's only if both are about standard."""
    if any(entry.site == site for entry in average.contributors):
        return True
    return not (_was_refused(site, average) or has_raw_readings or average.scales)


def _was_refused(site: str, average: Manifest) -> bool:
    return any(entry.site == site and entry.reason.startswith(REFUSED_READINGS) for entry in average.excluded)


def unmoved_in(bundle: Bundle) -> set[str]:
    """What the average's contributors train and had yet to move."""
    with suppress(OSError, BadInput):
        if average := patiently(lambda: read_manifest(bundle.average_path)):
            return {entry.unmoved for entry in average.contributors}
    return set()
