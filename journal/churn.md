# Passes under churn

## The problem

With each site offline 15% of the time, the closing passes nearly stopped, and no final model was written. At 0d75ece, 96 simulated
sites in spells of 5 minutes made 18 of the closing's 73 passes in 24 hours. In spells of 1 minute, a turn of one cell took an hour for 8 passes.

A site leaves every 6.7 spells. So in spells of 1 minute a cell loses a member every 12 s, and 600 sites lose three every 2 s. A pass takes 7 to 12 s,
and a failed call 16 to 23.

Figures are from the fault simulator, with T = 800 s and a round trip of 1.2 s, one run each. Most skipped the commit, and had a tenth of the model and of the link.
*Real* ones had 50M values, in 32 slices for the plan's 128, which take four times as long to simulate. The early runs were short, of 5 to 16 passes.

## The causes

The guess was that each departure costs a timeout. That was the least of it. Snapshots of who waited for whom showed these:

| Cause | Why it does not settle |
| --- | --- |
| A round was overdue after one and a half typical rounds, and *typical* included the rounds that had waited | Each wait made the next one longer |
| Patience follows measured delays, and a short outage looks like one | Timeouts tripled just when they mattered |
| A substitute root waits for everybody again | Others leave meanwhile, and among 14 to 128 slices some root always does |
| A site that is back has stale views, and sites that never missed it still treat it as their root | It takes 10 to 20 s to find its feet, and holds all of them |
| Peers still thought a returned site down, passed it over, and listed their links to it as broken | It was absent again at once |
| Each absence doubled the rounds that a site stayed away, and a quarter absent meant a wait of three minutes | Ever more were absent |
| A roll call's waits began again whenever a site returned, and so did the timer that ends a stuck turn | Neither had an end |

The average and the downloads were not at fault. At 0d75ece the average came 24 to 26 minutes after the cutoff under churn, against 11 in calm.

## What was tried

Mean time of a pass, and what it cost against the plan's bytes.

| Design | 96 sites, 5 min | 32 sites, 1 min | 48 sites in 3 cells, 1 min |
| --- | --- | --- | --- |
| Calm | 7.6 s | | |
| 0d75ece | 186 s, and growing | | |
| Rounds that waited are not typical; silence is judged in 6 s plus the measured delay; returns are taken from the log | 21 s | 81 s, 2.9 times the bytes (27 slices) | 59 s, 2.5 times |
| Silence is judged by the usual answer, with a witness; a parent stays passed over; strays are not waited for | | 46 s, 1.8 times (12 slices) | 27 s, 1.5 times |
| The same, judged at every look and not once | | 49 s, 1.7 times (real, 12 slices) | 28 s, 1.6 times |
| **Nobody is replaced: void slices and a count** | | **28 s, 0.94 times** (the same) | **20 s, 1.07 times** |

The changes within a row were not measured apart. With 32 slices at the real size, a cell in spells of 1 minute takes 15.7 s a pass, where the plan has 8.5,
and the longest of 40 took 27 s. 71% of its members added to a pass, of the 85% that were online, and 8% of the slices were void.

I spent three tries on making substitutes faster, and the tail stayed. A round ended only when the last of 32 private views agreed with the others, and under churn
one view is always stale. What worked was to need no agreement about sites at all, and only a majority's about slices.

| Way to agree on the void slices | Verdict |
| --- | --- |
| Each member decides alone, once nobody that it asks has the total | Not built. A root that returns while members are deciding splits them, in about one pass of 12 by estimate, and the losers replay the turn |
| Go on at once with all totals, and count only if one is missing | Not built. It saves a round trip, but a member could then be ahead of a count that voids its slice |
| **Always count** | Shipped. One round trip and one small call a pass. A void slice has the same bytes everywhere, so two counts that agree make no fork |

A calm fleet keeps the old sums, which lose no slice and need no count. The log says when to change, so all members change together.

## Wrong turns

