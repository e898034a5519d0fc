"""Lets a model train on raw readings as if they were standardised. See journal/frozen-ranges.md.

A `scaler` standardises what each first layer reads, and scales up what each last layer writes, so the weights that
train, gossip and are averaged never meet a raw number. The scales are frozen in the plan, and no site ever moves them.
They come from the ranges of a `standardized` model, from the parent, or from rows that `plan` can read.
After the average, `tensors.scales` folds them into the weights, and the scalers are gone.
"""
