# A retired key locked out its successor or restarted for ever, and an alert fired late

**Found by** independent tests of keys and of the operator's tools, at d739112.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A forgotten job with the observer's old key kept the new one from hearing any site | A failed proof pauses an address and a claim, and both keys made the same claim | The claim holds the key's generation, modulo 32 | `test_a_retired_keys_pause_does_not_shut_out_the_key_that_replaced_it` |
| A loop with a retired key exited with 1, so its unit kept starting it | The daemon did not tell its trainer its status | It does, and a refusal that is left uncaught exits with 2 | `tests/trainer/test_retired_loop.py` |
| `SkerrySiteDown` fired a week after a site had finished | The rule looked back seven days | A recording rule renews its own value | `test_a_site_that_left_ten_days_ago_is_down_only_if_it_had_not_finished` |

**Not chosen.** Status 2 for every refusal by `join`: some pass, as where data is mounted late, and the site would then stay down.
A longer window for the alert: Prometheus keeps 15 days by default.

**What remains.** On a path that strips a SYN's payload, the kernel can pause only a whole address.
