"""What a daemon and its trainer keep in a site's state folder."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.state_owner import CHECKPOINTS_DIR, ROWS_FILE
from skerry.formats.plan import Plan
from skerry.tensors.files import read_state
from skerry.tensors.state import State, state_digest


class StateFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.control_db = path / "books.db"
        self.piece_db = path / "shelf.db"
        self.generations = path / "generations.json"
        self.moves = path / "moves.json"  # the addresses that peers have told of
        self.checkpoints = path / CHECKPOINTS_DIR
        self.corrected = path / "corrected"  # of format 2 only: the last checkpoint plus the site's own correction
        self.initial = path / "initial.safetensors"
        self.average = path / "average.safetensors"  # as the sites train it: before its scales are folded in
        self.views = path / "views"  # of the model, during whole passes
        self.current = path / "current.safetensors"  # the newest model of the passes, likewise
        self.score = path / "score.json"
        self.withheld = path / "withheld.json"  # the final model's sums, where no seal has judged it
        self.rows = path / ROWS_FILE  # which are withheld
        self.targets = path / "targets.json"  # their kind, as the sites voted in a run of 0.12.0 or earlier
        self.left_out = path / "left-out.json"  # exists once passes have left the site out for its rows
        self.recount = path / "recount"  # exists once a trainer has found far fewer rows than it had counted
        self.no_gpu = path / "no-gpu"  # exists once a batch has broken the GPU, as it would at every start
        self.trainer_lock = path / "trainer.lock"
        self.trainer_socket = path / "trainer.sock"
        self.joined = path / "joined"  # exists once a trainer has passed its checks here

    def initial_weights(self, plan: Plan) -> State | None:
        """None if they are not there yet, have gone bad, or cannot be read just now."""
        try:
            state = read_state(self.initial)
            return state if state_digest(plan.layout, state) == plan.initial_digest else None
        except (BadInput, KeyError, OSError):
            return None

    @contextmanager
    def socket_address(self) -> Iterator[str]:
        """A short name for `trainer_socket`. An address has at most 107 bytes, and the folder may lie deeper."""
        folder = os.open(self.path, os.O_PATH)
        try:
            yield f"/proc/self/fd/{folder}/{self.trainer_socket.name}"
        finally:
            os.close(folder)
