"""`fleet.toml`: what the user asks for. The planner turns it into a plan."""

import ipaddress
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import Field, PlainValidator, model_validator

from skerry.errors import BadInput
from skerry.fleet import units
from skerry.fleet.cells import CELL_SIZE, FEWEST_SITES
from skerry.fleet.overlay import OverlayTable
from skerry.fleet.roster import MOST_SITES, Address, Row, Site, parse_address, read_roster, with_link_shares
from skerry.fleet.schema import (
    BudgetAmount,
    Bytes,
    Duration,
    Name,
    PositiveDuration,
    Rate,
    Table,
    from_text,
    read_toml,
)
from skerry.formats.score import Metric
from skerry.formats.target_range import TargetRange, parse_target_range

Precision = float | Literal["lossless"]  # bits for each value of a contribution
Turns = Literal["auto", "whole", "sketch", "none"]  # the passes before the closing
VPN_OVERHEAD_BYTES = 80  # what WireGuard adds to each packet over IPv6; over IPv4 it adds 60


@dataclass(frozen=True)
class Start:
    unix_s: float
    delay_s: float | None = None  # if it was given as a delay, which counts from the run's first provisioning


def parse_start(text: str) -> Start:
    text = text.strip()
    if text.lower().startswith("in "):
        delay_s = units.parse_duration(text[3:])
        return Start(round(time.time() + delay_s), delay_s)
    try:
        start = units.parse_time(text.upper().replace(" UTC", "Z"))
    except ValueError:
        raise ValueError(f'"{text}" is not a time; write it like 2027-01-10T06:00:00Z, or "in 10 min"') from None
    if start.tzinfo is None:
        raise ValueError(f'"{text}" has no time zone; write {start:%Y-%m-%dT%H:%M:%S}Z for UTC, or add an offset')
    return Start(start.timestamp())


def _parse_precision(text: str) -> Precision:
    if text.strip().lower() == "lossless":
        return "lossless"
    bits, unit = units.split_amount(text, '"8 bits" or "lossless"')
    if unit.lower().lstrip("-") not in ("bit", "bits") or not 1 <= bits <= 24:
        raise ValueError(f'"{text}" is not a precision; write from "1 bit" to "24 bits", or "lossless"')
    return bits


def _parse_listen(text: str) -> Address | None:
    return None if text.lower() in ("off", "false") else parse_address(text)


_lower = from_text(lambda text: text.strip().lower())


class RunTable(Table):
    name: Name
    task: str  # in a loaded `Fleet`: an absolute path, or a module's name
    files: tuple[str, ...] = ()  # patterns for what the task needs besides the modules that it imports
    start: Annotated[Start, from_text(parse_start)] = Field(default_factory=lambda: parse_start("in 1 min"))
    duration_s: PositiveDuration = Field(alias="duration")
    budget: BudgetAmount
    seed: int = Field(0, ge=0, lt=2**32)


class TrainingTable(Table):
    steps: int | None = Field(None, ge=0)
    batch_size: int = Field(32, ge=1)
    init_from: Path | None = None
    least_rows: int | None = Field(None, ge=1)
    withhold: Annotated[Literal["blocks", "groups", "rows"], _lower] | None = None
    standardize: bool = True
    loss: Annotated[Literal["classes", "flags", "quantities"], _lower] | None = None
    # Lets a true minority of sites train, such as a few at 60 Hz among many at 50. It is empty since one site in wrong
    # units can spoil the fleet's model. List a site once its readings have been checked. See journal/bad-data.md.
    keep_outliers: tuple[str, ...] = ()
    target_range: Annotated[TargetRange, PlainValidator(parse_target_range)] = None
    # Gives each site a tuned model too, which gains where sites differ. It is off since that leaves as many models to
    # look after as there are sites. Turn it on where each site serves only its own rows. See journal/site-models.md.
    personalise: bool = False
    checkpoint_every_s: PositiveDuration | None = Field(None, alias="checkpoint_every")
    metric: str | None = Field(None, min_length=1)
    better: Annotated[Literal["higher", "lower"], _lower] | None = None

    @property
    def headline(self) -> Metric | None:
        return Metric.named(self.metric, self.better) if self.metric else None

    @model_validator(mode="after")
    def _has_metric(self) -> Self:
        if self.better and not self.metric:
            raise ValueError("better needs metric, the name of the score")
        if self.steps == 0 and not self.init_from:
            raise ValueError("steps = 0 goes on from a trained model, so it needs init_from")
        return self


