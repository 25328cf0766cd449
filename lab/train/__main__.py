"""Fits one network. lab.train.join makes the rule's file from two."""

import argparse
import itertools
import multiprocessing
import os
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import torch

from .frames import Source
from .network import Network
from .optimiser import Optimiser
from .replay import Lessons, Replay, lessons_from_threads, lessons_of
from .worker import News, Worker

REPORTS = 20
SEEDS_A_WORKER = 1_000_000


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m lab.train", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--out", type=Path, required=True, help="a folder for fit.pt")
    add("--library", type=Path, default=Path("build/libdriftway_frames.so"), help="the target driftway_frames")
    add("--hosts", default="", help="as in driftway-lab arena")
    add("--rtts", default="", help="as in driftway-lab arena")
    add(
        "--relays",
        type=int,
        nargs="+",
        default=[9000, 3000, 1500, 3000],
        help="in the largest lesson, by worker in turn",
    )
    add("--first-seed", type=int, default=1_000_000_000, help="of the lessons, and of the first weights")
    add("--start", type=Path, help="an earlier fit.pt, or FILE.bin:1 or :2, in place of random weights")
    add("--tighten", action="store_true", help="teach --start to refuse more liars, and to believe nobody new")
    add("--steps", type=int, default=20000, help="of the optimiser")
    add("--rows", type=int, default=64000, help="the relays, of any lessons and epochs, in one step")
    add("--rates", type=float, nargs=2, default=[0.005, 0.0001], help="the first and last learning rates")
    add("--price", type=float, default=2.5, help="of accepting all false claims, if refusing all the honest costs 1")
    add("--attacks", type=float, default=0.1, help="steps of attack by gradient for each gradient of the fit")
    add(
        "--workers", type=int, default=len(os.sched_getaffinity(0)), help="of one core each. With --card they only play"
    )
    add("--card", action="store_true", help="fit on a graphics card")
    add("--gigabytes", type=float, default=24, help="of frames that are kept")
    options = parser.parse_args()
    if not all(400 <= relays <= 9000 for relays in options.relays):
        parser.error("--relays must be from 400 to 9,000")
    if options.tighten and not options.start:
        parser.error("--tighten needs --start")
    return options


def report(news: "multiprocessing.Queue[News]") -> str:
    """By kind of frame: how many, the loss, and the % of the honest proved and verified, and of the false."""
    figures = defaultdict(list)
    for _ in range(news.qsize()):
        for kind, row in news.get():
            figures[kind].append(row)
    line = ""
    for kind, rows in sorted(figures.items()):
        loss, *shares = np.mean(rows, 0)
        line += f" | {kind} {len(rows)}: {loss:.4f} " + " ".join(f"{100 * share:.2f}" for share in shares)
    return line


def main() -> None:
    options = arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.manual_seed(options.first_seed)
    network = Network.read(options.start) if options.start else Network()
    device = "cuda" if options.card else "cpu"
    torch.backends.cuda.matmul.allow_tf32 = True
    sources = [Source(options.library, options.hosts, options.rtts, relays, device) for relays in options.relays]
    optimiser = Optimiser(network.to(device), options)
    news: multiprocessing.Queue[News] = multiprocessing.Queue()
    began = time.monotonic()

    def lessons(number: int) -> Lessons:
        return lessons_of(sources[number % len(sources)], itertools.count(options.first_seed + number * SEEDS_A_WORKER))

    def work(number: int) -> None:
        torch.set_num_threads(1)  # In a fork this must come before any other thread begins.
        room = options.gigabytes * 1e9
        if options.card:
            replay = Replay(lessons_from_threads([*map(lessons, range(options.workers))]), options.rows, room)
        else:
            replay = Replay(lessons(number), sources[number % len(sources)].most_relays, room / options.workers)
        worker = Worker(options, options.first_seed + number, sources[0].calls, replay, optimiser, news)
        while optimiser.steps() < options.steps:
            worker.step()

    kind: Any = threading.Thread if options.card else multiprocessing.get_context("fork").Process
    workers = [
        kind(target=work, args=(number,), daemon=True) for number in range(1 if options.card else options.workers)
    ]
    for worker in workers:
        worker.start()
    for part in range(1, REPORTS + 1):
        while optimiser.steps() < options.steps * part // REPORTS:
            time.sleep(0.5)
            if not all(worker.is_alive() for worker in workers) and optimiser.steps() < options.steps:
                raise SystemExit("a worker has failed")
        print(f"{time.monotonic() - began:.0f} s, step {optimiser.steps()}{report(news)}", flush=True)
        with optimiser.lock:
            torch.save(optimiser.mean.state_dict(), options.out / "fit.pt")
    if options.card:
        os._exit(0)  # Its threads are in the middle of lessons.


main()
