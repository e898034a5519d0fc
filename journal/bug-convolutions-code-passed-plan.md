# A convolution's far code passed `plan`, and `status` named its steps as features

**Found by** an independent test of [the check for far codes](bug-far-code-blinded-its-feature.md).

**How it showed.** Windows of 4 channels and 16 steps had -9999 in channel 0, and the model read only the last steps. `plan` accepted it, and the final model's R² was far below 0.
The notes named features 0, 1 and 2.

**Cause.** The check asked only whether the loss learns from the first column with a code, which was the window's first step. And features were counted along the last axis.

**Fix.** The check looks at every column and every code. Features lie along the last axis that is as long as what a first layer reads, in all that a run says of them,
and in telling a masked channel from an unmasked one.

**Tests.** `test_a_far_code_is_refused_if_only_a_windows_last_steps_are_read`, `test_a_convolutions_far_code_is_named_by_its_channel`.
The first had a layer with a `forward` of its own, which is not standardised at all. That is why an earlier try at this fix seemed to fail.
That first case is still accepted: `test_a_far_code_is_refused_if_the_first_layer_has_a_forward_of_its_own` is expected to fail.

**Cost.** A task in which a cap or a masked code came before an unmasked one is now refused too. Where a window has as many steps as channels, names can still be wrong.
