"""The scenarios in which a stalled log is restarted, as docs/restart.md says."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any

import mishaps as m
from network import ROOT, attempt, need, until
from nodes import RECOVERY_S, Node, Nodes, Shape
from upkeep import others

# The committee's nodes, the clients' relay and one lost disk leave 62% of the relays.
FEW_SEATS = Shape((2,) * 14, seats=4, unhosted=1, has_three_maintainers=True)
MANY_SEATS = Shape((6,) * 9 + (4,), seats=60, term_epochs=6, has_three_maintainers=True)
STEPS = ("stalled", "proposed", "some endorse", "most endorse", "all endorse", "restarted", "long after")
MOST_COMMANDS = 3

Blow = Callable[[Nodes, Random, list[Node]], None]  # It strikes some of those nodes, and starts them again.
CutOff = Callable[[Nodes, Random, contextlib.ExitStack], list[Node]]  # The committee's nodes, until the stack closes.


def restart_of(node: Node) -> dict[str, Any]:
    return node.seen.get("restart") or {}


def command(net: Nodes, who: str, *words: object, node: Node | None = None) -> bool:
    """Maintainers use the follower as their own node."""
    asked, done = time.time(), (node or net.follower).tool("restart", *words)
    net.record.note("restart", who, asked=asked, status=done.returncode, says=done.stdout + done.stderr)
    print(f"{time.time():.2f} {who}: {done.stdout} {done.stderr}".replace("\n", " "), flush=True)
    return done.returncode == 0


def sign(net: Nodes, maintainer: str, *words: object) -> bool:
    out = net.site / f"{maintainer}.csv.restart"
    return command(net, maintainer, *words, "--key", net.folder / f"{maintainer}.key", "--out", out)


def by_maintainers(net: Nodes, _: Random) -> Iterator[str]:
    if sign(net, "directory"):
        yield "proposed"
        sign(net, "second", net.site / "directory.csv.restart")


def by_operators(net: Nodes, dice: Random) -> Iterator[str]:
    proposal = Path("restart.txt").resolve()

    def endorse(node: Node) -> None:
        until(lambda: restart_of(node).get("stalled"), net.shape.epoch_s)
        command(net, node.name, proposal, node=node)

    if command(net, "proposer", "--out", proposal):
        yield "proposed"
        stalled = net.follower.seen.get("epoch")
        hosts = [node for node in dice.sample(net.hosts, len(net.hosts)) if node.seen.get("epoch") == stalled]
        for step, share in (("some endorse", hosts[:3]), ("most endorse", hosts[3:7]), ("all endorse", hosts[7:])):
            net.on_each(share, endorse)
            yield step


def await_stall(net: Nodes, seconds: float = RECOVERY_S) -> bool:
    return bool(until(lambda: restart_of(net.follower).get("stalled"), seconds))


def see_it_through(net: Nodes) -> None:
    """Once the faults are over: the maintainers end any stall, until no endorser is bound any more."""
    start, commands, epoch_s = net.top(), 0, net.shape.epoch_s

    def is_through() -> bool:
        floor = max(start, *(restart_of(node).get("pledges_from", 0) for node in net.nodes))
        return all(node.seen.get("epoch", 0) > floor + 1 for node in net.nodes)

    deadline = time.time() + RECOVERY_S
    while not is_through() and commands < MOST_COMMANDS and time.time() < deadline:
        epoch = net.top()
        if not until(lambda epoch=epoch: net.top() > epoch, 4 * epoch_s) and await_stall(net, 1):
            commands += 1
            list(by_maintainers(net, net.dice))
    net.record.note("seen through", commands=commands, is_through=is_through())


def run_second_client(net: Nodes) -> None:
    asked, done = (
        time.time(),
        attempt("/usr/bin/python3", ROOT / "examples/verify.py", net.checkpoint, net.hosts[0].url),
    )
    net.record.note("second client", asked=asked, status=done.returncode, says=done.stdout + done.stderr)


def after_a_loss(net: Nodes) -> Iterator[None]:
    """Exactly two fifths of the relays, the clients' among them, die for good. Nothing is done at any other node."""
    lost, epoch_s = [*net.dice.sample(net.hosts[:-1], 3), net.hosts[-1]], net.shape.epoch_s
    dead = [relay["id"] for node in lost for relay in node.relays]
    if net.shape.first_rules:  # The base is then the last epoch of those rules.
        need(lambda: m.has_switched(net, net.shape.first_rules), "the new rules")
    else:
        time.sleep(net.dice.uniform(0, net.shape.term_epochs * epoch_s))
    with net.fault("lost for good", lost, relays=dead):
        for node in lost:
            node.stop()
            net.hosts.remove(node)
            net.nodes.remove(node)
        need(lambda: await_stall(net), "the stall")
        sign(net, "hostile")
        time.sleep(8 * epoch_s)  # Its word and a timeout are not enough. The last verdict expires.
        list(by_maintainers(net, net.dice))
        net.record.note("commanded", stalled=net.follower.seen["epoch"], survivors=[node.name for node in net.nodes])
        need(lambda: restart_of(net.follower).get("last"), "the restart")
    yield
    run_second_client(net)
    with net.fault("roster", [], relays=dead):
        for relay in dead:
            del net.listed[relay]
        net.publish()
        net.calm.clear()
        for mishap in (m.kill, m.power_cut, m.partition, m.pause):  # One at a time, since each stops the log.
            mishap(net, Random(net.dice.random()))
        net.calm.set()
        has_slack = until(lambda: (restart_of(net.follower).get("last_pledged_percent") or 0) >= 80, 40 * epoch_s)
        net.record.note("unlisted", has_slack=bool(has_slack))
    yield


