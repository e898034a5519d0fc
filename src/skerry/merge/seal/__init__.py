"""The seal: the fleet's one decision on a correction, or on none.

    stage      says when this site takes a turn at proposing, and learns the decision
    proposer   one attempt: gathers candidates, has them judged, and gets the verdict accepted
    ranking    the pure function that says which of two models the rows favour
    verdict    the pure function that says whether a candidate ships
    hearing    what is known of each site for the verdict, in a real fleet or a simulated one
    value      the value that is proposed
    canvass    puts one request to every cell, through a relay in each
    bars       which members must not judge, since the passes have left them out
    assessor   a site's own part: holding a candidate's bytes, and scoring them

It is single-decree Paxos. The acceptors are all sites, and a quorum is a majority of the members in a majority of the
cells. Two quorums share a cell, and in it a member. Votes lie in one more slot of the cell's memory, so a site that has
lost its disk catches up on them as on any other. Timers decide only who proposes, and what.

A correction is proposed only once a quorum has held its bytes, and a site accepts it only while it holds them. So no
proposer is ever bound to a correction that one lost cell took with it. `spec/seal.pml` checks this.
"""
