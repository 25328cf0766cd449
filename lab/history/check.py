#!/usr/bin/python3
"""Checks the records that record.py made against each promise. Exits with 1 if one is broken."""

import argparse
import sys
from pathlib import Path

from faults import Fault, read_faults
from history import History, Unusable
from ledger import Ledger
from promises import Promises
from tally import Tally

SLACK_S = 0.25


def check(
    history: History, faults: list[Fault], slack: float = SLACK_S, most_drift: tuple[float, float] | None = None
) -> Tally:
    tally = Tally()
    Promises(Ledger(history, tally), faults, slack).check(most_drift)
    return tally


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="folders that hold *.history files, at any depth")
    parser.add_argument("--faults", type=Path, help="one JSON object a line: see docs/history-check.md")
    parser.add_argument("--slack", type=float, default=SLACK_S, help="seconds that clocks and faults' times may be off")
    drift = "how far below and above the calm epochs' those shares may be, besides the plan's bounds"
    parser.add_argument("--most-drift", type=float, nargs=2, metavar=("VERIFIED", "ACCEPTED"), help=drift)
    options = parser.parse_args()
    try:
        faults = read_faults(options.faults) if options.faults else []
        tally = check(History(options.records), faults, options.slack, options.most_drift)
    except (Unusable, OSError) as cause:
        parser.error(str(cause))
    print(tally)
    return bool(tally.violations)


if __name__ == "__main__":
    sys.exit(main())
