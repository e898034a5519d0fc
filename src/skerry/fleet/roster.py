"""`sites.csv`, as a spreadsheet saves it."""

import csv
import difflib
import io
import logging
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from pydantic import Field, ValidationError

from skerry.errors import BadInput
from skerry.fleet.schema import Name, Rate, Table, from_text, parse_positive_budget, read_text, validate
from skerry.fleet.units import Budget, Price, format_address, list_names, parse_price
from skerry.formats.plan import UNMETERED_BYTES, SiteRole

log = logging.getLogger(__name__)

MOST_SITES = 5000
_COLUMNS = ("name", "address", "region", "data", "budget", "up", "down", "terminal", "role", "price")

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
    role: SiteRole = "trains"
    price: Price | None = None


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


def _parse_own_budget(text: str) -> Budget:
    return Budget(UNMETERED_BYTES) if text.lower() == "unmetered" else parse_positive_budget(text)


class Row(Table):
    name: Name
    address: Annotated[Address, from_text(parse_address)] | None = None
    region: str = ""
    data: str = ""
    budget: Annotated[Budget, from_text(_parse_own_budget)] | None = None
    up_bytes_s: Rate | None = Field(None, alias="up")
    down_bytes_s: Rate | None = Field(None, alias="down")
    terminal: str = ""
    role: Annotated[SiteRole, from_text(str.lower)] = "trains"
    price: Annotated[Price, from_text(parse_price)] | None = None


def read_roster(path: Path) -> list[Row]:
    rows: list[Row] = []
    first_lines: dict[str, int] = {}
    regions: dict[str, str] = {}
    for line, fields in _records(path):
        if len(rows) == MOST_SITES:
            raise BadInput(f"{path}, line {line}: a fleet has at most {MOST_SITES:,} sites; split it")
        region = fields.get("region", "")
        fields["region"] = regions.setdefault(_folded(region), region)
        fields["terminal"] = _folded(fields.get("terminal", ""))
        row = validate(Row, fields, f"{path}, line {line}")
        # Names that differ only in case would share a folder on some file systems.
        unique = {f'the site "{_folded(row.name)}"': f'the site "{row.name}"'}
        if row.address:
            unique[str(row.address)] = f"the address {format_address(row.address)}"
        for key, what in unique.items():
            if first_lines.setdefault(key, line) != line:
                raise BadInput(f"{path}, line {line}: {what} is repeated from line {first_lines[key]}; keep one")
        rows.append(row)
    if 0 < len(bare := [row.name for row in rows if not row.address]) < len(rows):  # such as a line of totals
        log.warning("%s: these count as sites, though they have no address: %s.", path, list_names(bare))
    return rows


def with_link_shares(path: Path, rows: list[Row], up_bytes_s: float, down_bytes_s: float) -> list[Row]:
    """Gives every row its rates. Sites on one terminal each pace themselves to an even share of its link."""
    terminals = defaultdict[str, list[Row]](list)
    for row in rows:
        terminals[row.terminal].append(row)

    def share(row: Row, way: str, usual_bytes_s: float) -> float:
        sharers = terminals[row.terminal] if row.terminal else [row]
        stated: dict[float, str] = {rate: each.name for each in sharers if (rate := getattr(each, f"{way}_bytes_s"))}
        if len(stated) > 1:
            raise BadInput(
                f'{path}: {list_names([*stated.values()])} share the terminal "{row.terminal}", but differ in "{way}".'
                " Give each the rate of the whole link"
            )
        return next(iter(stated), usual_bytes_s) / len(sharers)

    ways = {"up": up_bytes_s, "down": down_bytes_s}
    return [row.model_copy(update={f"{way}_bytes_s": share(row, way, ways[way]) for way in ways}) for row in rows]


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKC", text).casefold()


