"""Strangers, wrong keys and bad frames, each from a host of its own and aimed at a site while it trains."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from audit.rig.provision import Settings, provision

MEMORY_GROWTH_BYTES = 32 << 20
TLS_ALERT_BYTES = 7
GREETING_BYTES = 41  # a node greets any key of its fleet before it hangs up: one frame, with none replaced or moved


def run_on(host, action, **arguments):
    command = host.inside(sys.executable, "-m", "audit.rig.intruder", action, json.dumps(arguments, default=str))
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=240).stdout)


def intrude(stage, target, arguments):
    host = stage.network.add_host(100_000)
    return run_on(host, "intrude", address=target.host.address, seed=stage.seed, **arguments)


def key_of(bundle):
    return bundle / "identity/key.pem"


def start_and_overhear(fleet, target, callers):
    """Start the fleet, and return how each of the callers opens a connection to the target."""
    for site in fleet.others([target]):
        site.start()
    addresses = [site.host.address for site in callers]
    openings = run_on(target.host, "record", key=key_of(target.bundle), callers=addresses)
    target.start()
    fleet.until_event(target, "caught_up")
    return [openings[address] | {"tls": True} for address in addresses]


def try_each_intruder(stage, settings, all_get_in):
    provision(stage.folder / "foreign", Settings(), [f"10.200.9.{n}" for n in range(1, 7)], stage.seed)
    fleet = stage.fleet(sites=6, duration_s=100, **settings)
    target, lender, borrower = stage.random.sample(fleet.sites, 3)
    lent, own = start_and_overhear(fleet, target, [lender, borrower])
    fleet.until_event(target, "progress")
    memory_bytes = target.peak_memory_bytes()
    member = own | {"key": key_of(borrower.bundle)}
    fleet_keys = [member["key"], key_of(fleet.folder / "bundles/observer")]
    foreign_key = key_of(stage.folder / "foreign/bundles/sites" / lender.name)

    def is_let_in():
        outcomes = intrude(stage, target, member | {"sends": "greeting", "times": 1})
        fleet.claim("the same client is let in with the right key", outcomes and not outcomes[0]["hung_up"], outcomes)

    def is_refused(who, arguments):
        outcomes = intrude(stage, target, {"sends": "greeting", "for_s": 200 if all_get_in else 30} | arguments)
        most_bytes = GREETING_BYTES if arguments.get("key") in fleet_keys else TLS_ALERT_BYTES
        let_in = [outcome for outcome in outcomes if not outcome["hung_up"] or outcome["answer_bytes"] > most_bytes]
        fleet.claim(f"{who} is refused", not let_in, f"{len(outcomes)} connections; let in: {let_in}")
        if all_get_in:
            fleet.claim(f"{who} got every connection", len(outcomes) == arguments["times"], len(outcomes))

    is_let_in()
    is_refused("noise", {"sends": "noise", "times": 100})
    is_refused("TLS without a knock", {"sends": "noise", "times": 50, "tls": True})
    is_refused("a replayed knock without a key", lent | {"times": 20})
    is_refused("another fleet's key", lent | {"times": 20, "key": foreign_key})
    is_refused("a member with another's name", lent | {"times": 3, "key": member["key"]})
    is_refused("the observer with a site's name", lent | {"times": 3, "key": fleet_keys[1]})
    is_refused("an oversized greeting", member | {"sends": "oversized greeting", "times": 2})
    is_refused("an oversized frame", member | {"sends": "oversized frame", "times": 4})
    is_refused("malformed frames", member | {"sends": "malformed frames", "times": 4})
    with ThreadPoolExecutor() as pool:
        bad_frames = ("oversized frame", "malformed frames", "damaged greeting")
        list(pool.map(lambda sends: intrude(stage, target, member | {"sends": sends, "times": 4}), bad_frames))
    if all_get_in:
        is_let_in()
        names = [event["reason"] for event in target.events("refused") if event["peer"] == lender.name]
        fleet.claim("the node says whose key had another's name", any(borrower.name in r for r in names), names)
    growth = target.peak_memory_bytes() - memory_bytes
    fleet.claim("memory is bounded", growth < MEMORY_GROWTH_BYTES, f"{growth} bytes more")


def intruders(stage):
    """Strangers, another fleet's key, a borrowed name, and bad frames: 218 attempts all connect, and are refused."""
    try_each_intruder(stage, {"budget": "400 models", "gossip": "none"}, all_get_in=True)


def intruders_on_a_budget(stage):
    """The same on 7 models, where the strangers' allowance runs out and the kernel drops the rest."""
    try_each_intruder(stage, {}, all_get_in=False)


def siege(stage):
    """Strangers keep at one site into the commit, while a peer restarts. All contribute, within their budgets."""
    fleet = stage.fleet(sites=4, budget="60 models", precision="6 bits", duration_s=90)
    target, peer = stage.random.sample(fleet.sites, 2)
    (overheard,) = start_and_overhear(fleet, target, [peer])
    memory_bytes = target.peak_memory_bytes()
    strangers = [{"sends": sends} for sends in ("noise", "nothing", "flood")] + [overheard | {"sends": "greeting"}]
    lasting = {"times": 10_000, "for_s": fleet.planned_seal_s() + 10 - fleet.elapsed_s()}
    with ThreadPoolExecutor(2 * len(strangers)) as pool:
        attempts = pool.map(lambda arguments: intrude(stage, target, arguments | lasting), 2 * strangers)
        fleet.at(0.6)
        peer.restart()
        connections = sum(map(len, attempts))
    growth = target.peak_memory_bytes() - memory_bytes
    fleet.claim("memory is bounded", growth < MEMORY_GROWTH_BYTES, f"{growth} bytes more, {connections} connections")


def knock(stage, capabilities):
    fleet = stage.fleet(sites=4, budget="5 models", precision="6 bits", duration_s=100)
    outside = stage.network.add_host(100_000)
    target = stage.random.choice(fleet.sites)
    target.capabilities = capabilities
    fleet.start()
    fleet.until_event(target, "caught_up")
    with ThreadPoolExecutor(8) as pool:
        arguments = {"address": target.host.address, "sends": "noise", "times": 2500, "for_s": 60}
        list(pool.map(lambda seed: run_on(outside, "intrude", seed=seed, **arguments), range(8)))


def knocking(stage):
    """A stranger connects for a minute, up to 20,000 times. The site still contributes, within its budget."""
    knock(stage, "-all,+net_admin")  # as under the unit of an earlier release


def knocking_bare(stage):
    """The same at a site without CAP_NET_ADMIN."""
    knock(stage, "-all")


SCENARIOS = [intruders_on_a_budget, intruders, siege, knocking, knocking_bare]
