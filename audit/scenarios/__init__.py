"""Each scenario is a short story of faults. It takes the stage, and claims whatever the general checks cannot see."""

from audit.scenarios import chaos, crashes, disks, outsiders, partitions, training

SCENARIOS = {
    scenario.__name__.replace("_", "-"): scenario
    for module in (partitions, disks, training, outsiders, chaos, crashes)
    for scenario in module.SCENARIOS
}
