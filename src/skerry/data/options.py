"""What a caller of `read_rows` asked for, and the notes that say which rows and files were left out."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from pathlib import Path
from typing import Literal, Self

from skerry.fleet.units import list_names

BY_FILE, BY_FOLDER = "<file>", "<folder>"  # groups that are no column


def column_key(name: str) -> str:
    return name.strip().casefold()


@dataclass(frozen=True)
class Options:
    """The arguments of `read_rows` that decide what the rows are."""

    label: str | Sequence[str] | None
    features: Sequence[str] | None
    classes: Sequence[str] | None
    categories: Mapping[str, Sequence[str]]  # by `column_key`
    regression: bool
    dtype: str
    missing: Literal["drop", "fill"] | None
    missing_values: Sequence[str]
    missing_by_column: Mapping[str, Sequence[str]]  # by `column_key`
    window: int | None
    time: str | None
    time_format: str | None
    every_s: float | None
    group: str | None
    encoding: str
    decimal: str | None
    names: Sequence[str] | None
    duplicates: Literal["drop", "keep"] | None = None
    similar_names: Literal["same", "different"] | None = None
    skip_lines: int = 0

    def for_column(self, name: str) -> Self:
        own = self.missing_by_column.get(column_key(name))
        return replace(self, missing_values=own) if own else self

    @property
    def stated(self) -> dict[str, object]:
        """All but those that stand at their defaults, so that a new option leaves no copy behind."""
        return {each.name: value for each in fields(self) if (value := getattr(self, each.name)) != each.default}

    @property
    def labels(self) -> list[str]:
        return [self.label] if isinstance(self.label, str) else list(self.label or ())

    @property
    def ordering_columns(self) -> list[str]:
        return [name for name in (self.time, self.group) if name not in (None, BY_FILE, BY_FOLDER) and name]

    @property
    def named_columns(self) -> list[str]:
        return [*self.labels, *self.ordering_columns, *(self.features or ())]

    @property
    def joins_readings(self) -> bool:
        """Whether a row takes values from its neighbours, which must then be of its own turbine."""
        return (self.window or 1) > 1 or self.missing == "fill"

    @property
    def needs_order(self) -> bool:
        return bool(self.time or self.group or self.window or self.missing == "fill")


@dataclass
class Notes:
    """One count for each kind of note, however many files it concerns. No note quotes a row."""

    _counts: Counter[str] = field(default_factory=Counter)
    _files: dict[str, dict[str, None]] = field(default_factory=dict)

    def add(self, what: str, count: int = 1, file: Path | None = None) -> None:
        if count:
            self._counts[what] += int(count)
            if file:
                self._files.setdefault(what, {})[file.name] = None

    def sentences(self) -> list[str]:
        places = {what: f" ({list_names(list(files), 3)})" for what, files in self._files.items()}
        return [f"{what}: {count:,}{places.get(what, '')}" for what, count in self._counts.items()]
