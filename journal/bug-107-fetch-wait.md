# `fetch --wait` ended without the final model

**Found by** independent tests of the operator's tools and of the record of requests, at d739112.

**How it showed.** Past the deadline, an outage of 12 s on the observer's link ended `fetch --wait`: with 1, or with 0 and only the average, which `verify` passed.

**Cause.** One round of silence was taken for "all sites have left". What followed accepted sites that had only the average, and never went back to waiting.

**Fix (eefb2c90).** `--wait` asks again until a summary shows the final model, or a site that knows the result shows that there is none. Silence ends it only past the deadline,
after `linger` since a site last answered and two minutes more. A download that is cut off is tried again, up to four times from one place. `verify` fails a folder that has only the average.

**Not chosen:** never giving up. An observer that comes after all sites have left would hang, and so would the script around it.

**Tests.** `tests/ops/test_fetch_wait.py`, and `test_steering.py` for `verify`.

**Cost.** With every site gone, `fetch --wait` fails after two minutes or more, and no longer at once.

## One answer ended `status`

**Found by** a review of the code. An answer that could not be unpacked raised past the code that collects all sites' answers, and four places unpacked without a bound.
Such a site now counts as silent, with the reason, and nothing unpacks to over 64 MiB (01f4ddef). Test: `tests/ops/test_unreadable_answers.py`.

## It gave up while two sites of four were away

**Found by** a test of the release, once: with one finished site killed and one frozen, `fetch --wait` got no piece and exited with 1. By reading, the other two had no quorum to record the bytes, and four tries took only six patiences.
While any site is silent, it now goes on at doubling pauses, until a pause would outlast `linger`, and names those sites. Test: `test_a_download_waits_for_the_sites_that_the_others_need_in_order_to_serve_it`.
