# The run after a salvage does not guard the site that it went without

**Found by** an independent test of the merge, on real nodes, at 7509afa.

**How it shows.** One site of five alone has two classes. `salvage --without` it rightly keeps its average. The next run starts from that file, with the site still down, and seals 57.5 over an average of 72.0.

**Cause.** The next run takes its weights from the parent's manifest, and a salvage's names that site neither as a contributor nor as excluded.

**Fix.** The seal's decision lists each site outside the average with the weight that it gave it, and the final manifest has that as `absent`. It is part of the decision, so all sites write the same bytes, and a seal that 0.6.0 decided gives the file that it did.
The next run reads it, in place of guessing from the reason for which the average was kept. A site that never ran has no weight there. A share of the parent is handed on for as long as the average is kept.

**Cost.** A small fleet that lost a site late in one run, and still lacks it in the next, keeps its average in that one too unless the gain is large. Retiring the site ends that. `verify` of 0.6.0 refuses a manifest with the new key.

**Older parents.** A manifest of 0.8.0 or earlier may have no list, and nothing in it shows who gossiped. So every site of the new roster counts as a typical one, unless that run excluded it for lack of a model. A new site that is down in that one month is then guarded needlessly. `test_a_parent_too_old_to_list_who_gossiped_counts_every_site_that_may_have` fails without this.

**Tests.** `test_the_next_run_guards_a_site_that_a_salvage_went_without`, `test_a_share_of_the_parent_is_handed_on_until_a_gain_has_outweighed_it` and `test_the_next_run_counts_an_unreachable_site_only_if_it_had_gossiped`.
