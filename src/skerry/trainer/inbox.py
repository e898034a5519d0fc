"""What a daemon says to its trainer: the run's clock, gossip turns, aligning's totals, and that the merge is over."""

import math
import time
from collections.abc import Callable

from skerry.daemon import trainer_messages as messages
from skerry.merge.align.dialogue import Offer, Order
from skerry.trainer.daemon_link import DaemonLink
from skerry.trainer.exchanges import Exchanges
from skerry.trainer.pace import Pace
from skerry.trainer.reporter import Reporter


class Inbox:
    """Messages are read only inside `listen`, on the user's thread."""

    def __init__(
        self,
        link: DaemonLink,
        reporter: Reporter,
        pace: Pace,
        exchanges: Exchanges,
        take_turn: Callable[[messages.Turn], bytes | None],
    ) -> None:
        self.finished = False  # the site holds the final model
        self.on_pause: Callable[[], None] = lambda: None
        self._link, self._reporter, self._pace = link, reporter, pace
        self._exchanges, self._take_turn = exchanges, take_turn
        self._start_monotonic_s, self._is_paused = math.inf, False
        self._held_turns: list[messages.Turn | messages.Drop] = []  # until the weights may change
        self._answer: Order | None = None  # to the last offer

    def elapsed_s(self) -> float:
        """Minus infinity until the daemon has the run's clock from its cell, and infinity once it has the result."""
        return math.inf if self.finished else time.monotonic() - self._start_monotonic_s

    def offer(self, offer: Offer) -> Order | None:
        """Tell the daemon where the trainer stands in aligning, and wait for its order. None once there are no more."""
        self._link.send(offer)
        offer.addends = offer.handover = None  # it may be hours until the next
        while self._answer is None and not self.finished:
            self.listen(math.inf)
        answer, self._answer = self._answer, None
        return answer

    def listen(self, timeout_s: float, *, hold_turns: bool = False) -> None:
        """Wait that long at most for the daemon to say something, and deal with all that it has said.

        With `hold_turns` the loop is in the middle of a step, which a stop waits for too. Otherwise it
        waits here while the run is paused.
        """
        self._listen(timeout_s, hold_turns)
        if self._is_paused and not hold_turns:
            self.on_pause()
        while self._is_paused and not (hold_turns or self.finished) and self._answer is None:
            self._listen(math.inf, hold_turns)

    def _listen(self, timeout_s: float, hold_turns: bool) -> None:
        self._reporter.report_if_due()
        message = self._next_message(min(timeout_s, self._reporter.every_s), hold_turns)
        while message is not None:
            match message:
                case messages.Clock(start_monotonic_s, cutoff_s, is_paused):
                    self._start_monotonic_s, self._pace.end_s, self._is_paused = start_monotonic_s, cutoff_s, is_paused
                case messages.Turn() | messages.Drop() if hold_turns:
                    self._held_turns.append(message)
                case messages.Turn():
                    self._link.send(messages.Said(message.exchange, self._take_turn(message)))
                case messages.Drop(exchange):
                    self._exchanges.drop(exchange)
                case _ if isinstance(message, Order):
                    self._answer = message
                case messages.Finished():
                    self.finished = True
                    return
            message = self._next_message(0, hold_turns)

    def _next_message(self, timeout_s: float, hold_turns: bool) -> messages.FromDaemon | None:
        if self._held_turns and not hold_turns:
            return self._held_turns.pop(0)
        return self._link.receive(timeout_s, may_stop=not hold_turns)
