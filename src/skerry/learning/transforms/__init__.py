"""The links of the default optimizer's chain. `step` has their interface, and the `optimizer` their order."""