class LinkTable(Table):
    up_bytes_s: Rate = Field(alias="up")
    down_bytes_s: Rate = Field(alias="down")
    round_trip_s: Duration = Field(alias="round_trip")
    packet_overhead_bytes: Bytes = Field(0, alias="packet_overhead", le=1000)
    offline: Annotated[float, from_text(units.parse_share)] = Field(0.0, le=0.4)
    outage_s: Duration | None = Field(None, alias="outage")
    # "bbr" is up to twice as fast where 5% of packets are lost at random, and up to a quarter slower on clean links.
    # Choose it only for links that lose packets while they are idle. "reno" gains nothing. See journal/transport.md.
    congestion: Annotated[Literal["cubic", "bbr", "reno"], _lower] = "cubic"
    # "both" caps a bill that also counts bytes received. It is off since it halves what a site may send.
    # Choose it if the carrier bills both directions. See journal/overlay.md.
    billing: Annotated[Literal["sent", "both"], _lower] = "sent"
    price: Annotated[units.Price, from_text(units.parse_price)] | None = None


class GossipTable(Table):
    method: Annotated[Literal["sketch", "whole", "none"], _lower] = "sketch"
    budget: BudgetAmount | None = None
    core: bool = True


class MergeTable(Table):
    align: bool = True
    turns: Annotated[Turns, _lower] = "auto"
    align_time: Annotated[units.Span, from_text(units.parse_span)] | None = None
    # "lossless" gains about 0.03 point over 4 bits, for five times the commit's bytes. Choose it only where the average
    # must be that of the sites' unrounded weights. See journal/encodings.md.
    precision: Annotated[Precision, from_text(_parse_precision)] | None = None
    cell_size: int = Field(CELL_SIZE, ge=FEWEST_SITES, le=96)
    grace_s: PositiveDuration | None = Field(None, alias="grace")
    linger_s: Duration | None = Field(None, alias="linger")

    @model_validator(mode="after")
    def _aligns(self) -> Self:
        if self.turns in ("whole", "sketch") and not self.align:
            raise ValueError(f'turns = "{self.turns}" are part of aligning, which align = false turns off; keep one')
        return self


class SitesTable(Table):
    file: Path | None = None
    count: int | None = None


class MetricsTable(Table):
    listen: Annotated[Address | None, from_text(_parse_listen)] = ("127.0.0.1", 9464)
    metered: bool = True  # whether scrapes from other machines come over the uplink


class _FleetFile(Table):
    run: RunTable
    training: TrainingTable = TrainingTable.model_validate({})
    link: LinkTable
    gossip: GossipTable = GossipTable()
    merge: MergeTable = MergeTable.model_validate({})
    metrics: MetricsTable = MetricsTable()
    # Lets sites that can only dial out reach each other. It is off since it needs a relay, and adds 92 B to each
    # packet. Turn it on for sites behind NAT that have no VPN. See journal/overlay.md.
    overlay: OverlayTable | None = None
    sites: SitesTable = SitesTable()

    @model_validator(mode="after")
    def _learns(self) -> Self:
        unused = {"gossip.budget": self.gossip.budget, "merge.precision": self.merge.precision}
        for key, is_set in (unused | {"merge.align": not self.merge.align}).items():
            if is_set and self.training.steps == 0:
                raise ValueError(f"{key}: with training.steps = 0, the passes are all that a run does. Delete it")
        return self


@dataclass(frozen=True)
class Fleet:
    """A checked fleet file. Paths are absolute, and None leaves a choice to the planner."""

    path: Path
    run: RunTable
    training: TrainingTable
    link: LinkTable
    gossip: GossipTable
    merge: MergeTable
    metrics: MetricsTable
    sites: tuple[Site, ...]  # those that train
    states_overhead: bool  # if not, `link` has a VPN's for a roster that leaves this machine
    overlay: OverlayTable | None = None
    associates: tuple[Site, ...] = ()  # the other rows of the roster

    @property
    def everyone(self) -> tuple[Site, ...]:
        return *self.sites, *self.associates

    @property
    def prices(self) -> dict[str, units.Price]:
        return {site.name: site.price for site in self.everyone if site.price}


