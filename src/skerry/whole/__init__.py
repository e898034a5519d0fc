"""The arithmetic of whole passes. It has no clock, network or disk, and the same calls give the same results.

A model is cut into `blocks`, each with one owner. Sites form cohorts, which make one pass each, in rotation. For each
block, in each pass:

    change = owner.change_for(cohort)                                    # since that cohort's last pass
    view = view.changed(change)                                          # at each member; at first `View.first(block)`
    message = sender.send(gradient at view.weights)                      # at each member
    owner.step({member: Sent(share, message), ...}, pace)                # with whatever has come

An owner is followed by `Owner.handed(block, settings, owner.hand_over())`, or if it was lost, by `Owner(block,
settings, views)`, with a view from a member of each cohort: `View.read(block, view.write())`.

The compressors are `factors` and `rounding`, on the code of `wire`. The optimizer is `steps`, which knows none of them.
Whatever reads bytes raises `Damaged` and changes nothing, unless they are whole and meant for it.
"""
