# The learning simulator let an owner spend what it owed

**Found by** `test_whole_passes_learn_on_most_of_their_bytes_whatever_the_number_of_workers`, which is its test: 2.739 models, for an allowance of 2.724.

**Cause.** A real owner refuses updates that would leave it too little to pass its states on. The simulator's ledger served them, and then charged the states too.

**Fix** (9dd2b8e4). Both go by `owed_bytes`.

**Tried.** Asking more of an owner at the roll call also kept the allowance, but cost 2 of 54 passes, for an overrun that real nodes refuse.

**Cost.** None.
