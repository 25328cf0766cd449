"""Turns verdicts into shares."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from numpy import ndarray as Array

WORST: dict[str, Callable[[list[float]], float]] = {
    "honest verified": min,
    "honest rejected": max,
    "false verified": max,
}


@dataclass
class Tally:
    """One measure in one epoch: the relays that it is about, and how many of them got the status, by basis."""

    relays: int
    by_basis: Counter[str]

    @property
    def share(self) -> float:
        return self.by_basis.total() / self.relays


Scores = dict[str, Tally]


def score_epoch(status: Array, basis: Array, honest: Array, running: Array, false_claim: Array) -> Scores:
    """A relay that is down all hour cannot expect to be verified, but must still not be rejected."""

    def tally(group: Array, wanted: str) -> Tally:
        return Tally(int(group.sum()), Counter(basis[group & (status == wanted)]))

    return {
        "honest verified": tally(honest & running, "verified"),
        "honest rejected": tally(honest, "rejected"),
        "false verified": tally(false_claim & running, "verified"),
    }


@dataclass
class Summary:
    worst: float
    worst_epoch: int  # Counted from 1.
    mean: float
    by_basis: dict[str, float]  # These add up to the mean.


def summarise(epochs: list[Scores], measure: str) -> Summary | None:
    """Epochs without a relay of the kind do not count."""
    tallies = {number: scores[measure] for number, scores in enumerate(epochs, 1) if scores[measure].relays}
    if not tallies:
        return None
    shares = [tally.share for tally in tallies.values()]
    worst = WORST[measure](shares)
    bases = sorted({basis for tally in tallies.values() for basis in tally.by_basis})
    split = {basis: sum(t.by_basis[basis] / t.relays for t in tallies.values()) / len(tallies) for basis in bases}
    return Summary(worst, list(tallies)[shares.index(worst)], sum(shares) / len(shares), split)


def keeps_promise(epochs: list[Scores]) -> bool:
    """Whether every epoch verifies at least 95% of honest relays and at most 1% of false claims."""
    honest, false = summarise(epochs, "honest verified"), summarise(epochs, "false verified")
    return (honest is None or honest.worst >= 0.95) and (false is None or false.worst <= 0.01)
