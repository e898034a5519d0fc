"""Finds the header of delimited text, and the first row under it. A line that could be a row is never passed over.

Any row may be mistaken for the header, so no message that leaves the site may quote one.
"""

import csv
import itertools
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from skerry.data.fields import BOOLEANS, GAPS, WHOLE_CODE
from skerry.data.options import Notes, Options, column_key
from skerry.errors import BadInput, QuotingError
from skerry.fleet.units import list_names

DELIMITERS = ",;\t|"
MOST_UNIT_ROWS = 3
MORE_CELLS = (
    "its rows have more cells than there are headings. If the first cell has its heading, end the header with a "
    "delimiter. If it is a row's name without one, begin the header with one. Or pass names=[...] and skip_lines=."
)
STAMP = r"\d{1,4}[-./ ](\d{1,2}|[A-Za-z]{3,9})[-./ ]\d{1,4}|\d{1,2}:\d\d|(19|20)\d\d[01]\d[0-3]\d"  # how one begins
_UNCLEAR = "the header is unclear. Pass features=[...], and names=[...] if there is no header."
_NUMBER_LIKE = re.compile(r"[-+]?[.,]?\d(?!/)")  # 1/min is a unit
_NUMBER = re.compile(r"[-+]?[.,]?\d[\d.,]*([eE][-+]?\d+)?")
_OF_TIMES = re.compile(r"time|date|stamp|zeit|datum|fecha|hora|heure|tijd|utc|day|^(t|ts|dt|tid|dat[ao])$")

Line = tuple[int, list[str]]  # the number of a row's last line, and its cells


@dataclass(frozen=True)
class Header:
    delimiter: str
    names: list[str]
    lines: int  # from the top of the file to the first row
    spare_cells: int = 0  # that rows have beyond the headings, and that `names` ends with


