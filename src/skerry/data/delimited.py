"""Reads delimited text. pyarrow parses it; this module finds the header, and is strict where pyarrow is lenient.

pyarrow lets a stray quote swallow the rows after it, so each block's quoting is checked first. The blocks are cut here
and not by pyarrow's streaming reader, whose read-ahead thread may call into Python while the process exits.
"""

import csv
import io
import itertools
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

import pyarrow as pa
import pyarrow.csv

from skerry.data.fields import BOOLEANS, GAPS, Chunk
from skerry.data.files import open_bytes
from skerry.data.options import Notes, Options, column_key
from skerry.errors import BadInput, QuotingError
from skerry.fleet.units import list_names

BLOCK_CHARACTERS = 4 << 20
MOST_HEAD_LINES, MOST_UNIT_ROWS = 1000, 3
DELIMITERS = ",;\t|"
_UNCLEAR = "the header is unclear. Pass features=[...], and names=[...] if there is no header."
_BLANK_LINE = re.compile(r"\n[ \t,;|\0\x1a]+(?=\n)")
_NUMBER_LIKE = re.compile(r"[-+]?[.,]?\d(?!/)")  # 1/min is a unit
_NUMBER = re.compile(r"[-+]?[.,]?\d[\d.,]*([eE][-+]?\d+)?")


@dataclass(frozen=True)
class Header:
    delimiter: str
    names: list[str]
    lines: int  # from the top of the file to the first row


def read_delimited(path: Path, shown: Path, options: Options, notes: Notes) -> Iterator[Chunk]:
    """Every cell comes as text, so that no type is guessed from the first rows."""
    try:
        with io.TextIOWrapper(open_bytes(path), options.encoding) as text:
            head = list(itertools.islice(iter(lambda: _read_line(text, shown), ""), MOST_HEAD_LINES))
            if not any(line.strip() for line in head):
                notes.add("empty files", file=shown)
                return
            header = _find_header(head, shown, options, notes)
            yield from _Body(shown, header, head, options, notes).chunks(text)
    except UnicodeError as error:
        likely = "utf-16" if getattr(error, "object", b"")[:2] in (b"\xff\xfe", b"\xfe\xff") else "cp1252"
        advice = f'Pass its encoding, such as encoding="{likely}", or move it away'
        raise BadInput(f"{shown}: this is not {options.encoding} text. {advice}.") from None


def _read_line(text: TextIO, shown: Path) -> str:
    if len(line := text.readline(BLOCK_CHARACTERS)) == BLOCK_CHARACTERS:
        raise BadInput(f"{shown}: a line has over {BLOCK_CHARACTERS:,} characters. Mend the file, or move it away.")
    return line.removeprefix("\ufeff")


