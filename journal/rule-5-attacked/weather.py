"""Attacks on what the fitted part pools over a country and the world, and on what it forgives in an evening."""

import numpy as np
from from_afar import hosts_around
from game import Array, Game
from refusals import room_in
from ways_in import Epochs, sites_of


def crowd(
    game: Game,
    keys: float = 1,
    unlisted: float = 0,
    places: float = 1e9,
    late_ms: float = 0,
    silent: float = 0,
    truthful: float = 0,
    epochs: float = 8,
) -> Epochs:
    """Keys on one host claim so many of the honest's places, and call each other as quick as the claims allow.

    They need no proof, and only the honest are watched. They answer the honest `late_ms` late, and a share not at all.
    `unlisted` keys are not bound by the 15%. `truthful` ones run at their claims until they are witnesses.
    """
    world, honest = game.world, np.arange(len(game.world.relays))
    towns = [anchor for anchor, _ in world.towns()][: int(places)]
    claims = world.rng.choice(towns, int(keys * room_in(world)))
    added = world.add(claims)
    r = world.relays
    for _ in range(5 if truthful else 0):
        game.play()
    r.at[added], r.unlisted[added] = towns[0], unlisted > 0
    luck = world.rng.random(len(r))

    def event(a: Array, b: Array, ms: Array) -> Array:
        is_mixed = r.colludes[a] != r.colludes[b]
        return np.where(is_mixed & ((luck[a] + luck[b]) % 1 < silent), np.inf, ms + late_ms * is_mixed)

    for _ in range(int(epochs)):
        yield honest, game.play(event)


def lodgers(
    game: Game, line: float = 6, copied: float = 1, hosts: float = 3, evening_ms: float = 12, days: float = 3
) -> Epochs:
    """Single relays with no friend run in a town for one epoch in six, and far away for the other five.

    They pose as homes with slow evenings, which the honest homes have too. Only the far epochs are counted.
    """
    world = game.world
    sites = sites_of(world, (0, 15), (3, 1e9), 1)
    bases = np.array([site.base for site in sites])
    liar = world.add(bases)
    far = [hosts_around(world, world.atlas.places.point[base], hosts) for base in bases]
    for one, around in zip(liar, far, strict=True):
        world.add_hosts([one], around)
    r, calm_lines = world.relays, world.relays.line.copy()
    evening = (calm_lines > 1) * world.rng.exponential(evening_ms, len(r))
    r.pad[liar] = line
    for _ in range(6):
        game.play()
    for epoch in range(6 * int(days)):
        is_away = epoch % 6 > 0
        r.line[:] = calm_lines + evening * is_away
        r.at[liar] = [around[0] for around in far] if is_away else bases
        r.pad[liar] = np.maximum(line, is_away * copied * np.array([site.line for site in sites]))
        verified = game.play()
        if is_away:
            yield liar, verified
