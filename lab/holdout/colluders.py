"""Simulated colluders: where they stand, what they claim, how they answer probes and what they report.

They never read a verdict. Toward an honest prober they can only add delay or stay silent.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy import ndarray as Array

from .geo import FIBRE_KM_PER_MS, TOWNS, draw_columns, km
from .machines import Orders
from .routes import logistic, unordered, usual_excess_ms
from .weather import Hour


@dataclass(frozen=True)
class Gang:
    share: float = 0.15  # Of all relays.
    bases: tuple[str, ...] = ()  # The towns where the liars really stand. None means wherever volunteers do.
    claims: tuple[str, ...] = ()  # The towns that they claim. None means any town in the range below.
    lie_km: tuple[float, float] = (1100, 20000)
    popularity: float = 1.0  # The power of a town's weight in that choice. Below 0, they prefer lonely towns.
    fronts: float = 0.0  # The share of the gang that really stands at the claimed sites, and vouches for the liars.
    sleepers: float = 0.0  # The share that stands among the volunteers, claims the truth, and vouches too.
    joins: range = range(1)  # Each member joins in one of these epochs.
    turns: range = range(1)  # Each liar is honest until one of these epochs.
    turn: Literal["reclaim", "move", "shuttle", "creep"] = "reclaim"
    lifetime: int = 1000  # The epochs after which a liar takes a new id.
    # Whether they know the true times from the claimed site, as a machine there tells them, or only the usual ones.
    surveyed: bool = False
    padding_ms: float = 0.0  # They pose as a line that is this slow, which hides as much of the distance.
    # What a liar does for a prober that it cannot reach in the time that fits its claim.
    too_far: Literal["answer", "hide", "hide_worst"] = "answer"
    reports: Literal["forged", "agreed", "near_light", "none"] = "forged"
    slander: Literal["none", "slow", "fast", "silent", "frame"] = "none"
    victims: tuple[str, ...] = ()  # Country codes. None means a fifth of the honest, and all near a claimed town.


@dataclass
class Cast:
    """For each epoch and relay: whether it is in the roster, the machine that runs it, and the one it poses as."""

    listed: Array
    at: Array
    pose: Array


def false_towns(gang: Gang, true_town: Array, rng: np.random.Generator) -> Array:
    if gang.claims:
        return rng.choice([TOWNS.index(name) for name in gang.claims], len(true_town))
    distance = TOWNS.km[true_town]
    allowed = (distance >= gang.lie_km[0]) & (distance <= gang.lie_km[1])
    fallback = (distance >= gang.lie_km[0]) * 1e-9 * (1000 / (distance + 1)) ** 4
    return draw_columns(allowed * TOWNS.weight**gang.popularity + fallback, rng)


def recruit(gang: Gang, relays: int, epochs: int, orders: Orders) -> Cast:
    rng = orders.rng
    size = int(gang.share * relays)
    fronts, sleepers = int(size * gang.fronts), int(size * gang.sleepers)
    liars = size - fronts - sleepers
    if gang.bases:
        halls = orders.in_towns(np.repeat([TOWNS.index(name) for name in gang.bases], 2))
        base = orders.beside(rng.choice(halls, liars))
    else:
        base = orders.in_towns(orders.draw_towns(liars, 1))
    base_town = orders.rows[base, 0]
    claim_town = false_towns(gang, base_town, rng)
    claim = orders.in_towns(claim_town)

    epoch = np.arange(epochs)[:, None]
    since_turn = epoch - rng.choice(gang.turns, liars)
    at, pose = np.tile(base, (epochs, 1)), np.tile(claim, (epochs, 1))
    if gang.turn == "reclaim":  # It stays where it is, and changes its claim.
        pose = np.where(since_turn >= 0, claim, base)
    elif gang.turn == "move":  # It earns its record at the claim, and leaves.
        at = np.where(since_turn >= 0, base, claim)
    elif gang.turn == "shuttle":  # It is back at the claim every third epoch.
        at = np.where((since_turn >= 0) & (since_turn % 3 < 2), base, claim)
    else:  # Its claim walks from town to town, and arrives in the last epoch.
        for now in range(epochs - 1):
            part = (since_turn[now, :, None] + 1) / np.maximum(since_turn[-1, :, None] + 1, 1)
            aim = (1 - part) * TOWNS.place[base_town] + part * TOWNS.place[claim_town]
            pose[now] = np.where(since_turn[now] >= 0, orders.in_towns((aim @ TOWNS.place.T).argmax(axis=1)), base)

    age = epoch - rng.choice(gang.joins, size)
    life = (age[:, :liars] + rng.integers(gang.lifetime, size=liars) * (gang.lifetime < epochs)) // gang.lifetime
    lives = range(life.max(initial=0) + 1)
    truthful = np.tile(np.concatenate([orders.beside(claim[:fronts]), orders.volunteers(sleepers)]), (epochs, 1))
    if truthful.shape[1] != size - liars:
        raise ValueError("a gang cannot have more fronts than liars")
    return Cast(
        listed=np.hstack([(age[:, :liars] >= 0) & (life == n) for n in lives] + [age[:, liars:] >= 0]),
        at=np.hstack([at] * len(lives) + [truthful]),
        pose=np.hstack([pose] * len(lives) + [truthful]),
    )


def story_ms(gang: Gang, hour: Hour, a: Array, b: Array) -> Array:
    """The time that the gang believes machines `a` and `b` would measure."""
    if gang.surveyed:
        return hour.floor_ms(a, b)
    machines, region = hour.machines, hour.machines.network.region
    length = km(machines.stated[a], machines.stated[b])
    excess = usual_excess_ms(length, region[a], region[b], machines.fit)
    return length / FIBRE_KM_PER_MS + 0.5 + excess * np.exp(0.25 * logistic(unordered(a, b), 20))


def answer(gang: Gang, true_ms: Array, story: Array) -> Array:
    """What an honest prober measures of a liar. NaN is silence."""
    tolerated = {"answer": np.inf, "hide": 1.15 * story + 3, "hide_worst": 1.6 * story + 10}[gang.too_far]
    return np.where(true_ms > tolerated, np.nan, np.maximum(true_ms, story))


def report(gang: Gang, hour: Hour, story: Array, seen_ms: Array, claimed_km: Array) -> Array:
    """What a liar says of an honest partner, who measured `seen_ms`."""
    if gang.reports == "none":
        return np.full(len(story), np.nan)
    said = {"forged": story, "agreed": seen_ms, "near_light": 1.15 * claimed_km / FIBRE_KM_PER_MS + 0.3}
    return said[gang.reports] + hour.jitter_ms(len(story))


def slander(gang: Gang, hour: Hour, mine: Array, seen_ms: Array) -> tuple[Array, Array]:
    """What a victim measures of a member, and what the member says of the victim."""
    machines = hour.machines
    if gang.slander == "silent":
        return np.full(len(mine), np.nan), np.full(len(mine), np.nan)
    if gang.slander == "fast":
        return seen_ms, np.minimum(seen_ms, hour.rng.uniform(0.5, 5, len(mine)))
    if gang.slander == "slow":
        said = seen_ms * 1.5 + hour.rng.uniform(20, 80, len(mine))
    else:  # All members tell one story: that the victim stands in Moscow.
        said = 1 + 2.2 * km(machines.stated[mine], TOWNS.place[TOWNS.index("Moscow")]) / FIBRE_KM_PER_MS
    return np.maximum(seen_ms, said), said + hour.jitter_ms(len(mine))
