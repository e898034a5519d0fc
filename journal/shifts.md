# Shifts: a few cells rotate at a time

The learning simulator has shifts, with `whole.shifts.width=4`. Real nodes do not. The measurements are under way.
