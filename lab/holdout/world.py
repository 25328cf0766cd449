"""One case, played from a seed: each epoch's roster, and the times that its relays report."""

from dataclasses import dataclass

import numpy as np
from numpy import ndarray as Array

from . import colluders
from .colluders import Cast, Gang
from .geo import TOWNS, km
from .machines import Geography, Orders
from .weather import Climate, Hour

HONEST = -1


@dataclass(frozen=True)
class Case:
    epochs: int
    gangs: tuple[Gang, ...] = ()  # All belong to one operator, and vouch for each other.
    geography: Geography = Geography()
    climate: Climate = Climate()


def volunteers(count: int, case: Case, orders: Orders) -> Cast:
    rng, climate = orders.rng, case.climate
    epoch = np.arange(case.epochs)[:, None]
    newcomers = np.repeat(np.arange(1, case.epochs), round(count * climate.churn))
    joins = np.concatenate([np.zeros(count, int), newcomers])
    leaves = joins + rng.geometric(climate.churn, len(joins))
    moves = joins + rng.geometric(climate.moves, len(joins))
    at = np.where(epoch < moves, orders.volunteers(len(joins)), orders.volunteers(len(joins)))
    return Cast((epoch >= joins) & (epoch < leaves), at, at)


class World:
    def __init__(self, case: Case, rng: np.random.Generator) -> None:
        self.case, self.rng = case, rng
        orders = Orders(case.geography, rng)
        relays = case.geography.relays
        casts = [volunteers(relays - sum(int(gang.share * relays) for gang in case.gangs), case, orders)]
        # Churn must not lift the colluders over their share, so they are sized against the smallest roster.
        smallest = int(casts[0].listed.sum(axis=1).min() / (1 - sum(gang.share for gang in case.gangs)))
        casts += [colluders.recruit(gang, smallest, case.epochs, orders) for gang in case.gangs]
        self.machines = orders.build()
        self.salt = orders.salt
        gang = np.concatenate([np.full(cast.at.shape[1], n) for n, cast in enumerate(casts, HONEST)])
        order = rng.permutation(len(gang))  # A relay's id is its place in this order, which gives nothing away.
        self.gang = gang[order]
        self.listed = np.hstack([cast.listed for cast in casts])[:, order]
        self.at = np.hstack([cast.at for cast in casts])[:, order]
        self.pose = np.hstack([cast.pose for cast in casts])[:, order]
        self.disliked = rng.random(len(gang)) < 0.2


class Epoch:
    """Arrays are indexed by relay id."""

    def __init__(self, world: World, number: int) -> None:
        self.world, self.number = world, number
        self.hour = Hour(world.machines, world.case.climate, world.salt, number, world.rng)
        self.listed, self.at, self.pose = world.listed[number], world.at[number], world.pose[number]
        self.claim = world.machines.stated[self.pose]
        self.country = TOWNS.codes[TOWNS.country[world.machines.town[self.pose]]]
        self.honest = self.listed & (world.gang == HONEST)
        self.running = ~self.hour.down[self.at]
        self.lying = self.listed & (self.at != self.pose)
        self.false_claim = self.listed & (km(self.claim, world.machines.place[self.at]) > 1000)

    def victims(self, gang: Gang) -> Array:
        if gang.victims:
            return self.honest & np.isin(self.country, gang.victims)
        near_claims = TOWNS.km[[TOWNS.index(name) for name in gang.claims]].min(axis=0, initial=np.inf) < 500
        return self.honest & (self.world.disliked | near_claims[self.world.machines.town[self.at]])

    def measure(self, a: Array, b: Array) -> tuple[Array, Array, Array]:
        """Times each pair from both ends. Returns the reporters, their partners and the times in ms."""
        world, hour = self.world, self.hour
        source, target = np.concatenate([a, b]), np.concatenate([b, a])
        floor = hour.floor_ms(self.at[a], self.at[b])
        floor[hour.unreachable(self.at[a], self.at[b])] = np.nan
        ms = np.tile(floor, 2) + hour.jitter_ms(len(source))
        padding = self.lying * np.array([gang.padding_ms for gang in world.case.gangs] + [0.0])[world.gang]
        padding *= 0.8 + 0.4 * np.linspace(0, 1, len(padding))

        for number, gang in enumerate(world.case.gangs):
            member = world.gang[source] == number
            out = np.flatnonzero(member & (self.lying[source] | self.lying[target]))
            mine, theirs = source[out], target[out]
            story = colluders.story_ms(gang, hour, self.pose[mine], self.pose[theirs]) + padding[mine] + padding[theirs]
            inside = ~self.honest[theirs]
            ms[out[inside]] = story[inside] + hour.jitter_ms(int(inside.sum()))
            out, story = out[~inside], story[~inside]
            back = (out + len(a)) % len(source)
            ms[back] = colluders.answer(gang, ms[back], story + hour.jitter_ms(len(out)))
            ms[out] = colluders.report(
                gang, hour, story, ms[back], km(self.claim[source[out]], self.claim[target[out]])
            )
            if gang.slander != "none" and self.number >= gang.turns.start:
                out = np.flatnonzero(member & self.victims(gang)[target])
                back = (out + len(a)) % len(source)
                ms[back], ms[out] = colluders.slander(gang, hour, self.pose[source[out]], ms[back])

        reporting = self.running & (world.rng.random(len(self.at)) >= world.case.climate.lost_reports)
        kept = np.flatnonzero(reporting[source] & np.isfinite(ms))
        return source[kept], target[kept], ms[kept]
