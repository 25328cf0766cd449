"""Every way to be a client. Each takes CHECKPOINT COUNTRY URL..., keeps CHECKPOINT.state, and prints relays' ids."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))
from apps_test import statically_linked  # noqa: E402
from network import PROGRAM, PROGRAMS, ROOT, NetworkTest, run  # noqa: E402

BROWSER = "browser"
COMMAND = """checkpoint=$1 country=$2 && shift 2
exec "$0" fetch --checkpoint "$checkpoint" --state "$checkpoint.state" --country "$country" --format ids --from "$@"
"""
PYTHON = """
import sys
sys.path.append(sys.argv.pop(1))
from driftway_audit import Follower
checkpoint, country, *sources = sys.argv[1:]
with Follower(checkpoint, state=f"{checkpoint}.state", sources=sources) as follower:
    follower.wait()
    print(*(relay.id for relay in follower.snapshot().choose(country=country)), sep="\\n")
"""


def programs(test: NetworkTest) -> dict[str, list[object]]:
    example, shared, site = ROOT / "examples/verified_relays.c", test.folder / "shared", test.folder / "python"
    library = [PROGRAMS / "libdriftway-audit.so.0", f"-Wl,-rpath,{PROGRAMS}"]
    run("cc", "-I", ROOT / "src/capi", example, *library, "-o", shared)
    run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", site)
    return {
        "command": ["sh", "-c", COMMAND, PROGRAM],
        "shared library": [shared],
        "static library": [statically_linked(test, example)],
        "Python": [sys.executable, "-B", "-c", PYTHON, site],
        "Node": ["node", ROOT / "out/npm/list-relays.js"],
        BROWSER: ["node", ROOT / "out/npm/list-in-browser.js"],
        "Rust": [ROOT / "out/crate/list_relays"],
    }
