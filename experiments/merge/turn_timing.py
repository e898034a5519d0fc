"""How long simulated turns take against their floor, and what they cost. See journal/taking-turns.md.

The floor is each pass's bytes on one link, two hops and the slowest gradient, and each hand-over's bytes.
"""

from collections import Counter
from functools import partial
from statistics import median

import click
from msgspec.structs import replace

from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting
from simulator.stand_ins import SizeOnlyCodec
from skerry.budget.meter import Purpose
from skerry.fleet.units import parse_duration, parse_rate, parse_share


@click.command(context_settings={"show_default": True})
@click.option("--sites", default=96)
@click.option("--parameters", default=1_000_000)
@click.option("--rate", "rate_bytes_s", type=parse_rate, default="500 kbit/s")
@click.option("--round-trip", "round_trip_s", type=parse_duration, default="0.1s")
@click.option("--gradient", "gradient_s", type=parse_duration, default="0.04s", help="With the step.")
@click.option("--slices", type=int, help="The planner chooses by default.")
@click.option("--fan-in", type=int)
@click.option("--killed", type=parse_share, default="0%", help="While aligning; half silently.")
@click.option("--slow", type=parse_share, default="0%", help="At a quarter of the link's rate.")
@click.option("--passes", type=int, help="Of each turn, in place of the planned number.")
@click.option("--seed", default=0)
def main(slices, fan_in, gradient_s, killed, slow, passes, seed, **setting):
    """One lap of the planned turns, and the closing."""
    plan = Setting(**setting, duration_s=72 * HOUR_S, steps=8, passes=None, coarse=True).plan()
    align, size = plan.align, plan.align.sums.each_pass
    size = replace(size, slices=slices or size.slices, fan_in=fan_in or size.fan_in)
    sums = replace(align.sums, each_pass=size, laps=min(1, align.sums.laps))
    sums = replace(sums, turn_passes=passes or sums.turn_passes, closing_passes=passes or sums.closing_passes)
    expected_s = align.expected_s * sums.passes(len(plan.cells)) / align.sums.passes(len(plan.cells))
    plan = replace(plan, align=replace(align, sums=sums))
    with simulate(plan, seed, SizeOnlyCodec) as fleet:
        fleet.network.whole_gossip, trouble = True, Trouble(fleet)
        fleet.run_for(plan.cutoff_s)
        deaths = round(killed * len(plan.sites))
        victims = fleet.random.sample(range(len(plan.sites)), deaths + round(slow * len(plan.sites)))
        for site in victims[deaths:]:
            trouble.slow_down(site, 0.25)
        for machine in fleet.machines:
            machine.incarnation.learner.gradient_s = gradient_s
        fleet.run_until(lambda: fleet.events("averaged"), 24 * HOUR_S)
        for number, site in enumerate(victims[:deaths]):
            crash = partial(trouble.crash, site, power_loss=number % 2 == 0)
            fleet.timeline.after(fleet.random.uniform(0, expected_s), crash)
        fleet.finish(within_s=48 * HOUR_S)
        report(fleet, [site for site in range(len(plan.sites)) if site not in victims], gradient_s)


def report(fleet, healthy, gradient_s):
    plan, align, rate_bytes_s = fleet.plan, fleet.plan.align, fleet.plan.sites[0].up_bytes_s
    sent = sum((fleet.network.sent_bytes[site] for site in healthy), Counter())
    pass_floor_s = align.pass_bytes / rate_bytes_s + plan.link.round_trip_s + gradient_s
    handover_floor_s = align.sums.handover_passes * align.pass_bytes / rate_bytes_s
    ended_s, floor_s = median(event.time_s for event in fleet.events("averaged")), 0.0
    began_s = ended_s
    click.echo(f"{align.sums.each_pass}; planned: pass {align.pass_s:.2f} s, hand-over {align.handover_s:.1f} s")
    for number in range(1 + max(event.fields["number"] for event in fleet.events("turn"))):
        first, last = (
            [event for event in fleet.events(name) if event.fields["number"] == number]
            for name in ("first_pass", "turn_over")
        )
        start_s, end_s, passes = first[0].time_s, last[0].time_s, last[0].fields["passes"]
        click.echo(
            f"turn {number}: hand-over {start_s - ended_s:.1f} s = {(start_s - ended_s) / handover_floor_s:.2f} x; "
            f"{passes} passes of {(end_s - start_s) / passes:.3f} s = {(end_s - start_s) / passes / pass_floor_s:.2f} x"
        )
        ended_s, floor_s = end_s, floor_s + passes * pass_floor_s + bool(number) * handover_floor_s
    window_s = median(event.time_s for event in fleet.events("finished")) - began_s
    pass_bytes = sent[Purpose.PASSES] / len(healthy) / align.sums.site_passes
    click.echo(f"a pass costs {pass_bytes:.0f} bytes (planned {align.pass_bytes})")
    click.echo(f"aligning and the seal: {window_s:.0f} s = {window_s / floor_s:.2f} x the floor")


if __name__ == "__main__":
    main()
