"""Sketched passes: cells take turns at passes over the fleet's average, and hand the model on.

    course        says whose turn is next
    steering      makes the next baton, which says that and what the turn starts from
    batons        keeps the highest baton that the site has heard of, and passes it on
    watch         skips a cell that is dark
    leaving       keeps the passes of a turn that does not come to its end
    rounds        takes the rounds of a turn, at its members
    attendance    says what a member adds to a round
    slice_sum     adds up one slice of one round
    brisk_pass    takes a pass under churn, with what has come
    lookout       finds in a few round trips that a member has gone, while members keep going
    tree          says who sends a slice to whom
    log           keeps a turn's finished rounds, on which its members agree
    catch_up      copies rounds from members that are further on
    trainer_port  passes hand-overs, addends and totals between the log and the trainer
    comparing     finds whether the site's rows contradict its cell's
    pacing        says how long to wait, and how many passes a site can pay for

Daemons only add and relay. `skerry.passes.sketched` says what the sums mean.
"""
