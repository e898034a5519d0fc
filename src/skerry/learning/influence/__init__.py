"""Bounds what one faulty site can do to the fleet. Sites do not lie, so each holds itself to what its peers report.

    gauge     compares the size of a site's gradients with its peers', and corrects what its loss does not explain
    readings  how the gauge's readings travel, in gossip and in the sums of the passes

`gossip.strides` does the same for the weights. Nothing touches a site that is within its bounds.
See journal/one-faulty-site.md.
"""
