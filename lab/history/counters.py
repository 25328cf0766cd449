#!/usr/bin/python3
"""Prints what all the nodes of a record counted in each epoch. It judges nothing, but explains a bad epoch."""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

from history import History, Unusable

USUAL = ["probe_questions_sent", "probe_bursts_skipped", "probe_stalls", "probe_questions_voided"]


def counts_by_epoch(history: History) -> dict[int, Counter[str]]:
    """A recorder reads its node's status once it has read an epoch. What a process counted after that dies with it."""
    counts = defaultdict[int, Counter[str]](Counter)
    before = defaultdict[int, Counter[str]](Counter)
    for exchange in history.answers("status"):
        status = history.json(exchange)
        now = Counter[str](status["counters"])
        restarted = not before[exchange.node] <= now
        counts[status["epoch"] - 1] += now if restarted else now - before[exchange.node]
        before[exchange.node] = now
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="folders that hold *.history files, at any depth")
    parser.add_argument("--names", nargs="+", default=USUAL, help="of counters in /v1/status")
    options = parser.parse_args()
    try:
        counts = counts_by_epoch(History(options.records))
    except (Unusable, OSError) as cause:
        parser.error(str(cause))
    print("epoch", *options.names)
    for epoch in sorted(counts):
        print(f"{epoch:5}", *(f"{counts[epoch][name]:{len(name)}}" for name in options.names))


if __name__ == "__main__":
    main()
