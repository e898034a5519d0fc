"""Amounts as people type them: "1.5 GiB", "2 Mbps", "3 days", "5 models".

Every parser raises `ValueError` with the cause and the fix, and leaves naming the place to its caller. Where a
spelling has two likely meanings, such as "800 Mb" or "1,500 MB", it is refused, never guessed.
"""

import math
import re
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime

LARGEST_NUMBER = 1e15  # also of bytes, so that sums of them fit in 64 bits
MOST_MODELS = 1e6
LONGEST_S = 1e9

_NUMBER = r"(?:\d{1,3}(?:[ _']\d{3})+|\d*)(?:[.,]\d+)*(?<=\d)(?:[eE][-+]?\d{1,2})?"
_AMOUNT = re.compile(rf"\+?({_NUMBER})\s*([^\d.,]*)")
_DATA_UNIT = re.compile(r"(|[kmgt]i?|kilo|mega|giga|tera|kibi|mebi|gibi|tebi) ?(b|bits?|bytes?)", re.IGNORECASE)
_PER_SECOND = re.compile(r"\s*(?:/\s*|per\s+|p)(?:s|sec|second)$", re.IGNORECASE)
_SECONDS = {
    name: seconds
    for seconds, names in {
        0.001: "ms msec millisecond milliseconds",
        1.0: "s sec secs second seconds",
        60.0: "m min mins minute minutes",
        3600.0: "h hr hrs hour hours",
        86400.0: "d day days",
        604800.0: "w wk week weeks",
    }.items()
    for name in names.split()
}


@dataclass(frozen=True)
class Budget:
    """Bytes, or a multiple of the model's size, which is known only once the task is loaded."""

    amount: float
    in_models: bool = False

    def to_bytes(self, model_bytes: int) -> int:
        return round(self.amount * model_bytes if self.in_models else self.amount)


@dataclass(frozen=True)
class Span:
    """Seconds, or a multiple of a time that is known only later, such as the run's duration."""

    seconds: float = 0.0
    multiple: float = 0.0

    def to_seconds(self, unit_s: float, speedup: float = 1.0) -> float:
        return self.seconds / speedup + self.multiple * unit_s


def parse_time(text: str) -> datetime:
    """As in ISO 8601. Python would take the 30 of 06.30 for a fraction of a second."""
    if re.search(r"\d[T ]\d\d?(:?\d\d)?[.,]", text.upper()):
        raise ValueError(f'"{text}" has a point where a colon belongs')
    return datetime.fromisoformat(text)


def parse_bytes(text: str) -> int:
    return round(_parse_size(text, '"800 MB" or "1.5 GiB"'))


def parse_budget(text: str) -> Budget:
    examples = '"800 MB" or "5 models"'
    number, unit = split_amount(text, examples)
    if unit.lower() in ("model", "models"):
        return Budget(_at_most(MOST_MODELS, number, text), in_models=True)
    if unit.lower() == "m":
        raise ValueError(f'"{text}" could be megabytes or models; write "{number:g} MB" or "{number:g} models"')
    return Budget(round(_parse_size(text, examples)))


def parse_rate(text: str) -> float:
    """Bytes a second. As among network people, "Mbps" and "Mb/s" are bits, and "MB/s" is bytes."""
    examples = '"2 Mbit/s" or "250 kB/s"'
    number, unit = split_amount(text, examples)
    size_unit = _PER_SECOND.sub("", unit)
    prefix, word = _split_data_unit(text, size_unit, examples)
    if size_unit == unit and not word.lower().startswith("bit"):
        raise ValueError(f'"{text}" is a size, not a rate; write it like {examples}')
    lazily_lower = word == "b" and unit.islower() and prefix != "k" and not unit.endswith("bps")
    if lazily_lower or (word == "B" and unit.endswith("BPS")):
        raise ValueError(f'"{text}" could be bits or bytes a second; write it like {examples}')
    in_bits = word == "b" or word.lower().startswith("bit")
    return _at_most(LARGEST_NUMBER, number * _scale(prefix) / (8 if in_bits else 1), text)


def parse_duration(text: str) -> float:
    """Seconds, from one term or several: "72h", "3 days", "1h 30min"."""
    examples = '"90 s", "1h 30min" or "3 days"'
    total_s = 0.0
    for term in re.split(r"(?<=[a-zA-Z])(?<!\d[eE]),?\s*(?:and\s+)?(?=\d)", _tidy(text)):
        number, unit = split_amount(term, examples)
        if unit.lower().removesuffix(".") not in _SECONDS:
            raise ValueError(f'"{text}" is not a length of time; write it like {examples}')
        total_s += number * _SECONDS[unit.lower().removesuffix(".")]
    return _at_most(LONGEST_S, total_s, text)


