"""Scenarios in which the roster changes. They are played as those of scenarios.py are."""

import shutil
import time

from actions import Steps, cut, slow_syncs, spare_nodes, split
from cluster import Cluster, Stuck
from namespace import Namespace
from operators import Operators
from scenarios import YEAR_S, catch_up_together, kill_all_at_first_saved, step_clocks_at_close


def cut_directories_short(cluster: Cluster, operators: Operators) -> None:
    """To two ninths, on every node, for one close. That excuses nothing, so only its start is noted."""
    with cluster.fault("noise", "directories are cut short"):
        pass
    epoch, rows = cluster.await_fresh_epoch(), len(operators.directory) * 2 // 9
    operators.write_directories(rows)
    cluster.await_epoch(epoch.number + 1, 2 * cluster.length + cluster.plan["deadline_seconds"])
    have_kept = ["keeps the last good directory" in str(status.get("troubles")) for status in cluster.statuses()]
    operators.write_directories()
    stated = cluster.get(0, f"/v1/epochs/{epoch.number}/verdict.json").get("directory_size")
    if not all(have_kept) or stated != len(operators.directory):
        raise Stuck(f"the nodes did not keep the whole directory: {have_kept}, and the verdict states {stated}")


def change_keys_and_addresses(cluster: Cluster, operators: Operators, most_on_a_node: int) -> None:
    """On half of the honest nodes, so that accuracy falls if their relays lose their standing."""
    for place, node in enumerate(cluster.dice.sample(cluster.honest, len(cluster.honest) // 2)):
        for table in operators.founders(node)[:most_on_a_node]:
            (operators.change_address if place % 2 else operators.change_key)(node, table)


def change_claims(cluster: Cluster, operators: Operators) -> None:
    """By 11 km, which leaves them true. A new claim may cost a relay its standing, so these have many neighbours."""
    relays = [(node, table) for node in cluster.honest for table in operators.founders(node)]
    places = [(table["lat"], table["lon"]) for _, table in relays]
    busiest = max(places, key=places.count)
    for node, table in [each for each, place in zip(relays, places, strict=True) if place == busiest][:2]:
        operators.edit(node, table, lat=round(table["lat"] + 0.1, 1))


def recover_across_handover(cluster: Cluster) -> None:
    """The nodes that this committee can spare lose their disks in its last epoch. The next may depend on them."""
    cluster.await_fresh_epoch(lambda epoch: (epoch.number + 1) % cluster.plan["term_epochs"] == 0)
    nodes = spare_nodes(cluster, len(cluster.nodes))
    cluster.kill(nodes)
    with cluster.fault("disk", "emptied stores", nodes=nodes):
        for node in nodes:
            shutil.rmtree(cluster.store(node))
    cluster.start(nodes, "--recovered")


def membership(cluster: Cluster, _: Namespace) -> Steps:
    operators = Operators(cluster)
    operators.write_directories()  # The lab's own states no size.
    time.sleep(cluster.length / 4)
    cut_directories_short(cluster, operators)
    yield
    joined = operators.join(8)
    change_claims(cluster, operators)
    with operators.changing("joins and new claims"):
        pass
    yield
    for node, table in joined:
        operators.edit(node, table, leaving=True)
    with operators.changing("departures"):
        pass
    change_keys_and_addresses(cluster, operators, most_on_a_node=20)
    with operators.changing("new keys and addresses"):
        pass
    yield
    time.sleep(2 * cluster.length)


def recovery(cluster: Cluster, _: Namespace) -> Steps:
    operators = Operators(cluster)
    joined = operators.join(6 * cluster.plan["most_changes"])
    with operators.changing("a full queue of joins"):
        recover_across_handover(cluster)
        cluster.settle()
    for node, table in joined:
        operators.edit(node, table, leaving=True)
    with operators.changing("a full queue of departures"):
        recover_across_handover(cluster)
    yield


def everything(cluster: Cluster, namespace: Namespace) -> Steps:
    """One fault of each kind, overlapped so that a network of full size takes few epochs."""
    operators, length = Operators(cluster), cluster.length
    operators.join(2 * cluster.plan["most_changes"])
    change_claims(cluster, operators)
    change_keys_and_addresses(cluster, operators, most_on_a_node=4)
    with operators.changing("a full queue of joins, claims, keys and addresses"):
        recover_across_handover(cluster)
    yield
    with slow_syncs(cluster, "noise", cluster.nodes, 0.03):
        catch_up_together(cluster, namespace, len(cluster.nodes) // 3, 2 * length, length / 4)
        time.sleep(length / 4)
        cut(cluster, namespace, "even partition", split(cluster, len(cluster.nodes) // 2), 1.75 * length)
        step_clocks_at_close(cluster, len(cluster.nodes) // 2 + 1, YEAR_S, length / 4)
    yield
    cut_directories_short(cluster, operators)
    kill_all_at_first_saved(cluster)
    yield
