"""What a run records of its model for the next, and what that one makes of it: journal/facts-in-the-parent.md.

These are stored in plans and manifests, whose checksums must hold. So a field may be added only with a default.
"""

from collections.abc import Iterable, Iterator
from typing import Literal

from msgspec import Struct

Predicts = Literal["classes", "flags", "quantities", "other"]
MAY_MISS = 0.1
KNOWN_ROWS = 32  # in one run, from which a model is taken to have learned a class


class Names(Struct, frozen=True, omit_defaults=True):
    """As the task gave them to `read_rows`."""

    features: tuple[str, ...]  # each word of a category is one, such as "Mode=idle"
    window: int | None = None
    outputs: tuple[str, ...] = ()  # the classes, flags or targets; empty for classes that are only numbered


class Fingerprint(Struct, frozen=True, omit_defaults=True):
    """What the model computes from made-up rows, with made-up weights. So it is known before the model has trained."""

    inputs: tuple[tuple[int, ...], ...]  # their shapes
    outputs: tuple[tuple[int, ...], ...]
    values: tuple[float, ...]  # some of the outputs'
    is_real: bool = False  # the inputs have the shapes of the task's rows


class Form(Struct, frozen=True, omit_defaults=True):
    names: Names | None = None
    fingerprint: Fingerprint | None = None
    scaled: tuple[str, ...] | None = None  # the run's scalings. A manifest lists only those that changed something
    idle_scales: dict[str, tuple[tuple[float, ...], ...]] = {}  # a parent's, of layers that had none, as when frozen
    predicts: Predicts | Literal["open"] | None = None  # "open" if `plan` could read no rows, and None up to 0.12.0
    outputs: tuple[str, ...] = ()  # their names in the task's contract
    may_miss: float = MAY_MISS  # as in that contract
    keeps_rows: bool = False  # its sites kept some for the next run, as they do from 0.14.0 on
    inherits_rows: bool = False  # and went on with those of the parent's run. Recorded from 0.15.0 on
    retired: tuple[int, ...] = ()  # the classes or flags that the contract allows the model to forget
    copies: tuple[tuple[str, str], ...] = ()  # as in the run's `Structure`. They may differ by the next run
    salvaged: tuple[str, ...] = ()  # the stuck runs whose training this one merges, the last first
    went_without: tuple[str, ...] = ()  # the sites that a salvage has left out, whose gossip may be in its model
    has_plain_parent: bool = False  # which does not record what it was taught, and so may know every class


class Taught(Struct, frozen=True, omit_defaults=True):
    """Roughly the most that each class or flag has had in a run, from the first parent on. 0 if that is unknown."""

    shares: tuple[float, ...] = ()
    rows: tuple[int, ...] = ()


class Ancestor(Struct, frozen=True, omit_defaults=True):
    """One model in a chain of parents. The sites that shaped it are given as changes to those of the one before."""

    run: str
    model_digest: str = ""
    joined: tuple[str, ...] = ()
    left: tuple[str, ...] = ()
    excluded: tuple[str, ...] = ()  # of which nothing shows whether their gossip reached the others
    gap: str = ""  # why any other site may have shaped it too
    is_unsealed: bool = False
    inherits_rows: bool = False  # these two are as in its `Form`
    salvaged: tuple[str, ...] = ()


def runs_whose_rows_hold(chain: Iterable[Ancestor]) -> list[str]:
    """Newest first, back to the last that dropped the rows before its own, or that did not record whether it had."""
    runs = list[str]()
    for each in chain:
        runs = [each.run, *each.salvaged, *runs * each.inherits_rows]
    return runs


def shapers_in(chain: Iterable[Ancestor]) -> Iterator[tuple[Ancestor, frozenset[str]]]:
    sites = frozenset[str]()
    for each in chain:
        yield each, (sites := sites.difference(each.left).union(each.joined))


class Added(Struct, frozen=True):
    """The places of new features along one axis of a tensor. The parent's values fill the others, in their order."""

    axis: int
    places: tuple[int, ...]


class Inheritance(Struct, frozen=True, omit_defaults=True):
    added: dict[str, Added] = {}  # along any other axis, the parent's values come first
    outputs: tuple[int, int] | None = None  # how many the parent and the model have, if some are new
    blended: tuple[str, ...] = ()  # tensors whose new rows start as the mean of the old, so that no new class wins
    unlike: str = ""  # why the initial weights may not compute what the parent did
    has_classes: bool = False  # the parent's scorecard shows that its outputs are classes or flags
    taught: Taught = Taught()
    has_quantities: bool = False  # its targets have shown that they are not
    lacks_scales: bool = False  # in plans up to 0.13.0: layers that it gives weights to train in raw units
    ancestors: tuple[Ancestor, ...] = ()  # the parent comes last

    @property
    def is_same_model(self) -> bool:
        """So that the run's initial weights can ship as the parent."""
        return not (self.added or self.outputs or self.unlike)