def _rows(lines: list[str], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """The rows that are not blank, each with the number of its last line."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=delimiter != " ")
    try:
        yield from ((reader.line_num, [cell.strip() for cell in row]) for row in reader if "".join(row).strip())
    except csv.Error:
        return


def _find_header(head: list[str], shown: Path, options: Options, notes: Notes) -> Header:
    header = _stated_header(head, shown, list(options.names)) if options.names else _best_header(head, shown, options)
    wanted = {column_key(name) for name in options.features or header.names} - set(options.categories)
    wanted -= {column_key(name) for name in (*options.ordering_columns, *(options.labels if options.classes else ()))}
    absent = {*GAPS, *map(column_key, itertools.chain(options.missing_values, *options.missing_by_column.values()))}
    names, lines = header.names, header.lines
    places = [place for place, name in enumerate(names) if column_key(name) in wanted]
    for _, cells in _rows(head[:lines], header.delimiter):
        if len(cells) == len(names) and places and all(_NUMBER.fullmatch(cells[place]) for place in places):
            if options.features is None:
                raise BadInput(f"{shown}: {_UNCLEAR}")
            notes.add("rows above a header, left out", file=shown)
    for number, (line, cells) in enumerate(_rows(head[header.lines :], header.delimiter)):
        words = [cell.lower() for name, cell in zip(names, cells, strict=False) if column_key(name) in wanted]
        numeric = [bool(_NUMBER_LIKE.match(word)) or word in BOOLEANS for word in words if word not in absent]
        is_units = 2 * sum(numeric) < len(numeric) or set(cells) <= {"", "-"}  # a unit may be "1"
        if not is_units or number == MOST_UNIT_ROWS:
            while not names[-1] and len(names) > len(cells):
                names = names[:-1]
            if not any(cells[len(names) :]):  # rows that end in a delimiter
                names = names + [""] * (len(cells) - len(names))
            break
        lines = header.lines + line
        notes.add("rows of words under a header, taken as units", file=shown)
    return Header(header.delimiter, names, lines)


def _stated_header(head: list[str], shown: Path, names: list[str]) -> Header:
    for delimiter in DELIMITERS + " ":
        for _, cells in itertools.islice(_rows(head, delimiter), 1):
            if len(cells) >= len(names) and not any(cells[len(names) :]):
                return Header(delimiter, names, 0)
    raise BadInput(f"{shown}: the first row does not have the {len(names)} columns of names=[...]. Name each one.")


def _best_header(head: list[str], shown: Path, options: Options) -> Header:
    """The first row that has all the columns asked for. If none is, the first row with most cells filled.

    Any row may be mistaken for the header, so no message that leaves the site may quote one.
    """
    wanted = set(map(column_key, options.named_columns))
    best, best_merit = None, (0, False, False)
    for delimiter in DELIMITERS:
        for line, names in _rows(head, delimiter):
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


class _Body:
    """The lines under a header."""

    def __init__(self, shown: Path, header: Header, head: list[str], options: Options, notes: Notes) -> None:
        self._shown, self._header, self._options, self._notes = shown, header, options, notes
        self._top, self._unread = head[: header.lines], "".join(head[header.lines :])
        self._lines_done = header.lines
        edge = re.escape(header.delimiter) + r"\n"
        many = len(header.names) - 1
        # A quoted cell may span lines, unless it holds a whole row's delimiters: then two stray quotes have met.
        # Each `|(?!)` matches nothing. Before Python 3.11.5, a possessive group loses its place without it (gh-100061).
        swallowing = rf'(?=(?:[^"\n]|""|(?!))*+\n)(?:(?:[^"{edge[:-2]}]|""|(?!))*+{edge[:-2]}){{{many}}}'
        cell = rf'"[^"\n]*+"(?= *[{edge}])|"(?!{swallowing})(?:[^"]++|""|(?!))*+"(?= *[{edge}])'
        self._well_quoted = re.compile(rf'(?:[^"]++|(?<![^{edge}])(?:{cell})|(?<=[^{edge}])"|(?!))*+')

    def chunks(self, text: TextIO) -> Iterator[Chunk]:
        while block := self._unread + text.read(BLOCK_CHARACTERS) + _read_line(text, self._shown):
            is_last = len(block) - len(self._unread) < BLOCK_CHARACTERS or not block.endswith("\n")
            block = self._whole_rows(self._with_last_line(block) if is_last else block, is_last)
            table = self._parse(self._without_filler(block))
            self._lines_done += block.count("\n")
            if table.num_rows:
                columns = [column.combine_chunks() for column in table.columns]
                yield Chunk.of(self._shown, zip(self._header.names, columns, strict=True), self._header.delimiter)

    def _with_last_line(self, block: str) -> str:
        """A logger may be writing the last line, if it has no line break. So may a person have left it."""
        whole, line_break, last = block.rstrip("\0\x1a").rpartition("\n")
        if not last.strip() or self._first_bad_quote(whole + line_break) is not None:
            return whole + line_break + last + "\n"
        cells = next((cells for _, cells in _rows([last], self._header.delimiter)), [])
        final = max(place for place, name in enumerate(self._header.names) if name)
        is_short = len(cells) < len(self._header.names) or cells[final] in ("", "-")
        if is_short or self._first_bad_quote(last + "\n") is not None:
            self._notes.add("half-written last lines, left out", file=self._shown)
            return whole + line_break
        self._notes.add("last lines without a line break, read as they stand", file=self._shown)
        return whole + line_break + last + "\n"

    def _whole_rows(self, block: str, is_last: bool) -> str:
        """Keeps back a last row whose quoted cell goes on in the next block."""
        self._unread = ""
        if (quote := self._first_bad_quote(block)) is None:
            return block
        line_start = block.rfind("\n", 0, quote) + 1
        while self._first_bad_quote(block[:line_start]) is not None:  # an earlier cell of the row spans lines too
            line_start = block.rfind("\n", 0, line_start - 1) + 1
        if is_last or not line_start:
            raise self._fault(block, quote, 'a quote is left open, or text follows it. Close it, or write it as ""')
        self._unread = block[line_start:]
        return block[:line_start]

    def _first_bad_quote(self, block: str) -> int | None:
        found = self._well_quoted.match(block) if '"' in block else None
        return found.end() if found and found.end() < len(block) else None

    def _without_filler(self, block: str) -> str:
        """Empties rows of bare delimiters, and the headers that joining files leaves. Lines keep their numbers."""
        block = _BLANK_LINE.sub("\n", "\n" + block.replace("\n\ufeff", "\n"))
        top = [line for line in self._top if line.strip()]
        if top and any("\n" + line in block for line in {top[0], top[-1]}):
            repeats = re.compile(rf"\n(?:{'|'.join(re.escape(line[:-1]) for line in top)})(?=\n)")
            block, count = repeats.subn("\n", block)
            self._notes.add("repeated header lines, left out", count, self._shown)
        return block[1:]

    def _parse(self, block: str) -> Any:
        misfits: list[Any] = []

        def skip(row: Any) -> str:
            misfits.append(row)
            return "skip"

        places = [str(place) for place in range(len(self._header.names))]
        encoded = pa.BufferOutputStream()  # pyarrow's own memory, which its threads can free without Python
        encoded.write(block.encode() + b"\n")
        table = pyarrow.csv.read_csv(
            pa.BufferReader(encoded.getvalue()),
            pyarrow.csv.ReadOptions(use_threads=False, column_names=places, block_size=4 * len(block) + 16),
            pyarrow.csv.ParseOptions(
                delimiter=self._header.delimiter, newlines_in_values=True, invalid_row_handler=skip
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(places, pa.string()), check_utf8=False),
        )
        is_rare = len(misfits) <= 1 + table.num_rows // 10
        if misfits and not (self._options.missing and is_rare):
            advice = 'Mend it, or pass missing="drop"' if is_rare else "Many rows are like it. Check the delimiter"
            problem = f"Expected {len(places)} columns, got {misfits[0].actual_columns}. {advice}"
            raise self._fault(block, ("\n" + block).find(f"\n{misfits[0].text}\n"), problem)
        self._notes.add("rows with too few or too many cells, left out", len(misfits), self._shown)
        return table

    def _fault(self, block: str, position: int, problem: str) -> BadInput:
        line = self._lines_done + block.count("\n", 0, position) + 1
        return BadInput(f"{self._shown}, line {line}: {problem}.")
