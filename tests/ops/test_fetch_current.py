"""`fetch --current` against real servers and ledgers, without a network or passes."""

import asyncio
from collections import Counter
from contextlib import asynccontextmanager
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.daemon.current import CurrentModel
from skerry.daemon.folder import StateFolder
from skerry.errors import BadInput, RunFailed
from skerry.formats.current import CURRENT_PREFIX, Current
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.manifest import Record
from skerry.formats.messages import Pieces, Standing
from skerry.formats.plan import SitePlan
from skerry.formats.series import DECISIONS
from skerry.formats.status import Waiting
from skerry.net.tls.greeting import OTHER_RUN
from skerry.net.transport import Refusal, Unreachable
from skerry.ops import fetch_current as module
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tensors.files import read_manifest, read_state, write_state, write_tensors
from skerry.tensors.state import tensors_digest
from tests.ops.test_status import snapshot

LAYOUT = Layout((TensorSpec("weight", (400, 250), "float32"), TensorSpec("count", (1,), "int64", False)))
SITES = 4


def model(passes):
    weight = np.random.default_rng(passes).normal(size=(400, 250)).astype(np.float32)
    return {"weight": weight, "count": np.array([passes])}


class Fleet:
    """The observer's `Caller`, with the sites behind it."""

    def __init__(self, folder, allowance_bytes):
        sites = tuple(SitePlan(f"site-{n}", "", 10**7, 1e6, 1e6) for n in range(SITES))
        digest = tensors_digest(model(0))
        plan = plan_for(
            PlanRequest(
                name="run", sites=sites, layout=LAYOUT, initial_digest=digest, duration_s=900, round_trip_s=0.01
            )
        )
        self.plan = msgspec.structs.replace(
            plan, budget=msgspec.structs.replace(plan.budget, observer_bytes=allowance_bytes)
        )
        self.folders = [StateFolder(folder / site.name) for site in sites]
        self.ledgers = [Ledger(self.plan.budget, 10**7) for _ in sites]
        self.phase, self.down, self.served, self.after_pull = "aligning", set(), Counter(), lambda site: None
        self.servers, self.out = [self.start(site) for site in range(SITES)], folder / "out"

    def start(self, site):
        write_state(self.folders[site].initial, LAYOUT, model(0))
        self.ledgers[site].start_aligning()
        stub = SimpleNamespace(
            plan=self.plan,
            index=site,
            ended=asyncio.Event(),
            status=lambda: SimpleNamespace(phase=self.phase),
            peers=SimpleNamespace(standing=Standing()),
            account=SimpleNamespace(ledger=self.ledgers[site], would_stall=lambda *_: False),
        )
        return CurrentModel(stub, self.folders[site], 0)

    def reach(self, passes, sites=range(SITES)):
        metadata = {self.plan.digest: msgspec.json.encode(Current(f"m{passes}", passes)).decode()}
        for site in sites:
            write_tensors(
                self.folders[site].current, model(passes), metadata | {"digest": tensors_digest(model(passes))}
            )

    async def ask_among_many(self, site, question):
        if site in self.down:
            raise Unreachable("down")
        return await self.servers[site].offer(question.topic.removeprefix(CURRENT_PREFIX))

    async def ask(self, site, request, form, expect_bytes=0):
        await asyncio.sleep(0)
        if site in self.down:
            raise Unreachable("down")
        if request.series == DECISIONS:
            return Pieces(
                {0: msgspec.msgpack.encode([Record(n, bytes(32), 9, 7) for n in range(SITES)])}, False, Standing()
            )
        try:
            answer = await self.servers[site].answer(-1, request)
        except Refusal as refusal:
            raise Unreachable(str(refusal)) from None
        self.ledgers[site].charge(size_bytes := sum(map(len, answer.pieces.values())), Purpose.OBSERVER)
        self.served[site] += size_bytes
        if answer.pieces:
            self.after_pull(site)
        return answer

    def fetch(self):
        """Checks that the file is the one model that it is said to be."""
        bundle = SimpleNamespace(plan=self.plan)
        fetched = asyncio.run(module.fetch_current(bundle, self.out, lambda *_: lambda: None, lambda _: None))
        state, exact = read_state(fetched.model), model(fetched.passes)
        assert np.std(state["weight"] - exact["weight"]) < 4 * 2**-fetched.bits and state["count"] == exact["count"]
        assert read_manifest(fetched.model).stage == "current"
        return fetched


