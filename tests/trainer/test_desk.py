"""A site's desk for whole passes: its views, its files and its trainer."""

import asyncio
import random
from functools import wraps

import pytest

from skerry.daemon import trainer_server
from skerry.formats.visits import CHANGES_KEPT, Lineage
from skerry.merge.desk import ViewName
from tests.trainer import task
from tests.trainer.desks import Course, Office, until, write_sites
from tests.trainer.sites import TASK


def in_loop(test):
    return wraps(test)(lambda *arguments, **named: asyncio.run(test(*arguments, **named)))


@pytest.fixture
def bundles(tmp_path):
    return write_sites(tmp_path, TASK)


def accuracy(model):
    features, labels = task.rows(99, 1000)
    return float((model(features).argmax(1) == labels).float().mean())


@in_loop
async def test_two_sites_learn_and_the_steering_shows_it(tmp_path):
    bundles = write_sites(tmp_path, TASK.with_name("large_task.py"))
    async with Office(bundles[2]) as one, Office(bundles[3]) as other:
        assert one.sizes == other.sizes and len(one.sizes) > 2 and accuracy(one.model) < 0.5
        course = await Course.of(40, one, other)
        assert one.desk.lineages() == other.desk.lineages()
        assert accuracy(await one.corrected(course.states)) > 0.92
        told = one.desk.told(course.steering)
        assert told.loss < told.average_loss / 4
        viewed = [await other.desk.state_of_view(part) for part in range(len(one.sizes))]
        assert accuracy(await other.corrected(viewed)) > 0.92


@pytest.mark.parametrize("missed", [1, CHANGES_KEPT, CHANGES_KEPT + 1])
@in_loop
async def test_a_site_that_has_caught_up_can_pass_on_the_last_change(bundles, missed):
    async with Office(bundles[0]) as steady, Office(bundles[1]) as late:
        course = Course(len(steady.sizes), 20)
        for number in range(6 + missed):
            before = steady.desk.lineages()[0]
            await course.visit(steady, *[late] * (number < 6))
        await late.desk.apply(
            ViewName(0), update := await steady.desk.update_since(ViewName(0), late.desk.lineages()[0])
        )
        await late.desk.apply(ViewName(0), update)
        for since in (before, Lineage(3, 77)):
            assert await late.desk.update_since(ViewName(0), since) == await steady.desk.update_since(
                ViewName(0), since
            )


@in_loop
async def test_damaged_or_misdirected_bytes_change_nothing(bundles):
    def damaged(message):
        at = chance.randrange(1, len(message))
        return chance.choice([message[:at], message[:at] + bytes([message[at] ^ 4]) + message[at + 1 :]])

    async with Office(bundles[0]) as office, Office(bundles[1]) as fresh:
        course, desk, chance = Course(len(office.sizes), 8), fresh.desk, random.Random(0)
        for _ in range(3):
            gradient = (await course.visit(office))[0][0]
        state, update = course.states[0], await office.desk.update_since(ViewName(0), Lineage())
        calls = [
            desk.apply(ViewName(1), update),
            desk.follow(ViewName(1), state),
            desk.follow(ViewName(99), state),
            desk.follow(ViewName(-1), b""),
        ]
        calls.append(desk.apply(ViewName(0), await office.desk.update_since(ViewName(0), office.desk.lineages()[0])))
        calls.append(desk.step(1, course.states[1], total := await desk.total(0, {0: gradient}, course.steering)))
        for _ in range(50):
            calls += [desk.apply(ViewName(0), damaged(update)), desk.follow(ViewName(0), damaged(state))]
            calls += [desk.total(0, {}, damaged(course.steering)), desk.step(0, state, damaged(total))]
            assert await desk.step(0, state, await desk.total(0, {0: damaged(gradient)}, course.steering)) == state
        for call in calls:
            with pytest.raises(ValueError):
                await call
        assert set(desk.lineages()) == {Lineage()}
        assert await desk.step(0, state, total) != state


@in_loop
async def test_views_outlive_the_daemon_which_needs_no_trainer_to_own_them(bundles):
    async with Office(bundles[0]) as office:
        course = await Course.of(6, office)
        lineages, whole = office.desk.lineages(), await office.desk.update_since(ViewName(2), Lineage())
    (office.folder.views / "0").unlink()
    (office.folder.views / "1").write_bytes((office.folder.views / "1").read_bytes()[:-1] + b"\x77")
    async with Office(bundles[0], program=None) as office:
        desk = office.desk
        assert desk.lineages() == [Lineage(), Lineage(), *lineages[2:]]
        assert await desk.update_since(ViewName(2), Lineage()) == whole
        assert await course.visit(office) == {0: None}
        assert desk.reading() is None and await desk.correction(course.states) is None
        desk.close()
        await until(lambda: not office.folder.views.exists())
        assert desk.lineages() is None


@in_loop
async def test_an_owner_keeps_another_cells_view_apart_from_its_own_until_it_gives_up_the_part(bundles):
    theirs = ViewName(0, cell=3)
    async with Office(bundles[0]) as office:
        course = await Course.of(3, office)
        own = office.desk.lineages()
        await office.desk.follow(theirs, course.states[0])
        lineage = await office.desk.lineage(theirs)
        assert lineage.changes == 1 and office.desk.lineages() == own
    async with Office(bundles[0], program=None) as office:
        office.desk.keep_only([0])
        assert await office.desk.lineage(theirs) == lineage
        files = len(list(office.folder.views.iterdir()))
        office.desk.keep_only([1])
        await until(lambda: len(list(office.folder.views.iterdir())) == files - 1)
        assert await office.desk.lineage(theirs) == Lineage() and office.desk.lineages() == own


@in_loop
async def test_a_restarted_trainer_gives_gradients_again(bundles):
    async with Office(bundles[0]) as office:
        course = Course(len(office.sizes), 8)
        assert (await course.visit(office))[0]
        await office.kill_trainer()
        assert await course.visit(office) == {0: None}
        await office.start_trainer()
        assert (await course.visit(office))[0]


@in_loop
async def test_a_hung_trainer_holds_up_nothing_and_its_late_answer_is_dropped(bundles, tmp_path, monkeypatch):
    async with Office(bundles[0]) as office:
        course, desk = await Course.of(2, office), office.desk
        await desk.correction(course.states)  # after which it is idle
        monkeypatch.setenv("MISCHIEF", f"waits {tmp_path / 'gate'}")
        asking = asyncio.create_task(Course.of(task.MISCHIEF_AT, office))
        await until((tmp_path / "gate.wanted").exists)
        asking.cancel()
        await desk.follow(ViewName(0), course.states[0])
        with monkeypatch.context() as patch:
            patch.setattr(trainer_server.TrainerServer, "patience_s", 0.0)
            assert await course.visit(office) == {0: None}
        (tmp_path / "gate").touch()
        assert await desk.correction(course.states)
