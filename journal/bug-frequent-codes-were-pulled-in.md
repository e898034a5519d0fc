# A frequent code trained as a reading that the final model never meets

**Found by** independent tests of [the screen](bug-screen-guessed-the-targets.md) and of [masks](bug-04-masked-features.md).

**How it showed.** A feature was 999 in a fifth of the rows. It was pulled in, in withheld rows too, so the score was near 100 and the final model's R² on such rows was
far below 0. The same happened if the model masked the code after going through NumPy, TorchScript or a new tensor.

**Cause.** Only a code in most rows passed, since a rarer one would have ruined the scales.

**Fix.** One wild value that about 3% of a column's first rows have passes as it is, so every kind of mask sees it. Other wild values of that column are still pulled in.
If the code reaches a first layer, the layer is centred on the real readings, and its spread is the geometric mean of theirs and that of all rows.
A code that some other site lacks is still taken for [a dead sensor](bug-dead-sensor-excludes-site.md).

R² of one small network on rows without and with the code, where the feature explains half of the target:

| Rows with the code, and its distance in spreads | Plain scales | The real readings' scales | Their geometric mean |
| --- | --- | --- | --- |
| 20%, 330 | 48, 56 | 98, 83 | 99.6, 99.1 |
| 5%, 330 | 92, 92 | 99, 95 | 99.9, 96 |
| 20%, 3,300 | 48, 56 | 21, 18 | 93, 79 |

With a far code in 80% of the rows the geometric mean fell to 11 where plain scales gave 87. So the spread is also wide enough to keep the mean of all rows within 4 of it.

On four real nodes, rows with the code score 99.9 for 999 in 20%, 100.0 for -9999 that is masked in NumPy, and 88 for an unmasked -9999 in 5%. Withheld scores agree with those.

**Tests.** `test_a_code_in_a_fifth_of_the_rows_trains_as_the_final_model_will_meet_it`, `test_a_mask_sees_a_code_after_the_readings_have_left_their_tensor`,
`test_the_model_reads_a_code_that_all_sites_have_in_a_tenth_of_their_rows_and_the_readings_beside_it`.

**Cost.** An unmasked code thousands of spreads out can blind its feature, as it does with plain standardising. With -9999 in 20% the model scores 54, and says so, and 47 on rows without the code, where it had nearly 100.
Narrower scales gave 59 on real nodes. Whoever trained with such a code and cleaned only the final model's inputs must now mask it. [A later fix](bug-far-code-blinded-its-feature.md) refuses such a code, or pulls it in.
A site with a dead sensor in 3% to 50% of its rows now measures twice, and is excluded if it first meets a peer in the run's last quarter. Checkpoints have two more optional keys.

**Still open.** A code that is rarer, that first comes later, or that some site lacks is pulled in as before (`test_a_rare_or_late_code_trains_as_the_final_model_will_meet_it`).
