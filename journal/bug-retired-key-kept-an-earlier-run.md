# A retired key kept its open connection to an earlier run

**Found by** an independent reading of the transport, and then reproduced.

**How it showed.** A site that had moved on to the next run went on answering last run's observer, or a latecomer, after it had heard that their key was replaced.

**Cause.** Such a connection was named by its index, which means nothing in another roster. So retirements passed it over.

**Fix.** It keeps the name and generation of its certificate. **Test.** `test_a_retirement_ends_the_old_keys_connection_to_an_earlier_run_and_no_other`. **Cost.** None.
