"""The page: the sentences of `status`, each with its age, beside the cells, the regions and two charts."""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import get_args

import jinja2

from skerry.fleet.units import format_bytes, format_duration, format_time
from skerry.formats.plan import is_unmetered
from skerry.formats.status import Phase
from skerry.ops.overview import needs
from skerry.ops.progress import RECALLS, RISING, SCORE, describe_rows
from skerry.ops.status_rows import fleet_rows, site_rows, words
from skerry.ops.watch.chart import chart_of
from skerry.ops.watch.pacing import Account
from skerry.ops.watch.watcher import Sight
from skerry.verify.wording import Row

MOST_ROWS, MOST_NAMED_SITES = 8, 48
STATES = (*get_args(Phase), "no_answer", "not_heard_yet", "no_longer_asked")
_SECTIONS = {SCORE: "score", "Waiting": "waits", "Suspect": "suspects"} | dict.fromkeys(
    ("Excluded", "Problem", "Files", "No answer"), "problems"
)
_DRAWN = "Run", "Phases", "Clock", "Budget", "Watching", RECALLS
_TEMPLATES = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."), autoescape=True, undefined=jinja2.StrictUndefined
)
_TEMPLATES.filters |= {"bytes": format_bytes, "duration": format_duration, "words": words}


@dataclass(frozen=True)
class Group:
    """Some sites: a cell, a region or the fleet."""

    name: str
    sites: Sequence[int]
    states: dict[str, int]
    spent_bytes: int  # by those that have answered
    budget_bytes: int
    age: str


def render(sight: Sight, now_s: float, chosen: str | None = None, nonce: str = "") -> str:
    page = Page(sight, now_s)
    return _TEMPLATES.get_template("page.html").render(page=page, plan=page.plan, chosen=chosen, nonce=nonce)


