"""The exchanges that a trainer is in the middle of."""

from skerry.daemon.trainer_messages import Turn
from skerry.formats.events import Emit
from skerry.learning.gossip.mixer import BadTurn, Mixer, Turns


class Exchanges:
    def __init__(self, emit: Emit) -> None:
        self._emit = emit
        self._open: dict[int, Turns] = {}

    def take_turn(self, mixer: Mixer, turn: Turn) -> bytes | None:
        try:
            if turn.opening:
                turns = mixer.lead(turn.round) if turn.heard is None else mixer.follow(turn.round, turn.heard)
                self._open[turn.exchange] = turns
                return next(turns)
            if turn.exchange in self._open and turn.heard is not None:
                return self._open[turn.exchange].send(turn.heard)
        except StopIteration:
            pass
        except BadTurn as error:
            self._emit("bad_turn", round=turn.round, problem=str(error))
        self.drop(turn.exchange)
        return None

    def drop(self, exchange: int) -> None:
        if (turns := self._open.pop(exchange, None)) is not None:
            turns.close()

    def drop_all(self) -> None:
        for exchange in list(self._open):
            self.drop(exchange)