def split_rows(lines: list[str], delimiter: str) -> Iterator[Line]:
    """The rows that are not blank."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=delimiter != " ")
    try:
        yield from ((reader.line_num, [cell.strip() for cell in row]) for row in reader if "".join(row).strip())
    except csv.Error:
        return


def find_header(head: list[str], shown: Path, options: Options, notes: Notes) -> Header:
    header = _stated_header(head, shown, options) if options.names else _best_header(head, shown, options)
    rows = list(split_rows(head, header.delimiter))
    above, below = [row for row in rows if row[0] <= header.lines], [row for row in rows if row[0] > header.lines]
    under = list(itertools.takewhile(lambda row: not _is_reading(row[1], header.names, options), below))
    if len([row for row in under if not row[1][0].startswith("#")]) > MOST_UNIT_ROWS:
        under = []  # they are rows, and the refusal of their words will say what helps
    names, first = header.names, next((cells for _, cells in below[len(under) :]), None)

    wanted, place = set(map(column_key, options.named_columns)), len(above) - 1
    for number, (line, cells) in enumerate(under, len(above)):
        is_comment = cells[0].startswith("#")
        are_columns = not (is_comment and header.delimiter == " ")  # spaces cut a comment into its words
        if are_columns and wanted and wanted <= set(map(column_key, cells)):  # so what stood above it was a title
            names, place = cells, number
        elif options.names and are_columns and moves_a_name(cells, names):
            raise BadInput(f"{shown}: its header has another order than names=[...]. Mend the header, or drop names=.")
        elif options.names and is_comment and lists_another_order(head[line - 1], names, header.delimiter):
            raise BadInput(
                f"{shown}, line {line}: a comment lists the columns in another order than names=[...]. "
                f"Give the names in that order, or pass skip_lines={line} if it is only a title."
            )
    words = [cells for _, cells in under if not cells[0].startswith("#")]
    if options.names and names is header.names and words and not any(_confirms(each, names, options) for each in words):
        raise BadInput(
            f"{shown}: it begins with words that may be a header, in another order than names=[...]. Drop names= and "
            f"give features={{...}} the file's own names, or pass skip_lines={under[-1][0]} to pass over those lines."
        )
    timed = [line for line, cells in above[:-1] if re.match(STAMP, cells[0]) and any(map(_NUMBER.fullmatch, cells[1:]))]
    for line, cells in above[:-1]:
        if line in timed[:-1] or _could_be_row(cells, names, first, options):  # one such line may date the export
            raise BadInput(
                f"{shown}, line {line}: this could be a row, but stands above the header. Move the header to the top, "
                f"or pass skip_lines={line} if it is only a title."
            )
    notes.add("lines above a header, left out", max(0, place), shown)
    notes.add("lines of words above the first row, taken as units", len(above) + len(under) - place - 1, shown)

    spare_cells = 0
    if first is not None:
        while not names[-1] and len(names) > len(first):
            names = names[:-1]
        if not any(first[len(names) :]):  # rows that end in a delimiter
            spare_cells = max(0, len(first) - len(names))
    if spare_cells and not options.names and _may_have_names([row for _, row in below[len(under) :]], names, options):
        raise BadInput(f"{shown}: {MORE_CELLS}")
    return Header(header.delimiter, names + [""] * spare_cells, under[-1][0] if under else header.lines, spare_cells)


def _may_have_names(rows: list[list[str]], names: list[str], options: Options) -> bool:
    """Whether rows that seem to end in a delimiter may as well have names, and an empty last column."""
    complete = [*options.labels, *options.ordering_columns, *(() if options.missing else options.features or names)]
    rows = [cells for cells in rows if len(cells) > len(names)]
    if column_key(names[-1]) in map(column_key, complete) or not _are_names([cells[0] for cells in rows], names[0]):
        return False
    is_timed = column_key(names[0]) == column_key(options.time or "")
    if is_timed and re.match(STAMP, rows[0][0]) and not re.match(STAMP, rows[0][1]):
        return False
    gaps = _gaps(options)
    shifted = (_read_cells(cells[1:], names, options) for cells in rows)
    return 2 * sum(all(cell in gaps or _fits(cell, words) for cell, words in each) for each in shifted) > len(rows)


def _are_names(cells: list[str], heading: str) -> bool:
    """They count up, or hardly repeat. Fractions are readings, and times under a heading for times are in place."""
    if re.match(rf"{STAMP}|\d{{10}}", cells[0]) and _OF_TIMES.search(column_key(heading)):
        return False
    if any(re.fullmatch(r"[-+]?\d*[.,]\d+([eE][-+]?\d+)?", cell) for cell in cells):
        return False
    counted = sum(one.isdecimal() and other == str(int(one) + 1) for one, other in itertools.pairwise(cells))
    return max(counted, len(set(cells))) > 0.9 * len(cells)


def _fits(cell: str, words: list[str] | None) -> bool:
    return cell in words if words is not None else bool(_NUMBER.fullmatch(cell)) or cell in BOOLEANS


def has_split_text(cells: list[str], columns: list[list[str]]) -> bool:
    """Whether a row is like the sound ones of those `columns`, once some pieces of text are one cell again."""
    is_padded, surplus = all(cell.startswith(" ") for cell in cells[1:]), len(cells) - len(columns)
    kinds, usual = list(map(_kind, cells)), [set(map(_kind, column)) for column in columns]
    goes_on = [_kind(cell) == "text" or (cell.startswith(" ") and not is_padded) for cell in cells]
    for at in range(len(columns)) if surplus > 0 else ():
        if kinds[at] == "text" and all(goes_on[at + 1 : at + 1 + surplus]):
            joined = kinds[: at + 1] + kinds[at + 1 + surplus :]
            if all(kind in seen or seen == {"gap"} for kind, seen in zip(joined, usual, strict=True)):
                return True
    return False


def _kind(cell: str) -> str:
    if (key := column_key(cell)) in GAPS:
        return "gap"
    return "text" if re.search(r"[^\W\d]{2}", key) and not re.match(STAMP, key) else "value"


def moves_a_name(cells: list[str], names: list[str]) -> bool:
    """Whether a name stands in another's place, with or without a unit after it."""
    keys = list(map(column_key, names))
    spellings = map(_spellings, cells)
    return any(key not in own and not own.isdisjoint(keys) for own, key in zip(spellings, keys, strict=False))


