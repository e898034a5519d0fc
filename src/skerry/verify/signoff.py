"""The answers that an engineer signs: whether to deploy a model, and whose rows have shaped it."""

from difflib import get_close_matches
from typing import Literal

from msgspec import Struct

from skerry.fleet.units import list_names
from skerry.formats.lineage import shapers_in
from skerry.formats.manifest import Manifest, ancestry
from skerry.verify.verdict import Check, Verdict

SUSPECT = "Suspect: "
RIVALS = {
    "judged": "the aligned model",
    "ranking": "the seal's other models",
    "constant": "a constant prediction",
    "parent": "the model that it started from",
    "classes": "the classes that it should know",
    "months": "the rows of earlier months",
    "heard": "the sites that it should serve",
    "constraints": "its constraints",
    "weights": "a model of sound weights",
    "readings": "a model for all sites' readings",
}


class Signoff(Struct, frozen=True):
    deploy: bool
    reasons: list[str]
    cautions: list[str]  # none of them changes the answer

    @property
    def words(self) -> str:
        return "Deploy" if self.deploy else "Do not deploy"


class Shaped(Struct, frozen=True):
    site: str
    answer: Literal["yes", "no", "could not check"]
    runs: list[str]  # in which it did, the oldest first
    detail: str


def signoff(verdict: Verdict) -> Signoff:
    """Deploy just those final models that pass `verify`."""
    manifest = verdict.manifest
    checks = [*(check for promise in verdict.promises for check in promise.checks), *verdict.use]
    against = [_sentence(each) for each in checks if each.status == "failed"]
    if against or not manifest or manifest.stage != "final":
        return Signoff(False, against or ["This is not a run's final model."], [])
    kept = [str(each.number) for each in verdict.promises if each.status == "passed"]
    reasons = [_sentence(each) for each in verdict.use if each.status == "passed"]
    reasons = reasons or ["Nothing speaks against it, but no score shows that it is of use."]
    reasons += ["It is the parent again, so deploying it changes nothing."] * manifest.keeps_parent
    reasons += ["No promise is broken" + f". These were checked in full: {', '.join(kept)}" * bool(kept) + "."]
    cautions = [f"Not checked. {_sentence(each)}" for each in verdict.use if each.status == "not checked"]
    if (card := verdict.scorecard) and (missed := [card.label(x.name) for x in card.classes if x.final == 0]):
        cautions += [f"It found no row of class {list_names(missed)}."]
    cautions += [f"Aligning was cut short: {manifest.cut_short}."] if manifest.cut_short else []
    cautions += [each for each in verdict.notes if each.startswith(SUSPECT)]
    cautions += [f"Worse: {each}." for each in verdict.worse]
    return Signoff(True, reasons, cautions + [f"Not judged: {each}." for each in verdict.unjudged])


def has_shaped(manifest: Manifest, site: str) -> Shaped:
    """Whether the site's rows have gone into this model, in its own run or in that of any ancestor."""
    chain = [*shapers_in(ancestry(manifest))]
    if runs := [model.run for model, sites in chain if site in sites]:
        return Shaped(site, "yes", runs, f"{site} shaped it in {list_names(runs, None)}")
    doubts = [f"{model.run}: {model.gap}" for model, _ in chain if model.gap]
    doubts += [f"{x.run}: it was excluded, but may have gossiped before that" for x, _ in chain if site in x.excluded]
    detail = f"{site} is not among the sites that shaped {list_names([model.run for model, _ in chain], None)}"
    if similar := get_close_matches(site, {name for _, sites in chain for name in sites}, 1, 0.8):
        detail += f" ({similar[0]} is)"
    return Shaped(site, "could not check" if doubts else "no", [], "; but in ".join([detail, *doubts]))


def _sentence(check: Check) -> str:
    what = f"Promise {check.promise}, {check.name}" if check.promise else f"Beside {RIVALS[check.name]}"
    return f"{what}: {check.detail.rstrip('.')}."
