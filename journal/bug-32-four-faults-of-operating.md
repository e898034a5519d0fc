# Bug 32: four faults of operating

**Found by** trying a second month and bad files as an operator would, at edf8ae2.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A site without the parent model exited with 2, and looked merely down | It looked only on its own disk | It pulls the file from its neighbours, or stays up and says why not | `test_two_runs_from_init_to_report` |
| Last month's observer was told to install another version | Sites had no answer for it, and it blamed the version | It gets its own run's result | The same |
| A fleet file with a very deep key took all memory | The guard missed keys that are indented or quoted, and the parser is quadratic in their parts | Any such key is refused before parsing | `test_a_deep_key_never_reaches_the_parser` |
| `SkerrySiteDown` was mute for 7 days after a run | Any finished run excused a site | Only its latest does | `test_each_rule_fires_for_a_troubled_site_and_none_for_a_healthy_one`, where `promtool` is installed |

**Cost.** Each neighbour sends a part of the parent, first out of gossip's bytes: a third of a model among three. [The second month](month-two.md) has the options. No cost is recorded for the other three.
