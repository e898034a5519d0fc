# Three stories had passed by their timing

**Found by** the simulator's stories, when other fixes changed the order of its random draws. Each story is unchanged, and is the test.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Six of seven restarted sites never finished | The first to gather the sum shared its last bytes among all, and one piece never left it. Serving one peer at a time applied only to runs that align | It applies to any restarted site that is the only one with the result, and short of bytes | `test_pieces_of_the_sum_that_cannot_be_made_again_are_gathered_from_whoever_has_them` |
| A stuck turn was said to have run out of bytes | A site that left because its fellows had left could not tell why they had | Their answer says that they were stuck, in one more field | `test_members_that_reach_each_other_and_cannot_go_on_seal_the_passes_that_they_have` |
| A very slow site stood still for 45 s and named no wait | It named silent sources only after its own stretched patience | It names them after the planned one | `test_a_lone_site_that_is_silent_for_longer_than_the_grace_costs_the_others_little` |
