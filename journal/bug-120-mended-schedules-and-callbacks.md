# A mended schedule was ignored, a callback ended a site, and a restart repeated epochs

**Found by** an independent test of [the first fixes](bug-120-adapters-and-restarts.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A mended `T_max` or `max_lr` had no effect | The checkpoint's settings won, since swapping them in had taken a rate to 61 times its peak | The new schedule is stepped from its start to the site's place. Settings that only bear on later steps, such as `gamma`, are swapped in | `test_a_schedule_of_a_mended_shape_has_the_rate_that_it_would_have_had` |
| `EarlyStoppingCallback` ended a site's training | The adapter let any callback stop the `Trainer` | Only the run does | `test_no_callback_ends_the_trainers_run` |
| `save_steps=0.25` wrote 31 checkpoints | Without `steps`, it was a share of the `Trainer`'s own | It falls due as the run's progress passes each share | `test_so_they_are_in_a_run_without_steps` |
| After a restart, a sampler gave the orders of epochs 1, 2, 3 again | Lightning told it its own count, which begins at 0 | The feed counts its epochs, and tells the sampler | `test_a_restart_repeats_none_of_the_samplers_epochs` |
| `ModelPruning` crashed every site in mid-run | It renames weights | It is refused before the run | `test_so_is_one_that_renames_them` |

**Not chosen.** Restoring Lightning's own counts would also mend the sampler. But a module that unfreezes its base at `current_epoch == 3` would then stay frozen after a restart.

**What stays.** A replay forgets cuts that `ReduceLROnPlateau` or the loop made beside the schedule. A mended shape is still ignored if groups were added in mid-run, or if 0.9.0 wrote the checkpoint.

**Cost.** Three optional keys in a checkpoint. Between `join` and the first batch, a resumed optimizer shows its first rate.
