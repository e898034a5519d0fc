# Late and wiped sites contributed noise, and a punctual one was excluded

**Found by** independent tests of late starts, lost disks and cut links, at edf8ae2.

**How it showed.** With 12 rounds or fewer, a wiped site contributed a model that scored 16 beside its peers' 92. Sites that were late
together took each other for the fleet. One that did fetch kept its initial codebook, teacher, and all outside the core, which cost up
to 29 points. A site that trained on time behind a dead link stopped at one greeting, and was excluded as late.

**Cause.** Being behind was guessed from counts of exchanges, giving up from a count of answers, and only the core was fetched.

**Fix.** `learning/gossip/catch_up.py` stores whether the site began on time or has fetched the model, and only that decides whether
it may contribute. A model's age is the training time in it, which needs no rounds. Late sites go ahead by themselves only once a
majority of their cell, in a majority of cells, has no model, and every other neighbour has been asked in between. A daemon whose
trainer has never trained answers for it. A site with a model of its own trains on while it fetches a newer one, and the parts go
in together, so no checkpoint holds a patchwork. `model_parts.py` adds buffers, frozen weights, and what lies outside the core.

Without gossip there is nothing to fetch. A site that starts after the first quarter then contributes only if it has made up a
quarter of the training.

**Tried first:** a site that had gone ahead lost its right to contribute whenever it met an older model, and peers gave parts only
out of their unspent rounds. A test of a ragged start then lost contributors. Such a site now keeps its model once that has a
quarter of the other's age, and only the meter limits giving.

The script of the case with few rounds expects a checkpoint at every site. Wiped at 89%, the site is now excluded, and has none.
Wiped at 62%, it fetches the model and scores 92.

**Test.** `tests/learning/test_catch_up.py`.

**Cost.** A fleet that is late as a whole needs three passes over a quorum before it trains. A part is larger by the changed buffers.
Greetings and checkpoints have changed; older checkpoints are converted as they are read.
