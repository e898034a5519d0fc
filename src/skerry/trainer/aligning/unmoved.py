"""Which weights the passes leave alone, since no contributor has moved them."""

from contextlib import suppress

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.storage.patience import patiently
from skerry.tensors.files import read_manifest


def unmoved_in(bundle: Bundle) -> set[str]:
    """What the average's contributors train and had yet to move."""
    with suppress(OSError, BadInput):
        if average := patiently(lambda: read_manifest(bundle.average_path)):
            return {entry.unmoved for entry in average.contributors}
    return set()
