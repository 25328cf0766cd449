"""A Tor-like network on measured routes, played through the rule in one process.

A relay runs beside one anchor (`at`) behind a `line`. A colluder tells a story: that it runs beside `like`, behind a
line of `pad`. `Game.play` lets no colluder answer an honest probe sooner than its real route allows.
"""

import copy
import csv
import ctypes
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

Array = np.ndarray
Event = Callable[[Array, Array, Array], Array]
OUTCOME = np.dtype(
    [
        (name, "i4")
        for name in "reason score basis vouched proof_left anchor_km estranged dissents witness belief".split()
    ]
)
IPV4, IPV6 = 1, 2
FALSE_KM = 1000


def rows(path: Path) -> list[dict[str, str]]:
    with open(path, encoding="utf-8") as file:
        return list(csv.DictReader(file))


def unit(lat: Any, lon: Any) -> Array:
    lat, lon = np.radians(lat), np.radians(lon)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def km(a: Array, b: Array) -> Array:
    return 2 * 6371 * np.arcsin(np.minimum(np.linalg.norm(a - b, axis=-1) / 2, 1))


def degrees_of(points: Array) -> Array:
    return np.degrees([np.arcsin(points[:, 2]), np.arctan2(points[:, 1], points[:, 0])]).round(1)


def toward(start: Array, goal: Array, away_km: Any) -> Array:
    along = goal - start * (start * goal).sum(-1, keepdims=True)
    angle = np.asarray(away_km)[..., None] / 6371
    return start * np.cos(angle) + along / np.linalg.norm(along, axis=-1, keepdims=True) * np.sin(angle)


def blank_relays(count: int) -> Any:
    fields = {"i4": "at like country families address fleet", "f8": "lat lon line pad"}
    fields["?"] = "colludes enrolled online unlisted dormant"
    return np.zeros(count, [(name, kind) for kind, names in fields.items() for name in names.split()]).view(np.recarray)


class Places:
    def __init__(self, table: list[dict[str, str]]) -> None:
        self.lat, self.lon = (np.array([round(float(row[key]), 1) for row in table]) for key in ("lat", "lon"))
        self.country = np.array([int.from_bytes(row["country"].encode(), "big") for row in table])
        self.city = np.array([row["city"] for row in table])
        self.point = unit(self.lat, self.lon)


class Atlas:
    """The anchors that have measured most others, and then Tor's sites, which can be claimed but have no routes."""

    def __init__(self, data: Path) -> None:
        suspect = {row["id"] for row in rows(data / "ripe-anchors-2023/suspect.csv")}
        hosts = [row for row in rows(data / "ripe-anchors-2023/hosts.csv") if row["id"] not in suspect]
        table = np.loadtxt(data / "ripe-anchors-2023/rtts.csv", delimiter=",", skiprows=1)
        table = table[table[:, 2] > 0]
        ids = [int(row["id"]) for row in hosts]
        known = np.isin(table[:, :2], ids).all(1)
        index = np.zeros(max(ids) + 1, int)
        index[ids] = np.arange(len(ids))
        ms = np.full((len(ids), len(ids)), np.inf)
        ms[tuple(index[table[known, :2].astype(int)].T)] = table[known, 2]
        ms = np.minimum(ms, ms.T)
        kept = np.flatnonzero(np.isfinite(ms).sum(1) > 600)
        ms = ms[np.ix_(kept, kept)]
        np.fill_diagonal(ms, 0.2)
        for a, b in np.argwhere(np.isinf(ms)):
            ms[a, b] = (ms[a] + ms[b]).min()
        sites = rows(data / "tor-sites-2024/sites.csv")
        self.ms, self.anchors = ms, len(ms)
        self.places = Places([hosts[n] for n in kept] + sites)
        self.site_relays = np.array([int(row["relays"]) for row in sites])
        self.km = km(self.places.point[:, None], self.places.point[None, : self.anchors])  # By place, and anchor.


