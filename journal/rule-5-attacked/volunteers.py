"""Plays worlds with no attacker, made unlike the project's own, and says who is lost.

    python3 journal/rule-5-attacked/volunteers.py DATA tor sparse:size=800 homes:evening_ms=15

Relays stand at Tor's sites. Each has a provider, whose routers are in a few cities. A packet goes to the nearest of
those, then to the exchange that suits both providers best, and on in the same way.
"""

import argparse
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from game import IPV4, IPV6, Array, Atlas, Game, World, blank_relays, km, toward
from play import ROOT

REASONS = "supported contradicted outside-country offline too-few-witnesses inconclusive contested other-country"


@dataclass
class Settings:
    size: float = 4000
    evenness: float = 1  # A site's weight is its relays to this power.
    homes: float = 0.15
    line_ms: float = 5  # A home's median.
    evening_ms: float = 2  # The mean that a home adds for four hours of its day.
    hairpin: float = 0.2  # The share of homes whose provider has one router in their country.
    bad_peering: float = 0.1  # The share of pairs of providers who meet only at one of the twelve largest exchanges.
    stretch: float = 1.45  # Of a cable over the great circle.
    measured: float = 0  # If 1, routers are the anchors, with their measured routes.
    dual: float = 0.45
    ipv6_only: float = 0
    misplaced_km: float = 15  # The mean error of a claim.
    churn: float = 0.003  # The share that is replaced in each epoch.
    founders: float = 1
    flaky: float = 0.01  # The share that is down in an epoch, and not counted.
    epochs: float = 24


WORLDS = {
    "tor": Settings(),
    "measured": Settings(measured=1),
    "small": Settings(size=600),
    "large": Settings(size=12000, epochs=10),
    "sparse": Settings(size=1500, evenness=0.3),
    "homes": Settings(homes=0.4, evening_ms=6),
    "peering": Settings(bad_peering=0.4, hairpin=0.5),
    "families": Settings(dual=0.3, ipv6_only=0.1),
    "young": Settings(founders=0.15, churn=0.01),
    "misplaced": Settings(misplaced_km=50),
}
PROVIDERS = 6  # Of each kind in a country.


class Countryside(World):
    def __init__(self, atlas: Atlas, settings: Settings, seed: int) -> None:
        self.atlas, self.settings = atlas, settings
        self.rng, self.luck = np.random.default_rng(seed).spawn(2)
        rng, places = self.rng, atlas.places
        size = int(settings.size * (1 + settings.churn * settings.epochs))
        weights = atlas.site_relays**settings.evenness
        self.site = atlas.anchors + rng.choice(len(weights), size, p=weights / weights.sum())
        r = self.relays = blank_relays(size)
        self.point = places.point[self.site]
        is_small = atlas.site_relays[self.site - atlas.anchors] < 5
        self.is_home = rng.random(size) < settings.homes * np.where(is_small, 2, 0.6)
        line = rng.lognormal(np.log(settings.line_ms), 0.6, size)
        self.calm_line = np.where(self.is_home, line, rng.lognormal(np.log(0.25), 0.8, size))
        self.evening = self.is_home * rng.exponential(settings.evening_ms, size)
        kind = rng.random(size)
        r.families = np.where(kind < settings.ipv6_only, IPV6, np.where(1 - kind < settings.dual, IPV4 | IPV6, IPV4))
        r.lat, r.lon, r.country = places.lat[self.site], places.lon[self.site], places.country[self.site]
        r.online, r.enrolled = True, np.arange(size) < settings.size * settings.founders

        cities = atlas.anchors + np.argsort(-atlas.site_relays, kind="stable")
        self.exchanges = places.point[cities[:12]]
        own = rng.zipf(1.8, size) % PROVIDERS + PROVIDERS * self.is_home
        self.provider = np.unique(r.country * 100 + own, return_inverse=True)[1]
        self.router = self.point.copy()
        for provider in np.unique(self.provider[self.is_home]):
            homes = np.flatnonzero(self.provider == provider)
            routers = cities[places.country[cities] == r.country[homes[0]]]
            is_vast = km(self.point[homes], places.point[routers[0]]).mean() > 500
            count = (1 if rng.random() < settings.hairpin else 8) * (8 if is_vast else 1)
            offers = places.point[routers[:count]]
            self.router[homes] = offers[km(self.point[homes, None], offers[None]).argmin(1)]
        if settings.measured:
            away = km(self.router[:, None], places.point[None, : atlas.anchors])
            r.at = (away + 30 * rng.random((self.provider.max() + 1, atlas.anchors))[self.provider]).argmin(1)
            self.router = places.point[r.at]
        luck = rng.random((self.provider.max() + 1,) * 2)
        self.pair_luck = np.triu(luck, 1) + np.triu(luck, 1).T + np.eye(len(luck))

    def route_ms(self, a: Array, b: Array) -> Array:
        r, stretch = self.relays, self.settings.stretch
        ends = r.line + km(self.point, self.router) * stretch / 100
        if self.settings.measured:
            return ends[a] + ends[b] + self.atlas.ms[r.at[a], r.at[b]]
        luck = self.pair_luck[self.provider[a], self.provider[b]]
        to_exchange = km(self.router[:, None], self.exchanges[None])
        path = km(self.router[a], self.router[b])
        is_bad = luck < self.settings.bad_peering
        path[is_bad] = np.minimum((to_exchange[a[is_bad]] + to_exchange[b[is_bad]]).min(1), path[is_bad] + 1500)
        return ends[a] + ends[b] + 0.2 + path * stretch * (1 + 0.5 * (luck * 97 % 1)) / 100


