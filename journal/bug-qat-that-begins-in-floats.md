# Quantisation-aware training that began in floats could not start

**Found by** an independent test of models.

**How it showed.** With `disable_fake_quant` in `build_model`, every site said that its initial weights were not the plan's.

**Cause.** While it is off, torch sizes a quantiser's `scale` and `zero_point`, and leaves them uninitialised.

**Fix.** They start at 1 and 0.

**Test.** `test_a_quantizer_that_is_off_starts_with_known_values`.
