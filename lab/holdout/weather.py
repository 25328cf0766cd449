"""What an hour adds to quiet routes: queues, slow hours abroad, route changes, outages and loss."""

from dataclasses import dataclass

import numpy as np
from numpy import ndarray as Array

from .geo import REGIONS, TOWNS, degrees
from .machines import Machines
from .routes import logistic, mix, uniform, unordered


@dataclass(frozen=True)
class Climate:
    """Shares are of the things named, in any one hour."""

    first_hour_utc: int = 15
    evening_ms: float = 3.0  # The median queue of a home line at 21:00 local time.
    overloaded: float = 0.02  # Machines.
    slow_abroad: float = 0.04  # Countries, and providers.
    route_changes: float = 0.015  # Routes, and sites with all their routes.
    site_outages: float = 0.004
    loss: float = 0.01  # Pairs.
    firewalled: float = 0.01  # Machines that cannot reach a third of the others.
    lost_reports: float = 0.02
    churn: float = 0.004  # Relays that join, and relays that leave.
    moves: float = 0.0005  # Relays that move and say so.
    cable_cut: range = range(0)  # Epochs in which routes from Europe to Asia, Oceania and Africa go the long way.
    blackout: range = range(0)  # Epochs in which Frankfurt and Amsterdam are down.


class Hour:
    def __init__(self, machines: Machines, climate: Climate, salt: int, epoch: int, rng: np.random.Generator) -> None:
        self.machines, self.climate, self.salt, self.epoch, self.rng = machines, climate, salt, epoch, rng
        net = machines.network
        each = mix(salt, np.arange(len(machines.town)))
        self.country = TOWNS.country[machines.town]

        local_hour = climate.first_hour_utc + epoch + degrees(machines.place)[1] / 15
        self.evening = np.exp(3 * (np.cos((local_hour - 21) * np.pi / 12) - 1))
        mood = np.exp(logistic(each, 0) + 0.5 * logistic(mix(each, epoch), 1))
        self.queue_ms = np.minimum(machines.home * climate.evening_ms * self.evening * mood, 200)
        self.queue_ms += self.spell(each, 2, climate.overloaded, 2) * 8 * np.minimum(mood, 20)

        self.abroad_ms = np.zeros(len(each))
        for key in (mix(salt, 3, self.country), net.provider):
            severity = np.minimum(12 * np.exp(0.9 * logistic(mix(key, epoch // 4), 4)), 150)
            self.abroad_ms += self.spell(key, 5, climate.slow_abroad, 3) * severity * (0.5 + self.evening)

        self.down = self.spell(net.site, 6, climate.site_outages, 2) | self.spell(each, 7, 0.003, 1)
        self.down |= machines.home & self.spell(each, 8, 0.015, 3)
        if epoch in climate.blackout:
            self.down |= np.isin(machines.town, [TOWNS.index("Frankfurt"), TOWNS.index("Amsterdam")])
        self.firewalled = uniform(each, 9) < climate.firewalled
        self.site_version = self.changes(net.site)

    def spell(self, key: Array, purpose: int, share: float, hours: int) -> Array:
        """Whether each key is in a spell of trouble. Spells last `hours`, and begin at different times."""
        period = (self.epoch + hours * uniform(key, 100 + purpose)) // hours
        return uniform(mix(key, period), purpose) < share

    def changes(self, key: Array) -> Array:
        return (uniform(key, 10) + self.epoch * self.climate.route_changes).astype(int)

    def floor_ms(self, a: Array, b: Array) -> Array:
        """The least time that this hour allows between machines `a` and `b`."""
        net = self.machines.network
        route = unordered(net.site[a], net.site[b])
        ms = self.machines.quiet_ms(a, b, self.changes(route) + self.site_version[a] + self.site_version[b])
        # Congestion hits some of a network's links abroad, each to its own degree.
        hit = np.maximum(1.8 * uniform(route, 11) - 0.5, 0) * (self.country[a] != self.country[b])
        ms += hit * (self.abroad_ms[a] + self.abroad_ms[b]) + self.queue_ms[a] + self.queue_ms[b]
        if self.epoch in self.climate.cable_cut:
            near, far = np.minimum(net.region[a], net.region[b]), np.maximum(net.region[a], net.region[b])
            cut = (near == REGIONS.index("europe")) & (far >= REGIONS.index("west_asia"))
            ms += cut * np.maximum(170 * uniform(route, 12) - 30, 0)
        return ms

    def jitter_ms(self, count: int) -> Array:
        """An hour's minimum exceeds the day's by 0.1 ms at the median and 3 ms at the 95th percentile."""
        return np.minimum(0.1 * np.exp(2.07 * self.rng.normal(size=count)), 100)

    def unreachable(self, a: Array, b: Array) -> Array:
        pair = mix(self.salt, unordered(a, b))
        blocked = (self.firewalled[a] | self.firewalled[b]) & (uniform(pair, 13) < 1 / 3)
        return self.down[a] | self.down[b] | blocked | (uniform(mix(pair, self.epoch), 14) < self.climate.loss)
