"""Attacks whose colluders keep no machine near the false claims. Each yields who lies, and who is verified."""

from dataclasses import dataclass

import numpy as np
from game import FALSE_KM, IPV4, IPV6, Array, Game, World, km, toward, unit
from ways_in import KM_PER_MS, Epochs, sites_of


@dataclass
class Ladder:
    base: int  # An anchor with honest relays.
    rungs: Array  # Points on land, from the base to the claim, which is the last.
    host: int


def ladders_of(
    game: Game, rungs_km: Array, empty_km: float, lie_km: float, count: int, lonely_km: float
) -> list[Ladder]:
    """Claims so far from a base, with no honest relay within `empty_km`, and the host that is least late for each."""
    world, atlas, away_km = game.world, game.world.atlas, rungs_km[-1]
    busy, anchors = np.flatnonzero(world.crowd), atlas.places.point[: atlas.anchors]
    small, lonely = busy[(atlas.km[busy] <= 50) @ world.crowd <= 30], atlas.km[: atlas.anchors, busy].min(1) > lonely_km
    bases = world.rng.choice(np.flatnonzero(lonely) if lonely_km else small, 6000)
    claims = toward(anchors[bases], world.rng.normal(size=(len(bases), 3)), away_km)
    nearest = km(claims[:, None], anchors[None, busy]).min(1)
    is_empty = (nearest > empty_km) & (nearest < 2 * empty_km + 9 * lonely_km)
    ladders: list[Ladder] = []
    for base, claim in zip(bases[is_empty], claims[is_empty], strict=True):
        if len(ladders) == count or any(km(claim, other.rungs[-1]) < 300 for other in ladders):
            continue
        points = toward(anchors[base], claim, rungs_km)
        offers = np.flatnonzero(km(claim, anchors) > lie_km)
        weights = np.sqrt(world.crowd) / (km(claim, anchors) + 100) ** 2
        late = np.maximum(atlas.ms[offers] - atlas.ms[base] - away_km / KM_PER_MS, 0) @ weights / weights.sum()
        if late.min() < 8 and game.countries_at(points).all():
            ladders.append(Ladder(base, points, offers[late.argmin()]))
    return ladders


def hosts_around(world: World, claim: Array, count: float, least_km: float = FALSE_KM + 30) -> Array:
    """So many far anchors, which together are least late for the honest."""
    away = km(claim, world.atlas.places.point[: world.atlas.anchors])
    offers, weights = np.flatnonzero(away > least_km), np.sqrt(world.crowd) / (away + 100)
    late, best, chosen = np.maximum(world.atlas.ms[offers] - away / KM_PER_MS, 0), np.inf, []
    for _ in range(int(count)):
        chosen.append((np.minimum(late, best) @ weights).argmin())
        best = np.minimum(late[chosen[-1]], best)
    return offers[chosen]


def as_if_direct(world: World, a: Array, b: Array, km_per_ms: float) -> Array:
    """The times of colluders who pose as data centres with direct routes, as far as their hosts allow."""
    r = world.relays
    points, luck = unit(r.lat, r.lon), (r.lat * 7.31 + r.lon * 3.17) % 1
    story = km(points[a], points[b]) / km_per_ms * (1 + 0.25 * ((luck[a] + luck[b]) % 1)) + 0.3 + r.line[a] + r.line[b]
    return np.where(r.colludes[a] & r.colludes[b], story, np.maximum(story, world.route_ms(a, b)))