class Page:
    def __init__(self, sight: Sight, now_s: float) -> None:
        self._sight, self.now_s, self.plan, self.fleet = sight, now_s, sight.pace.plan, sight.overview
        plan, fleet = self.plan, self.fleet
        self.states = [_state(account, site in sight.due_s) for site, account in enumerate(sight.accounts)]
        for index, phase in enumerate(fleet.associates.values(), len(plan.sites)):
            self.states[index] = phase if phase == "finished" else self.states[index]
        self.ages = [self._age([account]) for account in sight.accounts]
        self.flagged = {*fleet.problems, *fleet.excluded, *(each.site for each in fleet.suspects)}
        self.shows_names = len(plan.sites) <= MOST_NAMED_SITES
        self.has_ended = sight.pace.ended_s is not None
        self.turn = fleet.align.cells if fleet.align and "aligning" in fleet.phases and not self.has_ended else ()

        regions, associates = defaultdict(list), range(len(plan.sites), len(plan.everyone))
        for index, site in enumerate(plan.sites):
            regions[site.region].append(index)
        self.whole = self._group("", range(len(plan.sites)))
        self.cells = [self._group(f"Cell {index}", cell) for index, cell in enumerate(plan.cells)]
        self.cells += [self._group("Outside the cells", associates)] if associates else []
        self.regions = [self._group(name or "(none)", regions[name]) for name in sorted(regions) if any(regions)]
        self.regions.sort(key=lambda each: -each.states.get("no_answer", 0) / len(each.sites))

        sites = [snapshot.site for snapshot in fleet.sites.values()]
        self.spenders = sorted(sites, key=lambda site: -site.bytes_spent / site.budget_bytes)[:4]
        self.purposes = sum((Counter(site.bytes_by_purpose) for site in sites), Counter[str]()).most_common()
        dearest = max(range(len(plan.sites)), key=lambda site: sight.accounts[site].spent_bytes)
        self.cost = sight.accounts[dearest].spent_bytes, sight.pace.limit_bytes(dearest, sight.accounts[dearest])
        self.spent_sites = sum(
            site not in sight.due_s and state != "finished" for site, state in enumerate(self.states)
        )

        self.align_age = self._newest(site.site for site in sites if site.align == fleet.align)
        average_loss = fleet.align.loss_before if fleet.align else None
        self.withheld = chart_of((point[1:] for point in sight.losses), average_loss)
        self.score = chart_of(point[1:] for point in sight.scores)
        self.score_age = self.age_of(fleet.so_far.sites if fleet.so_far else ())
        self.recalls = [*self._recalls()]
        self.training = chart_of((each.elapsed_s, each.median_loss) for each in fleet.trend)
        self.rows: dict[str, list[tuple[str, str, str]]] = defaultdict(list)
        for label, text, age in self._aged_rows():
            self.rows[_SECTIONS.get(label, "merge")].append((label, text, age))

    @property
    def notice(self) -> str | None:
        plan, states = self.plan, self.whole.states
        if self.now_s < 0:
            return f"The run has not begun. It starts at {format_time(plan.start_unix_s)}. No site is asked until then."
        if holders := sum(bool(each.site.model_digest) for each in self.fleet.sites.values()):
            return (
                f"The run has ended: {holders:,} of {len(plan.sites):,} sites have been seen with the final model. "
                "Download it with `skerry fetch`."
            )
        if self.has_ended:
            return f"The run has ended without a model at {states['finished']:,} of {len(plan.sites):,} sites."
        if set(states) - {"not_heard_yet"} == {"no_answer"}:
            if self.now_s <= plan.cutoff_s:
                return "No site answers. Start the nodes, or check the network with `skerry doctor`."
            return (
                f"No site answers. The run may have ended: sites leave {format_duration(plan.merge.linger_s)} "
                "after they finish. Start their nodes again to fetch the model."
            )
        if self._sight.pace.paused_s is not None:
            return f"The run was paused when a site last answered, {self._newest(self.fleet.sites)}."
        if self.now_s > plan.duration_s:
            return "The deadline has passed, and no site has been seen with the final model."
        return None

    def next_look(self, sites: Iterable[int]) -> str:
        if not (times := [self._sight.due_s[site] for site in sites if site in self._sight.due_s]):
            return "none"
        return f"in {format_duration(round(left_s))}" if (left_s := min(times) - self.now_s) >= 1 else "now"

    def age_of(self, names: Iterable[str]) -> str:
        return self._age(self._sight.by_name[name] for name in names)

    def rows_of(self, name: str) -> Iterator[Row]:
        if not (account := self._sight.by_name.get(name)):
            yield "Unknown", "this run has no such site"
            return
        site = list(self._sight.by_name).index(name)
        cell = next(cell.name for cell in self.cells if site in cell.sites)
        yield "Place", ", ".join(filter(None, (cell, self.plan.site(site).region)))
        yield "Age", self.ages[site]
        yield "Next look", self.next_look([site])
        if account.failure:
            yield "No answer", account.failure
        if account.snapshot:
            yield from (
                row for row in site_rows(self.plan, account.snapshot) if row[0] not in ("Site", "Node", "Suspect")
            )
        yield from (("Suspect", each.reason) for each in self.fleet.suspects if each.site == name)

    def _aged_rows(self) -> Iterator[tuple[str, str, str]]:
        """The newest waits come first, since an old one may be over."""
        accounts, fleet = self._sight.by_name, self.fleet
        waits = needs(snapshot for name, snapshot in fleet.sites.items() if name not in fleet.unreachable)
        waits.sort(key=lambda need: -max(accounts[name].heard_s or 0 for name in need.waiting_at))
        wait_ages = (self.age_of(need.waiting_at) for need in waits)
        ages = {
            "Aligning": self.align_age,
            "Turn": self.align_age,
            SCORE: self.score_age,
            "Order": self.whole.age,
            "Files": self.whole.age,
            "Excluded": self.age_of(fleet.excluded),
            "Problem": self.age_of(fleet.problems or fleet.sites),
            "Suspect": self.age_of(each.site for each in fleet.suspects),
            "No answer": self._span(accounts[name].asked_s for name in fleet.unreachable),
        }
        newest = self._newest(fleet.sites)  # the others tell of the result, which does not change
        for label, text in fleet_rows(self.plan, dataclasses.replace(fleet, waiting=waits), MOST_ROWS):
            if label not in _DRAWN and (self.turn or label != "Turn"):
                age = self.score_age if text.startswith(RISING) else ages.get(label, newest)
                yield label, text, next(wait_ages) if label == "Waiting" else age
        if older := waits[MOST_ROWS:]:
            yield "Waiting", f"and {len(older):,} more", self.age_of(name for x in older for name in x.waiting_at)

    def _recalls(self) -> Iterator[tuple[str, float, str, str]]:
        """A class may go by older models than the score does."""
        known, ages = self.fleet.so_far, dict[int, str]()
        for each in known.recalls if known else ():
            if each.since not in ages:
                sites = (x.snapshot.site for x in self._sight.accounts if x.snapshot)
                ages[each.since] = self.age_of(x.site for x in sites if x.current and x.current.passes >= each.since)
            assert known
            yield each.name, each.recall, describe_rows(each, known), ages[each.since]

    def _group(self, name: str, sites: Sequence[int]) -> Group:
        accounts, counts = [self._sight.accounts[site] for site in sites], Counter(self.states[site] for site in sites)
        heard = [a.snapshot.site for a in accounts if a.snapshot and not is_unmetered(a.snapshot.site.budget_bytes)]
        states = {state: counts[state] for state in STATES if counts[state]}
        spent_bytes, budget_bytes = sum(each.bytes_spent for each in heard), sum(each.budget_bytes for each in heard)
        return Group(name, sites, states, spent_bytes, budget_bytes, self._age(accounts))

    def _newest(self, names: Iterable[str]) -> str:
        return self._span([max((self._sight.by_name[name].heard_s or 0 for name in names), default=None)])

    def _age(self, accounts: Iterable[Account]) -> str:
        return self._span(account.heard_s for account in accounts)

    def _span(self, times_s: Iterable[float | None]) -> str:
        if not (ages_s := [max(0, round(self.now_s - time_s)) for time_s in times_s if time_s is not None]):
            return "never heard"
        return " to ".join(dict.fromkeys(map(format_duration, (min(ages_s), max(ages_s))))) + " ago"


def _state(account: Account, is_due: bool) -> str:
    if not account.has_finished and (account.failure or not is_due):
        return "no_answer" if account.failure else "no_longer_asked"
    return account.snapshot.site.phase if account.snapshot else "not_heard_yet"
