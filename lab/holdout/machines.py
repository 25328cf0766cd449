"""Where volunteers' machines stand, whose lines they use, and what position their owners state."""

from dataclasses import dataclass

import numpy as np
from numpy import ndarray as Array

from . import routes
from .geo import FIBRE_KM_PER_MS, TOWNS, displace, draw_columns, km

MULTINATIONAL_HOSTS = 15
# Home lines: fibre, cable, DSL, and mobile or satellite. Each has a share and a range of access delay in ms.
LINE_SHARES = (0.4, 0.27, 0.28, 0.05)
LINE_MS = np.array([(1, 4), (6, 14), (7, 25), (22, 50)])


@dataclass(frozen=True)
class Geography:
    relays: int = 9000
    evenness: float = 1.0  # The power of the towns' weights. Below 1, more relays stand far from the rest.
    home_share: float = 0.2
    bad_peering: float = 1.0  # Multiplies the anchors' share of routes that turn at an exchange.
    tunnel_share: float = 0.01  # Hosted sites whose traffic all passes a distant exchange, as for DDoS scrubbing.
    misplaced_share: float = 0.03  # Owners who name the next town of their country, up to 300 km off.


@dataclass
class Machines:
    place: Array
    stated: Array
    town: Array
    home: Array
    access_ms: Array
    network: routes.Network
    fit: routes.Parameters

    def quiet_ms(self, a: Array, b: Array, version: Array | int = 0) -> Array:
        return routes.route_ms(self.network, a, b, self.fit, version) + self.access_ms[a] + self.access_ms[b]


class Orders:
    """Collects the machines that a world needs, so that all are attached to one Internet."""

    def __init__(self, geography: Geography, rng: np.random.Generator) -> None:
        self.geography, self.rng = geography, rng
        self.rows = np.zeros((0, 3), int)  # Town, provider, and whether the line is a home line.
        self.salt = int(rng.integers(2**62))

    def add(self, rows: Array) -> Array:
        self.rows = np.concatenate([self.rows, rows])
        return np.arange(len(self.rows) - len(rows), len(self.rows))

    def beside(self, machine: Array) -> Array:
        """Orders another machine at the site of each one given."""
        return self.add(self.rows[machine])

    def in_towns(self, town: Array, home_share: float = 0) -> Array:
        """Orders a machine in each town given. A few providers have most of a town's machines."""
        home = self.rng.random(len(town)) < home_share
        slot = routes.mix(self.salt, town, np.minimum(self.rng.zipf(1.7, len(town)), 30))
        pick = routes.uniform(slot, 0)
        national = 100 * (TOWNS.country[town] + 1)
        host = np.where(routes.uniform(slot, 1) < 0.3, pick * MULTINATIONAL_HOSTS, national + pick * 25)
        carrier = national + 50 + np.minimum(self.rng.geometric(0.4, len(town)), 8)
        return self.add(np.stack([town, np.where(home, carrier, host.astype(int)), home], axis=1))

    def draw_towns(self, count: int, power: float) -> Array:
        weight = TOWNS.weight**power
        return self.rng.choice(len(weight), count, p=weight / weight.sum())

    def volunteers(self, count: int) -> Array:
        """Home relays stand alone and spread widely. Hosted ones come in families that share a site."""
        at_home = round(count * self.geography.home_share)
        homes = self.in_towns(self.draw_towns(at_home, 0.7 * self.geography.evenness), home_share=1)
        family = np.minimum(self.rng.zipf(2.3, count), 120)
        heads = self.in_towns(self.draw_towns(count, self.geography.evenness))
        hosted = self.beside(np.repeat(heads, family)[: count - at_home])
        return self.rng.permutation(np.concatenate([homes, hosted]))

    def build(self) -> Machines:
        rng, geography = self.rng, self.geography
        sites, site = np.unique(self.rows, axis=0, return_inverse=True)
        site = site.ravel()
        town, provider, home = self.rows[:, 0], self.rows[:, 1], self.rows[:, 2] == 1
        centre, reach = TOWNS.place[town], TOWNS.reach_km[town]
        halls = displace(TOWNS.place[sites[:, 0]], TOWNS.reach_km[sites[:, 0]] * rng.random(len(sites)) ** 2, rng)
        place = np.where(home[:, None], displace(centre, reach * rng.random(len(town)), rng), halls[site])

        compatriots = TOWNS.country[:, None] == TOWNS.country[None]
        carrier_hub = draw_columns((compatriots * TOWNS.weight / (TOWNS.km + 250) ** 3)[sites[:, 0]], rng)[site]
        scrubber = draw_columns((TOWNS.exchange * TOWNS.weight / (TOWNS.km + 800) ** 4)[sites[:, 0]], rng)[site]
        tunnelled = (rng.random(len(sites)) < geography.tunnel_share)[site]
        gate_town = np.where(home, carrier_hub, np.where(tunnelled, scrubber, town))
        gate = np.where((home | tunnelled)[:, None], TOWNS.place[gate_town], place)
        line = LINE_MS[rng.choice(len(LINE_MS), len(town), p=LINE_SHARES)]
        access_ms = home * rng.uniform(line[:, 0], line[:, 1]) + 1.5 * km(place, gate) / FIBRE_KM_PER_MS

        others = np.where(compatriots & (TOWNS.km > 0) & (TOWNS.km < 300), TOWNS.km, np.inf)
        next_town = np.where(np.isfinite(others.min(axis=1)), others.argmin(axis=1), np.arange(len(others)))
        stated = np.where(rng.random((len(town), 1)) < 0.5, centre, place)
        stated = np.where(rng.random((len(town), 1)) < geography.misplaced_share, TOWNS.place[next_town[town]], stated)

        fit = routes.fitted()
        fit["detour_share"] *= geography.bad_peering
        return Machines(place, stated, town, home, access_ms, routes.attach(gate, gate_town, provider, fit, rng), fit)
