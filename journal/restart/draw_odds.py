"""Prints the odds of the committees that a restart can draw, as the tables of restart.md.

Each tail is a hypergeometric sum in whole numbers. It needs only Python, and takes a few seconds.
"""

from functools import cache
from itertools import accumulate
from math import comb, expm1, log1p

RELAYS = 30_000
SEATS = 256
CANDIDATES = 300
DRAWS = 32
HASHES = 1 << 64  # What an attacker can try, where nothing else bounds the seeds.


def faulty(seats: int) -> int:
    return (seats - 1) // 3


def quorum(seats: int) -> int:
    return (seats + faulty(seats)) // 2 + 1


def share(percent: float) -> int:
    return round(RELAYS * percent / 100)


@cache
def at_most(marked: int, pool: int, drawn: int) -> list[float]:
    """For each k, the chance that a draw holds at most k of the pool's `marked` relays."""
    ways = list(accumulate(comb(marked, k) * comb(pool - marked, drawn - k) for k in range(drawn + 1)))
    return [way / ways[-1] for way in ways]


def at_least(count: int, marked: int, pool: int, drawn: int) -> float:
    return at_most(pool - marked, pool, drawn)[drawn - max(count, 0)]


def in_any(chance: float, tries: int) -> float:
    return 1 if chance >= 1 else -expm1(tries * log1p(-chance))


def captured(colluders: int, pool: int, seats: int, candidates: int, draws: int = 1) -> float:
    """A hostile proposer takes the draw with the most colluders, and seats them all."""
    return in_any(at_least(faulty(seats) + 1, colluders, pool, candidates), draws)


def dead(answering: int, silent: int, pool: int, seats: int, candidates: int, draws: int = 1) -> float:
    """An honest one takes the draw in which most answer, and seats those first. Of them, the `silent` do not vote."""
    best = [0, *(chance**draws for chance in at_most(answering, pool, candidates))]
    seated = [min(k, seats) for k in range(candidates + 1)]
    return sum(
        (best[k + 1] - best[k]) * at_least(seated[k] - quorum(seats) + 1, silent, answering, seated[k])
        for k in range(min(candidates, answering) + 1)
    )


def restart_seats(electors: int) -> int:
    return min(SEATS, electors // 2 + 1)


def row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.2g}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def from_survivors() -> None:
    print("\nFrom survivors of whom a quarter collude. A silent quarter makes it dead just as often.")
    row("Seats", "Captured, with one seed", "With 2^64")
    for seats in (SEATS, 700, 703, 2719, 2722):
        row(seats, *(captured(share(15), share(60), seats, seats, seeds) for seeds in (1, HASHES)))


def from_the_electorate() -> None:
    print("\nFrom the whole electorate.")
    row("Seats", "Candidates", "Draws", "Captured at 15%", "At 16.1%", "At 17.6%", "40% dead", "Silent", "Sly")
    for size in ((256, 256, 1 << 14), (256, 335, 1), (256, 288, 256), (SEATS, CANDIDATES, DRAWS), (512, 680, 1)):
        row(
            *size,
            *(captured(share(percent), RELAYS, *size) for percent in (15, 16.1, 17.6)),
            dead(share(60), 0, RELAYS, *size),
            dead(share(61.2), 0, RELAYS, *size),
            dead(share(76.2), share(15), RELAYS, *size),
        )


def by_size() -> None:
    print("\nBy the size of the electorate.")
    row("Electors", "Seats", "Captured at 15%", "40% dead", "Sly")
    for electors in (20, 100, 300, 510, 1000, 9000):
        size = restart_seats(electors), min(electors, CANDIDATES), DRAWS
        colluders = electors * 15 // 100
        honest_left = electors - colluders - (electors - colluders) * 28 // 100
        row(
            electors,
            size[0],
            captured(colluders, electors, *size),
            dead(electors * 3 // 5, 0, electors, *size),
            dead(honest_left + colluders, colluders, electors, *size),
        )
    assert all(electors * 15 // 100 <= faulty(restart_seats(electors)) for electors in range(1, 574))


def usual_draw() -> None:
    print("\nThe usual draw, from a pool of three quarters.")
    row("Captured at 15%", "At 16.1%", "At 17.6%", "40% dead", "Sly")
    row(
        *(captured(share(percent), share(75), SEATS, SEATS) for percent in (15, 16.1, 17.6)),
        dead(share(60), 0, share(75), SEATS, SEATS),
        dead(share(76.2), share(15), share(76.2), SEATS, SEATS),
    )


if __name__ == "__main__":
    from_survivors()
    from_the_electorate()
    by_size()
    usual_draw()
