"""Nodes of the last release and of this build share a network, which moves to any new rules as CHANGELOG.md says."""

import json
import shutil
import struct
import subprocess
import time

import verify
from actions import Steps, cut, killed, paused, sleep_until_near_close, spare_nodes, split
from cluster import Cluster, Stuck
from namespace import Namespace
from versions import HAS_NEW_RULES

NOTICE_EPOCHS = 6
# In a genesis named "lab": after its format, its name, three times and four counts.
NOTICE_OFFSET = 1 + 4 + 3 * 8 + 4 * 4


def shorten_notice(cluster: Cluster, epochs: int = NOTICE_EPOCHS) -> None:
    """Before the first start. The release's lab has no option for it."""
    for node in cluster.nodes:
        genesis = bytearray((cluster.home(node) / "genesis").read_bytes())
        struct.pack_into("<I", genesis, NOTICE_OFFSET, epochs)
        (cluster.home(node) / "genesis").write_bytes(genesis)
        cast = cluster.home(node) / "cast.json"
        network = verify.digest("genesis", bytes(genesis)).hex()
        cast.write_text(json.dumps(json.loads(cast.read_text()) | {"network": network}))


def install(cluster: Cluster, nodes: list[int]) -> None:
    for node in nodes:
        with killed(cluster, [node], "upgrade"):
            cluster.builds[node] = cluster.programs
        time.sleep(cluster.dice.uniform(0, cluster.length / 4))


def upgrade(cluster: Cluster, namespace: Namespace) -> Steps:
    """One node is left behind until after any switch. A client of the release must work throughout."""
    released, length = cluster.builds[0], cluster.length
    straggler = min(cluster.honest, key=lambda node: len(cluster.cast[node]["relays"]))
    others = [node for node in cluster.dice.sample(cluster.nodes, len(cluster.nodes)) if node != straggler]
    first_rules = cluster.status(straggler)["rules"]

    def fetch_as_released() -> None:
        command = [released / "driftway-audit", "fetch", "--checkpoint", cluster.home(0) / "genesis", "--all"]
        command += [
            "--state",
            cluster.folder / "released-client",
            "--from",
            f"http://{cluster.cast[others[0]]['http']}",
        ]
        done = subprocess.run([*map(str, command), "--format", "json"], capture_output=True, text=True, check=False)
        if done.returncode or json.loads(done.stdout)["epoch"] < cluster.status(others[0])["last_complete"] - 1:
            raise Stuck(f"the release's client got no current verdict: {done.stderr}")

    install(cluster, others[: len(others) // 2])
    yield
    cut(cluster, namespace, "even partition", split(cluster, len(cluster.nodes) // 2), 1.5 * length)
    with killed(cluster, spare_nodes(cluster, 2)):
        time.sleep(2 * length)
    yield
    fetch_as_released()
    if cluster.status(straggler)["upgrade"]:
        raise Stuck("half of the nodes began the notice")
    install(cluster, others[len(others) // 2 :])
    if HAS_NEW_RULES:
        starts = cluster.wait_until("the notice", lambda: cluster.status(straggler).get("upgrade"))["starts"]
        yield
        cluster.await_epoch(starts, (NOTICE_EPOCHS + 2) * length)
        with cluster.fault("down", "too old for the rules", nodes=[straggler]):
            cluster.wait_until("two epochs of the new rules", lambda: cluster.status(others[0])["epoch"] > starts + 1)
            left = cluster.status(straggler)
            if "upgrade" not in left["abstains_because"] or cluster.status(others[0])["rules"] != first_rules + 1:
                raise Stuck(f"the old node did not stop at the switch: {left}")
    else:
        yield
    install(cluster, [straggler])
    yield
    fetch_as_released()


def check_every_message_was_understood(cluster: Cluster) -> None:
    for node in cluster.nodes:
        if "invalid message" in (cluster.records / f"node-{node}.log").read_text():
            raise Stuck(f"node {node} closed a link for a message that it did not take")


def side_by_side(cluster: Cluster, namespace: Namespace) -> Steps:
    """Half of the nodes run each build, too few to change the rules. In the end each changes to the other build."""
    released, length = cluster.builds[0], cluster.length
    install(cluster, cluster.nodes[::2])
    yield
    by_build = [cluster.nodes[::2], cluster.nodes[1::2]]
    cut(cluster, namespace, "partition between the builds", by_build, 1.5 * length)
    yield
    for nodes in by_build:
        sleep_until_near_close(cluster, 0, 0.4)
        with killed(cluster, nodes, "SIGKILL of one build while deciding"):
            time.sleep(1)
        yield
    for nodes in by_build:
        emptied, sleeper = [node for node in nodes if node in cluster.honest][:2]
        cluster.kill([emptied])
        with cluster.fault("disk", "emptied store", nodes=[emptied]):
            shutil.rmtree(cluster.store(emptied))
        cluster.start([emptied], "--recovered")
        yield
        with paused(cluster, [sleeper]):
            time.sleep(2.5 * length)
        yield
    for old, new in zip(by_build[1], by_build[0], strict=True):
        cluster.kill([old, new])
        with cluster.fault("down", "change of build", nodes=[old, new]):
            cluster.builds |= {old: cluster.programs, new: released}
        cluster.start([old])
        cluster.start([new], "--moved")
    yield
    check_every_message_was_understood(cluster)
