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

## Format 3: translating a plan

Leaving out defaults could not carry the next change. The schedule of aligning lost fields and gained required ones, and
it had been digested whole, as had the learning settings and the traced structure. No setting could ever have been deleted.

| Option | Why not |
| --- | --- |
| Keep the old fields beside the new | Dead fields in every struct, for good |
| Store the old digest in the translated plan | An edited plan would keep it |
| Translate the JSON as it is read, and carry the old text along (chosen) | The digest is that of the text, and a rewritten plan is translated from it again. 85 lines |

`formats/canonical.py` now serves only manifests. Version 2's passes become a closing of all sites, and a tenth of their bytes
pays for the seal. Finishing such runs without aligning would have been simpler, and would have cost skewed data tens of
points with status 0. A run in which any site had contributed a model that it had already aligned ends with that average, in
the very file that its peers wrote. Old runs get today's learning settings.

Version 1's grid stays, since one site may have saved its contribution while another has yet to freeze one. Its search for the
best-fitting grid went: a plain bisection over a sample of the pieces is enough to finish a run.
The guess at its core went too: such a run keeps its weights and steps, and goes on training the whole model.
