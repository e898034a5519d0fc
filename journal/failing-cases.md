# The cases that failed, and the tests that hold them

Users' models and files failed at 45970f6 and edf8ae2. We mended each kind and kept a small test of it, since a case takes a minute on
real nodes. So a test holds a case's cause, and not its score. *Now* is one run of the case itself on real nodes, at 400502c or a little later.
Scores are accuracy or 100 × R², and are followed by the expected one. Tests are under `tests/`, and are named by their first words.

| Case | Now | Test |
| --- | --- | --- |
| `one-outlier`, `one-bad-site-cells` | 95.9 (96), 98.4 (98.7) with a note | `tasks/test_screen`: `a_wild_feature`; `learning/test_scales`: `a_stuck_sensor_and_wild_cells` |
| `one-bad-site-watts` | 98.4 (98.7), and named | `rehearsal/test_raw_units`: `a_site_that_logs_watts` |
| `idle-site` | 100.0 (99.9) | `rehearsal/test_raw_units`: `an_idle_site` |
| `stuck-sensor` | 99.7 (99.6) | `learning/test_scales`: `a_stuck_sensor` |
| `shared-over-signals` | 99.4 (99.4) | `trainer/test_proof`: `a_network_that_all_signals_share` |
| `vae-refused` | 99.0 (98.9) | `trainer/test_proof`: `a_model_that_gets_the_same_gradient` |
| `summed-heads`, `fed-back-forecast`, `rmse-with-sgd`, `input-dropout` | Refused, with the remedy | `trainer/test_proof`: `a_model_that_would_train_badly`, `the_remedy_works` |
| `autocast-final-model` | Refused, with the remedy | `trainer/test_proof`: `autocast_is_refused` |
| `resaved-init` | 99.8 (99.7) | `tasks/test_parent`: `a_child_starts_as_its_parent` |
| `clamped-weights` | 81.3 (80.7), none negative | `trainer/test_loop_gradients`: `gradients_are_taken_at_constrained_weights` |
| `sam-closure` | 81.8 (80.5), 2,249 batches in passes | `trainer/test_loop_gradients`: `optimizers_of_ones_own` |
| `validate-by-run-steps` | 81.3 (80.5) | `trainer/test_own_loops`: the loop `validates_by_steps` |
| `chained-schedulers` | 92.7 (93), and it decays | `trainer/test_schedules`: `a_schedule_with_an_end` |
| `wrapped-optimizer` | 92.2 (89), 1.0 rates | `trainer/test_own_loops`: `steps_within_one_update` |
| `torch-2.6` | 93.2 (93) on 2.6.0 | `trainer/test_own_loops`: `a_loop_that_sums_losses`, but only where 2.6 is installed |
| `report-r2` | 98.3 in both | `report/test_page`: `the_headline_pools` |
| `tiny-budget` | Status 2 | `planning/test_plan_command`: `a_bad_budget` |
| `layer-order`, `core-cuts-outputs` | 99.4 (99.5), MSE 0.019 (0.02) | `tasks/test_tracing`: `only_hidden_units_are_cut`, `a_model_without_forward` |
| `engineering-units` | 96.6 (92) | `tasks/test_scaling`: `raw_readings_train` |
| `spectral-norm`, `moving-average-codebook` | MSE 0.004 (0.005), 0.010 (0.010) | `learning/test_buffers`: `spectral_norm`, `sites_end_with_one_sites_codebook` |
| `moving-average-teacher` | 94.6 (94) | `tasks/test_tracing`: `a_teacher_is_planned` |
| `default-optimizer-factorization`, `small-model-no-gossip` | MSE 0.011 (0.014), 87.5 (87) | `learning/test_accuracy`: `factorization`, `clusters` |
| `nan-batches-skipped`, `one-unreadable-row` | 94.4 (93), 94.8 (94), and counted | `tasks/test_valid_pytorch`: `bad_rows_are_left_out` |
| `second-optimizer-rollback` | 94.2 (93), one rollback | `trainer/test_own_loops`: `the_first_bad_batch` |
| `persistent-workers-resume` | Four equal digests | `trainer/test_feed`: `a_resumed_feed` |
| `other-activation-accepted` | Refused by name | `trainer/test_joining`: `a_model_with_another_activation` |
| `summed-losses-crash` | 93.3 | `trainer/test_own_loops`: `a_loop_that_sums_losses` |
| `final-model-export` | Both work | `tasks/test_scaling`: `a_restored_model` |
| `two-inputs-crash`, `gradient-in-loss`, `compile-in-task`, `variable-length` | They train | `tasks/test_valid_pytorch`: `a_classifier_trains` |

These all give what was expected. `siteA.csv` and `siteB.csv` were not run at two sites, as their test is.

| Case | Test |
| --- | --- |
| `gap-with-comma`, `gap-with-capital-e`, `gap-by-column`, `gap-as-written` | `data/test_mixups`: `a_gap_may_be_named` |
| `backup-bak`, `backup-tilde` | `data/test_mixups`: `a_backup` |
| `headerless-rotated`, `row-in-status` | `data/test_mixups`: `a_row_is_not_taken_for_a_header` |
| `compact-hours`, `fractions-of-seconds` | `data/test_mixups`: `times_are_read` |
| `growing-blocks`, `empty-row-first` | `data/test_mixups`: `an_empty_repeat` |
| `unused-t-and-T`, `unused-column-twice` | `data/test_mixups`: `only_columns_that_are_read` |
| `oversized-toml` | `fleet/test_oversized`: `a_deep_key` |
| `alerts` | `ops/test_metrics`: `each_rule_fires` |
| `nebula` | `ops/test_nebula_versions`, on output shaped like 1.10's. The case itself was run with 1.6.1 only |
| `missing-parent`, `old-observer` | `ops/test_whole_job`: `two_runs` |
| `rotated/`, `zb/` | `data/test_exports`: `all_of_a_folders_files` |
| `units.csv`, `toa5.dat`, `bool.csv`, `cat.csv`, `preamble.csv`, `cut.csv` | `data/test_exports`: `an_export_gives_its_rows` |
| `cp1252.csv`, `utf16.csv`, `empty.csv`, `nulls.parquet`, `de.csv`, `ts.csv` | `data/test_exports`: `the_advice_of_a_refusal_works` |
| `quote.csv` | `data/test_exports`: `a_stray_quote` |
| The four rosters | `fleet/test_roster` |
| `siteA.csv` and `siteB.csv` | `ops/test_feature_columns` |
| `first-start`: all four nodes stay up | `trainer/test_resuming`: `a_new_site_whose_data` |
| `idle-firewall`, with 128 of 128 exchanges, and `small-mtu`, which finishes | `net/test_middleboxes` |
