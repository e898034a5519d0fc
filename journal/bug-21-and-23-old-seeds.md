# Bugs 21 and 23: two seeds that no longer show

**Found by** the simulator. Each was replayed on its own commit.

| Bug | Seed | What happened | Why it is gone | Story |
| --- | --- | --- | --- | --- |
| 21 | 8015196 at `a14f8c5` | Seven sites of nine died or lost their pieces. The two last holders both began to collect, and a collector sent no copies | [Collecting has gone](average-window.md#collecting-has-gone), and a last holder has the bytes to send | `test_two_last_holders_in_one_cell_send_each_other_their_copies` |
| 23 | 22005933 at `f298d47` | One call to the third keeper failed, and the keeper was back before its site chose again. The choice looked unchanged, so nobody asked again, though the keeper soon held the copy | The call is now retried whatever the choice does. That change alone, made at `f298d47`, lets the seed finish | `test_a_keeper_that_says_no_and_is_forgiven_in_the_same_instant_is_asked_again` |

Both stories pass at 3b4e7ea, so nothing was changed.
