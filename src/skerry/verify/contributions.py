"""Finds the contributions that a manifest names, on the sites' disks or in an audit, and adds them up by cell."""

import multiprocessing
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from skerry.daemon.folder import StateFolder
from skerry.fleet.state_owner import STATE_DIR
from skerry.formats.manifest import Contributor, Manifest, contribution_digest
from skerry.formats.plan import Plan
from skerry.formats.series import copy_series, piece_key
from skerry.storage.sqlite import read_values
from skerry.verify.average import Amount, Average
from skerry.verify.fetched import FetchedFolder

MOST_WORKERS = 16


@dataclass
class CellSum:
    amounts: list[Amount] = field(default_factory=list)
    missing: list[str] = field(default_factory=list)  # contributors whose bytes are nowhere to be found
    altered: list[str] = field(default_factory=list)  # and those whose bytes do not match the manifest's digest
    holders: dict[str, list[str]] = field(default_factory=dict)  # who has a whole copy of each contribution


def contributors_by_cell(plan: Plan, manifest: Manifest) -> list[list[tuple[int, Contributor]]]:
    index_of = {site.name: index for index, site in enumerate(plan.sites)}
    listed = [(index_of[contributor.site], contributor) for contributor in manifest.contributors]
    return [[entry for entry in listed if entry[0] in cell] for cell in plan.cells]


def sum_stored(sites_folder: Path, plan: Plan, manifest: Manifest) -> list[CellSum]:
    cells = [
        _Cell(sites_folder, plan, *pair) for pair in zip(plan.cells, contributors_by_cell(plan, manifest), strict=True)
    ]
    workers = min(len(cells), len(os.sched_getaffinity(0)), MOST_WORKERS)
    with ProcessPoolExecutor(workers, multiprocessing.get_context("fork")) as pool:
        return list(pool.map(_Cell.add, cells))


def sum_audit(fetched: FetchedFolder, plan: Plan, manifest: Manifest, pieces: Sequence[int]) -> list[CellSum]:
    """`pieces` must be among those of `audited_pieces`."""
    average = Average(plan, pieces)
    return [
        CellSum(
            average.cell_sum(
                (contributor.weight, [fetched.piece_path(site, piece).read_bytes() for piece in pieces])
                for site, contributor in cell
            )
        )
        for cell in contributors_by_cell(plan, manifest)
    ]


def audited_pieces(fetched: FetchedFolder, plan: Plan, manifest: Manifest) -> list[int]:
    """The pieces that were fetched of every contribution."""
    sites = [site for cell in contributors_by_cell(plan, manifest) for site, _ in cell]
    return [piece for piece in fetched.audit() if all(fetched.piece_path(site, piece).is_file() for site in sites)]


@dataclass
class _Cell:
    sites_folder: Path
    plan: Plan
    members: Sequence[int]
    contributors: list[tuple[int, Contributor]]
    result: CellSum = field(default_factory=CellSum)

    def add(self) -> CellSum:
        self.result.amounts = Average(self.plan, range(self.plan.merge.pieces)).cell_sum(self._contributions())
        return self.result

    def _contributions(self) -> Iterator[tuple[int, list[bytes]]]:
        for site, contributor in self.contributors:
            copies = dict(self._whole_copies(copy_series(site, bytes.fromhex(contributor.digest))))
            sound = {
                name: copy for name, copy in copies.items() if contribution_digest(copy).hex() == contributor.digest
            }
            self.result.holders[contributor.site] = list(sound)
            if sound:
                yield contributor.weight, next(iter(sound.values()))
            else:
                (self.result.altered if copies else self.result.missing).append(contributor.site)

    def _whole_copies(self, series: str) -> Iterator[tuple[str, list[bytes]]]:
        keys = [piece_key(series, piece) for piece in range(self.plan.merge.pieces)]
        for name in (self.plan.sites[member].name for member in self.members):
            with suppress(OSError):
                if all(copy := read_values(StateFolder(self.sites_folder / name / STATE_DIR).piece_db, keys)):
                    yield name, [piece for piece in copy if piece]