def _records(path: Path) -> Iterator[tuple[int, dict[str, str]]]:
    """Each row's line number, and its filled fields in the columns that we know."""
    header, rows = _find_header(path)
    _refuse_misspelt(path, header)
    unused = {column: f'"{column}"' for column in header if column and column not in _COLUMNS}
    commented_out: list[str] = []
    for line, fields in rows:
        named = {column: field for column, field in zip(header, fields, strict=False) if field and column in _COLUMNS}
        if not any(fields) or [field.lower() for field in fields] == header:
            continue
        starts_with_mark = fields[0].startswith("#") and (header[0] in _COLUMNS or "name" not in named)
        if starts_with_mark or named.get("name", "").startswith("#"):
            commented_out.append(str(line))
            continue
        if any(fields[len(header) :]):
            raise BadInput(f"{path}, line {line}: more cells than the header has; quote a cell that holds a comma")
        for place, (column, field) in enumerate(zip(header, fields, strict=False)):
            if field and not column:
                unused[str(place)] = f"number {place + 1}, which has no heading"
        yield line, named
    if unused:
        known = ", ".join(_COLUMNS)
        log.warning(
            "%s: columns that are not used: %s. Only these count: %s.", path, list_names([*unused.values()]), known
        )
    if commented_out:
        log.warning("%s: lines that start with # are not sites: %s.", path, list_names(commented_out))


def _refuse_misspelt(path: Path, header: list[str]) -> None:
    absent = [known for known in _COLUMNS if known not in header]
    for column in filter(None, header):
        if header.count(column) > 1:
            raise BadInput(f'{path}: the column "{column}" appears twice; keep one')
        close = difflib.get_close_matches(column, absent, 1, 0.8)
        close += [known for known in absent if re.match(rf"{known}(s|link|load)?(?![a-z])", column)]
        if column not in _COLUMNS and close:
            raise BadInput(f'{path}: unknown column "{column}"; call it "{close[0]}", or something unlike it')


def _find_header(path: Path) -> tuple[list[str], Iterator[tuple[int, list[str]]]]:
    """The header is the first row with a "name" field, which also tells the delimiter. Titles above it are skipped."""
    lines = io.StringIO(read_text(path), newline="").readlines()
    for delimiter in ",;\t|":
        top = [next(csv.reader([line[:10_000]], delimiter=delimiter, skipinitialspace=True)) for line in lines[:20]]
        for number, fields in enumerate(top):
            header = [field.strip().lower() for field in fields]
            if "name" in header:
                _refuse_sites_above(path, header, top[:number])
                return header, _rows(path, lines, number + 1, delimiter, len(header))
    raise BadInput(f'{path}: no header with a "name" column; start the file with the line: name,address')


def _refuse_sites_above(path: Path, header: list[str], above: list[list[str]]) -> None:
    """Sorting a sheet can move its header down."""
    for line, fields in enumerate(above, 1):
        named = {column: field.strip() for column, field in zip(header, fields, strict=False) if column in _COLUMNS}
        filled = {column: field for column, field in named.items() if field}
        if len(filled) > 1 and not fields[0].startswith("#"):
            try:
                Row.model_validate(filled)
            except ValidationError:
                continue
            raise BadInput(f"{path}, line {line}: a site stands above the header; move the header to the top")


def _rows(path: Path, lines: list[str], skipped: int, delimiter: str, columns: int) -> Iterator[tuple[int, list[str]]]:
    """A field may span lines, unless it holds a whole row's delimiters: then two stray quotes have met."""
    reader = csv.reader(lines[skipped:], delimiter=delimiter, skipinitialspace=True, strict=True)
    line = skipped + 1
    try:
        for fields in reader:
            if any(len(field.strip().splitlines()) > 1 and field.count(delimiter) >= columns - 1 for field in fields):
                raise csv.Error
            yield line, [field.strip() for field in fields]
            line = skipped + reader.line_num + 1
    except csv.Error:
        raise BadInput(
            f'{path}, line {line}: a quote is left open, or text follows it; close it, or write it as ""'
        ) from None
