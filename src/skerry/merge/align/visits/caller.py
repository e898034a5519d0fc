"""The member that is offered a baton takes the roll call of its cell, and sends out the roster.

A majority must promise itself to it, so two callers seldom both begin a visit. If they do, that costs only bytes.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import chain
from statistics import median
from typing import TypeVar

from msgspec.structs import replace

from skerry.cell.clock import RunClock
from skerry.fleet.cells import majority, rotated
from skerry.formats.align import marked
from skerry.formats.align_messages import Sites
from skerry.formats.visit_messages import Baton, Course, Fetch, Presence, RollCall, Roster, Wanted
from skerry.formats.visits import LINK_SHARE, cell_of
from skerry.merge.align.visits import absences, shifts
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.calls import Payloads
from skerry.merge.align.visits.dealing import best_view, hubs_to_call, owed_bytes, unusable_bytes
from skerry.merge.align.visits.seating import Dealer, with_missed_calls
from skerry.merge.align.visits.setting import Setting
from skerry.net.transport import Unreachable
from skerry.waiting import Background, now

T = TypeVar("T")
MOST_OWNERS = 0.6  # the share whose answers are waited for
AWAY_VISITS = 0.5
READY_SHARE = 0.75  # of the members that expect to give gradients
LONGEST_WAIT_S = 180.0  # for the others, once some are ready: enough for machines to come back
SLOW_RATE = 0.5  # of the usual one. Lost packets alone can leave a sound member at 0.55
LEAST_SIZE = 0.15  # of a poor site's gradient
UNFORESEEN_VISITS = 2  # that it keeps bytes for, since the others' bytes often last longer than forecast
GRADIENT_MARGIN = 1.3  # what a visit costs a site that only sends its gradient, against that


async def call(
    setting: Setting, tasks: Background, baton: Baton, is_ordered: Callable[[], bool], clock: RunClock
) -> Payloads | None:
    """None if the cell has no majority, as far as this site can tell, or if all of its trainers are yet to come."""
    baton = await _after_own_steps(setting, tasks, baton)
    context, calls, began = setting.context, setting.calls, now()
    context.emit("visit_calling", number=baton.number)
    calling_owners = tasks.spawn(_call_owners(setting, tasks, baton))
    quorum, waits = majority(len(context.members)), context.backoff(1 / 8, growth=1.5)
    has_waited = False

    async def ask(site: int) -> Presence | None:
        return await context.peers.try_ask(site, RollCall(baton.number), Presence, calls.purpose)

    while True:
        asking = {site: tasks.spawn(ask(site)) for site in context.members}
        await calls.most(dict.fromkeys(asking.values(), 1.0), quorum / len(asking))
        if sum(task.done() and bool(task.result()) for task in asking.values()) < quorum:
            await asyncio.wait(asking.values())
        answers = {site: found for site, task in asking.items() if task.done() and (found := task.result())}
        if any(each.number >= baton.number for each in answers.values()):
            return ()
        if len(answers) < quorum:
            return None
        present = {site: each for site, each in answers.items() if each.is_promised}
        ready = sum(each.reading is not None for each in present.values())
        coming = [site for site, each in present.items() if each.is_coming and not each.was_awaited]
        expected = ready + len(coming)
        is_starting = not ready and any(each.is_coming for each in present.values()) and not is_ordered()
        if is_starting and (not expected or now() - began > context.patience_s):
            return None
        lacks_classes = now() - began < context.patience_s and setting.holding.stakes.has_own_classes(coming)
        is_enough = ready >= READY_SHARE * expected and not lacks_classes
        is_ready = is_enough or now() - began > LONGEST_WAIT_S or is_ordered()
        if len(present) < quorum or not is_ready:
            has_waited = True
            await waits.sleep()
        elif not (await asyncio.wait([calling_owners], timeout=calls.prompt_s))[1]:
            break
        else:  # the members' promises would run out meanwhile, so they are asked again
            await asyncio.wait([calling_owners])
    owners = calling_owners.result()
    is_lost = has_waited or not {*context.members, *chain(*baton.seats)} <= {*present, *owners}
    course = _timed(setting, rules.delayed(baton.course, now() - began, is_lost=is_lost), clock)
    baton = replace(baton, course=rules.ordered(course) if is_ordered() else course)
    roster = await _roster(setting, baton, present, owners)
    seated = [site for lot in roster.lots for site in lot.owners]
    for site in dict.fromkeys([*seated, *owners] if seated else ()):
        if site not in roster.line:
            tasks.spawn(_insist(setting, site, roster, object, baton.course.visit_s * (site in seated)))
    telling = [tasks.spawn(context.peers.try_ask(site, roster, object, calls.purpose)) for site in roster.line]
    await calls.most(dict.fromkeys(telling, 1), 0.5)
    return ()


async def _call_owners(setting: Setting, tasks: Background, baton: Baton) -> dict[int, Presence]:
    """Those of other cells, and hubs. If both sites of a lot have just left, one is given some time to come back."""
    context, missed, began = setting.context, dict(baton.missed_calls), now()
    seats = [[site for site in owners if site not in context.members] for owners in baton.seats]
    sites, away = context.peers.directory.listed(), marked(baton.course.away)
    hubs = [site for site in hubs_to_call(sites, context.members, away) if setting.plan.hub_share or sites[site].role]
    hubs = [site for site in hubs if context.peers.is_up(site) or not sites[site].role]
    if baton.course.closings or not (any(seats) or hubs):
        return {}
    away_s, request = AWAY_VISITS * baton.course.visit_s, RollCall(baton.number)
    asking = {
        site: tasks.spawn(_insist(setting, site, request, Presence, away_s * (site not in missed)))
        for site in sorted({site for owners in seats for site in owners})
    }
    weights = {task: 0.01 if site in missed else 1 for site, task in asking.items()}
    asking |= {site: tasks.spawn(_insist(setting, site, request, Presence, 0)) for site in hubs if site not in asking}
    weights = dict.fromkeys(asking.values(), 0.01) | weights
    await setting.calls.most(weights, MOST_OWNERS, may_hurry=False)
    for owners in baton.seats:
        if not any(site in context.members or asking[site].done() for site in owners) and {*owners} - {*missed}:
            timeout_s = max(0.0, began + away_s - now())
            await asyncio.wait(
                [asking[site] for site in owners], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
            )
    answers = {site: task.result() for site, task in asking.items() if not (task.cancel() or task.cancelled())}
    return {site: each for site, each in answers.items() if each and each.is_promised}


async def _insist(setting: Setting, site: int, request: RollCall | Roster, kind: type[T], for_s: float) -> T | None:
    """Asks again while the site cannot be reached, for so long."""
    until_s, pauses = now() + for_s, setting.context.backoff(1 / 4, growth=1.3)
    while True:
        with suppress(Unreachable):
            return await setting.context.peers.ask(site, request, kind, setting.calls.purpose)
        if now() + (pause_s := pauses.delay_s()) > until_s:
            return None
        await asyncio.sleep(pause_s)


def _timed(setting: Setting, course: Course, clock: RunClock) -> Course:
    """A wait for absent sites takes no passes."""
    plan, since_s = setting.context.plan, clock.elapsed_s() - clock.cutoff_s - course.held_s
    course = replace(course, is_overdue=clock.is_overdue())
    course = rules.extended(setting.plan, course, clock.purchase)
    ending_s = setting.ending_s / LINK_SHARE  # as in the forecast of a visit, by which it is scaled
    return rules.timed(setting.plan, course, since_s, plan.duration_s + clock.terms.by_s - plan.cutoff_s, ending_s)


async def _after_own_steps(setting: Setting, tasks: Background, baton: Baton) -> Baton:
    """If no other cell works, the baton is back before this cell's last steps, which a new roster would cancel."""
    parts, began, cells = defaultdict[int, list[int]](list), now(), len(baton.course.affords)
    number = max((each[0].number for each in baton.holders if each), default=0)
    if not number or cell_of(number, cells) != cell_of(baton.number, cells):
        return baton
    for part, holders in enumerate(baton.holders):
        if holders and holders[0].number == number:
            parts[holders[0].site].append(part)
    asked = ((site, Fetch(Wanted.STEPPED, number, 0, tuple(parts[site]), awaits_step=True)) for site in parts)
    asking = [tasks.spawn(setting.calls.fetch(*each)) for each in asked]
    for task in (await asyncio.wait(asking, timeout=rules.LONGEST * baton.course.visit_s))[1]:
        task.cancel()
    return replace(baton, course=rules.delayed(baton.course, now() - began))


