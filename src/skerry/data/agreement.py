"""Makes sure that each column, category and class means the same at every site, though no site sees another's files.

`provision` learns the fleet's meaning by running `site_data` as far as its call of `read_rows`, and writes it into each
bundle. `read_rows` records what it reads in this process, and a site compares the two before it trains. A list of names
that the bundle says nothing of must stand in the program, which all sites share, and not come from a site's files.
"""

import json
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, replace
from itertools import zip_longest
from typing import Self

from skerry.data.options import Options, column_key
from skerry.data.written import CallersWords
from skerry.errors import QuotingError

MOST_NOTES = 10  # a task may read hundreds of sources, and each status carries their notes
ADVICE = (
    "Pass the same features=[...], categories and classes at every site. A site may map the fleet's features to its "
    'columns with features={"name": "column"}.'
)
WHOLE_FLEET = "<fleet>"  # in place of a site's name
_FEATURE, _LABEL, _CLASS = "feature", "label", "class of"


@dataclass(frozen=True)
class Meaning:
    """What each input and output stands for. The lists go by what they list, such as "feature" or "class of fault"."""

    lists: Mapping[str, Sequence[str]]

    @classmethod
    def of(cls, features: Sequence[str], options: Options) -> Self:
        """`features` are the fleet's names for the features of `options`."""
        lists: dict[str, Sequence[str]] = {_FEATURE: list(features)}
        for name, column in zip(features, options.features or features, strict=True):
            if (words := options.categories.get(column_key(column))) is not None:
                lists[f"category of {column_key(name)}"] = words
        if options.classes is not None:
            lists[f"{_CLASS} {', '.join(map(column_key, options.labels))}"] = options.classes
        return cls(lists | ({_LABEL: options.labels} if len(options.labels) > 1 else {}))

    @classmethod
    def from_bundle(cls, columns: Sequence[str]) -> Self:
        if "" not in columns:
            return cls({_FEATURE: columns} if columns else {})
        return cls({_FEATURE: columns[:-2]} | json.loads(columns[-1]))

    def for_bundle(self) -> list[str]:
        """The features. Other lists follow as JSON, after an empty name, which no feature has."""
        others = {what: names for what, names in self.lists.items() if what != _FEATURE}
        return [*self.features, *(["", json.dumps(others)] if others else [])]

    @property
    def features(self) -> Sequence[str]:
        return self.lists.get(_FEATURE, ())

    @property
    def key(self) -> tuple[tuple[str, ...], ...]:
        return tuple(tuple(map(column_key, names)) for names in self.lists.values())

    def difference(self, fleets: "Meaning", *, of_features: bool = True) -> str | None:
        for what, names in self.lists.items():
            usual_names = fleets.lists.get(what) or self._under_another_label(what, fleets) or names
            are_renamed = what == _LABEL and set(map(column_key, names)).isdisjoint(map(column_key, usual_names))
            if are_renamed or (what in (_FEATURE, _LABEL) and not of_features):
                continue
            for number, (own, usual) in enumerate(zip_longest(names, usual_names), 1):
                if own is None or usual is None or column_key(own) != column_key(usual):
                    own_text, usual_text = (f'"{name}"' if name is not None else "absent" for name in (own, usual))
                    kind, of, column = what.partition(" of ")
                    return f"{kind} {number}{of}{column} is {own_text}, where the fleet's is {usual_text}"
        return None

    def _under_another_label(self, what: str, fleets: "Meaning") -> Sequence[str] | None:
        """The fleet's classes, if this is its table and moves one. Words of a site's own stand for those in place."""
        usual = next((names for each, names in fleets.lists.items() if each.startswith(_CLASS)), None)
        if not (usual and what.startswith(_CLASS)) or self.key[0] != fleets.key[0]:
            return None
        places = {column_key(name): place for place, name in enumerate(usual)}
        is_moved = any(places.get(column_key(name), at) != at for at, name in enumerate(self.lists[what]))
        return usual if is_moved or len(usual) != len(self.lists[what]) else None


@dataclass(frozen=True)
class Read:
    source: str
    site: str | None  # for which the task was asked, if the task made this read
    meaning: Meaning
    is_stated: bool  # the features are given by `features=`, and not taken from the files
    unwritten: Sequence[str]  # those of the meaning's lists that are not in the program
    notes: Sequence[str]

    @property
    def columns(self) -> Sequence[str]:
        return self.meaning.features


class MeaningFound(BaseException):
    """Ends `site_data` early. It is no Exception, so that a task's own handlers let it pass."""

    def __init__(self, meaning: Meaning) -> None:
        self.meaning = meaning


reads: dict[tuple[str | None, str], Read] = {}  # never cleared, since a task may cache what it read
only_meaning = ContextVar("only_meaning", default=False)
_site: ContextVar[str | None] = ContextVar("site", default=None)
_checked: dict[str, Sequence[str] | None] = {}  # the bundle's columns, of the site that this process trains


