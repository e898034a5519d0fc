"""The arithmetic of whole passes. It has no clock, network or disk, and the same calls give the same results.

A model is cut into `blocks`. Cells make one pass each, in rotation, and one member owns each block for that pass:

    steering = steer(settings, steering, readings, progress, share)      # once, with each member's `Reading`
    state = State.read(block, settings, written)                         # at the owner; at first from no bytes
    change = owner.change_for(view, state)                               # since this cell's last pass
    view = view.changed(change)                                          # at each member; at first `View.first(block)`
    message = sender.send(gradient at view.weights)                      # at each member
    owner.step(state, {member: message, ...}, steering)                  # with whatever has come
    written = state.write()                                              # for the next cell's owner

If all copies of a state are lost, `State(block, settings, view.weights)` stands in.

The compressors are `factors` and `rounding`, on the code of `wire`. The optimizer is `steps`, which knows none of them.
Whatever reads bytes raises `Damaged` and changes nothing, unless they are whole and meant for it.
"""
