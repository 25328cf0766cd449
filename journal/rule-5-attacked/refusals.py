"""Attacks that try to get the honest refused. Each yields who is watched, and who is verified."""

import numpy as np
from game import Array, Game, World
from ways_in import KM_PER_MS, Epochs

SETTLING_EPOCHS = 5


def room_in(world: World) -> int:
    return int(world.crowd.sum() * 15 / 85) - 1


def calm(game: Game, epochs: float = 6) -> Epochs:
    for _ in range(int(epochs)):
        yield np.arange(len(game.world.relays)), game.play()


def dissenters(
    game: Game, each: float = 3, share: float = 0, towns: float = 29, alone_km: float = 0, dead: float = 0
) -> Epochs:
    """Witnesses in the largest towns with none of 10 relays within `alone_km` call their neighbours 30 ms slower.

    A town gets `each`, and `share` of its honest relays more. With `dead`, their machines stop after one such epoch.
    """
    world, honest = game.world, np.arange(len(game.world.relays))
    all_towns = world.towns()
    at: list[int] = []
    for anchor, size in all_towns:
        is_alone = not any(100 < world.atlas.km[anchor, other] < alone_km for other, m in all_towns if m >= 10)
        keys = int(each + share * size)
        if is_alone and len(set(at)) < towns and len(at) + keys <= room_in(world):
            at += [anchor] * keys
    keys_added = world.add(at)
    r = world.relays
    for _ in range(SETTLING_EPOCHS):
        game.play()
    for _ in range(10):
        yield (
            honest,
            game.play(
                lambda a, b, ms: ms + 30 * (r.colludes[a] != r.colludes[b]) * (world.atlas.km[r.at[a], r.at[b]] < 100)
            ),
        )
        r.online[keys_added] = not dead


def ring(game: Game, each: float = 20, skipped: float = 0, late_ms: float = 25, newcomers: float = 0) -> Epochs:
    """Witnesses that run in a town claim empty spots 60 to 190 km around it, and call its honest relays slow.

    Only the towns that are so ringed are watched, or with `newcomers` only so many honest relays that join each.
    """
    world, atlas = game.world, game.world.atlas
    watched, towns, colluders = [], [], 0
    for anchor, _ in world.towns()[int(skipped) :]:
        spots = np.flatnonzero((atlas.km[:, anchor] > 60) & (atlas.km[:, anchor] < 190))
        if len(spots) < each / 3 or colluders + each > room_in(world):
            continue
        claims = world.rng.choice(spots, int(each))
        added = world.add([anchor] * int(each), claims)
        world.relays.pad[added] = atlas.km[claims, anchor] / KM_PER_MS
        watched += list(np.flatnonzero(~world.relays.colludes & (atlas.km[anchor, world.relays.at] <= 50)))
        towns.append(anchor)
        colluders += int(each)
    for _ in range(SETTLING_EPOCHS):
        game.play()
    ids = world.add(np.repeat(towns, int(newcomers)), colludes=False) if newcomers else np.array(watched)
    r, is_target = world.relays, world.mask(ids)

    def event(a: Array, b: Array, ms: Array) -> Array:
        return ms + late_ms * (r.colludes[a] & is_target[b] | r.colludes[b] & is_target[a])

    for _ in range(10):
        yield ids, game.play(event)


def slander(
    game: Game, targets: float = 1, late_ms: float = 25, both_ways: float = 1, slow_targets: float = 0
) -> Epochs:
    """15% sit where the honest do, and call a share of them slow, or those whose lines are over `slow_targets` ms."""
    world = game.world
    honest = np.arange(len(world.relays))
    ids = honest[(world.rng.random(len(honest)) < targets) & (world.relays.line >= slow_targets)]
    world.add(world.rng.choice(world.relays.at, room_in(world)))
    r, is_target = world.relays, world.mask(ids)
    for _ in range(SETTLING_EPOCHS):
        game.play()

    def event(a: Array, b: Array, ms: Array) -> Array:
        lied_about = r.colludes[a] & is_target[b] | (both_ways > 0) & r.colludes[b] & is_target[a]
        return np.where(lied_about, np.maximum(ms + late_ms, 0.1), ms)

    for _ in range(10):
        yield ids, game.play(event)
