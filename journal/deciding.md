# Closing the list of contributors

**Decision:** each site has a write-once slot, decided by single-decree Paxos among all members of its cell, as in Gray and
Lamport's Paxos Commit. A keeper acknowledges only what has been decided (`merge/average/decide.py`, `cell/`).

## The problem

Every site must add the same contributions, a saved one must never be dropped, and there is no leader to say when the
list is complete. Some sites will be dead by then.

## Options

These were ruled out by arithmetic, and not built. A group of n with each member down at a chance p lacks its majority
at the binomial chance q, so g separate groups all have one at (1 - q)^g. The fleet has 600 sites.

| Who decides a slot | Groups | Runs that need not wait, with 5% down | With 10% down |
| --- | --- | --- | --- |
| Any 3 peers' word makes it saved | | Closing the list takes 598 replies, so hardly any | |
| Three acceptors, in closed groups | 200 | 23% | 0.3% |
| Five acceptors of each site's own, taken as independent | 600 | 50% | 0.6% |
| Five acceptors, in closed groups | 120 | 87% | 36% |
| Seven acceptors of each site's own, likewise | 600 | 89% | 19% |
| **The whole cell of 33** | 18 | 100.0% | 100.0% |
| The whole fleet | 1 | 100.0%, but with 599 connections a site, against 50 | 100.0% |

[Cells](cells.md) compares their sizes, and [catching up](catching-up.md) deals with acceptors that forget.

## Acknowledging after the decision

If a keeper acknowledged as soon as it had the bytes, its cell could exclude a site that already counts as saved. So the
acknowledgement waits for the decision, and saved then implies being in the manifest. The price is that a contribution
can be in the model without ever having been saved.
