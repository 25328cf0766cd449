"""Scores a program's verdicts on the held-out cases. Use the result to judge a rule, never to tune one."""

import argparse
import json
import shlex
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np

from .cases import CASES
from .program import Program
from .score import WORST, Scores, keeps_promise, score_epoch, summarise
from .world import Epoch, World


def play_case(program: Program, seed: int, name: str) -> list[Scores]:
    world = World(CASES[name], np.random.default_rng([seed, 0, *name.encode()]))
    scores = []
    with tempfile.TemporaryDirectory(prefix="holdout-") as folder:
        for number in range(world.case.epochs):
            # Each epoch has its own stream, so that programs with different schedules meet the same beacons.
            world.rng = np.random.default_rng([seed, number + 1, *name.encode()])
            beacon = world.rng.bytes(32).hex()
            epoch = Epoch(world, number)
            status, basis = program.play(epoch, beacon, Path(folder))
            scores.append(score_epoch(status, basis, epoch.honest, epoch.running, epoch.false_claim))
    return scores


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def print_heading(*cells: str) -> None:
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_case(name: str, epochs: list[Scores]) -> None:
    summaries = [summarise(epochs, measure) for measure in WORST]
    cells = [f"{s.worst:.2%} ({s.worst_epoch}) / {s.mean:.2%}" if s else "-" for s in summaries]
    splits = [", ".join(f"{k or 'none'} {v:.2%}" for k, v in s.by_basis.items()) if s else "" for s in summaries]
    print_row(name, *cells, splits[0] or "-", splits[2] or "-")


def print_overall(results: dict[str, list[Scores]]) -> None:
    print()
    print_heading("Over all cases", "Worst epoch", "Mean of worst epochs", "Mean", "Mean by basis")
    for measure, worst in WORST.items():
        cases = [summary for epochs in results.values() if (summary := summarise(epochs, measure))]
        if cases:
            worsts = [case.worst for case in cases]
            figures = (worst(worsts), fmean(worsts), fmean(case.mean for case in cases))
            bases = sorted({basis for case in cases for basis in case.by_basis})
            split = (f"{basis or 'none'} {fmean(case.by_basis.get(basis, 0) for case in cases):.2%}" for basis in bases)
            print_row(measure, *(f"{figure:.2%}" for figure in figures), ", ".join(split) or "-")
    print(f"\n{sum(map(keeps_promise, results.values()))} of {len(results)} cases keep the promise in every epoch.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.holdout", description=__doc__)
    parser.add_argument("--program", required=True, help="the path of driftway-audit")
    parser.add_argument("--args", default="", help="more arguments for schedule and judge, as in --args='--model FILE'")
    parser.add_argument("--judge-args", default="", help="more arguments for judge alone")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="how many cases to play at once")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="NAME", help="%(choices)s")
    parser.add_argument("--json", type=Path, help="a file for every epoch's counts")
    options = parser.parse_args()
    program = Program(options.program, tuple(shlex.split(options.args)), tuple(shlex.split(options.judge_args)))

    print("Shares are given as: worst epoch (its number) / mean.\n")
    print_heading("Case", *map(str.capitalize, WORST), "Honest verified by basis", "False verified by basis")
    results = {}
    with ProcessPoolExecutor(options.jobs) as pool:
        played = pool.map(partial(play_case, program, options.seed), options.cases)
        for name, epochs in zip(options.cases, played, strict=True):
            results[name] = epochs
            print_case(name, epochs)
    print_overall(results)
    if options.json:
        options.json.write_text(json.dumps(results, default=vars, indent=1) + "\n", encoding="utf-8")


if __name__ == "__main__":
    main()
