"""What is known of a site that is not in the average, and whose knowledge has got there by other ways."""

from msgspec import Struct

from skerry.formats.class_shares import SiteClasses, own_shares
from skerry.formats.tally import Tally


class Meeting(Struct, frozen=True, array_like=True):
    """A site's last exchange of gossip with a peer."""

    rows: int  # the peer's
    age: float  # the share of the planned training that had gone into the model by then
    classes: bytes = b""  # the peer's: see `formats.class_shares`

    def weight(self, final_age: float = 1.0) -> float:
        """A peer that is last met early has given little, and later steps wear that away."""
        return self.rows * (self.age / final_age) ** 2 if self.age < final_age else self.rows


class Trace(Struct, frozen=True, array_like=True, omit_defaults=True):
    inherited: int = 0  # its weight in the model that the run started from, scaled to this run's
    met: Meeting | None = None
    name: str = ""  # only of a site that a salvage goes without

    def __or__(self, other: "Trace") -> "Trace":
        """The most that either of two sites knows."""
        met = max(filter(None, (self.met, other.met)), key=lambda each: (each.weight(), each.rows), default=None)
        return Trace(max(self.inherited, other.inherited), met, self.name or other.name)


class Traces(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One site's knowledge, or that of many."""

    sites: dict[int, Trace] = {}  # those that a salvage goes without come after the plan's
    ages: dict[float, int] = {}  # how much of the average's weight has models of each age
    retired: int = 0  # what the sites that have left the roster have `inherited`, together

    def __add__(self, other: "Traces") -> "Traces":
        sites = self.sites | {site: self.sites.get(site, each) | each for site, each in other.sites.items()}
        ages = self.ages | {age: self.ages.get(age, 0) + weight for age, weight in other.ages.items()}
        return Traces(sites, ages, max(self.retired, other.retired))

    @property
    def age(self) -> float:
        """Of the fleet's model. It is the median, since a few sites may have stopped early, or gone on alone."""
        left = sum(self.ages.values()) / 2
        for age, weight in sorted(self.ages.items()):
            if (left := left - weight) <= 0:
                return age
        return 1.0

    def weights(self, present: SiteClasses, judged: Tally | None, *, inherited: bool = True) -> dict[int, int]:
        """With which the sites have shaped the average.

        The others' steps leave alone a class that they lack, so a site's rows of such a class are never worn away.
        """
        age, own = self.age, self._own_shares(present, judged)
        return {
            site: max(
                round(max(each.met.weight(age), own[site] * each.met.rows)) if each.met else 0,
                each.inherited * inherited,
            )
            for site, each in sorted(self.sites.items())
        }

    def classes(self, present: SiteClasses, judged: Tally | None) -> SiteClasses:
        """Of these sites and the `present` ones. One with a class of its own has all of its rows."""
        weights, own = self.weights(present, judged), self._own_shares(present, judged)
        return {site: (rows if own[site] else weights[site], each) for site, (rows, each) in self._met.items()} | dict(
            present
        )

    @property
    def _met(self) -> SiteClasses:
        return {site: (each.met.rows, each.met.classes) for site, each in self.sites.items() if each.met}

    def _own_shares(self, present: SiteClasses, judged: Tally | None) -> dict[int, float]:
        return own_shares({**self._met, **present}, self._met.keys(), judged)
