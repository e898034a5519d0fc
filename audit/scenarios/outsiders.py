"""Strangers, wrong keys and bad frames, aimed at one site while it trains."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from audit.rig.provision import Settings, provision

MEMORY_GROWTH_BYTES = 32 << 20


def run_on(host, action, **arguments):
    command = host.inside(sys.executable, "-m", "audit.rig.intruder", action, json.dumps(arguments, default=str))
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=240).stdout)


def key_of(bundle):
    return bundle / "identity/key.pem"


def intruders(stage):
    """Strangers, another fleet's key, a borrowed name, and malformed and oversized frames are refused."""
    provision(stage.folder / "foreign", Settings(), [f"10.200.9.{n}" for n in range(1, 7)], stage.seed)
    fleet = stage.fleet(sites=6, duration_s=100)
    outside = stage.network.add_host(100_000)
    target, lender, borrower = stage.random.sample(fleet.sites, 3)
    for site in fleet.others([target]):
        site.start()
    callers = [lender.host.address, borrower.host.address]
    openings = run_on(target.host, "record", key=key_of(target.bundle), callers=callers)
    lent, own = ({**openings[address], "tls": True} for address in callers)
    target.start()
    fleet.until_event(target, "caught_up")
    fleet.until_event(target, "progress")
    memory_bytes = target.peak_memory_bytes()

    def attempt(arguments):
        return run_on(outside, "intrude", address=target.host.address, seed=stage.seed, **arguments)

    member = own | {"key": key_of(borrower.bundle)}
    foreign_key = key_of(stage.folder / "foreign/bundles/sites" / lender.name)
    fleet.claim("the client works with a right key", attempt(member | {"sends": "greeting", "times": 1}))
    unwelcome = {
        "noise": {"sends": "noise", "times": 100},
        "TLS without a knock": {"sends": "noise", "times": 50, "tls": True},
        "a replayed knock and no key": lent | {"sends": "greeting", "times": 20},
        "another fleet's key": lent | {"sends": "greeting", "times": 20, "key": foreign_key},
        "a member with another's name": lent | {"sends": "greeting", "times": 3, "key": member["key"]},
        "the observer with a site's name": lent
        | {"sends": "greeting", "times": 3, "key": key_of(fleet.folder / "bundles/observer")},
        "an oversized greeting": member | {"sends": "oversized greeting", "times": 2},
    }
    for who, arguments in unwelcome.items():
        before = target.host.sent_bytes()
        answered = attempt(arguments)
        fleet.claim(f"{who} gets no answer", not answered, f"{answered} answers, {target.host.sent_bytes() - before} B")
    with ThreadPoolExecutor() as pool:
        bad_frames = ("oversized frame", "malformed frames", "damaged greeting")
        list(pool.map(attempt, [member | {"sends": sends, "times": 4} for sends in bad_frames]))
    growth = target.peak_memory_bytes() - memory_bytes
    fleet.claim("memory is bounded", growth < MEMORY_GROWTH_BYTES, f"{growth} bytes more")


def knocking(stage):
    """A stranger connects for a minute, up to 20,000 times. The site still contributes, within its budget."""
    fleet = stage.fleet(sites=4, budget="5 models", precision="6 bits", duration_s=100)
    outside = stage.network.add_host(100_000)
    target = stage.random.choice(fleet.sites)
    fleet.start()
    fleet.until_event(target, "caught_up")
    with ThreadPoolExecutor(8) as pool:
        arguments = {"address": target.host.address, "sends": "noise", "times": 2500, "for_s": 60}
        list(pool.map(lambda seed: run_on(outside, "intrude", seed=seed, **arguments), range(8)))


SCENARIOS = [intruders, knocking]
