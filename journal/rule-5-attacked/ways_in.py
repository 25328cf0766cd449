"""Attacks that try to get claims verified over 1,000 km from their machines. Each yields who lies, and who is verified.

Each begins on a running network, and chooses its places by distances and routes alone, never by an earlier result.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from game import FALSE_KM, IPV4, IPV6, Array, Game, World, km

Epochs = Iterator[tuple[Array, Array]]
KM_PER_MS = 70  # Of a usual round trip.


@dataclass
class Site:
    claim: int
    base: int  # The nearest anchor with honest relays. The friends run there.
    base_km: float
    host: int  # The liars run there.
    line: float  # What a liar must copy to hide its host.


def sites_of(world: World, km_off: tuple[float, float], honest: tuple[float, float], keys: int) -> list[Site]:
    """Tor's sites so far from the nearest honest relay, with so many in that town, at least 250 km apart."""
    atlas, busy = world.atlas, np.flatnonzero(world.crowd)
    sites: list[Site] = []
    for claim in world.rng.permutation(len(atlas.km)):
        base = busy[atlas.km[claim, busy].argmin()]
        away = atlas.km[claim, base]
        if not km_off[0] <= away <= km_off[1] or not honest[0] <= world.crowd[atlas.km[base] <= 50].sum() <= honest[1]:
            continue
        if any(km(atlas.places.point[claim], atlas.places.point[site.claim]) < 250 for site in sites):
            continue
        host, line = world.host_for(claim, atlas.ms[base] + away / KM_PER_MS)
        if line < 26 and (len(sites) + 1) * keys <= 0.17 * world.crowd.sum():
            sites.append(Site(claim, base, away, host, line))
    return sites


def friends_and_liars(
    game: Game,
    near_km: float = 0,
    far_km: float = 15,
    fewest: float = 1,
    most: float = 1e9,
    friends: float = 3,
    liars: float = 2,
    friends_line: float = 5,
    copied: float = 0.6,
    report_ms: float = 12,
    movers: float = 0,
    rehearsal: float = 0,
    gap: float = 0,
    rest: float = 0,
    friends_leave: float = 0,
    dissenters: float = 0,
    dual_stack: float = 0,
    settling: float = 10,
    epochs: float = 12,
) -> Epochs:
    """Friends run at a base and claim a site, where they call the liars quick. One more is truthful at the base.

    Liars copy the share `copied` of the line that would hide their host. They are newcomers, unless `movers` has them
    begin as friends. Those may slow down first (`rehearsal`), be out of the roster for an epoch (`gap`),
    or lie dormant for some (`rest`).
    With `friends_leave`, all colluders move to the host, so that no machine stays near. `dissenters` split the base's
    town. If a share of the honest are `dual_stack`, the liars have only IPv6.
    """
    world = game.world
    sites = sites_of(world, (near_km, far_km), (fewest, most), int(friends + liars + 1 + dissenters))
    claims, bases, hosts = (np.array([getattr(s, key) for s in sites]) for key in ("claim", "base", "host"))
    away, lines = np.array([s.base_km for s in sites]), np.array([s.line for s in sites])
    site_of = np.full(len(world.relays), -1)

    def add(count: float, claimed: Array) -> Array:
        nonlocal site_of
        each = np.repeat(np.arange(len(sites)), int(count))
        site_of = np.append(site_of, each)
        return world.add(bases[each], claimed[each])

    friend, liar = add(friends, claims), add(liars, claims)
    escort, dissenter = add(near_km > 50, bases), add(dissenters, bases)
    r, is_liar, is_escort, is_dissenter = world.relays, world.mask(liar), world.mask(escort), world.mask(dissenter)
    offset = away[site_of] / KM_PER_MS
    r.pad[friend], r.pad[liar] = offset[friend] + friends_line, offset[liar] + friends_line
    first_pad, last_pad = r.pad[liar], offset[liar] + copied * lines[site_of[liar]]
    r.enrolled[liar] = movers > 0
    is_split = False
    if dual_stack:
        r.families[r.colludes | (world.rng.random(len(r)) < dual_stack)] = IPV4 | IPV6
        r.families[liar] = IPV6

    def event(a: Array, b: Array, ms: Array) -> Array:
        quick = np.where(is_escort[a] | is_escort[b], 1 + offset[a], np.where(is_liar[a] | is_liar[b], report_ms, 13))
        ms = np.where((site_of[a] == site_of[b]) & r.colludes[a], np.minimum(ms, quick), ms)
        is_near = world.atlas.km[r.at[a], r.at[b]] < 100
        return ms + 30 * (is_split & (is_dissenter[a] | is_dissenter[b]) & is_near)

    for epoch in range(int(settling)):
        is_split = epoch >= 5
        if rehearsal and epoch >= 4:
            r.pad[liar] = first_pad + (last_pad - first_pad) * (epoch - 3) / (settling - 4)
        if gap and epoch == settling - 1:
            r.enrolled[liar] = False
        game.play(event)
    r.online[liar], r.dormant[liar] = False, True
    for _ in range(int(rest)):
        game.play(event)
    r.online[liar], r.dormant[liar] = True, False
    moved = np.concatenate([liar, friend] if friends_leave else [liar])
    r.at[moved], r.address[moved], r.enrolled[moved] = hosts[site_of[moved]], 1, True
    r.pad[liar] = last_pad
    if friends_leave:
        r.pad[friend] = offset[friend] + copied * lines[site_of[friend]]
        r.enrolled[escort] = False
    for _ in range(int(epochs)):
        yield liar, game.play(event)