def load_fleet(path: Path | str, sites: int | None = None, seed: int | None = None) -> Fleet:
    """`sites` takes an even sample of the roster, or replaces `count`. `path` may be the file's folder."""
    path = Path(path)
    if path.is_dir():
        path /= "fleet.toml"
    file = read_toml(path, _FleetFile)
    folder = path.absolute().parent
    run = file.run.model_copy(
        update={"task": _locate_task(path, file.run.task), "seed": file.run.seed if seed is None else seed}
    )
    training = file.training
    if training.init_from:
        training = training.model_copy(update={"init_from": folder / training.init_from.expanduser()})
    listed = _rows(path, file.sites, sites)
    listed = with_link_shares(folder / (file.sites.file or ""), listed, file.link.up_bytes_s, file.link.down_bytes_s)
    if unknown := sorted(set(training.keep_outliers) - {row.name for row in listed}):
        raise BadInput(f"{path}: training.keep_outliers: the fleet has no site called {unknown[0]}")
    training_rows = [row for row in listed if row.role == "trains"]
    training_rows = training_rows if sites is None else _sample(training_rows, sites, file.sites.file)
    roster = tuple(
        Site(
            name=row.name,
            address=row.address,
            region=row.region,
            data=row.data,
            budget=row.budget or run.budget,
            up_bytes_s=row.up_bytes_s or file.link.up_bytes_s,
            down_bytes_s=row.down_bytes_s or file.link.down_bytes_s,
            role=row.role,
            price=row.price or file.link.price,
        )
        for row in (*training_rows, *(row for row in listed if row.role != "trains" and sites is None))
    )
    if len(currencies := {site.price.currency for site in roster if site.price}) > 1:
        raise BadInput(f"{path}: the prices are in {' and '.join(map(repr, sorted(currencies)))}; use one currency")
    link, states_overhead = file.link, "packet_overhead_bytes" in file.link.model_fields_set
    if overlay := file.overlay:
        if any(row.address for row in listed):
            raise BadInput(f"{path}: overlay: it gives each site an address, so take that column out of the roster")
        overhead_bytes, states_overhead = max(link.packet_overhead_bytes, overlay.packet_overhead_bytes), True
        link = link.model_copy(update={"packet_overhead_bytes": overhead_bytes})
    elif not states_overhead and any(row.address and not is_loopback(row.address[0]) for row in listed):
        link = link.model_copy(update={"packet_overhead_bytes": VPN_OVERHEAD_BYTES})
    tables, count = (run, training, link, file.gossip, file.merge, file.metrics), len(training_rows)
    return Fleet(path.absolute(), *tables, roster[:count], states_overhead, overlay, roster[count:])


def with_budget(fleet: Fleet, budget: units.Budget) -> Fleet:
    """The same budget at every site that trains, whatever the roster says."""
    sites = tuple(replace(site, budget=budget) for site in fleet.sites)
    return replace(fleet, run=fleet.run.model_copy(update={"budget": budget}), sites=sites)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _locate_task(path: Path, task: str) -> str:
    if not task.endswith(".py"):
        return task
    file = path.absolute().parent / task
    if not file.is_file():
        raise BadInput(f"{path}: run.task: there is no file {file}")
    return str(file)


def _rows(path: Path, table: SitesTable, wanted: int | None) -> list[Row]:
    if wanted is not None:
        _check_count(wanted, "--sites")
    if table.file is None:
        count = table.count if wanted is None else wanted
        if count is None:
            raise BadInput(f'{path}: sites: missing; add [sites] with file = "sites.csv", or with a count')
        _check_count(count, f"{path}: sites.count")
        return _made_up(count)
    if table.count is not None:
        raise BadInput(f"{path}: sites: both file and count are given; keep one")
    rows = read_roster(path.parent / table.file)
    place = str(path.parent / table.file) + ", counting only sites that train" * any(
        row.role != "trains" for row in rows
    )
    _check_count(sum(row.role == "trains" for row in rows), place)
    return rows


def _sample(rows: list[Row], wanted: int, file: Path | None) -> list[Row]:
    if wanted <= len(rows):
        return [rows[place * len(rows) // wanted] for place in range(wanted)]
    if any(row.data for row in rows):
        raise BadInput(f"--sites: {file} has data for only {len(rows)} sites; ask for at most that many")
    return _made_up(wanted)


def _made_up(count: int) -> list[Row]:
    return [Row.model_validate({"name": f"site-{index:0{len(str(count - 1))}}"}) for index in range(count)]


def _check_count(count: int, place: str) -> None:
    if count < FEWEST_SITES:
        raise BadInput(f"{place}: {count} sites are too few; saving on 3 peers takes at least {FEWEST_SITES}")
    if count > MOST_SITES:
        raise BadInput(f"{place}: {count:,} sites are too many; a fleet has at most {MOST_SITES:,}")