def play(game: Game, world: Countryside) -> None:
    settings, r, rng = world.settings, world.relays, world.rng
    everyone = np.arange(len(r))
    claims = toward(world.point, rng.normal(size=(len(r), 3)), rng.exponential(settings.misplaced_km, len(r)))
    is_moved = (game.countries_at(claims) == r.country) & (km(claims, world.point) < 100) & world.is_home
    game.claim(everyone[is_moved], claims[is_moved])
    shares, joined = [], np.zeros(len(r), int)
    for epoch in range(int(settings.epochs)):
        r.line = world.calm_line + world.evening * ((epoch + r.lon / 15) % 24 > 20)
        r.online = rng.random(len(r)) > settings.flaky
        verified = game.play()
        counted = r.enrolled & r.online
        shares.append(100 * verified[counted].mean())
        waiting = everyone[everyone > everyone[r.enrolled].max()]
        leaving = everyone[r.enrolled & (rng.random(len(r)) < settings.churn)]
        joining = waiting[: len(leaving) + max(min(int(settings.size) - r.enrolled.sum(), r.enrolled.sum() // 4), 0)]
        r.enrolled[leaving], r.enrolled[joining], joined[joining] = False, True, epoch + 1
    print(f"version {game.version}: first {shares[0]:.1f}, worst {min(shares):.1f}, last {shares[-1]:.1f}", end="")
    lost, outcomes = counted & ~verified, game.outcomes
    if game.version == 5:
        neighbours = (km(world.point[lost, None], world.point[None, counted]) <= 50).sum(1)
        is_proved, is_home = outcomes["proof_left"][lost] > 0, world.is_home[lost]
        kinds = {
            "lines over 12 ms": r.line[lost] > 12,
            "other homes": is_home & (r.line[lost] <= 12),
            "data centres": ~is_home,
            "towns under 5": neighbours < 5,
            "only IPv6": r.families[lost] == IPV6,
            "newcomers": joined[lost] > 0,
            "estranged": outcomes["estranged"][lost] > 0,
        }
        kinds |= {name: outcomes["reason"][lost] == code for code, name in enumerate(REASONS.split())}
        cities = world.atlas.places.city[world.site[lost]]
        kinds |= {city: cities == city for city, _ in Counter(cities).most_common(3)}
        for title, some in (("proved, yet refused", is_proved), ("unproved", ~is_proved)):
            points = {name: 100 * (some & kind).sum() / counted.sum() for name, kind in kinds.items()}
            parts = ", ".join(f"{name} {share:.1f}" for name, share in points.items() if share >= 0.2)
            print(f"\n  {title} {100 * some.sum() / counted.sum():.1f}: {parts}", end="")
    print(flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="holds ripe-anchors-2023 and tor-sites-2024")
    parser.add_argument("worlds", nargs="+", metavar="NAME[:SETTING=NUMBER,...]", help=", ".join(WORLDS))
    parser.add_argument("--library", type=Path, default=ROOT / "build/libbridge.so")
    parser.add_argument("--weights", type=Path, default=next((ROOT / "src/rule/weights").glob("*.bin")))
    parser.add_argument("--versions", type=int, nargs="+", default=[4, 5])
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    atlas = Atlas(options.data)
    for text in options.worlds:
        name, _, changes = text.partition(":")
        settings = replace(WORLDS[name], **{k: float(v) for k, v in (c.split("=") for c in changes.split(",") if c)})
        for version in options.versions:
            print(text, end=", ")
            world = Countryside(atlas, settings, options.seed)
            play(Game(options.library, options.weights, world, version), world)


if __name__ == "__main__":
    main()