async def _roster(
    setting: Setting, baton: Baton, present: Mapping[int, Presence], owners: Mapping[int, Presence]
) -> Roster:
    """`present` has the members' answers, and `owners` those of sites in other cells."""
    context, plan, cell = setting.context, setting.plan, setting.context.topology.cell_of(setting.context.me)
    able = {site: each for site, each in present.items() if len(each.lineages) == len(setting.sizes)}
    planned_bytes_s = median(context.plan.sites[site].up_bytes_s for site in context.members)
    slow, least_bytes_s = _slow(able, planned_bytes_s), _least_bytes_s({**owners, **able}, planned_bytes_s)
    carriers = {site: each for site, each in able.items() if site not in slow}
    line = tuple(sorted(context.random.sample(list(present), len(present)), key=lambda site: site not in carriers))
    readings = {site: each.reading for site, each in able.items() if each.reading is not None}
    spares = {site: each.spare_bytes for site, each in carriers.items() if readings}
    paying = [site for site in carriers if not context.plan.sites[site].is_unmetered] or list(carriers)
    costs = [carriers[site].lap_bytes for site in paying if carriers[site].lap_bytes]
    unusable = max(0.0, unusable_bytes(plan, setting.sizes, len(present)) - rules.CAUTION * plan.visit_bytes)
    usable = [each - unusable for site, each in spares.items() if site in paying]
    course = rules.counted(baton.course, cell, usable, costs if 2 * len(costs) > len(paying) else ())
    declining = (site for site, each in able.items() if each.can_write)  # its trainer works, and will give no gradient
    failing = {site for site, each in able.items() if each.has_failed}  # so it missed the last visit, but may try again
    lagging = [site for site in readings if able[site].has_lagged and setting.holding.stakes.has_own_classes([site])]
    awaited = tuple(site for site in lagging if setting.hold_s(absences.without(course, site)))
    failing |= {site for site in lagging if able[site].is_slow and site not in awaited}
    course = absences.noted(absences.noted(course, failing, ()), context.members, {*readings, *declining} - failing)
    course = absences.departed(course, baton.course)
    laps = course.affords[cell]
    if rules.sits_out(plan, course, cell, baton.number):
        return Roster(replace(baton, course=shifts.taken(course, cell, None)), context.me, line)
    to_come = min(laps, rules.visits_left(plan, course) / len(course.affords))
    owed = {site: round(owed_bytes(plan, 1 / len(baton.seats))) for site in chain(*baton.seats)}  # to a successor
    sizes = {
        site: _gradient_size(setting, site, able[site].spare_bytes - owed.get(site, 0), to_come) for site in readings
    }
    senders = [site for site, size in sizes.items() if size]
    are_all_slow = 2 * sum(each.is_slow for each in able.values()) >= len(able)  # so a new owner would be no quicker
    fit = {site: each.spare_bytes for site, each in owners.items() if not each.cannot_own}
    fit = {site: each for site, each in fit.items() if not 0 < owners[site].best_bytes_s < least_bytes_s}
    fit = {site: each for site, each in fit.items() if are_all_slow or not owners[site].is_slow}
    spared = awaited if 2 * len(awaited) < len(spares) else ()  # all would go at their pace
    fit |= {site: spares[site] for site in line if site in spares and site not in spared}
    seated, lots = with_missed_calls(replace(baton, course=course), fit), []
    if laps >= 1 and senders:
        dealer = Dealer(shifts.sized(plan, baton), context.peers.directory.listed(), context.topology, setting.sizes)
        sound = {site for site, each in {**owners, **present}.items() if not each.is_slow and site not in slow}
        sound -= {site for site, each in owners.items() if each.spare_bytes < len(senders) * plan.change_bytes}
        lots = dealer.lots(seated, cell, fit, rotated(senders, baton.number), {*present, *owners} - {*fit}, sound)
    if not lots:
        course = rules.skipped(course, cell, course.trouble)
    if rules.is_over(plan, course):
        return _last_roster(replace(baton, course=course), context.me, line, present, slow)
    if not lots:
        return Roster(replace(baton, course=course), context.me, line)
    after = rules.begun(plan, course, cell)
    readings, share = {site: readings[site] for site in senders}, after.progress - course.progress
    lap = shifts.longest_lap(plan, course)
    steering = await setting.desk.steer(baton.steering, readings, course.progress, share, lap)
    has_own_classes = setting.holding.stakes.has_own_classes(context.members)
    after = shifts.taken(after, cell, setting.desk.told(steering).cell_loss, has_own_classes=has_own_classes)
    richest = sorted(carriers, key=lambda site: -carriers[site].spare_bytes)
    lineages = ({site: carriers[site].lineages[part] for site in richest} for part in range(len(setting.sizes)))
    views = tuple(best_view(each, part) for part, each in enumerate(lineages))
    slow = [site for site in slow if able[site].is_slow]  # a timing alone must not cost a member its gradient
    slow, seats = slow if set(senders) - set(slow) else [], tuple(lot.owners for lot in lots if plan.is_standing)
    baton = replace(seated, course=after, steering=steering, seats=seats)
    shortened = tuple((site, size) for site, size in sizes.items() if 0 < size < 1)
    roster = Roster(baton, context.me, line, tuple(senders), tuple(slow), tuple(lots), views, sizes=shortened)
    return replace(roster, awaited=tuple(site for site in awaited if site in senders))