def forget() -> None:
    reads.clear()
    _checked.clear()


@contextmanager
def reading_for(site: str, source: str | None = None) -> Iterator[None]:
    """What was read from the site's `source` for someone else may now come from a cache."""
    for (_, key), read in list(reads.items()):
        if read.source == source:
            reads.setdefault((site, key), replace(read, site=site))
    token = _site.set(site)
    try:
        yield
    finally:
        _site.reset(token)


def record(key: str, source: str, meaning: Meaning, is_stated: bool, notes: Sequence[str]) -> None:
    written = CallersWords()

    def is_shared(what: str, names: Sequence[str]) -> bool:
        if what in (_FEATURE, _LABEL):
            return _are_numbered(names) or (written.hold(names) and (is_stated or what == _LABEL))
        return list(names) == list(map(str, range(len(names)))) or written.hold_whole(names)

    unwritten = [what for what, names in meaning.lists.items() if not is_shared(what, names)]
    late = [site for site in _checked if not _own_reads(site)]  # an own loop may join before it reads
    reads[_site.get(), key] = Read(source, _site.get(), meaning, is_stated, unwritten, notes)
    for site in late:
        check_reads(site, _checked[site])


def first_meaning(site: str, load: Callable[[], object]) -> Meaning | None:
    """Of the first `read_rows` that `load` calls or has cached, without copying rows. None if there is none."""
    token = only_meaning.set(True)
    try:
        load()
    except MeaningFound as found:
        return found.meaning
    finally:
        only_meaning.reset(token)
    return next((read.meaning for read in _own_reads(site)), None)


def notes() -> list[str]:
    """What the reads of the site that was checked left out. These sentences may reach the observer."""
    own = (read for site in _checked for read in _own_reads(site))
    return list(dict.fromkeys(note for read in own for note in read.notes))[:MOST_NOTES]


def class_names(site: str, columns: Sequence[str] | None) -> list[str]:
    """Or those of the flags. They may reach the observer, so they are the bundle's, or stand in the program."""
    lists = [*Meaning.from_bundle(columns or ()).lists.items()]
    lists += [each for read in _own_reads(site) for each in read.meaning.lists.items() if each[0] not in read.unwritten]
    found = {tuple(map(str, names)) for what, names in lists if what == _LABEL or what.startswith(_CLASS)}
    return [*found.pop()] if len(found) == 1 else []


def check_reads(site: str, columns: Sequence[str] | None) -> None:
    """`columns` are the bundle's: empty if `provision` could not learn them, and None in a rehearsal or a salvage."""
    _checked.clear()
    _checked[site] = columns
    if columns is None:
        return
    fleets, own = Meaning.from_bundle(columns), _own_reads(site)
    is_found = any(Meaning({_FEATURE: read.columns}).difference(fleets) is None for read in own)
    for read in own:
        # Beside the fleet's table, a task may read another whose columns it states, or that is one array.
        may_be_another = is_found and (read.is_stated or len(read.columns) == 1)
        if found := read.meaning.difference(fleets, of_features=not may_be_another):
            problem = f"{site} has other feature columns than the fleet, or other words: in {read.source}"
            raise QuotingError(f"{problem}, {found}. {ADVICE}", f"{problem}. {ADVICE}")
        for what in read.unwritten:
            if what not in fleets.lists or Meaning({what: read.meaning.lists[what]}).difference(fleets):
                raise _unchecked(site, read, what)


def _unchecked(site: str, read: Read, what: str) -> QuotingError:
    names, unseen = list(read.meaning.lists[what]), "`provision` had no site's files to compare it with"
    if what == _FEATURE and not read.is_stated:
        problem = f"{site}: {read.source} is read without features=, and {unseen}."
        return QuotingError(
            f"{problem} Pass features={names}, and provision again.", f"{problem} Pass it, and provision again."
        )
    problem = (
        f"{site}: the list of each {what.partition(' of ')[0]} of {read.source} may differ from site to site, and "
        f"{unseen}. Make it a constant at the top of the task, and provision again."
    )
    return QuotingError(f"{problem} Here it is {names}.", problem)


def _own_reads(site: str) -> list[Read]:
    """If the site made none, its rows may be cached from a read for the whole fleet."""
    own = [read for read in reads.values() if read.site in (site, None)]
    return own or [read for read in reads.values() if read.site == WHOLE_FLEET]


def _are_numbered(names: Sequence[str]) -> bool:
    """One array, or x1, x2, x3: such names say nothing that their order does not."""
    found = re.fullmatch(r"(.*?)0*([01])", names[0]) if names else None
    return len(names) <= 1 or (
        found is not None
        and all(re.fullmatch(rf"{re.escape(found[1])}0*{n}", name) for n, name in enumerate(names, int(found[2])))
    )
