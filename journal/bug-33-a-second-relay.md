# Bug 33: a second relay left tunnels broken

**Found by** the project's own `experiments/overlay/tunnels.py --relays 2 --round-trip 1.2`, with Nebula 1.6.1. It was a known limit.

**How it showed.** Of eight tunnels, one never mended after a relay restarted, and another did not after its peer restarted while a
relay died. With one relay all mended within 57 s. So the setting that a user would choose for safety was the one that cut sites off.

**Cause.** In Nebula: see [the measurements](overlay.md#a-long-round-trip). `provision` accepted up to four relays, and only the manual warned.

**Fix.** A new plan with more than one relay is refused, and the message names `overlay.relays`. Nebula's fault itself is not mended. A later
Nebula may be free of it, but we have tried none, and `provision` cannot see which release the sites run.

The check is in the planner, and not where the fleet file is read. A run under way cannot change its plan, so it would otherwise lose
`provision --replace` and `salvage`. Such a run keeps its relays, and the risk.

**Tests.** `tests/ops/test_relays.py`.

**Cost.** A fleet has no spare relay, and is cut off while its one is down.
