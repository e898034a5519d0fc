# An owner whose link crawled was dealt parts again

**Found by** the simulator: `--whole --lasting`, seed 33002309.

**How it showed.** One link of twelve fell to a thirtieth of its rate, and the run ended 19 minutes late. An earlier commit had ended 11 minutes late.

**Cause.** The site's downloads never ended, so it timed none, and it sent nothing that could show its own gauge the fault. It did count as late. But so did the members that waited for its parts, and a cell in which half are slow spares nobody.

**Fix.** An owner that has taken four visits' time to fetch its states, with no outage of its own, says so, and owns nothing in its next visit. That holds even if many are late. The run now ends 20 minutes early.

**Test.** `test_an_owner_whose_link_crawls_does_not_make_the_run_late`.

**Cost.** A sound owner that met a crawling holder sits out one visit as an owner. The first visit after the fault is as slow as before.
