# Adding fields without changing stored digests

A plan's digest names the run: in every bundle, in each site's state and in the final manifest. It was a hash of the plan's
JSON, so any new field changed the digest of every stored plan.

| Option | Why not |
| --- | --- |
| Hash the bytes of `plan.json` | Plans also live inside other documents, and in memory before they are written |
| Keep the old structs, and convert | Two copies of a dozen structs, for each release |
| Leave out every field that holds its default | Version 1 wrote its defaults, so its digests would change |
| For version 1, leave out all new fields | An edited old plan would keep its digest, and mean something else |

`formats/canonical.py` lists version 1's fields once. Any other field is left out while it holds its default. That serves
later versions too, and a new field needs no registering. A manifest is written in the same form and takes its plan's
version, so a site that finishes after an upgrade writes the very bytes that its peers wrote before it.

`tests/stored/` holds one run that 0.2.1 wrote, copied in training, in the merge and at the end. The tests give the sites
a clock that says the moment of the copy, and free ports. Our first copy "in the merge" had in fact finished: we waited for
four decisions, and the fourth site's keeper was the one that we had stopped, so its decision came only with the exclusion.

## Bundles of a large fleet

Each bundle needs the whole roster, so 5,000 bundles took 3.3 GB. Compressing it would still grow with the square. Hard
links do not, and any tool that copies one bundle sees plain files: 68 MB at 5,000 sites. Small fleets keep their own
copies, because an edit to one linked file would change every bundle's.