def _gradient_size(setting: Setting, site: int, spare_bytes: int, visits: float) -> float:
    """Against the usual, for a site that has so many visits to come. At 0 it skips this one, by a chance.

    A short gradient in every visit teaches far more than a whole one in a few: journal/bug-poor-site-drops-out.md.
    """
    context, plan = setting.context, setting.plan
    whole_bytes, other_bytes, size = GRADIENT_MARGIN * plan.gradient_bytes, 0.0, 1.0
    if context.plan.budget.share(context.peers.directory[site].budget_bytes) < 1:
        payload_bytes = plan.change_bytes + plan.gradient_bytes + plan.state_bytes / len(context.members)
        other_bytes = max(0.0, plan.visit_bytes - payload_bytes)
        each_bytes = spare_bytes / (max(0, visits) + UNFORESEEN_VISITS)
        size = min(1.0, max(LEAST_SIZE, (each_bytes - other_bytes) / whole_bytes))
    return size * (spare_bytes >= (size * whole_bytes + other_bytes) * max(1, visits * context.random.random()))


def _last_roster(baton: Baton, caller: int, line: Sites, present: Mapping[int, Presence], slow: list[int]) -> Roster:
    """Visits that are over only for lack of trainers go on once those are back, so until then the cell does nothing."""
    course, members = baton.course, present.values()
    writers, is_settled = sum(each.can_write for each in members), course.is_ordered or course.is_overdue
    has_trainers = any(each.reading is not None for each in members) or writers >= majority(len(present))
    if not (course.closings or has_trainers or (is_settled and (writers or not course.passes)) or course.progress >= 1):
        return Roster(baton, caller, line)
    if sum(each.has_refused for each in members) >= majority(len(present)):
        course = replace(course, passes=0, trouble=rules.NO_RESULT)
    closings = course.closings + bool(writers or course.closings <= len(course.affords))
    # The first in line must send the result twice, which a poor site cannot.
    order = sorted(line, key=lambda site: (not present[site].can_write, site in slow, -present[site].spare_bytes))
    baton = replace(baton, course=replace(course, closings=closings))
    return Roster(baton, caller, tuple(order), slow=tuple(slow), writers=writers)


def _least_bytes_s(sites: Mapping[int, Presence], planned_bytes_s: float) -> float:
    """Lost packets or small messages keep all downloads below the plan, so sites are compared with each other too."""
    timed = [each.best_bytes_s for each in sites.values() if each.best_bytes_s]
    return SLOW_RATE * min(planned_bytes_s / 2, median(timed or [0]))


def _slow(able: Mapping[int, Presence], planned_bytes_s: float) -> list[int]:
    least_bytes_s = _least_bytes_s(able, planned_bytes_s)
    slow = [site for site, each in able.items() if each.is_slow or 0 < each.best_bytes_s < least_bytes_s]
    unable = [site for site, each in able.items() if each.cannot_own]  # those that waited for one may seem slow too
    sure = {site for site, each in able.items() if each.is_slow and 0 < each.best_bytes_s < least_bytes_s}
    others = next((some for some in ({*slow, *unable}, {*unable}) if 2 * len(some) < len(able)), set())
    return sorted(sure | others if len(sure | others) < len(able) else others)
