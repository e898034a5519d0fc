"""What a site learns before the cutoff, and how. This layer has torch, and no sockets or disks.

recipe      how a site trains when its task does not say
optimizer   the default optimizer, a chain of `transforms`
gossip      what two sites exchange while they train
statistics  what sites estimate together, beside their weights
kept        real rows of earlier months, which a run with a parent adds to its own
influence   bounds what one faulty site can do
core        the part of a wide model that trains

The numbers that experiments vary are in `skerry.formats.learning`.
"""
