"""The align stage: a series of small fleet-wide sums between the cutoff and the commit.

    stage         takes the rounds in turn, and answers peers
    slice_sum     adds up one slice of one round
    tree          says who sends a slice to whom
    log           keeps the finished rounds, on which all sites agree
    catch_up      copies rounds from peers that are further on
    trainer_port  passes addends and totals between the log and the trainer
    pacing        says how long to wait, and how many rounds are left

Daemons only add and relay. `skerry.learning.align` says what the sums mean. The stage is best effort: no promise of the
commit rests on it.
"""
