# Retiring a site gave its neighbours' overlay addresses to others

**Found by** an independent test of the operator's tools, at 3b4e7ea, with Nebula 1.6.1. The first of six rows was deleted for February, while
another site was off. That site came back with January's certificate, for an address that was now a healthy site's. It was never told January's
result, the healthy site kept losing its quorum, and no site had February's model 170 s after the deadline of a 200 s run.

**Cause.** A site's address was the number of its row, and a certificate was blocked only if its key had been replaced.

**Fix.** `authority/overlay/places.json` keeps each site's place by name. A new site gets one for which no certificate was ever made. An authority
of an earlier release keeps the addresses of its present or latest run, and a certificate for an address that another site now holds is blocked.

An independent test of that fix restored an authority from before two sites had joined, and they swapped addresses. `provision` now also reads
the observer's bundle. If both are lost, nothing here knows them.

**Tests.** `tests/ops/test_overlay_places.py`. **Cost.** Addresses are never used again, so a /19 is used up after 8,000 sites have ever joined.
