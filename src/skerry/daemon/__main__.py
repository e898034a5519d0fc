"""`python -m skerry.daemon BUNDLE`: the daemon that `skerry.join` starts. Its last output line says why it failed."""

import sys

from skerry.daemon.daemon import Daemon, run_daemon
from skerry.errors import BadInput, RunFailed, exit_status
from skerry.fleet.bundle import Bundle

ARRIVAL_S = 60.0


async def host_first_trainer(daemon: Daemon) -> None:
    """Stay for the program that started us. A site whose first trainer fails its checks has nothing to stay on for."""
    trainer = daemon.trainer
    await daemon.parent.is_here.wait()
    await trainer.wait_for(lambda: trainer.visits > 0, ARRIVAL_S)
    await trainer.wait_for(lambda: not trainer.attached, None)
    if not daemon.folder.joined.exists():
        raise RunFailed("no trainer has passed its checks here")


if __name__ == "__main__":
    try:
        sys.exit(run_daemon(Bundle.open(sys.argv[1]), host_first_trainer))
    except (BadInput, RunFailed, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(exit_status(error))