def parse_share(text: str) -> float:
    """From "5%" to 0.05."""
    number, unit = split_amount(text, '"5%"')
    if unit.lower() not in ("%", "percent") or number > 100:
        raise ValueError(f'"{text}" is not a share; write it like "5%"')
    return number / 100


def parse_span(text: str) -> Span:
    is_share = text.strip().lower().endswith(("%", "percent"))
    return Span(multiple=parse_share(text)) if is_share else Span(parse_duration(text))


@dataclass(frozen=True)
class Price:
    per_byte: float
    currency: str


def parse_price(text: str) -> Price:
    """From "$4/GB", "4 EUR per GB" or "0.5/100 MB"."""
    found = re.fullmatch(rf"(\D*?)\s*({_NUMBER})\s*([^\d/]*?)\s*(?:/|\bper\b)\s*(.+)", _tidy(text))
    if not found:
        raise ValueError(f'"{text}" is not a price; write it like "$4/GB" or "4 EUR per GB"')
    before, number, after, size = found.groups()
    size_bytes = parse_bytes(size if size[0].isdigit() else f"1 {size}")
    return Price(_parse_number(number) / max(size_bytes, 1), before or after)


def split_amount(text: str, examples: str) -> tuple[float, str]:
    """A number that is not negative, and its unit."""
    found = _AMOUNT.fullmatch(_tidy(text))
    if not found:
        raise ValueError(f'"{text}" is not a positive number with a unit; write it like {examples}')
    if not found[2]:
        raise ValueError(f'"{text}" has no unit; write it like {examples}')
    return _at_most(LARGEST_NUMBER, _parse_number(found[1]), text), found[2]


def format_bytes(amount_bytes: float) -> str:
    for unit, scale in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if abs(amount_bytes) >= 0.9995 * scale:
            return f"{amount_bytes / scale:.3g} {unit}"
    return f"{amount_bytes:.0f} B"


def format_duration(duration_s: float) -> str:
    for unit, scale, from_s in (("days", 86400, 4 * 86400), ("h", 3600, 7200), ("min", 60, 120)):
        if abs(duration_s) >= from_s:
            return f"{round(duration_s / scale, 1):g} {unit}"
    return f"{duration_s:.3g} s"


def format_time(unix_s: float) -> str:
    return f"{datetime.fromtimestamp(unix_s, UTC):%Y-%m-%dT%H:%M:%SZ}"


def format_address(address: tuple[str, int]) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def list_names(names: Sequence[str], most: int | None = 20, separator: str = ", ") -> str:
    shown = names[:most]
    return separator.join(shown) + (f" and {len(names) - len(shown):,} more" if len(shown) < len(names) else "")


def _at_most(limit: float, amount: float, text: str) -> float:
    if amount > limit:
        raise ValueError(f'"{text[:40]}" is far too large; check its digits and its unit')
    return amount


def _tidy(text: str) -> str:
    """Folds no-break spaces and full-width digits into plain ones."""
    return unicodedata.normalize("NFKC", text).strip()


def _parse_number(text: str) -> float:
    digits = re.sub(r"[ _']", "", text)
    if re.fullmatch(r"[1-9]\d{0,2},\d{3}", digits):
        whole, decimal = digits.replace(",", ""), float(digits.replace(",", "."))
        raise ValueError(f'"{text}" could be {whole} or {decimal:g}; write the one that you mean')
    if re.fullmatch(r"[1-9]\d{0,2}(,\d{3})+(\.\d+)?", digits):
        digits = digits.replace(",", "")
    elif re.fullmatch(r"[1-9]\d{0,2}(\.\d{3})+(,\d+|\.\d{3})", digits):
        digits = digits.replace(".", "")
    digits = digits.replace(",", ".")
    if digits.count(".") > 1 or not math.isfinite(float(digits)):
        raise ValueError(f'"{text}" is not a number; write it like 1500 or 1.5')
    return float(digits)


def _parse_size(text: str, examples: str) -> float:
    number, unit = split_amount(text, examples)
    prefix, word = _split_data_unit(text, unit, examples)
    if word == "b" and not unit.islower():
        raise ValueError(
            f'"{text}" could be bits or bytes; write "{number:g} {prefix}B" for bytes, or "{number:g} {prefix}bit"'
        )
    return _at_most(LARGEST_NUMBER, number * _scale(prefix) / (8 if word.lower().startswith("bit") else 1), text)


def _split_data_unit(text: str, unit: str, examples: str) -> tuple[str, str]:
    found = _DATA_UNIT.fullmatch(unit)
    if not found:
        raise ValueError(f'"{text}" has a unit that does not fit here; write it like {examples}')
    return found[1], found[2]


def _scale(prefix: str) -> int:
    power = "kmgt".index(prefix[0].lower()) + 1 if prefix else 0
    return int((1024 if prefix.lower().endswith("i") else 1000) ** power)
