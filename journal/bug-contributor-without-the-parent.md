# A contributor that never got the model was given no parent

**Found by** an independent test of the operator's tools, at efd644e6. It is what [bug 104's fix](bug-104-parent-did-not-arrive.md) left.

**How it showed.** One site of four died in January's merge once it was saved, and was back for February. The parent had 4.5 MB, mostly frozen, and each budget 1.5 MB.
`provision` shipped nothing, and `doctor` passed. The neighbours spent their bytes on a download that could not end, and made 26 or 37 of 51 passes. The site was excluded, and the seal waited for its score.

| Cause | Fix |
| --- | --- |
| `provision` took every contributor for a holder | It goes by what each site told `fetch`, in the `summaries.json` beside the file |
| It knew of a replaced machine only in the very call with `--replace` | `authority/replaced.json` records the runs that the new machine may have missed |
| `doctor` asked only whether a neighbour has a copy, and said nothing if one was silent | Each site says how many bytes it lacks, or can spare. A silent one counts with all that its plan allows |
| A site pulled parts whether or not all could come | It first adds up its neighbours' latest offers |
| A site without initial weights told the seal that its score was coming | It is awaited like a site that is down |

Nothing at the office can know of a disk that was wiped after `fetch`. In that story both `doctor`s now fail and name the file to copy.
Left unmended, the others make all 51 passes, and have finished 24 s after the deadline. The site is still excluded, and the seal kept the average for its sake.

**Not chosen.** Shipping to all sites whenever neighbours could not pay: a fleet with a large frozen base would download it again every month.

**Tests.** `test_a_download_that_cannot_end_is_not_begun`, `test_doctor_fails_where_the_neighbours_cannot_pay_for_the_parent`, `tests/simulator/test_no_initial_weights.py`, and the end of `tests/ops/test_second_month.py`.

**Cost.** A site that was offline at every `fetch` gets a copy that it may not need, and so does every site if the file was taken out of its folder. Each try at a download costs one small call to each neighbour.
