"""`python -m simulator`: fault seeds, or with `timing` or `churn`, the merge at full scale."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click

from simulator import associates, healing, visit_faults, weather
from simulator.fleet import Event
from simulator.plans import Setting
from simulator.scenario import Outcome, run_seed
from simulator.timing import measure
from skerry.fleet.cells import CELL_SIZE
from skerry.fleet.units import parse_duration, parse_rate, parse_share
from skerry.planning.forecast import forecast


def _parse_seeds(text: str) -> range:
    first, end = text.split(":")
    return range(int(first), int(end))


def _run(
    seed: int,
    small: bool,
    finish: bool,
    churn: bool,
    whole: bool,
    lasting: bool,
    heals: bool,
    admits: bool,
    steer: bool,
) -> tuple[Outcome, list[Event]]:
    if admits:
        return associates.run_seed(seed, whole=whole, steer=steer)
    if heals:
        return healing.run_seed(seed, whole=whole)
    if lasting:
        return visit_faults.run_lasting(seed)
    if churn:
        return weather.run_seed(seed, whole=whole)
    return (visit_faults.run_seed if whole else run_seed)(seed, small=small, finish=finish, steer=steer)


def _outcome(seed: int, *kinds: bool) -> Outcome:
    return _run(seed, *kinds)[0]


@click.group(invoke_without_command=True, context_settings={"show_default": True})
@click.option("--seeds", type=_parse_seeds, default="0:100", help="From the first, up to but not including the last.")
@click.option("--jobs", default=1, help="Processes.")
@click.option("--seed", type=int, help="Run this one seed instead.")
@click.option(
    "--trace", is_flag=True, help="With --seed, print every fault and event; without, each run that was cut short."
)
@click.option("--small", is_flag=True, help="Give nine models in ten 200,000 parameters, and not a million.")
@click.option("--finish", is_flag=True, help="Order each run to finish early, and strike around that moment.")
@click.option("--steer", is_flag=True, help="Also pause, resume and extend each run, at moments like those of faults.")
@click.option("--churn", is_flag=True, help="Instead, sites come and go for ever, and the fleet must seal in time.")
@click.option("--whole", is_flag=True, help="Align with whole passes, and aim most faults at their visits.")
@click.option(
    "--lasting", is_flag=True, help="Instead, strike one site in whole passes for a day. No seal may be late."
)
@click.option("--healing", "heals", is_flag=True, help="Instead, one fault that heals, beside a twin without it.")
@click.option("--admit", "admits", is_flag=True, help="Add sites that receive or relay, and admit some at any moment.")
@click.pass_context
def main(
    context: click.Context,
    seeds: range,
    jobs: int,
    seed: int | None,
    trace: bool,
    small: bool,
    finish: bool,
    churn: bool,
    whole: bool,
    lasting: bool,
    heals: bool,
    admits: bool,
    steer: bool,
) -> None:
    """Run fleets through random faults, and check every promise. Exit status 1 if one is broken."""
    if context.invoked_subcommand:
        return
    kinds = small, finish, churn, whole, lasting, heals, admits, steer
    if seed is not None:
        outcome, history = _run(seed, *kinds)
        lines = [*(history if trace else ()), outcome.setting, *outcome.summary, outcome.broken or outcome.ending]
        click.echo("\n".join(map(str, lines)))
        context.exit(bool(outcome.broken))
    endings: Counter[str] = Counter()
    faults: Counter[str] = Counter()
    cut_short: Counter[str] = Counter()
    with ProcessPoolExecutor(jobs) as pool:
        for run in as_completed([pool.submit(_outcome, seed, *kinds) for seed in seeds]):
            outcome = run.result()
            endings[outcome.ending] += 1
            faults += outcome.faults
            cut_short.update(filter(None, [outcome.cut_short]))
            if outcome.broken:
                click.echo(f"seed {outcome.seed}, {outcome.setting.sites} sites: {outcome.broken}")
            elif trace and outcome.cut_short:
                click.echo(f"cut short, seed {outcome.seed}, {outcome.setting.sites} sites: {outcome.cut_short}")
    for title, counts in ("Faults", faults), ("Aligning was cut short", cut_short), ("Endings", endings):
        click.echo(f"{title}: " + ", ".join(f"{count:,} {name}" for name, count in counts.most_common()))
    context.exit(bool(endings["broken"]))


@main.command()
@click.option("--sites", default=600)
@click.option("--parameters", default=1_000_000)
@click.option("--rate", "rate_bytes_s", type=parse_rate, default="500 kbit/s")
@click.option("--round-trip", "round_trip_s", type=parse_duration, default="0.1s")
@click.option("--duration", "duration_s", type=parse_duration, default="1h")
@click.option("--budget", "budget_models", default=5.0, help="In models.")
@click.option("--bits", "precision", type=float, help="The planner chooses by default.")
@click.option("--cell-size", default=CELL_SIZE)
@click.option("--steps", default=96, help="Of training. More mean more and smaller rounds of gossip.")
@click.option("--coarse", is_flag=True, help="Send the same bytes in far fewer messages, for a large model.")
@click.option("--killed", type=parse_share, default="0%", help="Inside the window; half silently and for good.")
@click.option("--slow", type=parse_share, default="0%", help="At a quarter of the link's rate.")
@click.option("--seed", default=0)
@click.option("--trace", type=click.Path(path_type=Path), help="Write every site's events to this file.")
def timing(killed: float, slow: float, seed: int, trace: Path | None, **setting: Any) -> None:
    """Time one run with real byte counts."""
    result, history = measure(Setting(**setting), seed, killed, slow, partial(click.echo, err=True))
    if trace:
        trace.write_text("".join(f"{event}\n" for event in history))
    click.echo(result)


@main.command("churn")
@click.option("--sites", default=96)
@click.option("--parameters", default=5_000_000, help="The link is scaled with them, so that a model takes 800 s.")
@click.option("--layer-width", default=0, help="Of square layers, of which only a core is averaged. 0 is one matrix.")
@click.option("--budget", default=5.0, help="In models.")
@click.option("--duration", type=parse_duration, default="72h")
@click.option("--hubs", default=0, help="Sites that are unmetered, and have 25 times the link.")
@click.option("--offline", type=parse_share, default="15%")
@click.option("--spell", type=parse_duration, default="5min", help="The mean.")
@click.option("--lead", type=parse_duration, default="1h", help="How long before the cutoff the churn begins.")
@click.option("--calm-average", is_flag=True, help="Begin the churn after the average, which is quicker to simulate.")
@click.option("--kind", type=click.Choice(["link", "pause", "power"]), default="link")
@click.option("--away", type=parse_duration, nargs=2, help="When after the cutoff a third leaves, and for how long.")
@click.option("--region", type=parse_duration, nargs=2, help="The same, for one region of four.")
@click.option("--dead", type=parse_share, default="0%", help="For good, at some time in the merge.")
@click.option("--told", is_flag=True, help="Tell the planner the share and the spells.")
@click.option("--slow", type=parse_share, default="0%", help="Their arithmetic takes ten times as long.")
@click.option("--whole", is_flag=True, help="Align with whole passes.")
@click.option("--refresh", is_flag=True, help="With steps = 0.")
@click.option("--passes", type=int, help="The most that a site takes part in.")
@click.option("--parts", type=int, help="By default as many as a model of that size has.")
@click.option("--visits", type=int, help="Stop after so many, and tell how they went.")
@click.option("--cell-size", default=CELL_SIZE)
@click.option("--seed", default=0)
@click.option("--trace", type=click.Path(path_type=Path), help="Write every site's events to this file.")
@click.pass_context
def churn_at_scale(context: click.Context, /, sites: int, parameters: int, seed: int, **given: Any) -> None:
    """One run under churn. Exit status 1 unless it seals in time, with 80% of its passes."""
    setting = Setting(sites, given["cell_size"], parameters, duration_s=given["duration"], steps=4, coarse=True)
    setting = replace(setting, steps=0, coarse=False) if given["refresh"] else setting
    setting = replace(setting, passes=given["passes"], turns="whole" if given["whole"] else "sketch")
    setting = replace(setting, layer_width=given["layer_width"], budget_models=given["budget"], hubs=given["hubs"])
    if given["told"]:
        setting = replace(setting, offline=given["offline"], outage_s=given["spell"])
    plan = replace(setting, rate_bytes_s=parameters / 200, round_trip_s=1.2, packet_overhead_bytes=80).plan()
    from_s = plan.cutoff_s + (2 * forecast(plan).commit_window_s if given["calm_average"] else -given["lead"])
    sky = weather.Weather(given["spell"], given["offline"], given["kind"], from_s, given["away"], given["slow"])
    sky = replace(sky, region_s=given["region"], dead_share=given["dead"])
    broken = weather.measure(plan, sky, seed, click.echo, given["parts"], given["trace"], given["visits"])
    click.echo(broken or ("stopped" if given["visits"] else "in time"))
    context.exit(bool(broken))


if __name__ == "__main__":
    main()
