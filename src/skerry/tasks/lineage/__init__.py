"""Decides, where a run is planned, how a parent's weights go into a model that may have changed.

fingerprint  what a model computes with made-up weights, which tells whether it has grown without harm
parent       the file's tensors and scales, in the places that the plan gives them
sensors      which inputs are new, and which columns of which tensors read them
inheritance  puts the two together, and refuses a parent that cannot be placed
"""
