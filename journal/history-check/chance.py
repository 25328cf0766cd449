"""False alarms and catches of the comparison with controls, for one cluster.

Arguments: steady.cc's table of runs, the number of false claims, and `promised` or `beyond`. Any more are relays that
are lost together now and then, as often as real controls lose them. A negative number lost means the weakest relays.
"""

import csv
import random
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lab/history"))
from accuracy import compare, compare_on_average, compare_with_start, near, new_errors  # noqa: E402
from results import Accuracies, Accuracy  # noqa: E402

GOES, STAYS_AWAY = 0.037, 2 / 3  # In an epoch.
table, false_claims, promised, group = (
    sys.argv[1],
    int(sys.argv[2]),
    sys.argv[3] == "promised",
    set(map(int, sys.argv[4:])),
)
dice, away = random.Random(0), False
runs: dict[int, Accuracies] = defaultdict(dict)
for row in csv.DictReader(Path(table).read_text().splitlines()):
    honest, verified, contested, others, accepted = (
        {relay for relay, reason in enumerate(row["reasons"]) if reason in wanted}
        for wanted in ("012345678", "078", "6", "abcdefghi", "ahi")
    )
    liars = accepted | set(sorted(others - accepted)[: false_claims - len(accepted)])  # Only their number matters.
    away = row["epoch"] != "1" and dice.random() < (STAYS_AWAY if away else GOES)
    missing = group if away else set()
    runs[int(row["run"])][int(row["epoch"])] = Accuracy(
        honest, verified - missing, contested | missing, liars, accepted
    )
losses = Counter(relay for run in runs.values() for each in run.values() for relay in each.honest - each.verified)


def failed_before(calm: Accuracies, later: Accuracies, controls: list[Accuracies]) -> bool:
    findings = list(compare_with_start(calm, later))
    for epoch, accuracy in later.items():
        shares = zip(*(control[min(epoch, 27)].shares() for control in controls), strict=True)
        findings.append(near("", epoch, accuracy.shares(), (median(next(shares)), median(next(shares)))))
    bad, new = [each.epoch for each in findings if not each.holds], new_errors(calm | later, controls)
    if promised:
        return bool(bad)
    return any(len(new[epoch]) > 1 for epoch in bad) or not compare_on_average(later, controls, 1).holds


def fails(lost: int | set[int], admitted: int, lasting: bool) -> tuple[bool, bool]:
    run, *others = (runs[each] for each in dice.sample(range(len(runs)), 1 + (7 if promised else 3)))
    controls = [{epoch: each[epoch] for epoch in range(1, 28)} for each in others]
    length = dice.choice([30, 26, 12, 12, 19, 21, 22, 18])  # As the scenarios'.
    epochs = [epoch for epoch in range(3, length) if dice.random() < 0.45] or [5]
    later, first = {epoch: run[epoch] for epoch in epochs}, run[epochs[0]]
    if isinstance(lost, set):
        gone = lost
    elif lost < 0:  # The weakest.
        gone = set(sorted(first.verified, key=lambda relay: losses[relay] * dice.random())[lost:])
    else:
        gone = set(dice.sample(sorted(first.verified), lost))
    come = set(dice.sample(sorted(first.liars - first.accepted), admitted))
    for epoch in epochs if lasting else epochs[:1]:
        was = run[epoch]
        later[epoch] = was._replace(
            verified=was.verified - gone, contested=was.contested | gone, accepted=was.accepted | come
        )
    now = compare({1: run[1]}, later, controls, promised)
    return failed_before({1: run[1]}, later, controls[:3]), not all(each.holds for each in now)


PLANTED: list[tuple[int | set[int], int]] = [(0, 0), (5, 0), (7, 0), (10, 0), (0, 3), (0, 4)]
PLANTED += [(-10, 0), (-15, 0), (-20, 0)]
PLANTED += [(group, 0)] if group else []
for (lost, admitted), lasting in [(each, False) for each in PLANTED] + [(each, True) for each in PLANTED[1:]]:
    trials = [fails(lost, admitted, lasting) for _ in range(1000 if lost or admitted else 5000)]
    before, now = (sum(each) / len(trials) for each in zip(*trials, strict=True))
    print(f"{lost} lost, {admitted} admitted, {'for good' if lasting else 'once'}: {before:.1%} before, {now:.1%} now")
