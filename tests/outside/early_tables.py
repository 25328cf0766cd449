"""The scenarios that strike a node just after it has served an epoch's table, and before it has that epoch itself."""

import contextlib
import time
from collections.abc import Callable, Iterator
from random import Random

import mishaps as m
import restarts
import upkeep
import verify
from network import need
from nodes import Node, Nodes
from upkeep import others

SYNC_S = 0.2  # A table and its epoch are two commits, so this keeps them apart.
LONGEST_WAIT_FOR_JUDGING_S = 10

Fate = Callable[[Nodes, Random, list[Node]], None]  # Of frozen nodes. It leaves them running.


def table_at(node: Node) -> int:
    status, body = node.request("/v1/epochs/held/statement")
    return verify.decode(verify.Statement, body).epoch if status == 200 else -1


def freeze_at_next_table(net: Nodes, nodes: list[Node], together: bool) -> None:
    """Each is frozen when it shows the table, or all when the first does."""
    close, frozen = net.next_close(), set[Node]()

    def watch(node: Node) -> None:
        before = table_at(node)
        time.sleep(max(0, close - time.time()))
        while node not in frozen and time.time() < close + 2 * net.shape.epoch_s and table_at(node) == before:
            time.sleep(0.005)
        if node not in frozen:
            frozen.update(nodes if together else [node])
            for each in nodes if together else [node]:
                each.freeze()

    for node in nodes:
        node.slow_syncs(SYNC_S)
    watchers = [net.spawn(watch, node) for node in nodes]
    need(lambda: not any(watcher.is_alive() for watcher in watchers) or together and frozen, "a table")
    for node in nodes:
        node.freeze()
        node.slow_syncs(0)


def resume(_net: Nodes, _dice: Random, nodes: list[Node]) -> None:
    for node in nodes:
        node.thaw()


def kill(net: Nodes, _: Random, nodes: list[Node]) -> None:
    net.on_each(nodes, Node.stop)
    net.on_each(nodes, Node.start)


def cut_power(net: Nodes, _: Random, nodes: list[Node]) -> None:
    for node in nodes:
        node.disk.cut_power()
    net.on_each(nodes, Node.stop)
    net.on_each(nodes, lambda node: node.disk.restore_power())
    net.on_each(nodes, Node.start)


def restore_later(net: Nodes, dice: Random, nodes: list[Node]) -> None:
    """One node goes on, and is then put back on a backup of this moment."""
    resume(net, dice, nodes[1:])
    m.back_up(nodes[0])
    time.sleep(dice.uniform(0.2, 2) * net.shape.epoch_s)
    nodes[0].stop()
    nodes[0].replace_store(nodes[0].folder / "backup")
    nodes[0].start()


def use_as_mirrors(net: Nodes, nodes: list[Node]) -> None:
    """A client of its own for each, so that no other mirror covers for it."""

    def fetch(node: Node) -> None:
        need(node.status, "its start")
        files = ["--checkpoint", net.checkpoint, "--state", f"{node.name}.state", "--from", node.url]
        net.command(f"only {node.name}", "fetch", *files, "--format", "json", "--all", "--timeout", 1)

    for node in [node for node in nodes if node in net.hosts][:3]:
        net.spawn(fetch, node)


def strike(net: Nodes, dice: Random, count: int, fate: Fate, apart_s: float) -> None:
    """For `apart_s` afterwards, they are cut off from the rest. If they are all, they are split in half."""
    nodes = dice.sample(net.hosts if count == 1 else net.nodes, min(count, len(net.nodes)))
    with net.fault("early table", nodes, fate=fate.__name__, apart_s=apart_s), contextlib.ExitStack() as cuts:
        for node in nodes:
            cuts.enter_context(node.busy)
        freeze_at_next_table(net, nodes, together=count >= len(net.nodes))
        if apart_s:
            side = nodes[: len(net.nodes) // 2]
            cuts.enter_context(m.severed(net, dice, side, others(net, side)))
        fate(net, dice, nodes)
        use_as_mirrors(net, nodes)
        time.sleep(apart_s)


def on_the_seal(net: Nodes) -> Iterator[None]:
    past_the_wait = LONGEST_WAIT_FOR_JUDGING_S + 3
    past_recent = (net.shape.recent_epochs + 2) * net.shape.epoch_s
    for strikes in (
        [(3, cut_power, past_the_wait), (99, cut_power, 0), (1, restore_later, 3)],
        [(99, kill, 3), (3, resume, past_the_wait), (5, cut_power, 0), (2, kill, past_recent)],
        [(99, cut_power, past_the_wait), (99, resume, 3), (5, kill, 3), (3, cut_power, 3)],
    ):
        for count, fate, apart_s in strikes:
            strike(net, net.dice, count, fate, apart_s)
            epoch = net.top()
            need(lambda epoch=epoch: all(node.seen.get("epoch", 0) > epoch for node in net.nodes), "the next seal")
        yield
    net.on_each(net.nodes, lambda node: node.slow_syncs(SYNC_S / 2))
    with net.fault("slow syncs", net.nodes):
        net.calm.clear()
        for mishap in (upkeep.kill_leaders, m.power_cut, m.partition, m.isolate):
            mishap(net, net.dice)
        net.calm.set()
        net.on_each(net.nodes, lambda node: node.slow_syncs(0))
    yield


def cut_off_after_table(net: Nodes, dice: Random, cut: contextlib.ExitStack) -> list[Node]:
    """The others keep a table whose block only the old committee has. The restart then makes it an orphan's."""

    def members() -> list[Node]:
        is_one_epoch = len({(node.seen.get("epoch"), node.seen.get("stage")) for node in net.hosts}) == 1
        has_time = 1 < net.next_close() - time.time() < net.shape.epoch_s - 1
        return [node for node in net.hosts if node.seen.get("seats")] if is_one_epoch and has_time else []

    time.sleep(dice.randrange(net.shape.term_epochs) * net.shape.epoch_s)
    old = need(members, "the committee")
    with net.fault("early table", others(net, old)):
        freeze_at_next_table(net, others(net, old), together=True)
    cut.enter_context(m.severed(net, dice, old, others(net, old)))
    cut_power(net, dice, others(net, old))
    use_as_mirrors(net, others(net, old))
    restarts.await_stall(net, 4 * net.shape.epoch_s)
    return old


def with_restarts(net: Nodes) -> Iterator[None]:
    for healing, blows in (("long after", []), ("restarted", restarts.BLOWS), ("proposed", []), ("restarted", [])):
        restarts.return_at(net, net.dice, healing, blows, cut_off_after_table)
        yield
    restarts.run_second_client(net)
