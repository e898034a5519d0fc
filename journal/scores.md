# Losses and scores for more than classes

Release 0.2.1 gave a regression no score, so `baseline`, `rehearse` and `verify` could not judge it.

**Flags are told by their values.** People store multi-label flags as floats at least as often as integers, because
PyTorch's loss wants floats. Going by the type would have been the same at every site, but would have trained those by
squared error, for outputs that their users threshold at 0. The risk of going by value is a regression site whose every
target is exactly 0 or 1. Such a site would train by another loss than its peers, and nothing detects that.

**R² counts each target equally.** Weighing by variance would let a column in kW decide the score of one in °C. The
price is that a nearly constant column, such as an image's corner, can drag an autoencoder's score far below zero.

**The headline for flags is balanced accuracy,** since a model that raises none of 8 rare flags is 98% accurate.

**The baseline stops by points, whatever the headline.** My first rule went on while the headline improved by 1% of
itself. On a regression without noise the RMSE does that for ever, and a test ran for over four minutes. It now stops
when R² or accuracy gains under 0.1 point twice in a row. Once was too noisy: on `provinces` it stopped at 90.9, where a
narrower model went on to 91.4.

**The baseline standardises raw units** as the fleet does, and uses bfloat16 only for classes, whose three digits would
otherwise limit a regression's error.
