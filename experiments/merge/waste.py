"""Where the merge's bytes go in some of the simulator's seeds: every piece that a site agrees to send, by cause.

python -m experiments.merge.waste --small 20371 21089
"""

from collections import Counter, defaultdict
from unittest import mock

import click

from simulator.scenario import run_once
from simulator.stand_ins import true_size
from skerry.budget.meter import Purpose
from skerry.fleet.cells import KEEPERS
from skerry.merge.keeping.sender import Sender
from skerry.merge.pieces.piece_store import PieceStore

PLANNED_RECEIVERS = {Purpose.STORE: KEEPERS, Purpose.SUM: 1}  # of one piece


def contributions_a_site(seed: int, small: bool) -> tuple[str, dict[str, float]]:
    sent, shelved, receivers, causes = set(), set(), defaultdict(set), Counter()
    take, put = Sender.take, PieceStore.put

    def cause(peer, series, piece, purpose):
        if (peer, series, piece) in shelved:
            return "lost from a disk"
        if (peer, series, piece) in sent:
            return "lost in transfer"
        receivers[series, piece, purpose].add(peer)
        is_extra = len(receivers[series, piece, purpose]) > PLANNED_RECEIVERS.get(purpose, float("inf"))
        return "for a substitute" if is_extra else "planned"

    def counting_take(policy, peer, series, pieces, purpose):
        taken = take(policy, peer, series, pieces, purpose)
        for piece, data in pieces.items() if taken else ():
            causes[f"{purpose.name.lower()}, {cause(peer, series, piece, purpose)}"] += true_size(data)
            sent.add((peer, series, piece))
        return taken

    async def noting_put(piece_store, series, pieces):
        await put(piece_store, series, pieces)
        shelved.update((piece_store._context.me, series, piece) for piece in pieces)

    with mock.patch.object(Sender, "take", counting_take), mock.patch.object(PieceStore, "put", noting_put):
        outcome, _ = run_once(seed, small)
    unit_bytes = outcome.setting.sites * outcome.setting.plan().merge.contribution_bytes
    return outcome.ending, {name: round(amount / unit_bytes, 2) for name, amount in sorted(causes.items())}


@click.command()
@click.argument("seeds", nargs=-1, type=int)
@click.option("--small", is_flag=True)
def main(seeds: tuple[int, ...], small: bool) -> None:
    for seed in seeds:
        click.echo(f"{seed}: {contributions_a_site(seed, small)}")


if __name__ == "__main__":
    main()