- Any failed call at first put a site on the alert. On overloaded processors the greetings then spent two passes' bytes, and an existing test failed. Now the first fault of a pass costs its timeout, as before.
- The usual answer was first a median of all greetings. An outage of the site's own delayed a dozen at once, and its looks went from 1.4 s to 53. Now overlapping greetings count once.
- A slice whose relay was cut off for a moment listed half of a cell as missing. Under churn a long list now counts only if most slices agree.

## Time and bytes

At 600 sites the plan fills 85% of aligning's time, so slower passes would miss the deadline. Churn never heals, so under churn alone a turn ends when its share of
`align_time` is used, at the pace that its members measure. One round counts for three passes at most, so an outage shortens nothing. No clock decides what is agreed.

Under churn a site also reckons that it will miss some passes, which then cost it half. That took the run in spells of 5 minutes from 1,072 passes to 1,154, with a few smaller changes.

## Results

At 5941457, `python -m simulator churn --spell ...`: 96 sites, 72 hours, a tenth of the model and the link, churn from an hour before the cutoff at 62.2 h.

| Spells | Average | Sealed | Passes, of 1,374 | Absent at the closing's end |
| --- | --- | --- | --- | --- |
| 30 min | 62.5 h | 65.6 h | 1,192 (87%) | 34 |
| 5 min | 62.5 h | 66.4 h | 1,154 (84%) | 27 |
| 1 min | 62.6 h | 67.4 h | **1,061 (77%), which misses the aim of 80%** | 39 |

Each made all 78 closing passes. What was lost was lost for bytes, in the second lap, although the mean site spent only 31 to 34 of the 46 MB planned for passes. Repairs, hand-overs and relaying
fall unevenly, and the poorest 40% of a cell shorten its turn. Some sites also run out before the closing ends. Letting a poor site sit passes out should recover much of that, and was not built.

At 600 sites in spells of 5 minutes, the closing alone took 23 to 30 s a pass once it was under way, against 13.6 planned, over 10 passes. No whole run of that size was simulated, nor one with the real
128 slices. In spells of 1 minute, the pace of one cell predicts that 600 sites keep about two thirds of their passes.

| Check | Result |
| --- | --- |
| Fresh seeds of small fleets with `--churn` | 31 of 31 sealed in time and broke no promise. In 5, over a third of the weight missed the last passes, and the manifest said so |
| 12 real sites, each cut off for 5 s after gaps of 28 s | 49 of 49 passes, at 1.3 s each, and one final model. Aligning took it from 65.3 to 70.2 |
| A tenth of the slices void and their gradients thrown away, in the learning simulator: `tiny`, 16 sites, 2 slices, one seed | 76.5, against 76.0 |

## Found by a second reader

| Bug | How it showed | Fix |
| --- | --- | --- |
| A log of 0.7.0 replayed differently. Its missing sites counted as churn, which drops the roll call after many have left, so a stored roll call was read as a pass | Two of four logs that 0d75ece wrote under churn. In a simulated upgrade, the four sites of 12 that were behind never caught up | A total says whether its missing sites count. Always calling the roll would not do, since churn also changes who counts as absent |
| A count kept three slices that nobody had, and the turn ended as stuck after 25 of 32 passes. Of its eight sites, three stood for reports that were left out, and seemed to lack nothing | `--churn --seed 940025` at abb89da, one seed of 60 | They are taken to lack what any other lacks |

On the code before 5941457, six of the new tests fail, one of them only for a missing name. The four seeds of `test_small_fleets_seal_in_time_whatever_keeps_striking_them` pass there too, so they guard against new stalls only.

## Not mended

On a budget of 1.7 MB, a lost third of a cell raises upkeep from 146 to 341 kB and deciding from 39 to 73 kB, or 118 on slow processors. Both come out of the 436 kB for passes. The margin and the
last reserve hold 592 kB, but the cap and the seal rest on them, and no safe way to release them was found in the time.
