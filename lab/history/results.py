"""How often each promise was put to the test, and where it broke."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from verify import Invalid

MOST_SHOWN = 5


class Accuracy(NamedTuple):
    """Of one complete epoch."""

    honest: set[int]
    verified: set[int]  # Of the honest.
    contested: set[int]  # Likewise.
    liars: set[int]
    accepted: set[int]  # Of the liars.
    rules: int = 0  # The version that judged it.

    def share_accepted(self) -> float:
        return len(self.accepted) / max(len(self.liars), 1)

    def shares(self) -> tuple[float, float]:
        return len(self.verified) / len(self.honest), self.share_accepted()


Accuracies = dict[int, Accuracy]  # By epoch.


class Results:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, list[float]] = defaultdict(list)
        self.accuracies: Accuracies = {}

    def expect(self, check: str, holds: object, otherwise: str) -> None:
        self.cases[check] += 1
        if not holds:
            self.violations[check].append(otherwise)

    @contextlib.contextmanager
    def proving(self, check: str, subject: object) -> Iterator[None]:
        self.cases[check] += 1
        try:
            yield
        except Invalid as cause:
            self.violations[check].append(f"{subject}: {cause}")

    def add(self, name: str, other: "Results") -> None:
        self.cases += other.cases
        for check, broken in other.violations.items():
            self.violations[check] += [f"{name}: {each}" for each in broken]
        for figure, values in other.figures.items():
            self.figures[figure] += values

    def __str__(self) -> str:
        lines = []
        for check, cases in sorted(self.cases.items()):
            broken = self.violations.get(check, [])
            lines.append(f"{check:<62}{cases:>7} cases" + (f", {len(broken)} VIOLATED" if broken else ""))
            lines += [f"    {each}" for each in broken[:MOST_SHOWN]]
        for name, values in sorted(self.figures.items()):
            low, mean, high = min(values), sum(values) / len(values), max(values)
            lines.append(f"{name:<62}{len(values):>7} times, mean {mean:.2f}, from {low:.2f} to {high:.2f}")
        return "\n".join(lines)
