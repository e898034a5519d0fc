# Beside a hand-written cross-entropy, weights passed for targets

**Found by** an independent test of the clients, at ea43cdd.

**How it showed.** With `(-log_softmax(z).gather(1, y) * w).mean()` and class weights of 1, 2 and 100, the rare class lost its rows. Its recall was 0, with status 0.

**Cause.** A factor counted as weights only if what it multiplied had been through a subtraction or one of torch's losses.

**Fix.** A softmax, a sigmoid, `logsumexp`, `log1p` and a softplus count too, the last unless it is a rate whose logarithm or power is taken. The recall is 98.0.

**Test.** `test_weights_are_known_beside_a_loss_that_is_written_by_hand`.

**Cost.** Counts that multiply the logarithm of a chance are screened as weights are, so a positive spike in them trains.
