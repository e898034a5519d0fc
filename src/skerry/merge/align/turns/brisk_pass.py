"""A pass under churn, in which each site goes on with what has come.

Every slice has its own root, so among many slices some root leaves in nearly every pass. To replace it, the whole turn
would have to send again, and more would leave meanwhile. So here nobody is replaced. A relay leaves out the children
that have gone, and a slice whose root has gone is *void*: it stands still for this pass, and its gradients stay in the
members' remainders for the next. Its root counts as absent until it asks to return.

Members must agree on which slices those are. So one more sum follows, the *count*, in which each says which totals it
lacks. It is the only one that needs a majority and may need a substitute, and it waits for no more than that majority.
Its total names the void slices. A member that lacks any other fetches it from one that has it.
"""

import asyncio
import dataclasses
import math
from collections import Counter
from collections.abc import Iterable
from functools import partial
from itertools import chain, zip_longest

from msgspec.structs import replace

from skerry.fleet.cells import majority
from skerry.formats.align_messages import Addend, PollTotal, Sites, SliceName, Total
from skerry.merge.align.turns.lookout import Lookout
from skerry.merge.align.turns.slice_sum import Round, SliceSum
from skerry.merge.align.turns.tree import Tree
from skerry.waiting import change, now, race, until

LAGGING_LOOKS = 2  # without news: a child that has not even begun the round by then is left out
LAST_LOOKS = 4  # once half of the totals are there, the others get this many
QUIET_SHARE = 1 / 8  # of a pass: the least that a look counts for, so that slow machines are asked no more often
ENOUGH_SHARE = 0.8  # of a relay's children, whose reports it passes on without waiting for the rest
HELD_SHARE = 1 / 3  # of those counted: a total that fewer hold is void, since they may all leave


class BriskSum(SliceSum):
    """One slice, along its planned tree and no other."""

    def __init__(self, name: SliceName, tree: Tree, round: Round) -> None:
        super().__init__(name, tree, round)
        self._planned_parent = next(tree.ancestors(self._me), None)
        self._children = list(tree.below(self._me, lambda _: True))
        self._news = 0, now()  # how many addends it has, and since when

    async def run(self, overdue_s: float = math.inf) -> Total | None:  # type: ignore[override]
        await race(until(lambda: self.total, self.settled), self._climb())
        self.is_given_up = not self.total
        self.settled.fire()
        return self.total

    def look(self, lookout: Lookout, waited_s: float, *, is_due: bool, is_over: bool) -> None:
        """Check on those that it waits for, ever more rarely."""
        if self.total or self.is_given_up or self._me not in self._addends:
            return
        if self._news[0] != len(self._addends):
            self._news = len(self._addends), now()
        look_s = max(lookout.look_s, QUIET_SHARE * max(waited_s, self._round.due_s))
        children, quiet_s = self._awaited_children(), now() - self._news[1]
        if is_over:
            self._unwilling.update(self.awaited())
            self._changed.fire()
        elif not children and is_due and self._sent_to is not None:
            lookout.check_on(self._sent_to, look_s)
        elif children and quiet_s and (is_due or 2 * len(children) <= len(self._addends)):
            for child in children:
                lookout.check_on(child, look_s)
            if quiet_s >= LAGGING_LOOKS * look_s:
                self._news = len(self._addends), now()
                self._lagging.update(children)
                self._check(children)

    def _parent(self) -> int | None:
        return self._planned_parent

    def _awaited_children(self) -> list[int]:
        is_open = self._sent_to is None
        return [site for site in self._children if is_open and site not in self._addends and self._is_usable(site)]

    def sends_past(self, peer: int) -> bool:
        return self.is_given_up

    def passed_over_by(self, sender: int) -> list[int]:
        return []

    async def _climb(self) -> None:
        await until(lambda: self._me in self._addends and not self._awaited_children(), *self._signals)
        gone = tuple(site for site in self._children if site not in self._addends)
        parent, lit = self._planned_parent, self._round.lit
        self._sent_to, self._children = parent, []
        addend = await self._round.add(self._name, self._distinct(), parent is None)
        addend = replace(addend, gone=addend.gone + gone)
        if parent is None:
            if len(lit.intersection(addend.adders + addend.idle)) >= HELD_SHARE * len(lit):
                self.settle(self._round.finish(addend))
        elif self._is_usable(parent):
            await race(self._send(parent, addend), until(lambda: not self._is_usable(parent), *self._signals))