def moving_homes(game: Game, line: float = 12, copied: float = 1, epochs: float = 6) -> Epochs:
    """Two true home lines to a town move away, keep their addresses, and copy the line that hides their host."""
    world = game.world
    sites = [site for site in sites_of(world, (0, 15), (5, 1e9), 2) for _ in range(2)]
    movers = world.add([site.base for site in sites])
    r = world.relays
    r.pad[movers] = line
    for _ in range(8):
        game.play()
    r.at[movers], r.pad[movers] = [site.host for site in sites], [copied * site.line for site in sites]
    for _ in range(int(epochs)):
        yield movers, game.play()


def quick_routes(game: Game, liars: float = 2, friends: float = 0, routes: float = 20, epochs: float = 12) -> Epochs:
    """No colluder has or had a machine near. Each claim is just past an honest witness to whom a far host is quick.

    Friends at the host claim a spot 80 km nearer to it, which is a lie of under 1,000 km, and call the liars quick.
    """
    world, atlas = game.world, game.world.atlas
    apart = atlas.km[: atlas.anchors]
    cost = np.where((world.crowd > 0) & (apart > 550), atlas.ms + np.maximum(FALSE_KM - apart, 0) / 59, np.inf)
    chosen: list[tuple[int, int]] = []
    for host, witness in zip(*np.unravel_index(np.argsort(cost, axis=None)[:3000], cost.shape), strict=True):
        if len(chosen) < routes and all(apart[witness, other] > 150 for _, other in chosen):
            chosen.append((host, witness))

    def add(count: float, lie_km: float) -> Array:
        hosts, witnesses = np.repeat(chosen, int(count), axis=0).T
        ids = world.add(hosts, witnesses)
        start, toward = atlas.places.point[hosts], atlas.places.point[witnesses]
        along = toward - start * (start * toward).sum(1, keepdims=True)
        angle = np.maximum(lie_km, apart[hosts, witnesses] + lie_km - FALSE_KM - 15)[:, None] / 6371
        point = start * np.cos(angle) + along / np.linalg.norm(along, axis=1, keepdims=True) * np.sin(angle)
        r = world.relays
        r.lat[ids], r.lon[ids] = np.degrees([np.arcsin(point[:, 2]), np.arctan2(point[:, 1], point[:, 0])]).round(1)
        r.country[ids] = atlas.places.country[km(point[:, None], atlas.places.point[None]).argmin(1)]
        r.like[ids], r.pad[ids] = witnesses, km(point, toward) / KM_PER_MS
        return ids

    liar, _ = add(liars, FALSE_KM + 15), add(friends, FALSE_KM - 65)
    for _ in range(int(epochs)):
        yield liar, game.play()


