"""Which of a site's files of kept rows a run reads, and which it writes. `learning.kept` says what they hold."""

from contextlib import suppress
from pathlib import Path

from skerry.fleet.bundle import Bundle
from skerry.fleet.state_owner import KEPT_DIR
from skerry.formats.lineage import runs_whose_rows_hold
from skerry.learning.kept import Keeping, newest_first
from skerry.tasks.lineage.parent import NO_MANIFEST


def kept_path(bundle: Bundle) -> Path:
    return bundle.path / KEPT_DIR / f"{bundle.plan.name}.pt"


def has_foreign_parent(bundle: Bundle) -> bool:
    return any(each.gap == NO_MANIFEST for each in bundle.plan.layout.inheritance.ancestors[-1:])


def keeping_of(bundle: Bundle, *, writes: bool = False) -> Keeping:
    """A run takes the rows of the parent's run. A site that missed it takes the last that the parent's record allows.

    Without any such record, as after a parent that was trained elsewhere, it takes the last that it kept.
    """
    plan, path, files = bundle.plan, kept_path(bundle), _files_of_other_runs(bundle)
    chain = plan.layout.inheritance.ancestors
    if chain and not has_foreign_parent(bundle):
        earlier = [each for run in runs_whose_rows_hold(chain) for each in files if each.stem == run]
    else:
        earlier = sorted(files, key=lambda each: each.stem != plan.parent)
    return Keeping(
        path if writes else None,
        earlier,
        form.names if (form := plan.layout.form) else None,
        plan.training.is_skipped,
        excluded_in={each.run for each in chain if bundle.name in each.excluded},
        outdated=None if earlier else next(iter(files), None),
    )


def _files_of_other_runs(bundle: Bundle) -> list[Path]:
    path, files = kept_path(bundle), list[Path]()
    if parent := bundle.settings.parent:
        # In a rehearsal the parent lies in some site's bundle of the last run, beside this site's.
        beside = Path(parent.path).parent.parent / bundle.name / KEPT_DIR
        with suppress(OSError):
            files += newest_first(path.parent)
            files += newest_first(beside) if not files or files == [path] else []
    return [each for each in files if each != path and each.stem != bundle.settings.salvages]
