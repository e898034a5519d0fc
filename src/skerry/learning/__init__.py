"""What a site learns, and how. This layer has torch, and no sockets or disks.

recipe      how a site trains when its task does not say
optimizer   the default optimizer, a chain of `transforms`
gossip      what two sites exchange while they train. Its `methods` says how to add one
statistics  what sites estimate together, beside their weights
kept        real rows of earlier months, which a run with a parent adds to its own
personal    tunes the final model for one site
core        the part of a wide model that trains
align       the arithmetic of the passes after the cutoff
simulate    tries all of these on many sites, with no network

The numbers that experiments vary are in `skerry.formats.learning` and `skerry.formats.align`.
"""
