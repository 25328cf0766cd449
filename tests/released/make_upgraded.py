"""Makes upgraded.tar.xz: release 0.4.0 (17068b00) takes the network of rule1.tar.xz through every version up to 4.

    unshare --map-root-user --net python3 make_upgraded.py ITS_BUILD_FOLDER

It also keeps how that release explains one relay under each version.
"""

import contextlib
import json
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

RELEASE = Path(sys.argv[1]).resolve()
HERE = Path(__file__).resolve().parent
EPOCHS_OF_VERSION_4 = 3


def run(*arguments, **options):
    return subprocess.check_output([RELEASE / "driftway-audit", *map(str, arguments)], text=True, **options)


def status(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/v1/status", timeout=30) as response:
        return json.load(response)
    return {}


def play(folder):
    homes = sorted(folder.glob("node-*"))
    for home in homes:
        settings = home / "node.toml"
        settings.write_text(re.sub(r'"/tmp/[^"]*/node-\d/', '"', settings.read_text()))
    url = "http://" + re.search(r'local_http = \["(.*)"', (homes[0] / "node.toml").read_text())[1]
    shift = json.loads((folder / "ended.txt").read_text())["time"] - time.time()
    (folder / "clock").write_bytes(struct.pack("q", round(shift * 1e9)))
    back_then = os.environ | {
        "LD_PRELOAD": str(RELEASE / "libdriftway_clock_shift.so"),
        "CLOCK_SHIFT_FILE": str(folder / "clock"),
    }
    command = [RELEASE / "driftway-audit", "node", "--moved", "--config"]
    nodes = [subprocess.Popen([*command, home / "node.toml"], env=back_then) for home in homes]
    first_of = {}
    while (now := status(url)).get("rules") != 4 or now["epoch"] < first_of.get(4, now["epoch"]) + EPOCHS_OF_VERSION_4:
        if now:
            first_of.setdefault(now["rules"], now["epoch"])
        time.sleep(0.5)
    last = now["last_complete"]
    epochs = [first_of[version] - 1 for version in (2, 3, 4)] + [last]
    explained = {epoch: run("explain", "relay-00000", "--node", url, "--epoch", epoch, "--json") for epoch in epochs}
    (folder / "explained.txt").write_text(json.dumps({epoch: json.loads(text) for epoch, text in explained.items()}))
    ended = {"time": time.time() + shift, "epoch": last, "first_of_version_4": first_of[4]}
    for node in nodes:
        node.terminate()
    for node in nodes:
        node.wait()
    (folder / "ended.txt").write_text(json.dumps(ended))
    return last


def record(folder, last):
    log = ("--genesis", folder / "node-0/genesis", "--data", folder / "node-0/data")
    summaries = [run("recompute", *log, "--epoch", epoch, "--format", "summary") for epoch in range(last + 1)]
    (folder / "summaries.txt").write_text("".join(summaries))
    (folder / "verdict.csv").write_text(run("recompute", *log, "--epoch", last, "--format", "csv"))
    run("export", *log, "--epoch", last - 3, "--out", folder / "exported.epoch")


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as scratch:
        subprocess.run(["tar", "-C", scratch, "--no-same-owner", "-xf", HERE / "rule1.tar.xz"], check=True)
        record(Path(scratch), play(Path(scratch)))
        leave_out = [f"--exclude={name}" for name in ("*-shm", "clock", "study")]
        subprocess.run(
            ["tar", "-C", scratch, *leave_out, "--sort=name", "-caf", HERE / "upgraded.tar.xz", "."], check=True
        )