class Count(SliceSum):
    """Of the totals that members lack. Those who report late get the answer too."""

    def begin(self) -> None:
        """A relay need not be done itself."""
        if next(self._tree.below(self._me, lambda _: True), None) is not None:
            self.receive(self._me, Addend(self._name, b"", ()))

    def _awaited_children(self) -> list[int]:
        children, lit = super()._awaited_children(), self._round.lit
        if len(lit & self.included) >= majority(len(lit)):
            return []
        is_enough = len(children) <= (1 - ENOUGH_SHARE) * (len(self._addends) + len(children))
        return [] if is_enough and self._parent() is not None else children

    def _standing_for(self, left_out: Sites, distinct: list[Addend]) -> Addend:
        """They are taken to lack what any other lacks, or a total that nobody holds could be kept."""
        return Addend(self._name, b"", (), left_out, lacks=dict.fromkeys(lacks_in(distinct), len(left_out)))


def lacks_in(addends: Iterable[Addend]) -> dict[int, int]:
    return dict(sum((Counter(each.lacks) for each in addends if each.lacks), Counter[int]()))


def counted(lineage: bytes, whole: Addend) -> Total:
    most = (1 - HELD_SHARE) * len(whole.idle)
    return Total(b"", lineage, 0, missing=tuple(sorted(slice for slice, sites in whole.lacks.items() if sites > most)))


class BriskPass:
    def __init__(self, names: list[SliceName], trees: list[Tree], round: Round, lookout: Lookout, void: Total) -> None:
        """The last name and tree are the count's. `void` stands for a void slice in the log."""
        self._names, self._round, self._lookout, self._void = names, round, lookout, void
        self._slices = [BriskSum(name, tree, round) for name, tree in zip(names[:-1], trees, strict=False)]
        self._roots = [tree.root for tree in trees]
        self._count = Count(
            names[-1],
            trees[-1],
            dataclasses.replace(round, finish=partial(counted, void.lineage), due_s=1.5 * round.due_s),
        )
        self.sums: list[SliceSum] = [*self._slices, self._count]

    async def run(self, longest_s: float, sources: Iterable[list[int]]) -> list[Total]:
        """No child is waited for beyond `longest_s`. `sources` are groups of neighbours that take part."""
        tasks = self._round.context.tasks
        summing = [tasks.spawn(each.run()) for each in self._slices]
        watching = tasks.spawn(self._report(summing, longest_s))
        self._count.begin()
        try:
            void = set((await self._count.run(2 * self._round.due_s + self._round.context.patience_s)).missing)
            sources = list(sources)
            kept = [slice for slice, each in enumerate(self._slices) if slice not in void and not each.total]
            await asyncio.gather(
                *(race(self._fetch(slice, summing[slice], sources), self._has(slice)) for slice in kept)
            )
        finally:
            for task in (*summing, watching):
                task.cancel()
        totals = [None if slice in void else each.total for slice, each in enumerate(self._slices)]
        return [total or replace(self._void, missing=(root,)) for total, root in zip(totals, self._roots, strict=False)]

    async def _report(self, summing: list[asyncio.Task[Total | None]], longest_s: float) -> None:
        lookout, me, began, half_at = self._lookout, self._round.context.me, now(), math.inf
        last_s = LAST_LOOKS * max(lookout.look_s, QUIET_SHARE * self._round.due_s)
        while not all(task.done() for task in summing) and now() < half_at + last_s:
            waited_s, held = now() - began, sum(bool(each.total) for each in self._slices)
            await asyncio.wait(summing, timeout=max(lookout.look_s, waited_s / 16) / 2)
            half_at = min(half_at, now()) if 2 * held >= len(summing) else half_at
            is_due = waited_s >= self._round.due_s or 2 * held >= len(summing)
            for each in self._slices:
                each.look(lookout, waited_s, is_due=is_due, is_over=waited_s > longest_s * (1 + bool(each.has_sent)))
            if (leader := lookout.leader) is not None:
                self._count.check_on_leader(leader)
        lacks = {slice: 1 for slice, each in enumerate(self._slices) if not each.total}
        self._count.receive(me, Addend(self._names[-1], b"", (), (me,), lacks=lacks))

    async def _has(self, slice: int) -> None:
        await until(lambda: self._slices[slice].total, self._slices[slice].settled)

    async def _fetch(self, slice: int, summing: asyncio.Task[Total | None], sources: list[list[int]]) -> None:
        """Runs until cancelled. Where a relay has gone, the site's whole cell may lack the total."""
        context, request = self._round.context, PollTotal(self._names[slice], is_kept=True)
        retries = context.backoff(1 / 16, growth=1.5)
        await asyncio.wait([summing], timeout=2 * self._lookout.look_s)
        while True:
            shuffled = [context.random.sample(group, len(group)) for group in sources]
            for peer in (site for site in chain.from_iterable(zip_longest(*shuffled)) if site is not None):
                reply = await self._lookout.answer_of(peer, partial(self._round.ask, peer, request))
                if reply and reply.total:
                    self._slices[slice].settle(reply.total)
                    await asyncio.Future()
            await change(context.peers.changed, deadline=now() + retries.delay_s())
