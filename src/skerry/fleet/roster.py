"""`sites.csv`, as a spreadsheet saves it."""

import csv
import difflib
import io
import unicodedata
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from pydantic import Field

from skerry.errors import BadInput
from skerry.fleet.schema import BudgetAmount, Name, Rate, Table, from_text, read_text, validate
from skerry.fleet.units import Budget, format_address

MOST_SITES = 5000
_COLUMNS = ("name", "address", "region", "data", "budget", "up", "down")

Address = tuple[str, int]


@dataclass(frozen=True)
class Site:
    name: str
    address: Address | None  # only `provision` needs one
    region: str
    data: str
    budget: Budget
    up_bytes_s: float
    down_bytes_s: float


def parse_address(text: str) -> Address:
    try:
        parts = urlsplit(f"//{text}")
        host, port = parts.hostname, parts.port
        (host or "").encode("idna")  # as a look-up does, which fails on a name such as a..b
    except ValueError:
        host = port = None
    if not host or not port or parts.netloc != text or "@" in text or len(text.split()) > 1:
        raise ValueError(f'"{text}" is not host:port; write it like "127.0.0.1:7400" or "[::1]:7400"')
    return host, port


class Row(Table):
    name: Name
    address: Annotated[Address, from_text(parse_address)] | None = None
    region: str = ""
    data: str = ""
    budget: BudgetAmount | None = None
    up_bytes_s: Rate | None = Field(None, alias="up")
    down_bytes_s: Rate | None = Field(None, alias="down")


def read_roster(path: Path) -> list[Row]:
    rows: list[Row] = []
    first_lines: dict[str, int] = {}
    regions: dict[str, str] = {}
    for line, cells in _records(path):
        if len(rows) == MOST_SITES:
            raise BadInput(f"{path}, line {line}: a fleet has at most {MOST_SITES:,} sites; split it")
        region = cells.get("region", "")
        cells["region"] = regions.setdefault(_folded(region), region)
        row = validate(Row, cells, f"{path}, line {line}")
        # Names that differ only in case would share a folder on some file systems.
        unique = {f'the site "{_folded(row.name)}"': f'the site "{row.name}"'}
        if row.address:
            unique[str(row.address)] = f"the address {format_address(row.address)}"
        for key, what in unique.items():
            if first_lines.setdefault(key, line) != line:
                raise BadInput(f"{path}, line {line}: {what} is repeated from line {first_lines[key]}; keep one")
        rows.append(row)
    return rows


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKC", text).casefold()


def _records(path: Path) -> Iterator[tuple[int, dict[str, str]]]:
    """Each row's line number, and its filled cells in the columns that we know."""
    header, rows = _find_header(path)
    for column in filter(None, header):
        if header.count(column) > 1:
            raise BadInput(f'{path}: the column "{column}" appears twice; keep one')
        close = difflib.get_close_matches(column, [known for known in _COLUMNS if known not in header], 1, 0.7)
        close += [known for known in _COLUMNS if known not in header and column.startswith(known)]
        if column not in _COLUMNS and close:
            raise BadInput(f'{path}: unknown column "{column}"; call it "{close[0]}", or something unlike it')
    for line, cells in rows:
        if any(cells[len(header) :]):
            raise BadInput(f"{path}, line {line}: more cells than the header has; quote a cell that holds a comma")
        if any(cells):
            yield line, {name: cell for name, cell in zip(header, cells, strict=False) if cell and name in _COLUMNS}


def _find_header(path: Path) -> tuple[list[str], Iterator[tuple[int, list[str]]]]:
    """The header is the first row with a "name" cell, which also tells the delimiter. Titles above it are skipped."""
    text = read_text(path)
    for delimiter in ",;\t|":
        rows = _rows(path, text, delimiter)
        for _, cells in zip(range(20), (cells for _, cells in rows), strict=False):
            header = [cell.lower() for cell in cells]
            if "name" in header:
                return header, rows
    raise BadInput(f'{path}: no header with a "name" column; start the file with the line: name,address')


def _rows(path: Path, text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    try:
        for cells in reader:
            yield reader.line_num, [cell.strip() for cell in cells]
    except csv.Error as error:
        raise BadInput(f"{path}, line {reader.line_num}: {error}; is a quote left open?") from None