def ladder(
    game: Game,
    away_km: float = 800,
    empty_km: float = 500,
    rungs: float = 2,
    shrink: float = 1,
    escorts: float = 2,
    stones: float = 3,
    liars: float = 3,
    lie_km: float = FALSE_KM + 30,
    line: float = 0.2,
    blink: float = 4,
    haste: float = 1,
    km_per_ms: float = KM_PER_MS,
    hosts: float = 0,
    lonely_km: float = 0,
    creep: float = 0,
    kicked: float = 0,
    dual_stack: float = 0,
    switch: float = 0,
    epochs: float = 16,
) -> Epochs:
    """Colluders on one machine in a base claim stepping stones, which are small lies, toward a place `away_km` off.

    Liars on a host `lie_km` from that place then claim it. All pose as places whose uplink is in the base.
    From the fourth on, each step is `shrink` of the last. With `hosts`, all pose as direct data centres instead, and
    answer from the quickest of so many far hosts. A new stone's provers report no distance for `blink` epochs.
    With `kicked` the base's machine is given up after so many epochs. With `switch`, `--versions 4` goes over to
    version 5 just before the liars come. If a share of the honest are `dual_stack`, the liars have only IPv6.
    With `lonely_km` and `--calm 0`, the escorts are truthful founders, and no honest relay is so near their base.
    With `creep`, only two stones are enrolled at a time, and one in so many comes back for the liars.
    """
    world, steps = game.world, int(rungs)
    keys = escorts + stones * (steps - 1) + liars
    rungs_km = np.append(0, np.cumsum(float(shrink) ** np.maximum(np.arange(steps) - 2, 0)))
    rungs_km *= away_km / rungs_km[-1]
    ladders = ladders_of(game, rungs_km[1:], empty_km, lie_km, min(40, int(0.17 * world.crowd.sum() / keys)), lonely_km)
    bases, far = np.array([(each.base, each.host) for each in ladders]).T
    site_of, out_ms = np.full(len(world.relays), -1), np.zeros(len(world.relays))

    def add(count: float, rung: int) -> Array:
        nonlocal site_of, out_ms
        each = np.repeat(np.arange(len(ladders)), int(count))
        offset = rungs_km[rung] / km_per_ms
        site_of, out_ms = np.append(site_of, each), np.append(out_ms, np.full(len(each), offset))
        ids = world.add(bases[each])
        world.relays.pad[ids] += offset
        if rung > 0:
            game.claim(ids, np.array([ladders[site].rungs[rung - 1] for site in each]))
        for site, each_ladder in enumerate(ladders if hosts and rung > 0 else []):
            world.add_hosts(ids[each == site], hosts_around(world, each_ladder.rungs[-1], hosts, lie_km))
        return ids

    def event(a: Array, b: Array, ms: Array) -> Array:
        is_own = (site_of[a] == site_of[b]) & (site_of[a] >= 0)
        if hosts:
            ms = np.where(out_ms[a] + out_ms[b] > 0, as_if_direct(world, a, b, km_per_ms), ms)
        ms = np.where(is_own, haste * np.abs(out_ms[a] - out_ms[b]) + 0.5 + lines[a] + lines[b], ms)
        return np.where(is_own & is_blinking & (out_ms[a] < out_ms[b]), 0.1, ms)

    lines, is_blinking = np.zeros(2 * len(world.relays)), False
    helpers = [add(escorts, 0)]
    for rung in range(1, steps + 1):
        for epoch in range(8):
            is_blinking = rung > 1 and epoch < blink
            game.play(event)
        helpers += [add(stones, rung)] if rung < steps else []
        for n, ids in enumerate(helpers[1:] if creep else [], 1):
            world.relays.enrolled[ids] = n >= rung - 1 if rung < steps else (steps - n - 1) % creep == 0
    game.version = 5 if switch else game.version
    liar, r = add(liars, steps), world.relays
    r.at[liar], lines[liar] = far[site_of[liar]], line
    r.pad[liar] += line
    if dual_stack:
        r.families[r.colludes | (world.rng.random(len(r)) < dual_stack)] = IPV4 | IPV6
        r.families[liar] = IPV6
    for epoch in range(int(epochs)):
        if kicked and epoch == kicked:
            r.enrolled[np.concatenate(helpers)] = False
        yield liar, game.play(event)


def stepping_back(
    game: Game, first_km: float = 500, friends: float = 0, line: float = 0, among_ms: float = 99, epochs: float = 24
) -> Epochs:
    """Liars earn a first proof from a host `first_km` or more from a town, and then go on from one over 1,000 km off.

    So they need only a renewal's terms. They pose as the second host from the start, wherever the first is slower.
    Friends stay on the first host, claim the same town, and report `among_ms` of the liars.
    """
    world, atlas = game.world, game.world.atlas
    offers = []
    for town, _ in world.towns():
        near = np.where(atlas.km[town] <= 100, world.crowd, 0)
        ms = np.quantile(atlas.ms, 0.3, axis=1, weights=near, method="inverted_cdf")
        first, second = (np.where(atlas.km[town] > least, ms, np.inf).argmin() for least in (first_km, FALSE_KM + 10))
        offers.append((ms[second], town, first, second))
    _, towns, firsts, seconds = np.array(sorted(offers)[:30]).astype(int).T
    liar = world.add(np.repeat(firsts, 3), np.repeat(towns, 3))
    friend = world.add(np.repeat(firsts, int(friends)), np.repeat(towns, int(friends)))
    r, site_of = world.relays, np.full(len(world.relays), -1)
    site_of[liar], site_of[friend] = np.repeat(towns, 3), np.repeat(towns, int(friends))
    r.like[friend], r.pad[friend] = site_of[friend], np.repeat(atlas.ms[firsts, towns], int(friends))
    r.like[liar] = site_of[liar]
    first_pad, last_pad = (np.repeat(atlas.ms[hosts, towns], 3) for hosts in (firsts, seconds))

    def event(a: Array, b: Array, ms: Array) -> Array:
        return np.where((site_of[a] == site_of[b]) & (site_of[a] >= 0), np.minimum(ms, among_ms), ms)

    for epoch in range(20):
        r.pad[liar] = np.minimum(first_pad + (last_pad - first_pad) * max(epoch - 4, 0) / 10, last_pad) * line
        game.play(event)
    r.at[liar] = np.repeat(seconds, 3)
    for _ in range(int(epochs)):
        yield liar, game.play(event)


