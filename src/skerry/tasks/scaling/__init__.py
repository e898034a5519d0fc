"""Lets a model train on raw readings as if they were standardised.

The model goes on taking and giving raw units. But a `scaler` standardises what each first layer reads, and scales up
what each last layer writes, so the weights that train, gossip and are averaged never meet a raw number. The scalers
keep a `meter` of the readings or the `targets`, whose `moments` sites pool (`learning.statistics.scales`). After
the average, `tensors.scales` folds the means and spreads into the weights, and the scalers are gone.
"""
