#!/usr/bin/python3
"""Runs each fault scenario on a cluster of its own, and checks its record. Exits with 1 if a promise is broken."""

import argparse
import multiprocessing
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import scenarios
from check import check
from cluster import Cluster, Shape, Stuck
from faults import read_faults
from history import History
from namespace import Namespace
from tally import Tally

# So few relays leave many without a witness, so accuracy is compared with that of controls.
COMMON = "--term-epochs 3 --deadline-seconds 20 --least-verified 0.3 --most-accepted 0.3"
SHAPES = {
    "liars": Shape(12, 240, 8, 16, f"{COMMON} --seats 64 --attack blend"),
    # Every relay has a seat, and f is 40: 32 colluders who stall, and the clients' 8, who sign twins and never vote.
    "third": Shape(12, 121, 8, 16, f"{COMMON} --seats 121 --attack blend --colluders {32 / 121} --stall"),
}
# Beacons are fresh in each run, and about one `liars` run in six starts 10 points higher. Hence a median.
CONTROLS = {"liars": 3, "third": 1}


def play(name: str, options: argparse.Namespace) -> str | None:
    """Why the scenario did not end, if it did not."""
    shape, scenario, *_ = name.split("-")
    namespace = Namespace()
    cluster = Cluster(SHAPES[shape], options.out / "programs", options.out / name, options.seed)
    try:
        cluster.play(getattr(scenarios, scenario)(cluster, namespace))
    except Stuck as failure:
        return str(failure)
    return None


def judge(folder: Path, stuck: str | None, controls: list[Tally]) -> Tally:
    tally = check(History([folder]), read_faults(folder / "records/faults.jsonl"), controls=controls)
    tally.expect("Scenario: it ran to its end", not stuck, str(stuck))
    (folder / "result.txt").write_text(f"{tally}\n")
    print(f"{folder.name}: {sum(map(len, tally.violations.values()))} violations", flush=True)
    return tally


def main() -> int:
    runs, others = (
        [f"{shape}-{scenario.__name__}" for scenario in group for shape in SHAPES]
        for group in (scenarios.SCENARIOS, scenarios.ON_REQUEST)
    )
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="the build folder")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(), required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1, help="decides the world and the faults")
    parser.add_argument(
        "--at-once", type=int, default=len(runs) + sum(CONTROLS.values()), help="clusters; each takes about a core"
    )
    parser.add_argument("--only", nargs="+", default=runs, choices=runs + others)
    options = parser.parse_args()
    if options.out.exists():
        parser.error(f"{options.out} already exists")
    (options.out / "programs").mkdir(parents=True)
    # A rebuild must not change them in the middle of a run.
    for program in ("driftway-audit", "driftway-lab", scenarios.CLOCK_SHIFT):
        shutil.copy(options.programs / program, options.out / "programs")

    shapes = sorted({name.split("-")[0] for name in options.only})
    controls = [f"{shape}-control-{number}" for shape in shapes for number in range(CONTROLS[shape])]
    names = controls + options.only
    with multiprocessing.Pool(options.at_once, maxtasksperchild=1) as pool:
        endings = pool.starmap(play, [(name, options) for name in names], chunksize=1)
    total, calm = Tally(), defaultdict[str, list[Tally]](list)
    for name, stuck in zip(names, endings, strict=True):
        same_shape = calm[name.split("-")[0]]
        tally = judge(options.out / name, stuck, same_shape)
        total.add(name, tally)
        if name in controls:
            same_shape.append(tally)
    print(total)
    return bool(total.violations)


if __name__ == "__main__":
    sys.exit(main())
