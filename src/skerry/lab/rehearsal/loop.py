"""A user's own training program at a rehearsed site, run beside the site's daemon as the user's own unit would."""

import asyncio
import os
import re
from dataclasses import dataclass

from skerry.daemon.daemon import Daemon
from skerry.daemon.workers import in_thread
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.trainer.jobs import run_job
from skerry.trainer.joining import REHEARSED_BUNDLE

ENDED = "loop_ended"  # the event after which the site has nothing left to run
FIRST_RETRY_S, LONGEST_RETRY_SHARE = 1.0, 1 / 8  # of the training time
_PLACEHOLDER = re.compile(r"\{(bundle|index|count|name|data|seed)\}")


@dataclass(frozen=True)
class Loop:
    command: str

    @property
    def script(self) -> str:
        """For the shell. Values reach it only as variables, so that a path stays one word whatever it holds."""
        script = _PLACEHOLDER.sub(lambda found: f'"$SKERRY_{found[1].upper()}"', self.command.strip())
        return script if "SKERRY_" in script else f'{script} "$SKERRY_BUNDLE"'

    async def run_beside(self, daemon: Daemon) -> None:
        """A program that fails is run again, unless it has never got as far as `skerry.join`."""
        retry_s, site, plan = FIRST_RETRY_S, daemon.site, daemon.bundle.plan
        while True:
            status = await self._run(daemon.bundle)
            if not (daemon.folder.joined.exists() or daemon.trainer.dismissed):
                problem = daemon.trainer.status.problem
                raise BadInput(problem or f"--loop ended with status {status} before it had joined the run")
            if not status or site.finished.is_set() or daemon.trainer.dismissed:
                break
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, max(FIRST_RETRY_S, LONGEST_RETRY_SHARE * plan.cutoff_s))
        await site.finished.wait()
        if failure := await in_thread(run_job, "score_loop", daemon.bundle):
            daemon.emit("score_failed", problem=failure.problem)
        daemon.snapshot()  # which logs the score
        daemon.emit(ENDED, status=status)

    async def _run(self, bundle: Bundle) -> int:
        """The program stays in the site's process group, so every fault that strikes the site strikes it too."""
        values = {
            "BUNDLE": bundle.path,
            "INDEX": bundle.index,
            "COUNT": len(bundle.plan.sites),
            "NAME": bundle.name,
            "DATA": bundle.data,
            "SEED": bundle.plan.seed,
        }
        variables = {f"SKERRY_{name}": str(value) for name, value in values.items()}
        variables[REHEARSED_BUNDLE] = str(bundle.path)
        child = await asyncio.create_subprocess_shell(self.script, env={**os.environ, **variables})
        return await child.wait()
