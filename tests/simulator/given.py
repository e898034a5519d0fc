"""Aligning with a given outcome, so that a story of the seal can choose its candidates and who holds them."""

import asyncio
from contextlib import contextmanager
from unittest import mock

from simulator import aligner
from simulator.stand_ins import stand_in_correction
from skerry.formats.align import Candidate, Outcome, bitmap
from skerry.formats.chunks import index_of, name_of
from skerry.formats.status import Waiting
from tests.simulator.telling import story

ALIGNING_S = 30


@contextmanager
def sealing(sites=12, cell_size=4, passes=lambda site: (1000,), makers=lambda passes: None, finishers=(), **setting):
    """`passes` gives those of each site's candidates, and `makers` the cells that made one: by default all."""

    def align(context, schedule, store, chunks, *_):
        async def run(_):
            await asyncio.sleep(fleet.aligning_s(context.me))
            candidates = []
            for count in passes(context.me):
                correction = stand_in_correction(context.plan, b"", count)
                cells = makers(count) or tuple(range(len(context.plan.cells)))
                if context.topology.cell_of(context.me) in cells:
                    await chunks.put(correction)
                name = name_of(index_of(correction))
                context.emit("handed_over", digest=name.hex(), shapers=5)
                candidates.append(Candidate(name, 0, count, b"\x05", cells, finished_by=bitmap(finishers)))
            return Outcome(tuple(candidates))

        waiting = [Waiting("the given time", ())]
        return mock.Mock(
            run=run, open=mock.AsyncMock(), batons=mock.AsyncMock(), status=lambda: None, waiting=lambda: waiting
        )

    with (
        mock.patch("skerry.merge.merge.Align", align),
        mock.patch.object(aligner, "follow", mock.AsyncMock()),
        story(sites, cell_size=cell_size, passes=16, **setting) as (fleet, trouble),
    ):
        fleet.aligning_s = lambda site: ALIGNING_S
        yield fleet, trouble
