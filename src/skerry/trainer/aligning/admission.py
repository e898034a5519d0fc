"""Whether a site's rows may shape and judge the correction.

Sites compare their readings while they train. One without a checkpoint has missed or forgotten that, so it goes by what
the average's manifest says of it, or else compares its readings with the average's scales.
"""

from contextlib import suppress

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.manifest import Manifest
from skerry.learning.statistics.panel import REFUSED_READINGS
from skerry.learning.statistics.scales import UNJUDGED
from skerry.storage.patience import patiently
from skerry.tensors.files import read_manifest
from skerry.trainer.trainee import Trainee


def is_admitted(bundle: Bundle, trainee: Trainee) -> bool:
    """Ask once the site has the average."""
    if trainee.refusal not in (None, UNJUDGED) or bundle.name in bundle.plan.training.keep_outliers:
        return not trainee.refusal
    with suppress(OSError, BadInput):
        if average := patiently(lambda: read_manifest(bundle.average_path)):
            reason = next((entry.reason for entry in average.excluded if entry.site == bundle.name), "")
            if reason.startswith(REFUSED_READINGS) and not reason.startswith(UNJUDGED):
                return False
            is_unjudged = trainee.refusal or reason.startswith(UNJUDGED)
            return (not is_unjudged and _is_trusted(bundle.name, average, trainee)) or trainee.suits(average.scales)
    return trainee.steps > 0 and not trainee.refusal


def _is_trusted(site: str, average: Manifest, trainee: Trainee) -> bool:
    """Readings that nobody has compared need no look if both they and the fleet's are about standard."""
    if trainee.steps or any(entry.site == site for entry in average.contributors):
        return True
    return not (trainee.mixer.scales.has_raw_readings or average.scales)


def unmoved_in(bundle: Bundle) -> set[str]:
    """What the average's contributors train and had yet to move."""
    with suppress(OSError, BadInput):
        if average := patiently(lambda: read_manifest(bundle.average_path)):
            return {entry.unmoved for entry in average.contributors}
    return set()
