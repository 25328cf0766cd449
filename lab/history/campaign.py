#!/usr/bin/python3
"""Runs each fault scenario on a cluster of its own, and checks its record. Exits with 1 if a promise is broken."""

import argparse
import multiprocessing
import shutil
import sys
from pathlib import Path

import scenarios
from check import check
from cluster import Cluster, Shape, Stuck
from faults import read_faults
from history import History
from namespace import Namespace
from tally import Tally

# So few relays leave many without a witness, so accuracy is compared with the same cluster's calm epochs.
COMMON = "--term-epochs 3 --deadline-seconds 20 --least-verified 0.3 --most-accepted 0.3"
MOST_DRIFT = (0.05, 0.1)
SHAPES = {
    "liars": Shape(12, 240, 8, 16, f"{COMMON} --seats 64 --attack blend"),
    # Every relay has a seat, and f is 40: 32 colluders who stall, and the clients' 8, who sign twins and never vote.
    "third": Shape(12, 121, 8, 16, f"{COMMON} --seats 121 --attack blend --colluders {32 / 121} --stall"),
}


def run(job: tuple[str, argparse.Namespace]) -> tuple[str, Tally]:
    name, options = job
    shape, scenario = name.split("-")
    namespace = Namespace()
    cluster = Cluster(SHAPES[shape], options.out / "programs", options.out / name, options.seed)
    stuck = None
    try:
        cluster.play(getattr(scenarios, scenario)(cluster, namespace))
    except Stuck as failure:
        stuck = failure
    tally = check(History([cluster.records]), read_faults(cluster.faults), most_drift=MOST_DRIFT)
    tally.expect("Scenario: it ran to its end", not stuck, str(stuck))
    (cluster.folder / "result.txt").write_text(f"{tally}\n")
    return name, tally


def main() -> int:
    runs = [f"{shape}-{scenario.__name__}" for scenario in scenarios.SCENARIOS for shape in SHAPES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="the folder of driftway-audit and driftway-lab")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(), required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1, help="decides the world and the faults")
    parser.add_argument("--at-once", type=int, default=len(runs), help="clusters; each takes about a core")
    parser.add_argument("--only", nargs="+", default=runs, choices=runs + [f"{shape}-calm" for shape in SHAPES])
    options = parser.parse_args()
    if options.out.exists():
        parser.error(f"{options.out} already exists")
    (options.out / "programs").mkdir(parents=True)
    for program in ("driftway-audit", "driftway-lab"):  # A rebuild must not change them in the middle of a run.
        shutil.copy(options.programs / program, options.out / "programs")

    total = Tally()
    with multiprocessing.Pool(options.at_once, maxtasksperchild=1) as pool:
        for name, tally in pool.imap_unordered(run, [(name, options) for name in options.only]):
            print(f"{name}: {sum(map(len, tally.violations.values()))} violations", flush=True)
            total.add(name, tally)
    print(total)
    return bool(total.violations)


if __name__ == "__main__":
    sys.exit(main())
