"""Times each HTTP route of a real node against nginx serving the same bytes, with one core for each server.

Needs nginx, wrk and taskset. The node follows a copy of a lab run's data folder, and all traffic stays on loopback.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path

PUBLIC, LOCAL, NGINX = (f"127.88.0.1:{port}" for port in (17401, 17402, 17403))
EPOCH_ROUTES = "verdict bundle update verdict.csv verdict.json verdict.geojson seal decision openings state block"


def get(address: str, path: str) -> bytes:
    with urllib.request.urlopen(f"http://{address}{path}") as response:
        return bytes(response.read())


def start(stack: ExitStack, core: int, command: list[str], address: str) -> int:
    process = subprocess.Popen(["taskset", "-c", str(core), *command], stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    for _ in range(300):
        try:
            get(address, "/v1/status")
            return process.pid
        except urllib.error.URLError:
            time.sleep(0.1)
    raise SystemExit(f"{command[0]} did not start")


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def load(url: str, pid: int, options: argparse.Namespace) -> tuple[float, float]:
    """Requests a second, and the server's CPU microseconds for each."""
    before = cpu_seconds(pid)
    command = ["taskset", "-c", options.client_cores, "wrk", "-t2", "-c32", f"-d{options.seconds}s", url]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    found = re.search(r"(\d+) requests in.*Requests/sec: *([\d.]+)", output, re.DOTALL)
    assert found and "Non-2xx" not in output and "Socket errors" not in output, output
    return float(found[2]), 1e6 * (cpu_seconds(pid) - before) / int(found[1])


def compare(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    shutil.copytree(options.data, folder / "data")
    (folder / "node.toml").write_text(
        f'genesis = "{options.genesis.resolve()}"\ndata = "data"\npublic_http = "{PUBLIC}"\nlocal_http = "{LOCAL}"\n'
    )
    node = start(stack, options.core, [options.program, "node", "--config", str(folder / "node.toml")], LOCAL)

    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; sendfile on; tcp_nopush on;"
        f" keepalive_requests 1000000; server {{ listen {NGINX}; root {folder}; try_files /body =404; }} }}"
    )
    (folder / "body").touch()
    nginx = start(stack, options.core, ["nginx", "-p", str(folder), "-e", "stderr", "-c", "nginx.conf"], NGINX)

    epoch = f"/v1/epochs/{json.loads(get(LOCAL, '/v1/status'))['last_complete']}"
    routes = [(PUBLIC, f"{epoch}/{name}") for name in EPOCH_ROUTES.split()]
    routes += [(PUBLIC, epoch), (PUBLIC, "/v1/genesis"), (PUBLIC, "/v1/handovers?from=0")]
    routes += [(LOCAL, "/v1/status"), (LOCAL, "/metrics"), (LOCAL, f"{epoch}/reports/0?hash={'0' * 64}")]
    print("| Route | Bytes | First, ms | A second | nginx | Ratio | CPU, µs | nginx |\n|---|" + "---:|" * 7)
    for address, path in routes:
        if not re.search(options.only, path):
            continue
        started = time.perf_counter()
        body = get(address, path)
        first_ms = 1000 * (time.perf_counter() - started)
        (folder / "body").write_bytes(body)
        runs = [
            (*load(f"http://{address}{path}", node, options), *load(f"http://{NGINX}/", nginx, options))
            for _ in range(options.repeats)
        ]
        rate, cpu, nginx_rate, nginx_cpu = (statistics.median(column) for column in zip(*runs, strict=True))
        name = path.replace(epoch, "/v1/epochs/N").partition("?")[0]
        print(f"| `{name}` | {len(body):,} | {first_ms:.0f} | {rate:,.0f} | {nginx_rate:,.0f}", end=" ")
        print(f"| {rate / nginx_rate:.2f} | {cpu:.0f} | {nginx_cpu:.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("genesis", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--program", default="build/driftway-audit")
    parser.add_argument("--core", type=int, default=0)
    parser.add_argument("--client-cores", default="2,3")
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern that the paths must match")
    with ExitStack() as stack:
        compare(parser.parse_args(), Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)


if __name__ == "__main__":
    main()
