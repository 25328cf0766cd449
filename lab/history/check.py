#!/usr/bin/python3
"""Checks the records that record.py made against each promise. Exits with 1 if one is broken."""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path

from faults import Fault, read_faults
from history import History, Unusable
from ledger import Ledger
from promises import Promises
from results import Results
from twin import Twin

SLACK_S = 0.25


def check(
    history: History,
    faults: list[Fault],
    slack: float = SLACK_S,
    controls: Sequence[Results] = (),
    twin: Twin | None = None,
) -> Results:
    """`controls` are of runs of the same plan with no fault."""
    if not all(control.accuracies for control in controls):
        raise Unusable("a control has no whole epoch")
    results = Results()
    Promises(Ledger(history, results), faults, slack).check([control.accuracies for control in controls], twin)
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="folders that hold *.history files, at any depth")
    parser.add_argument("--faults", type=Path, help="one JSON object a line: see lab/history/README.md")
    parser.add_argument("--slack", type=float, default=SLACK_S, help="seconds that clocks and faults' times may be off")
    parser.add_argument("--controls", type=Path, nargs="+", default=[], help="records of the same plan with no fault")
    parser.add_argument(
        "--twin", type=Path, nargs=2, metavar=("PROGRAMS", "HOME"), help="the run's build folder, and a node's folder"
    )
    options = parser.parse_args()
    try:
        faults = read_faults(options.faults) if options.faults else []
        controls = [check(History([folder]), []) for folder in options.controls]
        results = check(History(options.records), faults, options.slack, controls, options.twin and Twin(*options.twin))
    except (Unusable, OSError) as cause:
        parser.error(str(cause))
    print(results)
    return bool(results.violations)


if __name__ == "__main__":
    sys.exit(main())