def kill_some(net: Nodes, dice: Random, nodes: list[Node]) -> None:
    nodes = dice.sample(nodes, dice.choice([1, 3, len(nodes)]))
    with net.fault("kill", nodes):
        net.on_each(nodes, Node.stop)
        net.on_each(nodes, Node.start)


def cut_power(net: Nodes, dice: Random, nodes: list[Node]) -> None:
    nodes = dice.sample(nodes, dice.choice([1, 3, len(nodes)]))
    with net.fault("power cut", nodes):
        for node in nodes:
            node.freeze()
        for node in nodes:
            node.disk.cut_power()
        net.on_each(nodes, Node.stop)
        net.on_each(nodes, lambda node: node.disk.restore_power())
        net.on_each(nodes, Node.start)


BLOWS: list[Blow] = [kill_some, cut_power]


def restore(net: Nodes, dice: Random, node: Node) -> None:
    is_lost = dice.random() < 0.3
    with net.fault("lost disk" if is_lost else "restored backup", [node]):
        node.stop()
        node.replace_store(None if is_lost else node.folder / "backup")
        node.start(*(["--recover"] if is_lost else []))


def cut_off_committee(net: Nodes, dice: Random, cut: contextlib.ExitStack, leaves_orphan: bool) -> list[Node]:
    """It seals an orphan if it already has the epoch's pledges. The clients' report is then to be in that."""

    def is_ready(node: Node) -> bool:
        if leaves_orphan:
            return node.seen.get("reports_held") == node.seen.get("roster_size")
        return restart_of(node).get("pledged_percent", 0) < 60

    def members() -> list[Node]:
        nodes = [node for node in net.hosts if node.seen.get("seats")]
        is_one_epoch = len({node.seen.get("epoch") for node in net.hosts}) == 1
        is_open = all(node.seen.get("stage") == "open" for node in nodes)
        return nodes if is_one_epoch and is_open and len(nodes) <= 4 and all(map(is_ready, nodes)) else []

    time.sleep(dice.randrange(net.shape.term_epochs) * net.shape.epoch_s)  # Any epoch of a term may be the base.
    old = need(members, "a small committee")
    cut.enter_context(m.severed(net, dice, old, others(net, old)))
    await_stall(net)
    for note in net.record.noted("report")[-6:]:  # So that the clients hold the old side's receipts.
        old[0].request("/v1/reports", "POST", note.details["report"])
    return old


def steps_of(net: Nodes, dice: Random, procedure: Callable[[Nodes, Random], Iterator[str]]) -> Iterator[str]:
    stalled = net.follower.seen.get("epoch", 0)
    yield "stalled"
    await_stall(net, 2 * net.shape.epoch_s)
    yield from procedure(net, dice)
    until(lambda: net.follower.seen.get("epoch", 0) > stalled, 3 * net.shape.epoch_s)
    yield "restarted"
    until(lambda: net.follower.seen.get("epoch", 0) > stalled + 2 * net.shape.recent_epochs, 10 * net.shape.epoch_s)
    yield "long after"


def cut_off_at_random(net: Nodes, dice: Random, cut: contextlib.ExitStack) -> list[Node]:
    return cut_off_committee(net, dice, cut, leaves_orphan=dice.random() < 0.8)


def return_at(net: Nodes, dice: Random, healing: str, blows: list[Blow], cut_off: CutOff = cut_off_at_random) -> None:
    """The committee is cut off, and returns at that step. Blows fall at every step, and one takes a disk."""
    net.on_each(net.hosts, m.back_up)
    procedure = by_operators if "endorse" in healing or dice.random() < 0.3 else by_maintainers
    with net.fault("restart", [], returns=healing, by=procedure.__name__), contextlib.ExitStack() as cut:
        cut_off(net, dice, cut)
        restored_at = dice.choice(STEPS[: STEPS.index(healing) + 1]) if blows else None
        has_healed = False
        for step in steps_of(net, dice, procedure):
            if step == restored_at:
                restore(net, dice, dice.choice(net.hosts))
            if blows:
                dice.choice(blows)(net, dice, net.nodes)
                time.sleep(dice.uniform(0, 1.5))
            if step == healing:
                cut.close()
                has_healed = True
            if has_healed and step == "restarted":
                break
        cut.close()
        see_it_through(net)


def forget_endorsements(net: Nodes) -> Iterator[None]:
    """All endorsers go back to backups from before, and meet the old committee. If they pledged, it would go on."""
    dice = net.dice
    with net.fault("restart", [], returns="to restored disks"), contextlib.ExitStack() as cut:
        old = cut_off_committee(net, dice, cut, leaves_orphan=True)
        endorsers, informed = [node for node in net.hosts if node not in old], [net.archive, net.follower]
        net.on_each(endorsers, m.back_up)
        for step in steps_of(net, dice, by_maintainers):
            if step == "restarted":
                break
        time.sleep(2 * net.shape.epoch_s)
        with m.severed(net, dice, informed, net.hosts), m.on_spare_disks(net, endorsers, from_backups=True):
            cut.close()
            time.sleep(4 * net.shape.epoch_s)
        see_it_through(net)
    yield


def with_returns(blows: list[Blow]) -> Callable[[Nodes], Iterator[None]]:
    def steps(net: Nodes) -> Iterator[None]:
        for healing in reversed(STEPS):
            return_at(net, net.dice, healing, blows)
            yield
        run_second_client(net)

    return steps
