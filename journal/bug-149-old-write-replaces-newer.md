# Bug 149: after a full disk, an old write replaced newer ones

**Who found it.** A tester of 0.14.0, on real nodes. A review of that release found the lost write of a mend.

**How it showed.** An owner's disk was full for 1.5 s, several times. Of 44 steps that were made, the shipped model had 27, and nothing said so. It is a race, which under one spell in ten hits.

**Cause.** After a failed write, `PieceStore` looked for room by repeating that write, after a sleep. The caller's own retry could succeed first, and newer states could follow. The repeat then put the old state on top of them, and the owner stepped on from it.

**Every retry of a write.**

| Where | What it repeats | Verdict |
| --- | --- | --- |
| `PieceStore._wait_for_room` | The entries of the first failed write | This bug. It also brought dropped pieces back |
| `PieceStore.put` | Its own entries | Wrong beside a later put of the same piece, as with bars, refusals and the batons of sketched passes. The loop that slept longest won |
| `Duty._make_step` | Nothing, but it stores a step long after it has read the state | A later visit's state that had come meanwhile was replaced |
| `TaskNews`, `FinishOrder` | Nothing | A failed write was never made again. After a restart in an outage, the site had forgotten a mend, or the return of an excused site |
| The meter, prepaid bytes, the order log | A value that is read anew for each try | Sound |
| The average, the final model, the parent | A value that never changes | Sound |
| Checkpoints, saved views | One writer at a time | Sound |
| `linger`, and the silence that `decide` remembers | Nothing | A lost write only lengthens a wait after a restart. Left as it is |

**Fix.** The look for room writes as many zeros under a key of its own, and drops them. A put hands its values to earlier puts of the same pieces that are still waiting, so every try writes the newest. `States.put` ignores a state that is of an earlier visit and has no more steps than the last. The two lost writes are tried until they succeed.

Looking again at the failure after the sleep would have closed the race that was seen, but not that of a cancelled put whose piece is then dropped. A lock around each put would have let one large write that does not fit hold up small ones that do.

**Cost.** One more write and a drop, after some spells of a full disk. No format changes.

**Tests.** `tests/merge/test_order_of_writes.py` fixes on virtual time who wakes first, and has a seeded property: each piece on the disk only ever gets newer. See also `test_a_step_that_a_later_visit_has_overtaken_replaces_nothing` and `tests/simulator/test_news_on_a_full_disk.py`.
