# Sites could not find a stuck run's average to start from

**Found by** an independent test of the manual's rescue of a run that is stuck after its average.

**How it showed.** With `init_from` set to the fetched average, every site said that it lacked the model, though each had that very file.
All were excluded.

**Cause.** A site looked for the parent only among final models.

**Fix.** It looks among earlier averages too, and thinning out keeps one that is the parent.

**Test.** `test_a_site_finds_the_stuck_runs_average_to_start_the_next_from`. **Cost.** None.
