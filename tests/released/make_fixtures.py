"""Makes ruleN.tar.xz by running the release of version N: b1e7676, 12eaaee, 6fb40cba, 17068b00 or 0.5.0.

    PYTHONPATH=../../lab/history unshare --map-root-user --net python3 make_fixtures.py ITS_BUILD_FOLDER ruleN

Four nodes host 80 relays, of which 15% collude and lie. Relays join, leave, and change their claims, keys and
addresses. One keeps changing its claim. Then all nodes are killed. A client and a study leave their states too.
That of version 2 also leaves node 0 with one key in quarantine. That of version 5 has six nodes, and a restart.
Its states name the rule's weights, so until that version is released it must be made anew whenever those change.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, Shape
from membership import change_claims, change_keys_and_addresses
from operators import Operators
from upgrade import shorten_notice

RELEASE = Path(sys.argv[1]).resolve()
NAME = sys.argv[2]
RESTARTS = NAME >= "rule5"
OPTIONS = "--family spread --set share=1 --deadline-seconds 20 --term-epochs 3 --seats 16"
SHAPE = Shape(6 if RESTARTS else 4, 80, 0, 12, OPTIONS)


def run(*arguments):
    return subprocess.check_output([RELEASE / "driftway-audit", *map(str, arguments)], text=True)


def restart(cluster):
    """Two of six nodes have over f seats, and under 40% of the relays. Returns the first epoch after the gap."""
    cluster.await_fresh_epoch()
    dead = sorted(cluster.nodes, key=lambda node: len(cluster.status(node)["seats"]))[-2:]
    alive = [node for node in cluster.nodes if node not in dead]
    cluster.kill(dead)
    cluster.wait_until("the stall", lambda: all(cluster.status(node)["restart"]["stalled"] for node in alive))
    notice = cluster.folder / "restart.txt"
    run("restart", "--config", cluster.home(alive[0]) / "node.toml", "--out", notice)
    for node in alive:
        run("restart", notice, "--config", cluster.home(node) / "node.toml")
    last = cluster.wait_until("the restart", lambda: cluster.status(alive[0])["restart"]["last"])
    cluster.start(dead)
    return last["first_epoch"]


def play(cluster):
    cluster.start(cluster.nodes, "--new")
    cluster.await_epoch(3, 120)
    operators = Operators(cluster)
    restless = operators.founders(cluster.honest[0])[-1]
    first_claim = restless["lon"]
    joined = operators.join(4)
    change_claims(cluster, operators)
    for step, longitude in enumerate([first_claim + 0.1, first_claim + 0.2, first_claim + 0.3, first_claim]):
        operators.edit(cluster.honest[0], restless, lon=round(longitude, 1))
        if step == 1:
            change_keys_and_addresses(cluster, operators, most_on_a_node=2)
        if step == 2:
            operators.edit(*joined[0], leaving=True)
        with operators.changing("changes"):
            pass
    cluster.await_epoch(restart(cluster) + 5 if RESTARTS else cluster.open_epoch().number + 2, 120)
    url, genesis = f"http://{cluster.cast[0]['http']}", cluster.home(0) / "genesis"
    run("checkpoint", "--genesis", genesis, "--node", url, "--out", cluster.folder / "checkpoint")
    run("fetch", "--checkpoint", genesis, "--from", url, "--state", cluster.folder / "client-state")
    ended = time.time()
    last = cluster.status(0)["last_complete"]
    skipped = [epoch for epoch in range(last) if cluster.get(0, f"/v1/epochs/{epoch}").get("state") == "skipped"]
    cluster.kill(cluster.nodes)
    if NAME == "rule2":
        operators.add_beside(0, operators.founders(0)[0], "added-last")
        operators.write_settings(0)
        cluster.start([0])
        cluster.wait_until("node 0", lambda: cluster.status(0))
        time.sleep(1)
        cluster.kill([0])
    (cluster.folder / "ended.json").write_text(json.dumps({"time": ended, "epoch": last, "skipped": skipped}))
    return last, skipped


def record(folder, last, skipped):
    copy = folder.parent / "copy"
    shutil.copytree(folder / "node-0", copy)
    log = ("--genesis", copy / "genesis", "--data", copy / "data")
    epochs = [epoch for epoch in range(last + 1) if epoch not in skipped]
    summaries = [run("recompute", *log, "--epoch", epoch, "--format", "summary") for epoch in epochs]
    (folder / "summaries.txt").write_text("".join(summaries))
    (folder / "verdict.csv").write_text(run("recompute", *log, "--epoch", last, "--format", "csv"))
    run("export", *log, "--epoch", last - 3, "--out", folder / "exported.epoch")


def study(folder):
    """The study of tests/format1, judged twice."""
    old = Path(__file__).resolve().parents[1] / "format1/fixtures/study"
    for _ in range(2):
        run("judge", "--roster", old / "roster.csv", "--any-pairs", "--rtts", old / "rtts.csv", "--state", folder)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / NAME
        cluster = Cluster(SHAPE, RELEASE, folder, seed=1)
        shorten_notice(cluster, 2)
        record(folder, *play(cluster))
        study(folder / "study")
        leave_out = [f"--exclude={name}" for name in ("records", "*-shm", "*.json", "addresses")]
        archive = Path(__file__).resolve().parent / f"{NAME}.tar.xz"
        (folder / "ended.json").rename(folder / "ended.txt")
        subprocess.run(["tar", "-C", folder, *leave_out, "--sort=name", "-I", "xz -9", "-cf", archive, "."], check=True)
