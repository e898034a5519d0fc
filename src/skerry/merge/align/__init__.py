"""The daemon's part in the passes that fine-tune the average. `skerry.passes` has the trainer's part.

    stage          takes a site through passes of either kind, and answers peers
    visits         the protocol of whole passes
    whole          their arithmetic
    turns          the protocol of sketched passes
    dialogue       what a daemon and its trainer say to each other
    holding        how long passes wait for absent sites
    contradiction  which members' rows contradict the fleet's

Nothing here is consensus: sites may end on different models, and the seal picks one.
"""
