from simulator.plans import Setting


def test_a_budget_that_just_pays_for_the_commit_is_not_refused_for_the_sake_of_extras():
    """The release before accepted this one with under 1% to spare."""
    link = {"rate_bytes_s": 250_000, "round_trip_s": 0.05, "packet_overhead_bytes": 80}
    plan = Setting(64, parameters=1_028_492, precision=10.5, budget_models=3.232, steps=16, **link).plan()
    assert plan.budget.merge_bytes > 0.85 * plan.sites[0].budget_bytes
