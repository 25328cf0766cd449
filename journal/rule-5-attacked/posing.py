"""Liars with several far hosts, who pose as they like. Each site follows its own plan, so a search is quick."""

import numpy as np
from from_afar import hosts_around
from game import Array, Game, km, toward, unit
from ways_in import Epochs, sites_of

RANGES = {
    "friends": (0, 8),
    "liars": (1, 4),
    "friends_km": (0, 220),  # From the liars' claim to each friend's.
    "friends_line": (0, 10),
    "km_per_ms": (45, 75),
    "line": (0, 20),
    "far_line": (0, 1),  # The share of that line which is shown beyond 500 km,
    "friendly_line": (0, 1),  # and which colluders report.
    "own_ms": (-15, 8),  # Added to what a liar reports of the honest.
    "silence": (-0.5, 0.7),  # The share of the honest within 300 km whom a liar does not answer.
    "aloof_ms": (-10, 20),  # The friends are so much slower with the honest within 100 km.
    "evening_ms": (-4, 12),  # What a mover adds to its line when it goes.
    "rehearsed": (0, 1),  # The share of their far hosts' lateness that movers come to show before they go.
}
LEAST, MOST = np.array(list(RANGES.values())).T
SETTLING_EPOCHS, MOST_KEYS = 10, 9


def posed(
    game: Game,
    plans: Array,
    near_km: float = 0,
    far_km: float = 15,
    fewest: float = 1,
    most: float = 1e9,
    base_km: float = 0,
    hosts: float = 5,
    movers: float = 0,
    friends_stay: float = 0,
    founders: float = 0,
    outage: float = 0,
    epochs: float = 12,
) -> Epochs:
    """Friends run in the nearest town, or `base_km` from the claim. Liars are newcomers, unless they are `movers`, who
    begin beside their friends. Those then leave too, so that no machine stays, unless `friends_stay`.

    `founders` needs `--calm 0`. The honest of America within 100 km are down for the first `outage` epochs.
    """
    world, atlas = game.world, game.world.atlas
    sites = sites_of(world, (near_km, far_km), (fewest, most), MOST_KEYS)
    counts = np.rint(plans[: len(sites), :2]).astype(int)
    sites = sites[: np.searchsorted(counts.sum(1).cumsum(), 0.17 * world.crowd.sum())]
    claims, bases = np.array([(site.claim, site.base) for site in sites]).T
    centres = atlas.places.point[claims]
    if base_km:
        bases = np.where(atlas.km[claims] > base_km, atlas.ms[bases], np.inf).argmin(1)
    site_of, groups = np.full(len(world.relays), -1), []
    for count in counts[: len(sites)].T:
        each = np.repeat(np.arange(len(sites)), count)
        site_of = np.append(site_of, each)
        groups.append(world.add(bases[each], claims[each]))
    friend, liar = groups
    r, plan = world.relays, dict(zip(RANGES, plans[site_of].T, strict=True))
    spots = toward(centres[site_of[friend]], world.rng.normal(size=(len(friend), 3)), plan["friends_km"][friend])
    is_land = game.countries_at(spots) > 0
    game.claim(friend[is_land], spots[is_land])
    far = np.zeros(len(sites), int)
    for n, centre in enumerate(centres):
        around = hosts_around(world, centre, hosts)
        world.add_hosts(np.flatnonzero(site_of == n), around)
        far[n] = around[0]
    r.address[liar] = site_of[liar]  # It lets the search find each liar's site.
    is_liar, points, luck = world.mask(liar), unit(r.lat, r.lon), world.rng.random(len(r))
    line = np.where(is_liar, plan["line"], plan["friends_line"]) * r.colludes
    ramp = 0.0

    def event(a: Array, b: Array, ms: Array) -> Array:
        some = np.flatnonzero(r.colludes[a] | r.colludes[b])
        a, b = a[some], b[some]
        own, other = np.where(r.colludes[a], a, b), np.where(r.colludes[a], b, a)
        apart, is_mixed = km(points[a], points[b]), r.colludes[a] != r.colludes[b]
        story = apart / plan["km_per_ms"][own] * (1 + 0.25 * ((luck[a] + luck[b]) % 1)) + 0.3 + r.line[a] + r.line[b]
        shown = np.where(apart > 500, plan["far_line"][own], 1) * np.where(is_mixed, 1, plan["friendly_line"][own])
        story += shown * (line[a] + line[b])
        story += is_mixed * ~is_liar[own] * (apart < 100) * np.maximum(plan["aloof_ms"][own], 0) * ramp
        late = np.maximum(world.fleets[r.fleet[own], r.at[other]] + r.line[other] - story, 0)
        story += is_mixed * (movers > 0) * ramp * plan["rehearsed"][own] * late
        story = np.where(is_mixed, np.maximum(story, world.route_ms(a, b)), story)
        story += is_mixed * is_liar[a] * plan["own_ms"][a] * ramp
        story[is_mixed & is_liar[own] & (apart < 300) & (luck[other] < plan["silence"][own] * ramp)] = np.inf
        ms = ms.copy()
        ms[some] = np.maximum(story, 0.2)
        return ms

    r.enrolled[liar] = movers > 0
    for epoch in range(0 if founders else SETTLING_EPOCHS):
        ramp = max(epoch - 4, 0) / 5
        game.play(event)
    moved = np.concatenate([liar, friend]) if movers and not friends_stay else liar
    line[liar] += movers * np.maximum(plan["evening_ms"][liar], 0)
    is_near, ramp = ~r.colludes & (atlas.km[claims].min(0) < 100)[r.at] & (r.lon < -30), 1.0
    r.at[moved], r.enrolled[liar] = far[site_of[moved]], True
    for epoch in range(int(epochs)):
        r.online[is_near] = epoch >= outage
        yield liar, game.play(event)


def one_pose(game: Game, **settings: float) -> Epochs:
    row = [settings.pop(key, sum(limits) / 2) for key, limits in RANGES.items()]
    return posed(game, np.tile(row, (1000, 1)), **settings)


def search(game: Game, rounds: float = 8, **where: float) -> Epochs:
    """Prints the best plan, as settings for `pose`, and plays it. Judge that one on other seeds."""
    rng = np.random.default_rng(game.world.rng.integers(2**62))
    mean, spread = (LEAST + MOST) / 2, (MOST - LEAST) / 2.5
    for _ in range(int(rounds)):
        tried, gains = [], []
        for _ in range(3):
            trial = game.fork()
            trial.world.rng, trial.world.luck = rng.spawn(2)
            plans = np.clip(rng.normal(mean, spread, (1000, len(mean))), LEAST, MOST)
            liar, verified = list(posed(trial, plans, **where | {"epochs": 8}))[-1]
            sites, outcomes = trial.world.relays.address[liar], trial.outcomes[liar]
            gain = 40 * verified[liar] + np.where(outcomes["proof_left"] > 0, np.minimum(outcomes["belief"], 20), -140)
            gains += list(np.bincount(sites, gain) / np.bincount(sites))
            tried += list(plans[: sites.max() + 1])
        best = np.array(tried)[np.argsort(gains)[-len(gains) // 6 :]]
        mean = 0.4 * mean + 0.6 * best.mean(0)
        spread = np.maximum(0.6 * spread + 0.4 * best.std(0), (MOST - LEAST) / 8)
    found = dict(zip(RANGES, mean.round(2), strict=True)) | where
    print("pose:" + ",".join(f"{key}={x:g}" for key, x in found.items()), flush=True)
    return one_pose(game, **found)