def lists_another_order(comment: str, names: list[str], delimiter: str) -> bool:
    """Whether a comment lists the columns, and moves a name. One name is enough only among the rows' own delimiters."""
    listed, keys = re.sub(r"^[\s#]*([^:]*:)?|[(\[][^)\]]*[)\]]", "", comment).strip(), set(map(column_key, names))
    for mark in (*DELIMITERS, None) if delimiter == " " else DELIMITERS:
        cells = [cell.strip(' "') for cell in listed.split(mark)]
        is_list = len(cells) == len(names) and (mark == delimiter or len(keys.intersection(map(column_key, cells))) > 1)
        if is_list and moves_a_name(cells, names):
            return True
    return _words_swap_names(re.findall(r'[^\s,;|"]+', listed), names, delimiter)


def _words_swap_names(words: list[str], names: list[str], delimiter: str) -> bool:
    """Prose may hold names too, so they must stand close together, and closer if no spaces divide the rows."""
    ranks = {column_key(name): rank for rank, name in enumerate(names)}
    found = {place: ranks[key] for place, key in enumerate(map(column_key, words)) if key in ranks}
    if list(found.values()) == sorted(found.values()):
        return False
    span = max(found) - min(found) + 1
    is_dense = len(found) > 2 or span == 2
    if delimiter == " ":  # a time with a space in it has one word for its two columns
        return span <= len(names) and (is_dense or len(words) < len(names))
    return span <= len(names) and is_dense and len(names) in (len(words), len(found))


def _spellings(cell: str) -> set[str]:
    return {column_key(cell), column_key(re.split(r"[(\[]", cell)[0])} - {""}


def _confirms(cells: list[str], names: list[str], options: Options) -> bool:
    """Whether a header has the name of each column that is read in its place, or leaves it no other place."""
    pairs = zip(map(column_key, names), [*cells, *[""] * len(names)], strict=False)
    unnamed = [key for key, cell in pairs if key not in _spellings(cell)]
    read = set(map(column_key, [*options.named_columns, *(options.features or names)]))
    return len(unnamed) <= 1 or read.isdisjoint(unnamed)


def _read_cells(cells: list[str], names: list[str], options: Options) -> Iterator[tuple[str, list[str] | None]]:
    """Each cell of a feature or label, with the words that its column may hold, if it holds words."""
    labels = set(map(column_key, options.labels))
    read = set(map(column_key, options.features or names)) - {"", *map(column_key, options.ordering_columns)}
    for name, cell in zip(map(column_key, names), cells, strict=False):
        if name in labels or name in read:
            words = options.classes if name in labels else options.categories.get(name)
            key, keys = column_key(cell), None if words is None else list(map(column_key, words))
            yield key if keys is None or key in keys else re.sub(WHOLE_CODE, r"\1", key), keys


def _gaps(options: Options) -> set[str]:
    return {*GAPS, *map(column_key, itertools.chain(options.missing_values, *options.missing_by_column.values()))}


def _is_reading(cells: list[str], names: list[str], options: Options) -> bool:
    """Whether anything in the line is a time or a value. Among units, a 1 or a dash is neither."""
    if cells[0].startswith("# "):
        return False
    read = list(_read_cells(cells, names, options))
    values = [_fits(cell, words) for cell, words in read if cell not in ("", "-", "1")]
    only_gaps = {cell for cell, _ in read} <= {"1", *_gaps(options)} and not set(cells) <= {"", "-"}
    return any(values) or only_gaps or any(re.match(STAMP, cell) for cell in cells)


