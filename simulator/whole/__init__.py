"""Whole passes in the simulator.

annals    what every state and view is really made of
desk      a site's stand-in for the learning
checks    holds the sealed correction against the annals
seeds     random faults, aimed at the visits
"""
