"""Makes relaunched.tar.xz: release 0.4.0 (17068b00) relaunches the network of tests/format1 twice.

    unshare --map-root-user --net python3 make_relaunched.py ITS_BUILD_FOLDER

Each node inherits both earlier logs, of which the first is of format 1.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RELEASE = Path(sys.argv[1]).resolve()
HERE = Path(__file__).resolve().parent
FORMAT1 = HERE.parent / "format1/fixtures"
MEMBERS = ("ada", "ben", "cy", "eve")
EPOCHS = 4


def attempt(*arguments):
    command = [RELEASE / "driftway-audit", *map(str, arguments)]
    return subprocess.run(command, text=True, stdout=subprocess.PIPE, check=False)


def run(*arguments):
    done = attempt(*arguments)
    done.check_returncode()
    return done.stdout


def relaunch(folder, homes, old, new):
    stores = [(home / "data").rename(home / f"data-of-{old.stem}") for home in homes if (home / "data").exists()]
    start = ("--seed", "5e" * 32, "--first-close", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 5)))
    run(
        "relaunch", "--genesis", old, "--directory", homes[0] / "directory.csv", *start, "--out", new, "--data", *stores
    )
    for home in homes:
        shutil.copy(new, home / "genesis.bin")
        run("node", "--config", home / "node.toml", "--new", "--prepare-only")
        run(
            "inherit",
            "--config",
            home / "node.toml",
            "--genesis",
            old,
            "--data",
            stores[0],
            "--ending",
            f"{new}.ending",
        )
    for store in stores:
        shutil.rmtree(store)

    nodes = [subprocess.Popen([RELEASE / "driftway-audit", "node", "--config", home / "node.toml"]) for home in homes]
    log = ("--genesis", new, "--data", homes[0] / "data", "--format", "summary")
    while attempt("recompute", *log, "--epoch", EPOCHS - 1).returncode != 0:
        time.sleep(0.5)
    url = "http://" + (homes[0] / "directory.csv").read_text().splitlines()[1].split(",")[-1] + ":17401"
    run("fetch", "--checkpoint", new, "--state", folder / f"{new.stem}.state", "--from", url, "--all")
    for node in nodes:
        node.terminate()
    for node in nodes:
        node.wait()
    summaries = [run("recompute", *log, "--epoch", epoch) for epoch in range(EPOCHS)]
    new.with_suffix(".summaries").write_text("".join(summaries))


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as scratch:
        top = Path(scratch)
        members = [shutil.copytree(FORMAT1 / name, top / f"node-{number}") for number, name in enumerate(MEMBERS)]
        for member in members:
            (member / "relay.key").chmod(0o600)
            shutil.copy(FORMAT1 / "directory.csv", member)
        first = shutil.copy(FORMAT1 / "genesis.bin", top / "first.bin")
        shutil.copy(FORMAT1 / "summaries.txt", top / "first.summaries")
        relaunch(top, members, first, top / "second.bin")
        relaunch(top, members, top / "second.bin", top / "third.bin")
        (top / "ended.txt").write_text(json.dumps({"time": time.time(), "epoch": EPOCHS - 1}))
        packing = ["--exclude=*-shm", "--exclude=*.ending", "--sort=name", "-caf", HERE / "relaunched.tar.xz"]
        subprocess.run(["tar", "-C", top, *packing, "."], check=True)
