"""Fits the network, and writes its file of weights."""

import argparse
import multiprocessing
import os
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import torch

from .frames import MOST_RELAYS, Source
from .network import Network, name_of
from .optimiser import Optimiser
from .worker import News, Worker

REPORTS = 20


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m lab.train", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--out", type=Path, required=True, help="a folder for HASH.bin, and for fit.pt, from which --start goes on")
    add("--library", type=Path, default=Path("build/libdriftway_frames.so"), help="the target driftway_frames")
    add("--hosts", default="", help="as in driftway-lab arena")
    add("--rtts", default="", help="as in driftway-lab arena")
    add("--relays", type=int, default=9000, help="in the largest lesson")
    add("--first-seed", type=int, default=1_000_000_000, help="of the lessons, and of the first weights")
    add("--start", type=Path, help="an earlier fit.pt, in place of random weights")
    add("--seconds", type=float, default=3600, help="how long to fit")
    add("--rates", type=float, nargs=2, default=[0.005, 0.0003], help="the first and last learning rates")
    add("--price", type=float, default=1.5, help="of accepting all false claims, if refusing all the honest costs 1")
    add("--bar", type=float, default=0, help="the log odds over which the file believes a claim")
    add("--attacks", type=float, default=0.2, help="steps of attack by gradient for each gradient of the fit")
    add("--device", type=torch.device, default="cpu", help="or cuda, with one worker and many threads")
    add("--workers", type=int, default=len(os.sched_getaffinity(0)), help="processes, of one core each")
    add("--threads", type=int, default=0, help="that play lessons for each worker; with none it plays its own")
    add("--rows", type=int, default=MOST_RELAYS, help="relays in one gradient")
    add("--gradients", type=int, default=4, help="in one step")
    add("--gigabytes", type=float, default=8, help="of frames that are kept")
    options = parser.parse_args()
    if not 400 <= options.relays <= min(9000, options.rows):
        parser.error("--relays must be from 400 to 9,000, and at most --rows")
    if options.device.type != "cpu" and options.workers != 1:
        parser.error("a graphics card takes --workers 1")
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
    on_cores = options.device.type == "cpu"
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.set_float32_matmul_precision("highest" if on_cores else "high")
    torch.compiler.set_stance("force_eager" if on_cores else "default")
    torch.manual_seed(options.first_seed)
    network = Network(options.device)
    if options.start:
        network.load_state_dict(torch.load(options.start, map_location=options.device))
    source, optimiser = (
        Source(options.library, options.hosts, options.rtts, options.relays),
        Optimiser(network, options.gradients),
    )
    news: multiprocessing.Queue[News] = multiprocessing.Queue()
    began, (first, last) = time.monotonic(), options.rates

    def work(number: int) -> None:
        worker = Worker(options, number, source, optimiser, news)
        while True:
            worker.step(first + (last - first) * min(1, (time.monotonic() - began) / options.seconds))

    kind = multiprocessing.get_context("fork").Process if on_cores else threading.Thread
    workers = [kind(target=work, args=(number,), daemon=True) for number in range(options.workers)]
    for worker in workers:
        worker.start()
    for part in range(1, REPORTS + 1):
        time.sleep(max(0, began + options.seconds * part / REPORTS - time.monotonic()))
        if not all(worker.is_alive() for worker in workers):
            raise SystemExit("a worker has failed")
        print(f"{time.monotonic() - began:.0f} s, step {optimiser.steps()}{report(news)}", flush=True)
        with optimiser.lock:
            torch.save(optimiser.mean.state_dict(), options.out / "fit.pt")
            file = optimiser.mean.file(options.bar)
    path = options.out / f"{name_of(file)}.bin"
    path.write_bytes(file)
    print(path, flush=True)
    for child in multiprocessing.active_children():
        child.kill()
    os._exit(0)  # Threads are still playing lessons.


main()