def _could_be_row(cells: list[str], names: list[str], first: list[str] | None, options: Options) -> bool:
    """Whether the line fits each column that is read, and has a time wherever the `first` row has."""
    width = len(first or names)
    if cells[0].startswith("#") or len(cells) < min(width, len(names)) or any(cells[max(width, len(names)) :]):
        return False
    stamps = [re.match(STAMP, own) for own, usual in zip(cells, first or (), strict=False) if re.match(STAMP, usual)]
    gaps = _gaps(options) - ({""} if not stamps and _is_padded_title(cells, names, options) else set())
    fits = [_fits(cell, words) for cell, words in _read_cells(cells, names, options) if cell not in gaps]
    return bool(fits) and all(fits) and all(stamps)


def _is_padded_title(cells: list[str], names: list[str], options: Options) -> bool:
    """A spreadsheet ends its titles with empty cells. A row that ends so is of use only if they can be filled."""
    filled = list(itertools.takewhile(bool, cells))
    labelled = set(map(column_key, options.labels)) <= set(map(column_key, names[: len(filled)]))
    can_be_filled = options.missing == "fill" and labelled
    return not (any(cells[len(filled) :]) or _NUMBER.fullmatch(cells[0]) or can_be_filled)


def _stated_header(head: list[str], shown: Path, options: Options) -> Header:
    """Commas and spaces come last, since they also stand within numbers and times."""
    names = list(options.names or ())
    for delimiter in "\t;|" + (" ," if options.decimal == "," else ", "):
        rows = (cells for _, cells in split_rows(head, delimiter) if not re.match("#+ ", " ".join(cells)))
        for cells in itertools.islice(rows, 1):
            if len(cells) >= len(names) and not any(cells[len(names) :]) and (len(names) > 1 or delimiter in ", "):
                return Header(delimiter, names, options.skip_lines)
    raise BadInput(f"{shown}: the first row does not have the {len(names)} columns of names=[...]. Name each one.")


def _best_header(head: list[str], shown: Path, options: Options) -> Header:
    """The first row that has all the columns asked for. If none is, the first row with most cells filled."""
    wanted = set(map(column_key, options.named_columns))
    best, best_merit = None, (0, False, False)
    for delimiter in DELIMITERS:
        for line, names in split_rows(head, delimiter):
            is_comment = names[0].startswith("#")
            names[0] = names[0] if column_key(names[0]) in wanted else names[0].lstrip("# ")
            merit = len(wanted.intersection(map(column_key, names))) if wanted else sum(map(bool, names))
            if merit and (merit, not is_comment, len(names) > 1) > best_merit:
                best, best_merit = Header(delimiter, names, line), (merit, not is_comment, len(names) > 1)
            if wanted and best_merit == (len(wanted), True, True):
                break
    found = set(map(column_key, best.names if best else ()))
    if best is None or wanted - found:
        absent = next((name for name in options.named_columns if column_key(name) not in found), "label")
        problem = (
            f'{shown}: there is no column "{absent}" in any header. Name the columns with label="..." and '
            "features=[...], pass names=[...] if the file has no header, or choose the files with a pattern like *.csv."
        )
        spaced = (line for line, cells in split_rows(head, " ") if wanted <= set(map(column_key, cells)))
        if wanted and (line := next(spaced, 0)):
            raise BadInput(
                f"{shown}: its columns seem to be divided by spaces. Put commas between them, or, if one space divides "
                f"them and no cell holds one, pass names=[...] and skip_lines={line}."
            )
        if best and not any(map(_NUMBER_LIKE.match, best.names)):
            raise QuotingError(f"{problem} It has: {list_names(best.names)}.", problem)
        raise BadInput(problem)
    numbers = list(filter(_NUMBER.fullmatch if wanted else _NUMBER_LIKE.match, best.names))
    if options.features is None and numbers and not (wanted and _is_axis(numbers)):
        raise BadInput(f"{shown}: {_UNCLEAR}")
    return best


def _is_axis(numbers: list[str]) -> bool:
    """Columns may be numbered, or be named by a spectrum's rising frequencies."""
    rising = all((len(one), one) < (len(other), other) for one, other in itertools.pairwise(numbers))
    return rising and (len(numbers) >= 8 or numbers[0] == "0")