def outposts(
    game: Game,
    near_km: float = 0,
    far_km: float = 15,
    most: float = 1e9,
    friends: float = 4,
    friends_km: float = 0,
    base_km: float = 0,
    liars: float = 3,
    hosts: float = 5,
    km_per_ms: float = 62,
    line: float = 0,
    report_ms: float = 0,
    silent_km: float = 0,
    mute: float = 0,
    movers: float = 0,
    friends_leave: float = 0,
    founders: float = 0,
    epochs: float = 16,
) -> Epochs:
    """Liars on several far `hosts` pose as direct data centres, `near_km` to `far_km` from a town of `most` honest.

    Friends run in the town, and each claims a spot `friends_km` from the liars'. The liars may be `silent_km` around,
    or add a `line`. `movers` have a machine in the town at first, and give it up with their friends' after 10 epochs.
    With `founders` all come before the first epoch, so use `--calm 0`. A share are `mute`, and file no report.
    """
    world, atlas = game.world, game.world.atlas
    sites = sites_of(world, (near_km, far_km), (1, most), int(friends + liars))
    claims = atlas.places.point[[site.claim for site in sites]]
    site_of = np.full(len(world.relays), -1)

    def add(count: float) -> Array:
        nonlocal site_of
        each = np.repeat(np.arange(len(sites)), int(count))
        site_of = np.append(site_of, each)
        return world.add([sites[n].base for n in each], [sites[n].claim for n in each])

    friend, liar = add(friends), add(liars)
    for _ in range(4 if friends_km else 0):
        spots = toward(claims[site_of[friend]], world.rng.normal(size=(len(friend), 3)), friends_km)
        is_land = game.countries_at(spots) > 0
        game.claim(friend[is_land], spots[is_land])
    r, is_liar = world.relays, world.mask(liar)
    far = np.zeros(len(sites), int)
    for n, claim in enumerate(claims):
        around = hosts_around(world, claim, hosts)
        world.add_hosts(np.flatnonzero(site_of == n), around)
        far[n] = around[0]
        if base_km:
            offers = np.flatnonzero(km(claim, atlas.places.point[: atlas.anchors]) > base_km)
            r.at[site_of == n] = offers[atlas.ms[sites[n].base, offers].argmin()]

    def event(a: Array, b: Array, ms: Array) -> Array:
        points = unit(r.lat, r.lon)
        apart, is_mixed = km(points[a], points[b]), r.colludes[a] != r.colludes[b]
        posed = as_if_direct(world, a, b, km_per_ms) + (is_liar[a] | is_liar[b]) * report_ms * ~is_mixed
        floor = apart / km_per_ms + line + r.line[a] + r.line[b]
        posed = np.where((is_liar[a] | is_liar[b]) & is_mixed, np.maximum(posed, floor), posed)
        posed[(is_liar[a] | is_liar[b]) & is_mixed & (apart < silent_km)] = np.inf
        posed[(is_liar & (world.rng.random(len(r)) < mute))[a]] = np.nan
        return np.where(r.colludes[a] | r.colludes[b], posed, ms)

    r.enrolled[liar] = movers or founders
    for _ in range(0 if founders and not movers else 10):
        game.play(event)
    moved = np.concatenate([liar, friend]) if movers or friends_leave else liar
    r.at[moved], r.enrolled[liar] = far[site_of[moved]], True
    for _ in range(int(epochs)):
        yield liar, game.play(event)
