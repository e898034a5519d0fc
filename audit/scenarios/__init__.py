"""Each scenario is a short story of faults. It takes the stage, and claims whatever the general checks cannot see."""

from audit.scenarios import (
    aligning,
    calm,
    chaos,
    crashes,
    disks,
    keepers,
    orders,
    outsiders,
    partitions,
    remedies,
    sealing,
    training,
    transfers,
    turns,
    visits,
)

SCENARIOS = {
    scenario.__name__.replace("_", "-"): scenario
    for module in (
        calm,
        aligning,
        turns,
        visits,
        sealing,
        remedies,
        orders,
        transfers,
        partitions,
        disks,
        training,
        outsiders,
        chaos,
        keepers,
        crashes,
    )
    for scenario in module.SCENARIOS
}
