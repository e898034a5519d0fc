# Bug 18: slow processors left a fleet without a model

**Found by** runs of 240 to 1,000 real sites on crowded machines, at edf8ae2.

**How it showed.** With no faults, the fleet made no pass and spent its bytes on handshakes.

**Cause.** A late answer made a peer look dead. Its substitutes needed handshakes, which made more answers late. The simulator could not show it, since its callbacks took no time.

**Fix.** Waits stretch with the delays that a site measures. Few substitutes are dialled at once, and dials in vain have an allowance. Stretching alone was tried first, and 500 sites still collapsed.
[Overload that fed itself](overload.md) has the options, and runs of up to 600 sites that finished. None of 1,000 is recorded there.

**Cost.** An overloaded fleet is late, and takes longer to find a dead site. A healthy one finds it as soon as before.

**Test.** `test_slow_processors_cost_time_and_nothing_else`.
