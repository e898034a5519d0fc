# Bug 22: one death stopped a cell that was short of bytes

**Found by** reading the design, and kept as a story at 3b4e7ea.

**How it showed.** Eight sites each had bytes for the sum, the spread and up to three contributions more. One died as its contribution was
decided, and the other seven waited for it for ever. A salvage lost its work. C is one contribution, and T the finished sum.

**Cause.** When most of a cell is short, its share of the sum comes before its copies. Each contribution was then proposed with whatever its
keepers had, which could be nothing.

**Fix.** Such a site first deals its pieces out (`merge/keeping/dealing.py`). Each goes to the member that will add it, and those that the
site would add go to the member that would take over. It proposes only once every piece is on the disk of a member that answers, and excludes
itself if it cannot pay for that. The record names one keeper, which tells others to look for its pieces all over the cell.

| Bytes left at the cutoff, 8 sites | No death, before and after | The contributor dies: before | After |
| --- | --- | --- | --- |
| T + 1.5 C | Finishes | Waits for ever | Every piece exists, and the cell runs out of bytes |
| T + 2 C, 2.5 C or 3.5 C | Finishes | Waits for ever | Finishes, with it in the average |
| T + 4.5 C, which pays for keepers | Finishes | Finishes | Finishes |

Our first version turned to the next member when one had no piece after a few seconds. All pull at once, so most pieces went out twice, and cells
with T + 2 C ran dry without any fault. A member now gets as long as any transfer.

**Tests.** `tests/simulator/test_dealing.py`.

**Cost.** One new message, `Hold`. A short site also sends the slice that it adds itself, which is C over the size of its cell. At T + 1.5 C that is enough for
another member's death to run the cell dry, where it finished before. Cells that can pay for keepers send nothing more.

## If every holder is gone

Then no fix is possible. The bytes exist nowhere, so the average that lists the contribution cannot be made. Going on without it is not safe either.
If it was saved, promise 2 forbids that. If it was only decided, a holder that looks dead may be cut off with sites that have finished the average, and
promise 1 forbids a second one. Only the operator can know that machines are gone for good, so every site waits, and `status` names the contribution and its
holders: `test_with_all_four_holders_gone_for_good_nobody_finishes`. `salvage` then keeps every sound checkpoint.
