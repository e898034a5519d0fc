# Ambiguous files are refused, and the refusal names the argument

**The problem.** With `time`, `read_rows` inferred whether equal readings were copies or several turbines' own, from a dozen signs. Five fixes had moved its errors about, and three were still open:
[turbines that stand still](bug-unnamed-turbines-that-stand-still.md), [a copy beside its revision](bug-copy-beside-its-revision.md), and [`A1` beside `A01`](bug-turbine-spelt-in-two-ways.md).
Each pair of cases holds the same bytes. A [title over `names`](bug-comment-lists-another-order.md) was refused with no direct remedy.

**Chosen** (fb9cc7d). A reading's key is its group and time, and equal readings of one key are copies. If the files show that this is no key, they are refused until `group` or `duplicates` says what holds.
`similar_names` and `skip_lines` settle the other two. `data/repeats.py` lost half of its lines, and no source is read twice for its copies.

| Option | Why not |
| --- | --- |
| Require `group` with `time` | One turbine's plain log would be refused for nothing |
| Refuse every repeated key unless `duplicates` is given | So would exports that overlap with identical rows, and the hour that a clock repeats. Keeping all differing readings changes no row |
| Allow a few revisions without `group` | Two turbines under one anemometer that seldom differ would still be thinned |
| Go on telling turbines apart by a column's name | It is a guess that changes rows. Such a column now only causes a refusal |

**What it costs.** A farm with stops and no `group`, and one turbine whose overlapping exports revise a reading, each need one more argument. Their tests keep their data and their right values.
None of the 200 seeded farms gives a wrong count. Over 100 variants of two sample files, as people save and type them, give the same rows or the same refusal as at 0d75ece.

**What is still taken on trust.** Files that share only single times, such as each midnight, hold copies. With `group`, equal readings of one time count once unless over a quarter of the times show differing ones.
For bare dates, one such date is enough to refuse. The rest has no fix: two equal events and one event that was exported twice are the same bytes, and refusing both would stop every export that includes its midnight.
Each such row leaves an equal one behind, a note counts them, and `duplicates="keep"` keeps them.
`data/summaries.py` is unchanged: it still tells totals from rows by their words, and counts what it leaves out in a note.
