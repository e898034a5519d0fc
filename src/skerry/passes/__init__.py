"""The trainer's part in the passes after the cutoff. `skerry.merge.align` has the daemon's part.

    source    a site's rows, loss and gradients
    judge     a site's part in the seal's judgement
    whole     a member of whole passes, which large fleets take
    sketched  a member of sketched passes, which small fleets take

Both kinds use the first two, and neither knows the other. `skerry.trainer.aligning` drives them.
"""
