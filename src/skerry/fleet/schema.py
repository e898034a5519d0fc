"""Reading a user's file into a pydantic model, with errors that name the place, the cause and the fix."""

import difflib
import re
import reprlib
import tomllib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, TypeVar, get_args

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, ValidationError
from pydantic_core import ErrorDetails

from skerry.errors import BadInput, raise_if_of_disk
from skerry.fleet import units

LARGEST_FILE_BYTES = 8_000_000
LONGEST_NAME_BYTES = 100
DEEPEST = 16
# Each `|(?!)` matches nothing. Before Python 3.11.5, a possessive group loses its place without it (gh-100061).
_TEXT = re.compile(  # TOML's four kinds of string, closed or not, and its comments
    r'"""(?:[^"\\]|\\[\s\S]|"(?!"")|(?!))*+"{0,5}|"(?:[^"\\\n]|\\.|(?!))*+"?|'
    r"'''(?:[^']|'(?!'')|(?!))*+'{0,5}|'[^'\n]*+'?|#.*"
)
_TOO_DEEP = f"tables or lists are nested more than {DEEPEST} deep; is it the right file?"


class Table(BaseModel):
    """A table of a user's file. Unknown keys are refused, since they are nearly always misspelt."""

    model_config = ConfigDict(extra="forbid", frozen=True)


T = TypeVar("T", bound=BaseModel)


def from_text(parse: Callable[[str], object]) -> BeforeValidator:
    """A bare TOML number reaches `parse` as text too, so that it is told that it lacks a unit."""
    return BeforeValidator(lambda value: parse(str(value)))


def parse_name(text: str) -> str:
    """A run's or a site's name. It becomes a folder's name, and is otherwise free text."""
    name = text.strip()
    if not name:
        raise ValueError("the name is empty")
    if "/" in name or "\\" in name or name.startswith((".", "@")) or not name.isprintable():
        raise ValueError(
            f"{name!r} is not allowed as a name; leave out slashes, control characters, and . or @ at the start"
        )
    if len(name.encode()) > LONGEST_NAME_BYTES:
        raise ValueError(f"the name {name[:30]!r}... is longer than {LONGEST_NAME_BYTES} bytes; shorten it")
    return name


def parse_positive_budget(text: str) -> units.Budget:
    budget = units.parse_budget(text)
    if not budget.amount:
        raise ValueError("must be more than 0")
    return budget


Name = Annotated[str, from_text(parse_name)]
Bytes = Annotated[int, from_text(units.parse_bytes)]
Rate = Annotated[float, Field(gt=0), from_text(units.parse_rate)]
Duration = Annotated[float, from_text(units.parse_duration)]
PositiveDuration = Annotated[float, Field(gt=0), from_text(units.parse_duration)]
BudgetAmount = Annotated[units.Budget, from_text(parse_positive_budget)]


def read_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            content = file.read(LARGEST_FILE_BYTES + 1)
        if len(content) > LARGEST_FILE_BYTES:
            raise BadInput(f"{path}: the file is over {units.format_bytes(LARGEST_FILE_BYTES)}; is it the right one?")
        return content.decode("utf-8-sig")
    except OSError as error:
        raise_if_of_disk(error, path)
        raise BadInput(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise BadInput(f"{path}: the file is not UTF-8 text; save it as UTF-8") from None


def read_toml(path: Path, model: type[T]) -> T:
    text = read_text(path)
    if re.search(rf"(?:\.[^.,=\n]*+){{{DEEPEST}}}", _TEXT.sub("", text)):  # tomllib is quadratic in a key's parts
        raise BadInput(f"{path}: {_TOO_DEEP}")
    try:
        content = tomllib.loads(text)
        _check_bounds(content, path)
    except tomllib.TOMLDecodeError as error:
        raise BadInput(f"{path}: not valid TOML: {error}. Text and amounts go in straight double quotes") from None
    except RecursionError:
        raise BadInput(f"{path}: {_TOO_DEEP}") from None
    except ValueError:  # Python refuses to convert thousands of digits
        raise BadInput(f"{path}: a number is far too large; is it the right file?") from None
    return validate(model, content, str(path))


def _check_bounds(value: object, path: Path, keys: tuple[str, ...] = ()) -> None:
    if len(keys) > DEEPEST:
        raise BadInput(f"{path}: {_TOO_DEEP}")
    if isinstance(value, dict):
        for key, inner in value.items():
            _check_bounds(inner, path, (*keys, key))
    elif isinstance(value, list):
        for place, inner in enumerate(value):
            _check_bounds(inner, path, (*keys, f"#{place + 1}"))
    elif isinstance(value, int | float) and not abs(value) < units.LARGEST_NUMBER:
        raise BadInput(f"{path}: {'.'.join(keys)}: the number is too large or not finite; check its digits")


def validate(model: type[T], content: object, place: str) -> T:
    try:
        return model.model_validate(content)
    except ValidationError as error:
        # A misspelt key is also a missing one, and the misspelling is the more useful of the two.
        first = min(error.errors(), key=lambda problem: problem["type"] != "extra_forbidden")
        key = ".".join(f"#{part + 1}" if isinstance(part, int) else part for part in first["loc"])
        raise BadInput(": ".join(filter(None, (place, key, _explain(model, first))))) from None


def suggest(word: str, known: Iterable[str]) -> str:
    known = list(known)
    if close := difflib.get_close_matches(word.lower(), known, n=1):
        return f'did you mean "{close[0]}"?'
    return f"expected one of {', '.join(known[:8])}{', ...' if len(known) > 8 else ''}"


def site_index(name: str, names: Sequence[str], place: str) -> int:
    if name not in names:
        raise BadInput(f'{place}: there is no site "{name}"; {suggest(name, names)}')
    return names.index(name)


def _explain(model: type[BaseModel], problem: ErrorDetails) -> str:
    match problem["type"]:
        case "extra_forbidden":
            *tables, key = problem["loc"]
            return f"unknown key; {suggest(str(key), _keys_at(model, tables))}"
        case "missing":
            return "missing; add it"
        case "value_error":
            return str(problem["ctx"]["error"])
        case "model_type":
            return f"should be a table, headed [{problem['loc'][-1]}]"
        case _:
            return f"{problem['msg'].removeprefix('Input ')}, not {reprlib.repr(problem['input'])}"


def _keys_at(model: type[BaseModel], tables: list[int | str]) -> list[str]:
    fields = {field.alias or name: field for name, field in model.model_fields.items()}
    names = [table for table in tables if isinstance(table, str)]
    if not names:
        return list(fields)
    annotation: Any = fields[names[0]].annotation
    inner = next(kind for kind in (*get_args(annotation), annotation) if hasattr(kind, "model_fields"))
    return _keys_at(inner, list(names[1:]))
