"""The scenario in which the committee is whole, and many of the relays that must pledge to it fail."""

import contextlib
import time
from collections.abc import Iterator
from random import Random

import mishaps as m
import restarts
from network import need, until
from nodes import Node, Nodes
from upkeep import others

# Five nodes and the clients' relay are 38% of the relays. No term ends before the restart.
SHAPE = restarts.FEW_SEATS._replace(epoch_s=8, term_epochs=120)
MOST_LOST = 5


def without_seats(net: Nodes, dice: Random) -> list[Node]:
    need(lambda: all(node.seen for node in net.hosts), "every status")
    return [node for node in dice.sample(net.hosts, len(net.hosts)) if not node.seen["seats"]]


def await_new_epoch(net: Nodes) -> None:
    epoch = net.top()
    until(
        lambda: all(node.seen.get("epoch", 0) > epoch for node in net.hosts if node.should_run), 3 * net.shape.epoch_s
    )


def note_progress(net: Nodes, despite: str) -> None:
    epoch = net.top()
    has_gone_on = until(lambda: net.top() > epoch + 2, 5 * net.shape.epoch_s)
    net.record.note("borne", despite=despite, has_gone_on=bool(has_gone_on))


def lose_disks_in_waves(net: Nodes, dice: Random) -> None:
    """Each wave comes early enough for its new tickets to be in that epoch's block."""
    nodes = without_seats(net, dice)
    net.on_each(nodes, m.back_up)
    with net.fault("lost disk", nodes):
        for wave in 2 * [nodes[:MOST_LOST], nodes[-MOST_LOST:]]:
            await_new_epoch(net)
            time.sleep(dice.uniform(0.5, 2))
            net.on_each(wave, lambda node: restarts.restore(net, Random(node.store), node))
        note_progress(net, "two fifths lose their disks in each of four epochs")


def return_old_disks(net: Nodes, dice: Random) -> None:
    await_new_epoch(net)
    with m.on_spare_disks(net, without_seats(net, dice)):
        time.sleep(3 * net.shape.epoch_s)
    with net.fault("recovering", []):
        note_progress(net, "most relays had other disks for a while")


def stay_away(net: Nodes, dice: Random) -> None:
    last, *first = without_seats(net, dice)[: MOST_LOST + 1]
    with net.fault("kill", [*first, last]):
        net.on_each(first, Node.stop)
        note_progress(net, "38% are dead")
        last.stop()
        note_progress(net, "7% more die later")
        members = [node for node in net.hosts if node.seen.get("seats")]
        restarts.cut_power(net, dice, members)
        note_progress(net, "members then lose their power")
        await_new_epoch(net)
        time.sleep(dice.uniform(0, net.shape.epoch_s))
        net.on_each([*first, last], lambda node: restarts.restore(net, Random(node.store), node))
        note_progress(net, "the dead return without their tickets")


def give_the_old_committee_doubles(net: Nodes, dice: Random) -> None:
    """Its orphan names new tickets for all who endorse. If those could pledge at once, it would go on."""
    double = net.spares[0]
    with net.fault("restart", [], returns="with doubles"), contextlib.ExitStack() as cut:
        endorsers = without_seats(net, dice)
        old = [node for node in net.hosts if node not in endorsers]
        await_new_epoch(net)
        need(lambda: all(restarts.restart_of(node)["pledged_percent"] >= 60 for node in old), "the pledges")
        stalled = net.top()
        with net.fault("second machine", [*endorsers, double]):
            cut.enter_context(m.severed(net, dice, [*old, double], others(net, old)))
            m.start_double(double, endorsers, dice)
            restarts.await_stall(net)
            list(restarts.by_maintainers(net, dice))
            until(lambda: net.follower.seen.get("epoch", 0) > stalled + 1, 3 * net.shape.epoch_s)
            time.sleep(3 * net.shape.epoch_s)
            net.record.note("doubled", epoch=stalled, relays=len(double.relays))
            double.stop()
        cut.close()
        restarts.see_it_through(net)


def steps(net: Nodes) -> Iterator[None]:
    for step in (lose_disks_in_waves, stay_away, return_old_disks, give_the_old_committee_doubles):
        step(net, net.dice)
        yield
