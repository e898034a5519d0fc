"""What is known of a site that is not in the average, and whose knowledge has got there by other ways."""

from msgspec import Struct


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

    def __add__(self, other: "Traces") -> "Traces":
        sites = self.sites | {site: self.sites.get(site, each) | each for site, each in other.sites.items()}
        ages = self.ages | {age: self.ages.get(age, 0) + weight for age, weight in other.ages.items()}
        return Traces(sites, ages)

    @property
    def age(self) -> float:
        """Of the fleet's model. It is the median, since a few sites may have stopped early, or gone on alone."""
        left = sum(self.ages.values()) / 2
        for age, weight in sorted(self.ages.items()):
            if (left := left - weight) <= 0:
                return age
        return 1.0

    def weights(self, *, inherited: bool = True) -> dict[int, int]:
        """With which the sites have shaped the average."""
        return {
            site: max(round(each.met.weight(self.age)) if each.met else 0, each.inherited * inherited)
            for site, each in sorted(self.sites.items())
        }
