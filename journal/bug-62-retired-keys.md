# Sites obeyed a key that they had retired

**Found by** an independent test of keys and budgets, at edf8ae2. That a lost disk revives a key was a known limit (bug 40).

**How it showed.** Three sites had met the observer's new key, and a fourth had not. It took an order from the old key and passed it on,
and the whole fleet ended its training 13 minutes early.

**Cause.** Orders were checked against the bundle alone. And a retirement was known only where the new key had called, in one file.

**Fix.** Orders are checked against all that the site knows. Every greeting carries the generations of replaced machines, and news goes
out on every open connection. So the whole fleet learns it, closes the old key's connections, and tells a site that has lost its disk before its
first call. A site takes no order until it has reached another since its start. An order that was taken stands.

**A bug of that fix,** found by an independent test of `finish`: a site that was rebooting when the order came, and then heard that the key had been
replaced, refused the order from every neighbour, trained on, and was excluded. It now obeys once half of its cell, or neighbours in most cells, have passed
the order on. A few sites that were cut off cannot reach that. The same order by the new key also spreads again.

**Not done:** sending the certificates as proof. Each takes hundreds of bytes in every greeting, and a site's key can already tell a peer that it is retired.

**What remains.** A site with an old bundle and an empty disk cannot know of a retirement until it reaches one peer that does.

**Tests.** `test_a_retirement_reaches_sites_that_never_met_the_new_key_or_lost_their_disk` and `tests/daemon/test_retired_orders.py`.

**Cost.** Up to 4 bytes in each greeting for each machine that was ever replaced, and one frame on each connection for a replacement.