@pytest.fixture
def fleet(tmp_path, monkeypatch, request):
    fleet = Fleet(tmp_path, getattr(request, "param", 200_000))

    @asynccontextmanager
    async def observing(_):
        yield fleet

    monkeypatch.setattr(module, "observing", observing)
    monkeypatch.setattr(module, "planned_weights", lambda _: model(0))
    return fleet


def test_the_holders_share_the_cost_and_the_model_stays_one_while_the_passes_go_on(fleet):
    fleet.reach(10)
    fleet.after_pull = lambda site: fleet.reach(11, [site])
    assert fleet.fetch().passes == 10
    assert min(fleet.served[site] for site in range(SITES)) > fleet.served.total() / SITES / 2
    assert fleet.fetch().passes == 11


def test_the_others_make_up_for_a_holder_that_dies(fleet):
    fleet.reach(10)
    fleet.after_pull = lambda _: fleet.down.update({0, 1, 2})
    assert fleet.fetch().passes == 10


def test_if_all_holders_die_it_brings_another_model(fleet):
    fleet.reach(10)
    fleet.reach(500, [0, 1])
    fleet.after_pull = lambda _: fleet.down.update({0, 1})
    assert fleet.fetch().passes == 10


def test_a_broken_download_goes_on_after_restarts_and_further_passes(fleet):
    fleet.reach(10)
    fleet.after_pull = lambda _: fleet.served.total() > 60_000 and fleet.down.update(range(SITES))
    with pytest.raises(RunFailed, match="run the same command again"):
        fleet.fetch()
    assert not (fleet.out / "current.safetensors").exists()
    fleet.down, fleet.after_pull = set(), lambda _: None
    fleet.servers = [fleet.start(site) for site in range(SITES)]
    fleet.reach(20)
    fetched = fleet.fetch()
    assert (fetched.passes, fetched.newest_passes) == (10, 20)
    assert fleet.served.total() < 1.05 * LAYOUT.size * fetched.bits / 8


def test_a_damaged_copy_is_not_served(fleet):
    fleet.reach(10)
    with fleet.folders[0].current.open("r+b") as file:
        file.seek(-400, 2)
        file.write(bytes(400))
    fleet.fetch()
    assert not fleet.served[0]


@pytest.mark.parametrize("fleet", [80_000], indirect=True)
def test_models_get_coarser_and_then_end_before_the_allowance_does(fleet):
    bits = []
    with pytest.raises(RunFailed, match="too little is left of the observer's allowance"):
        for passes in range(1, 20):
            fleet.reach(passes)
            bits.append(fleet.fetch().bits)
    assert len(bits) >= 2 and bits == sorted(bits, reverse=True)
    assert max(fleet.served.values()) <= 0.75 * 80_000
    assert read_manifest(fleet.out / "current.safetensors").corrections[0].passes == len(bits)


@pytest.mark.parametrize(
    ("phase", "words"),
    [("training", "--snapshot brings"), ("aligning", "brings the average"), ("finished", "has been sealed")],
)
def test_without_a_model_so_far_it_says_what_there_is_and_writes_nothing(fleet, phase, words):
    fleet.phase = phase
    with pytest.raises(RunFailed, match=words):
        fleet.fetch()
    assert not fleet.out.exists()


def test_a_site_that_waits_for_its_disk_gives_up_its_copies(fleet):
    fleet.reach(10)
    fleet.fetch()
    assert fleet.servers[0].added_to(snapshot("a").site).current.passes == 10
    assert not fleet.servers[0].added_to(snapshot("a", waiting=(Waiting("its own disk (full)", ()),)).site).current
    assert [path.name for path in fleet.folders[0].path.iterdir()] == ["initial.safetensors"]


def test_a_site_that_is_a_pass_ahead_does_not_pay_alone(fleet):
    fleet.reach(10)
    fleet.reach(11, [0])
    assert (fleet.fetch().passes, len(fleet.served)) == (10, SITES - 1)


def test_another_runs_observer_is_bad_input(fleet):
    async def refuse(*_):
        raise Unreachable(f"it has another plan{OTHER_RUN}")

    fleet.ask_among_many = refuse
    with pytest.raises(BadInput, match="in another run"):
        fleet.fetch()
    assert not fleet.out.exists()


def test_a_fetch_that_is_killed_while_it_writes_leaves_nothing_once_it_has_been_run_again(fleet, monkeypatch):
    def killed(path, *_):
        path.with_name(f".{path.name}.0000.tmp").touch()
        raise KeyboardInterrupt

    fleet.reach(10)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(module, "write_state", killed)
        fleet.fetch()
    fleet.servers = [fleet.start(site) for site in range(SITES)]  # for another event loop
    assert fleet.fetch().passes == 10 and not [*fleet.out.rglob("*.tmp")]