class World:
    def __init__(self, atlas: Atlas, size: int, seed: int) -> None:
        self.atlas = atlas
        self.rng, self.luck = np.random.default_rng(seed).spawn(2)  # So both versions get the same relays.
        self.relays, self.fleets = blank_relays(0), np.zeros((1, atlas.anchors))
        at: list[int] = []
        country = atlas.places.country
        for site, count in enumerate(atlas.site_relays, atlas.anchors):
            away = atlas.km[site] + 300 * (country[: atlas.anchors] != country[site])
            at += list(self.rng.choice(self.rng.choice(np.flatnonzero(away < away.min() + 40), 3), count))
        honest = self.add(np.resize(self.rng.permutation(at), size), colludes=False)
        homes = honest[self.rng.random(size) < 0.2]
        self.relays.line[homes] = self.relays.pad[homes] = self.rng.lognormal(np.log(7), 0.5, len(homes))
        self.crowd = np.bincount(self.relays.at, minlength=atlas.anchors)

    def add(self, at: Any, claim: Any = None, colludes: bool = True) -> Array:
        """Adds relays in data centres, and returns their ids."""
        added = blank_relays(len(at))
        claim = at if claim is None else claim
        places = self.atlas.places
        added.at = added.like = at
        added.lat, added.lon, added.country = places.lat[claim], places.lon[claim], places.country[claim]
        added.line = added.pad = self.rng.uniform(0.05, 0.3, len(at))
        added.families, added.colludes, added.enrolled, added.online = IPV4, colludes, True, True
        self.relays = np.concatenate([self.relays, added]).view(np.recarray)
        return np.arange(len(self.relays) - len(at), len(self.relays))

    def route_ms(self, a: Array, b: Array) -> Array:
        """What the wires allow between relays. One with several hosts answers from the quickest."""
        r, routes = self.relays, self.atlas.ms
        ms = routes[r.at[a], r.at[b]]
        for one, other in ((a, b), (b, a)):
            some = np.flatnonzero(r.fleet[one])
            ms[some] = np.minimum(ms[some], self.fleets[r.fleet[one[some]], r.at[other[some]]])
        return ms + r.line[a] + r.line[b]

    def add_hosts(self, ids: Any, hosts: Array) -> None:
        self.relays.fleet[ids] = len(self.fleets)
        self.fleets = np.vstack([self.fleets, self.atlas.ms[hosts].min(0)])

    def mask(self, ids: Any) -> Array:
        return np.isin(np.arange(len(self.relays)), ids)

    def lie_km(self, ids: Array) -> Array:
        relays = self.relays[ids]
        return km(unit(relays.lat, relays.lon), self.atlas.places.point[relays.at])

    def towns(self) -> list[tuple[int, int]]:
        """Each town's busiest anchor and its number of honest relays, from the largest down."""
        left, towns = self.crowd.copy(), []
        while left.any():
            near = self.atlas.km[left.argmax()] <= 50
            towns.append((int(left.argmax()), int(left[near].sum())))
            left[near] = 0
        return sorted(towns, key=lambda town: -town[1])

    def host_for(self, claim: int, story_ms: Array) -> tuple[int, float]:
        """The far anchor that is least late for the honest, and the line that it must copy to hide 95% of that."""
        offers = np.flatnonzero(self.atlas.km[claim] > FALSE_KM + 30)
        weights = np.sqrt(self.crowd) / (self.atlas.km[claim] + 100) ** 2
        late = np.maximum(self.atlas.ms[offers] - story_ms, 0)
        best = (late @ weights).argmin()
        return int(offers[best]), float(np.quantile(late[best], 0.95, weights=weights, method="inverted_cdf"))


class Game:
    def __init__(self, library: Path, weights: Path, world: World, version: int) -> None:
        self.library = ctypes.CDLL(str(library))
        self.library.game_new.restype = self.library.game_copy.restype = ctypes.c_void_p
        self.library.game_judge.restype = ctypes.c_bool
        file = weights.read_bytes()
        self.handle = ctypes.c_void_p(self.library.game_new(file, ctypes.c_size_t(len(file))))
        self.world, self.version = world, version
        self.outcomes = np.zeros(0, OUTCOME)
        self.jitter: np.random.Generator | None = None  # Lets a fork rehearse the next draw, with other luck.

    def __del__(self) -> None:
        self.library.game_free(self.handle)

    def fork(self) -> "Game":
        other = copy.copy(self)
        other.handle = ctypes.c_void_p(self.library.game_copy(self.handle))
        other.world = copy.deepcopy(self.world, {id(self.world.atlas): self.world.atlas})
        return other

    def claim(self, ids: Array, points: Array) -> None:
        r = self.world.relays
        r.lat[ids], r.lon[ids] = degrees_of(points)
        r.country[ids] = self.countries_at(points)

    def countries_at(self, points: Array) -> Array:
        """0 for a point at sea."""
        tenths = np.rint(10 * degrees_of(points)).astype(int).T.tolist()
        return np.array([self.library.country_at(*point) for point in tenths], int)

    def draw(self) -> tuple[Array, Array]:
        ids = np.flatnonzero(self.world.relays.enrolled)
        r = self.world.relays[ids]
        assert r.colludes[~r.unlisted].mean() <= 0.15
        columns = [
            ids,
            r.country,
            np.rint(10 * r.lat),
            np.rint(10 * r.lon),
            r.families,
            r.address,
            r.unlisted,
            r.dormant,
        ]
        table, pairs = np.stack(columns, 1).astype("i4"), np.zeros((160 * len(ids), 2), "i4")
        seed, size = ctypes.c_uint64(int(self.world.luck.integers(2**62))), ctypes.c_size_t(len(ids))
        count = self.library.game_draw(self.handle, self.version, seed, size, table.ctypes, pairs.ctypes)
        return pairs[:count, 0].astype(int), pairs[:count, 1].astype(int)

    def play(self, event: Event | None = None, ipv6_is_silent: Callable[[Array, Array], Array] | None = None) -> Array:
        """`event(a, b, ms)` changes what each a reports of its b. Infinity is no answer. Returns who is verified."""
        r, rng, routes = self.world.relays, self.jitter or self.world.luck, self.world.atlas.ms
        a, b = self.draw()
        real = self.world.route_ms(a, b)
        story = routes[r.like[a], r.like[b]] + r.pad[a] + r.pad[b]
        ms = np.where(r.colludes[a] & r.colludes[b], story, np.maximum(real, story))
        if event:
            ms = event(a, b, ms)
        ms = np.where(r.colludes[a], ms, np.maximum(ms, real))
        ms = np.where(r.colludes[a] | r.colludes[b], ms, real)
        ms += np.minimum(0.1 * np.exp(2.07 * rng.normal(size=len(ms))), 10)
        luck = rng.random(len(r))
        ms[((luck[a] + luck[b]) % 1 < 0.01) | ~r.online[b]] = np.inf
        ms[~(r.online & (rng.random(len(r)) > 0.01))[a]] = np.nan
        if ipv6_is_silent:
            ms[np.isfinite(ms) & ipv6_is_silent(a, b)] *= -1
        self.outcomes = np.full(len(r), -1, OUTCOME)
        assert self.library.game_judge(self.handle, self.version, ms.ctypes, self.outcomes.ctypes)
        return np.isin(self.outcomes["reason"], (0, 8))
