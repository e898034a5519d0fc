"""Reads delimited text. pyarrow parses it; this module accounts for every line, and is strict where pyarrow is lenient.

pyarrow lets a stray quote swallow the rows after it, so each block's quoting is checked first. The blocks are cut here
and not by pyarrow's streaming reader, whose read-ahead thread may call into Python while the process exits.
"""

import codecs
import io
import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from skerry.data.fields import BOOLEANS, Chunk
from skerry.data.header import (
    MORE_CELLS,
    STAMP,
    Header,
    find_header,
    has_split_text,
    lists_another_order,
    moves_a_name,
    split_rows,
)
from skerry.data.options import Notes, Options, column_key
from skerry.data.summaries import MOST_FOOT_LINES, Averages, Summaries
from skerry.errors import BadInput

BLOCK_CHARACTERS = 4 << 20
MOST_HEAD_LINES = 1000
_LEFT_OUT = "\x1a"  # stands for a line that is no row, and so keeps its place
_CUT_LETTER = "\ufffd"
_OPEN_QUOTE = 'a quote is left open, or text follows it. Close it, or write it as ""'
_SPLIT_TEXT = "A text seems to have the delimiter in it. Put such texts in quotes, or use another delimiter"
_EMPTY_ROW = re.compile(r"\n[ \0\x1a]*[\t,;|][ \t,;|\0\x1a]*(?=\n)")
_BLANK_LINE = re.compile(r"\n[ \0\x1a]+(?=\n)")
_COMMENT = re.compile(r"\n#(?!N/A|[A-Z/0]+[!?])[^\n]*")  # a spreadsheet's errors are cells


def _mark_cut_letter(error: UnicodeError) -> tuple[str, int]:
    if isinstance(error, UnicodeDecodeError) and re.match("unexpected end|truncated|incomplete", error.reason):
        return _CUT_LETTER, error.end
    raise error


codecs.register_error("skerry-cut-letter", _mark_cut_letter)


def read_delimited(
    content: BinaryIO, shown: Path, options: Options, notes: Notes, averages: Averages
) -> Iterator[Chunk]:
    """Every cell comes as text, so that no type is guessed from the first rows."""
    try:
        with io.TextIOWrapper(content, options.encoding, "skerry-cut-letter") as text:
            head = list(itertools.islice(iter(lambda: _read_line(text, shown), ""), MOST_HEAD_LINES))
            skipped = head[: options.skip_lines]
            notes.add("lines that skip_lines= names, left out", sum(bool(line.strip()) for line in skipped), shown)
            head[: len(skipped)] = ["\n"] * len(skipped)
            if not any(line.strip() for line in head):
                notes.add("empty files", file=shown)
                return
            header = find_header(head, shown, options, notes)
            yield from _Body(shown, header, head, options, notes, averages).chunks(text)
    except UnicodeError as error:
        likely = "utf-16" if getattr(error, "object", b"")[:2] in (b"\xff\xfe", b"\xfe\xff") else "cp1252"
        advice = f'Pass its encoding, such as encoding="{likely}", or move it away'
        raise BadInput(f"{shown}: this is not {options.encoding} text. {advice}.") from None


def _read_line(text: TextIO, shown: Path) -> str:
    if len(line := text.readline(BLOCK_CHARACTERS)) == BLOCK_CHARACTERS:
        raise BadInput(f"{shown}: a line has over {BLOCK_CHARACTERS:,} characters. Mend the file, or move it away.")
    return line.removeprefix("\ufeff")


