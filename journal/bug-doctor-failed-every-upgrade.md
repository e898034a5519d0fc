# `doctor` failed in the middle of every upgrade

**Found by** an independent test that followed the changelog's steps.

**How it showed.** With all nodes stopped, `peers` failed at each site, and past the deadline `clock` did too. The steps said to mend whatever it refuses.

**Cause.** A fleet in which nothing listens was expected only before the run's start.

**Fix.** It is also expected while the site's own node is stopped. A time past the deadline fails only at a site that has never been in the run. Both lines otherwise say `not checked`.
A running node, the observer, a timeout, or a peer that refuses while others answer still fail.

**Test.** `test_a_site_of_a_stopped_fleet_is_healthy_also_past_the_deadline`.

**Cost.** A firewall that rejects every call of a stopped site shows as a failure only once the node runs.