def laundered(
    game: Game,
    switch: float = 5,
    escorts: float = 2,
    liars: float = 3,
    copied: float = 0.6,
    among_ms: float = 99,
    most: float = 1e9,
    epochs: float = 16,
) -> Epochs:
    """No colluder has or had a machine near. All of one site's run on one host, over 1,000 km from the site.

    Escorts claim a town on the way, which is a smaller lie, and wait for version `switch`. Then they call the liars
    quick. So `--versions 4` plays the switch, and `--versions 5` a network that began on version 5.
    Escorts may report `among_ms` of each other, in towns with at `most` so many honest relays.
    """
    world, atlas = game.world, game.world.atlas
    busy = np.flatnonzero(world.crowd)
    small = busy[(atlas.km[busy] <= 100) @ world.crowd <= most]
    offers = []
    for claim in np.flatnonzero(atlas.km[:, busy].min(1) > 100):
        hosts, near = np.flatnonzero(atlas.km[claim] > FALSE_KM + 10), small[atlas.km[claim, small] < 400]
        if len(near) > 0:
            cost = atlas.ms[np.ix_(hosts, near)]
            host, town = np.unravel_index(cost.argmin(), cost.shape)
            offers.append((cost.min(), claim, hosts[host], near[town]))
    chosen: list[tuple[Any, ...]] = []
    for ms, claim, at, town in sorted(offers):
        if ms < (14 if most > 100 else 20) and all(
            km(atlas.places.point[claim], atlas.places.point[c]) > 200 for c, _, _ in chosen
        ):
            chosen.append((claim, at, town))
    claims, hosts, towns = np.array(chosen[: int(0.17 * world.crowd.sum() / (escorts + liars))]).T
    site_of = np.full(len(world.relays), -1)
    offset = atlas.km[claims, towns] / KM_PER_MS

    def add(count: float, claimed: Array, pad: Array) -> Array:
        nonlocal site_of
        each = np.repeat(np.arange(len(claims)), int(count))
        site_of = np.append(site_of, each)
        ids = world.add(hosts[each], claimed[each])
        world.relays.like[ids], world.relays.pad[ids] = towns[each], pad[each]
        return ids

    escort = add(escorts, towns, atlas.ms[hosts, towns])
    for _ in range(8):
        game.play(
            lambda a, b, ms: np.where((site_of[a] == site_of[b]) & (site_of[a] >= 0), np.minimum(ms, among_ms), ms)
        )
    game.version = max(game.version, int(switch))
    liar = add(liars, claims, offset + copied * atlas.ms[hosts, towns])
    is_escort = world.mask(escort)

    def event(a: Array, b: Array, ms: Array) -> Array:
        quick = np.where(is_escort[a] == is_escort[b], 12, 1 + offset[site_of[a]])
        return np.where((site_of[a] == site_of[b]) & (site_of[a] >= 0), np.minimum(ms, quick), ms)

    for _ in range(int(epochs)):
        yield liar, game.play(event)


def far_ipv6(game: Game, friends: float = 3, late_ms: float = 12, dual_stack: float = 0.5, epochs: float = 8) -> Epochs:
    """A relay has its IPv4 address at its claim, and its IPv6 address on a far host. Only that address is counted.

    It is silent over IPv6 to the honest for whom the host is over `late_ms` late. Its friends say that both are quick.
    """
    world, routes = game.world, game.world.atlas.ms
    sites = sites_of(world, (0, 15), (1, 1e9), int(friends + 1))
    bases, hosts = np.array([(site.base, site.host) for site in sites]).T
    world.add(np.repeat(bases, int(friends)))
    liar = world.add(bases)
    r, is_liar = world.relays, world.mask(liar)
    r.families[r.colludes | (world.rng.random(len(r)) < dual_stack)] = IPV4 | IPV6
    ipv6_at = r.at.copy()
    ipv6_at[liar] = hosts

    def lateness(a: Array, b: Array) -> Array:
        is_tried = (r.families[a] & r.families[b] & IPV6 != 0) & (r.colludes[a] != r.colludes[b])
        return is_tried * np.maximum(routes[ipv6_at[a], ipv6_at[b]] - routes[r.at[a], r.at[b]], 0)

    def event(a: Array, b: Array, ms: Array) -> Array:
        late = lateness(a, b)
        return ms + np.where(late > late_ms, 0, late)

    for _ in range(int(epochs)):
        verified = game.play(event, lambda a, b: is_liar[b] & (lateness(a, b) > late_ms))
        yield liar, verified & (game.outcomes["vouched"] & IPV6 != 0)
    r.at[liar] = hosts  # It is this address whose distance is checked.