class _Body:
    """The lines under a header."""

    def __init__(
        self, shown: Path, header: Header, head: list[str], options: Options, notes: Notes, averages: Averages
    ) -> None:
        self._shown, self._header, self._options, self._notes = shown, header, options, notes
        self._top, self._unread = head[: header.lines], "".join(head[header.lines :])
        self._lines_done = self._stretch = 0
        self._last_block = ""
        rows = head[header.lines :]
        self._has_comments = 2 * sum(bool(re.match(r"#[^\s#]", line)) for line in rows) <= len(rows)  # or names, as #1
        self._has_gap_lines = len(header.names) == 1 and 2 * rows.count("\n") < len(rows)  # and is not double-spaced
        first_row = next(split_rows(rows, header.delimiter), (0, []))[1]
        self._summaries = Summaries(shown, header.names, first_row, options, averages)
        self._read = set(map(column_key, [*options.named_columns, *(options.features or header.names)]))
        edge = re.escape(header.delimiter) + r"\n"
        many = len(header.names) - 1
        # A quoted cell may span lines, unless it holds a whole row's delimiters: then two stray quotes have met.
        # Each `|(?!)` matches nothing. Before Python 3.11.5, a possessive group loses its place without it (gh-100061).
        swallowing = rf'(?=(?:[^"\n]|""|(?!))*+\n)(?:(?:[^"{edge[:-2]}]|""|(?!))*+{edge[:-2]}){{{many}}}'
        cell = rf'"[^"\n]*+"(?= *[{edge}])|"(?!{swallowing})(?:[^"]++|""|(?!))*+"(?= *[{edge}])'
        self._well_quoted = re.compile(rf'(?:[^"]++|(?<![^{edge}])(?:{cell})|(?<=[^{edge}])"|(?!))*+')

    def chunks(self, text: TextIO) -> Iterator[Chunk]:
        self._check_top()
        self._lines_done, is_last = self._header.lines, False
        while not is_last:
            block = self._unread + text.read(BLOCK_CHARACTERS) + _read_line(text, self._shown)
            following = "".join(_read_line(text, self._shown) for _ in range(2 * MOST_FOOT_LINES))
            if is_last := following.count("\n") < 2 * MOST_FOOT_LINES:  # so the last block has all of a footer
                block, following = block + following, ""
            block = self._with_last_line(block) if is_last else block
            block = self._whole_rows(block, is_last)
            self._unread, self._last_block = self._unread + following, block
            table, places = self._parse(self._without_filler(block))
            self._lines_done += block.count("\n")
            yield self._chunk(table, places, is_last)

    def _check_top(self) -> None:
        """A cell above the rows may span lines too, but a quote that is left open there would hide rows."""
        first = 0
        for last, cells in split_rows(self._top, self._header.delimiter):
            quote = self._first_bad_quote("".join(self._top[first:last]))
            if quote is not None and any("\n" in cell for cell in cells):
                raise self._fault("".join(self._top), len("".join(self._top[:first])) + quote, _OPEN_QUOTE)
            first = last

    def _chunk(self, table: Any, places: NDArray[np.int64], is_last: bool) -> Chunk:
        """`places` number the table's rows among the block's, and end with the count of those."""
        is_row = np.array(pc.not_equal(table.column(0), _LEFT_OUT), bool)
        summaries = self._summaries.among(table if is_row.all() else table.filter(is_row), is_last)
        self._notes.add("lines that are unlike the rows, such as totals, left out", int(summaries.sum()), self._shown)
        is_row[is_row] = ~summaries
        left_out = self._stretch + np.append(places[:-1][is_row], places[-1]) - np.arange(is_row.sum() + 1)
        self._stretch = int(left_out[-1])
        columns = [column.combine_chunks() for column in (table if is_row.all() else table.filter(is_row)).columns]
        for spare in columns[len(columns) - self._header.spare_cells :]:
            if pc.any(pc.match_substring_regex(spare, r"[^\s\x00\x1a]")).as_py():
                raise BadInput(f"{self._shown}: {MORE_CELLS}")
        named = zip(self._header.names, columns, strict=True)
        return Chunk.of(self._shown, named, self._header.delimiter, left_out[:-1])

    def _with_last_line(self, block: str) -> str:
        """A logger may be writing the last line, if it has no line break. So may a person have left it."""
        whole, line_break, last = block.rstrip("\0\x1a").rpartition("\n")
        if not last.strip() or self._first_bad_quote(whole + line_break) is not None:
            return whole + line_break + last + "\n"
        cells = next((cells for _, cells in split_rows([last], self._header.delimiter)), [])
        final = max(place for place, name in enumerate(self._header.names) if name)
        is_short = len(cells) < len(self._header.names) or cells[final] in ("", "-") or last.endswith(_CUT_LETTER)
        if is_short or self._first_bad_quote(last + "\n") is not None:
            self._notes.add("half-written last lines, left out", file=self._shown)
        elif not last.endswith('"') and self._may_be_cut(cells[-1], whole or self._last_block):
            self._notes.add("last lines that lack a line break and may be half-written, left out", file=self._shown)
        else:
            self._notes.add("last lines without a line break, read as they stand", file=self._shown)
            return whole + line_break + last + "\n"
        return whole + line_break

    def _may_be_cut(self, cell: str, before: str) -> bool:
        """Whether the file's last cell is read, and could be the start of one like those `before` it."""
        name, cell = column_key(self._header.names[-1]), column_key(cell)
        if not name or name not in self._read:
            return False
        rows = split_rows(before.split("\n")[-MOST_HEAD_LINES:], self._header.delimiter)
        others = {column_key(cells[-1]) for _, cells in rows if len(cells) == len(self._header.names)}
        is_label = name in map(column_key, self._options.labels)
        known = self._options.classes if is_label else self._options.categories.get(name)
        if known or not re.search(r"\d", cell):
            words = {*map(column_key, known or [*BOOLEANS, *others])}
            return any(word != cell and word.startswith(cell) for word in words)
        mark = re.search(r"[.,](?=[^.,]*$)", cell)
        if mark:
            return any(len(other.partition(mark[0])[2]) > len(cell) - mark.end() for other in others)
        return any(len(other.lstrip("-")) > len(cell.lstrip("-")) for other in others if re.search(r"\d", other))

    def _whole_rows(self, block: str, is_last: bool) -> str:
        """Keeps back a last row whose quoted cell goes on in the next block."""
        self._unread = ""
        if (quote := self._first_bad_quote(block)) is None:
            return block
        line_start = block.rfind("\n", 0, quote) + 1
        while self._first_bad_quote(block[:line_start]) is not None:  # an earlier cell of the row spans lines too
            line_start = block.rfind("\n", 0, line_start - 1) + 1
        if is_last or not line_start:
            raise self._fault(block, quote, _OPEN_QUOTE)
        self._unread = block[line_start:]
        return block[:line_start]

    def _first_bad_quote(self, block: str) -> int | None:
        found = self._well_quoted.match(block) if '"' in block else None
        return found.end() if found and found.end() < len(block) else None

    def _without_filler(self, block: str) -> str:
        """Marks comments, rows of bare delimiters, and the headers that joining files leaves."""
        block = _BLANK_LINE.sub("\n", "\n" + block.replace("\n\ufeff", "\n"))
        kinds = {"rows of empty cells, left out": _EMPTY_ROW}
        top = [line for line in self._top if line.strip()]
        if top and any("\n" + line in block for line in top):
            repeats = re.compile(rf"\n(?:{'|'.join(re.escape(line[:-1]) for line in top)})(?=\n)")
            kinds["repeated header lines, left out"] = repeats
        if self._has_gap_lines:
            kinds["empty lines, left out"] = re.compile(r"\n(?=\n+[^\n])")
        if self._has_comments:
            kinds["lines that begin with #, left out"] = _COMMENT
        for what, lines in kinds.items():
            if lines.search(block):
                block = self._marked(block, lines, what)
        return block[1:]

    def _marked(self, block: str, lines: re.Pattern[str], what: str) -> str:
        """Leaves alone what stands within a quoted cell."""
        delimiter, names = self._header.delimiter, self._header.names

        def mark(found: re.Match[str]) -> str:
            if found["quoted"]:
                return found[0]
            cells = next(split_rows([found[0].lstrip("\n# ")], delimiter), (0, []))[1]
            is_as_wide = len(cells) == len(names)
            if lines is _COMMENT and (
                (is_as_wide and moves_a_name(cells, names)) or lists_another_order(found[0], names, delimiter)
            ):
                raise self._fault(block[1:], found.start(), "the columns change their order. Split the file here")
            if lines is _COMMENT and is_as_wide:
                is_struck_out = column_key(names[0]) in self._read or re.match(rf"\n#([\s#]|{STAMP})", found[0])
                if not is_struck_out:
                    return found[0]  # a row whose first cell is a name such as #4001
            self._notes.add(what, file=self._shown)
            return "\n" + _LEFT_OUT + delimiter * (len(names) - 1)

        quoted = rf'(?P<quoted>(?<=[{re.escape(delimiter)}\n])"[^"]*(?:""[^"]*)*")'
        return re.sub(f"{quoted}|{lines.pattern}", mark, block)

    def _parse(self, block: str) -> tuple[Any, NDArray[np.int64]]:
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
        usual = [column[:MOST_HEAD_LINES].unique()[:50].to_pylist() for column in table.columns if misfits]
        for row in misfits:  # such as every row with an alarm's message, which must not pass for damaged lines
            cells = re.sub(r'"[^"]*"', "", row.text).split(self._header.delimiter)
            if has_split_text(cells, usual):
                problem = f"Expected {len(places)} columns, got {row.actual_columns}. {_SPLIT_TEXT}"
                raise self._fault(block, ("\n" + block).find(f"\n{row.text}\n"), problem)
        is_rare = len(misfits) <= 1 + table.num_rows // 10
        if misfits and not (self._options.missing and is_rare):
            advice = 'Mend it, or pass missing="drop"' if is_rare else "Many rows are like it. Check the delimiter"
            problem = f"Expected {len(places)} columns, got {misfits[0].actual_columns}. {advice}"
            raise self._fault(block, ("\n" + block).find(f"\n{misfits[0].text}\n"), problem)
        self._notes.add("rows with too few or too many cells, left out", len(misfits), self._shown)
        return table, np.delete(np.arange(table.num_rows + len(misfits) + 1), [row.number - 1 for row in misfits])

    def _fault(self, block: str, position: int, problem: str) -> BadInput:
        line = self._lines_done + block.count("\n", 0, position) + 1
        return BadInput(f"{self._shown}, line {line}: {problem}.")
