"""Counts the bytes and CPU time of the whole `driftway-audit fetch`, from a node, a caching proxy and a static mirror.

Usage: fetch_cost.py BUILD FOLDER, where `BUILD/bench/month_log 9000 FOLDER` finished within the last hour.
Needs nginx and curl. The proxy and the mirror are those of docs/mirrors.md, and all traffic stays on loopback.
"""

import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

HOST = "127.91.0.1"
NODE = f"http://{HOST}:7401"
PORTS = {"Node": 7403, "Caching proxy": 7404, "Static mirror": 7405}  # Each through nginx, which counts the bytes.
STARTS = {"An hour, with a handover": "hour.state", "A month": "month.state", "Genesis, a month old": "genesis"}
MANUAL = (Path(__file__).parents[2] / "docs/mirrors.md").read_text()
REPEATS = 21


def start(stack: ExitStack, command: list[str | Path], url: str) -> None:
    stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)
    retry = ["--retry", "30", "--retry-delay", "1", "--retry-all-errors"]
    subprocess.run(["curl", "-fs", *retry, "-o", os.devnull, f"{url}/v1/epochs/latest/bundle"], check=True)


def serve(stack: ExitStack, program: Path, folder: Path, scratch: Path) -> None:
    start(stack, [program, "node", "--config", folder / "node.toml"], NODE)
    (mirror,) = re.findall(r"(?s)# Mirrors.*?```sh\n(.*?)```", MANUAL)
    subprocess.run(["sh", "-ec", mirror], cwd=scratch, env=os.environ | {"node": NODE}, check=True)
    (proxy,) = re.findall(r"(?s)```nginx\n(.*?)```", MANUAL)
    proxy = proxy.replace("/var/cache/nginx", "cache").replace("http://127.0.0.1:7401", NODE)
    (scratch / "nginx.conf").write_text(
        "daemon off; master_process off; user root; pid pid; events {}"
        "http { log_format sent $bytes_sent; access_log sent sent; proxy_temp_path temp;"
        f"server {{ listen {HOST}:{PORTS['Node']}; location / {{ proxy_pass {NODE}; }} }}"
        f"server {{ listen {HOST}:{PORTS['Static mirror']}; root .; }}"
        + proxy.replace("listen 80", f"listen {HOST}:{PORTS['Caching proxy']}")
        + "}"
    )
    start(stack, ["nginx", "-p", scratch, "-e", "stderr", "-c", "nginx.conf"], f"http://{HOST}:{PORTS['Node']}")


def fetch_ms(program: Path, origin: Path, state: Path, port: int) -> float:
    shutil.copy(origin, state)
    command: list[str | Path] = [program, "fetch", "--state", state, "--from", f"{HOST}:{port}", "--country", "DE"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        said = process.stderr.read() if process.stderr else ""
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0 or "epoch 720, closed" not in said or "passed over" in said:
        sys.exit(said)
    return 1000 * (usage.ru_utime + usage.ru_stime)


def main() -> None:
    program, folder = Path(sys.argv[1]) / "driftway-audit", Path(sys.argv[2])
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        serve(stack, program, folder, scratch)
        print("| Away for | Source | Bytes, with headers | CPU, ms | Worst |\n|---|---|---:|---:|---:|")
        for away, origin in STARTS.items():
            for source, port in PORTS.items():
                (scratch / "sent").write_text("")
                times_ms = [fetch_ms(program, folder / origin, scratch / "state", port) for _ in range(REPEATS)]
                time.sleep(0.1)  # nginx logs after it has answered.
                sent = sum(map(int, (scratch / "sent").read_text().split())) // REPEATS
                print(f"| {away} | {source} | {sent:,} | {statistics.median(times_ms):.0f} | {max(times_ms):.0f} |")


if __name__ == "__main__":
    main()
