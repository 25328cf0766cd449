"""Searches for the best way to carry far liars in, by the cross-entropy method. Each site of a world tries one plan."""

import numpy as np
from game import Array, Game
from ways_in import KM_PER_MS, Epochs, sites_of

# Each setting of a plan, with its range.
RANGES = {
    "friends": (0, 7),  # They run at the base, and claim the site.
    "escorts": (1, 4),  # They run at the base, and claim it.
    "liars": (1, 4),
    "friends_line": (0, 12),
    "friends_detour": (0, 1),  # The share of the host's lateness that the friends come to copy.
    "copied": (0, 1.2),
    "report_ms": (0.5, 13),
    "escort_ms": (0, 6),
    "own_ms": (-12, 12),  # Added to what a liar reports of the honest.
    "silence": (-0.5, 0.5),  # The share of the honest within 500 km whom a liar does not answer.
    "flattery": (0, 1),  # The share of a liar's line that other sites' colluders leave out.
}
LEAST, MOST = np.array(list(RANGES.values())).T
SETTLING_EPOCHS, MOST_KEYS = 10, 10


def planned(game: Game, plans: Array, near_km: float, far_km: float, visit: float, epochs: float) -> Epochs:
    """`plans` has a row for each site. Liars are newcomers, unless they first `visit` the base for some epochs."""
    world, routes = game.world, game.world.atlas.ms
    sites = sites_of(world, (near_km, far_km), (1, 1e9), MOST_KEYS)
    counts = np.rint(plans[: len(sites), :3]).astype(int)
    sites = sites[: np.searchsorted(counts.sum(1).cumsum(), 0.17 * world.crowd.sum())]
    keys = ("claim", "base", "host", "base_km", "line")
    claims, bases, hosts, away, lines = (np.array([getattr(site, key) for site in sites]) for key in keys)
    site_of, groups = np.full(len(world.relays), -1), []
    for count, claimed in zip(counts[: len(sites)].T, (claims, bases, claims), strict=True):
        each = np.repeat(np.arange(len(sites)), count)
        site_of = np.append(site_of, each)
        groups.append(world.add(bases[each], claimed[each]))
    friend, _, liar = groups
    r, plan = world.relays, dict(zip(RANGES, plans[site_of].T, strict=True))
    r.address[liar] = site_of[liar]  # It lets the search find each liar's site.
    is_friend, is_escort, is_liar = map(world.mask, groups)
    offset = away[site_of] / KM_PER_MS
    r.pad[friend] = (offset + plan["friends_line"])[friend]
    r.pad[liar] = (offset + plan["copied"] * lines[site_of])[liar]
    seems_at = np.where(is_friend, hosts[site_of], r.at)
    ramp = 0.0

    def event(a: Array, b: Array, ms: Array) -> Array:
        own = np.where(site_of[a] >= 0, a, b)
        is_mixed = r.colludes[a] != r.colludes[b]
        late = np.maximum(routes[seems_at[a], seems_at[b]] + r.line[a] + r.line[b] - ms, 0)
        ms = ms + is_mixed * is_friend[own] * ramp * plan["friends_detour"][own] * late
        ms += is_mixed * is_liar[a] * plan["own_ms"][a]
        for end in (a, b):
            ms -= ~is_mixed * is_liar[end] * plan["flattery"][end] * (r.pad[end] - offset[end])
        is_shunned = (a * 0.618034 % 1 < plan["silence"][b]) & (world.atlas.km[claims[site_of[b]], r.at[a]] < 500)
        ms[is_mixed & is_liar[b] & is_shunned] = np.inf
        quick = np.where(is_escort[a] == is_escort[b], plan["report_ms"][a], 1 + offset[a] + plan["escort_ms"][a])
        is_own_site = r.colludes[a] & (site_of[a] == site_of[b]) & ~(is_escort[a] & is_escort[b])
        return np.maximum(np.where(is_own_site, quick, ms), 0.2)

    for epoch in range(SETTLING_EPOCHS):
        ramp = max(epoch - 4, 0) / 5
        r.enrolled[liar] = epoch >= SETTLING_EPOCHS - visit
        game.play(event)
    r.at[liar], r.enrolled[liar] = hosts[site_of[liar]], True
    for _ in range(int(epochs)):
        yield liar, game.play(event)


def one_plan(
    game: Game, near_km: float = 0, far_km: float = 480, visit: float = 0, epochs: float = 12, **plan: float
) -> Epochs:
    row = [plan.pop(key, sum(limits) / 2) for key, limits in RANGES.items()]
    assert not plan, f"no such setting: {plan}"
    return planned(game, np.tile(row, (1000, 1)), near_km, far_km, visit, epochs)


def search(game: Game, near_km: float = 0, far_km: float = 480, visit: float = 0, rounds: float = 10) -> Epochs:
    """Prints each round's mean plan, as settings for `plan`, and plays the last. Judge that one on other seeds."""
    rng = np.random.default_rng(game.world.rng.integers(2**62))
    mean, spread = (LEAST + MOST) / 2, (MOST - LEAST) / 2.5
    for _ in range(int(rounds)):
        tried, gains = [], []
        for _ in range(3):
            trial = game.fork()
            trial.world.rng, trial.world.luck = rng.spawn(2)
            plans = np.clip(rng.normal(mean, spread, (1000, len(mean))), LEAST, MOST)
            liar, verified = list(planned(trial, plans, near_km, far_km, visit, 8))[-1]
            sites = trial.world.relays.address[liar]
            gains += list(np.bincount(sites, 50 * verified[liar] + trial.outcomes["score"][liar]) / np.bincount(sites))
            tried += list(plans[: sites.max() + 1])
        best = np.array(tried)[np.argsort(gains)[-len(gains) // 6 :]]
        mean = 0.4 * mean + 0.6 * best.mean(0)
        spread = np.maximum(0.6 * spread + 0.4 * best.std(0), (MOST - LEAST) / 8)
        print(
            f"{np.mean(gains):.0f}", ",".join(f"{key}={x:.2f}" for key, x in zip(RANGES, mean, strict=True)), flush=True
        )
    return one_plan(game, near_km, far_km, visit, 12, **dict(zip(RANGES, mean, strict=True)))
