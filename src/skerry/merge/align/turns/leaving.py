"""What a site takes to the seal if its turn has not come to its last roll call."""

from collections.abc import Callable

from skerry.cell.context import Context
from skerry.formats.align_messages import Handover, Result
from skerry.merge.align.turns.batons import Batons
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.waiting import until

PEERS_ASKED = 3


async def furthest_handover(
    context: Context, batons: Batons, port: TrainerPort, given: Handover, after: Callable[[Result], Handover]
) -> Handover:
    """Of the one that the turn was `given`, that `after` its own trainer's result, and those that peers have left with.

    While none has a model, and this site or a running peer has passes that only lack a trainer, it waits.
    """

    def heard() -> list[Handover]:
        return [each for each in (batons.left_with, batons.current.handover) if each.model]

    waits = context.backoff(1, growth=1.5)
    await port.hand_over()
    while True:
        own = [after(result)] if (result := port.result()) else []
        furthest = max([given, *own, *heard()], key=lambda handover: handover.course.passes)
        writing = sorted(filter(context.peers.is_up, batons.writing))
        if furthest.model or not (port.owes_result or writing):
            return furthest
        signals = port.changed, batons.changed
        if not await until(lambda: port.result() or heard(), *signals, timeout_s=waits.delay_s()):
            fellows = [site for site in context.members if site not in (context.me, *writing)]
            for peers in writing, fellows:
                for peer in context.random.sample(peers, min(PEERS_ASKED, len(peers))):
                    context.tasks.spawn(batons.look(peer))
