"""Attacks that try to get the honest refused. Each yields who is watched, and who is verified."""

import numpy as np
from game import IPV4, IPV6, Array, Game, World, km, toward, unit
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


def splitters(
    game: Game, each: float = 3, share: float = 0, late_ms: float = 45, flatter: float = 1, least: float = 3
) -> Epochs:
    """A few witnesses in each large town are far from their neighbours, and better placed than those by other towns.

    They pick the town's best host, and spare over half of the towns of ten, so that the median town has no dissent.
    With `flatter` all colluders call each other as quick as light, and the honest of other towns slow.
    """
    world, atlas, honest = game.world, game.world.atlas, np.arange(len(game.world.relays))
    towns = world.towns()
    large = sum(size >= 10 for _, size in towns)
    at: list[int] = []
    for anchor, size in towns[: (large - 1) // 2] + [town for town in towns[large:] if least <= town[1] <= 6]:
        offers, around = np.flatnonzero(atlas.km[anchor] < 30), np.sqrt(world.crowd) * (atlas.km[anchor] < 1500)
        keys = int(each + share * np.sqrt(size))
        if len(at) + keys <= room_in(world):
            at += [offers[(atlas.ms[offers] @ around).argmin()]] * keys
    world.add(at)
    r = world.relays
    for _ in range(SETTLING_EPOCHS):
        game.play()

    def event(a: Array, b: Array, ms: Array) -> Array:
        apart, is_mixed = atlas.km[r.at[a], r.at[b]], r.colludes[a] != r.colludes[b]
        ms = ms + late_ms * is_mixed * ((apart < 100) | (flatter > 0) & r.colludes[a] & (apart < 1500))
        return np.where(~is_mixed & (flatter > 0), np.minimum(ms, 0.3 + apart / 65), ms)

    for _ in range(10):
        yield honest, game.play(event)


def antipodes(game: Game, keys: float = 1, evening_ms: float = 0, homes: float = 0) -> Epochs:
    """Keys run where the honest do, and claim the far side of the Earth. They need not be verified, and tell no time
    falsely. Each honest relay that meets one then has a pair far under the curve, and so seems to have a good line."""
    world, honest = game.world, np.arange(len(game.world.relays))
    r = world.relays
    more = honest[world.rng.random(len(honest)) < homes]
    r.line[more] = world.rng.lognormal(np.log(7), 0.6, len(more))
    far = np.flatnonzero(world.atlas.places.lat < -20)
    count = int(keys * room_in(world))
    world.add(world.rng.choice(r.at, count), world.rng.choice(far, count))
    r, calm_lines = world.relays, world.relays.line.copy()
    for epoch in range(14):
        r.line[:] = calm_lines + (calm_lines > 1) * evening_ms * (8 <= epoch < 12)
        yield honest, game.play()


def scatter(
    game: Game,
    country: float = 0,
    late_ms: float = 25,
    within_km: float = 600,
    silent: float = 0,
    answers: float = 1,
    spread_km: float = 190,
    newcomers: float = 0,
) -> Epochs:
    """Each key is a town of its own around the honest, so that it is drawn as often as a town of one. All then call the
    honest nearby slow, or are `silent`. `country` 1 keeps them to America. With `answers` 0 they only report so."""
    world, atlas, honest = game.world, game.world.atlas, np.arange(len(game.world.relays))
    towns = [(anchor, size) for anchor, size in world.towns() if not country or atlas.places.lon[anchor] < -50][:25]
    anchors, sizes = np.array(towns).T
    bases = world.rng.choice(anchors, 6000, p=np.sqrt(sizes) / np.sqrt(sizes).sum())
    away = world.rng.uniform(55, spread_km, len(bases))
    points = toward(atlas.places.point[bases], world.rng.normal(size=(len(bases), 3)), away)
    taken = list(unit(world.relays.lat, world.relays.lon)[np.unique(world.relays.at, return_index=True)[1]])
    chosen: list[int] = []
    for n, point in enumerate(points):
        if len(chosen) < room_in(world) and km(point, np.array(taken)).min() > 51 and game.countries_at(point[None])[0]:
            taken.append(point)
            chosen.append(n)
    added = world.add(bases[chosen])
    game.claim(added, points[chosen])
    r = world.relays
    r.pad[added] += away[chosen] / KM_PER_MS
    for _ in range(SETTLING_EPOCHS + 3):
        game.play()
    if newcomers:
        honest = world.add(world.rng.choice(r.at[honest], int(newcomers)), colludes=False)
        r = world.relays
    is_target = world.mask(honest)

    def event(a: Array, b: Array, ms: Array) -> Array:
        is_hit = (
            (r.colludes[a] != r.colludes[b])
            & (atlas.km[r.at[a], r.at[b]] < within_km)
            & (r.colludes[a] | (answers > 0))
        )
        return np.where(is_hit & (is_target[a] | is_target[b]), np.inf if silent else ms + late_ms, ms)

    for _ in range(10):
        yield honest, game.play(event)


def blackout(
    game: Game,
    west: float = -180,
    east: float = 180,
    spare: float = 0,
    share: float = 0,
    hidden: float = 0,
    late_ms: float = 45,
    least: float = 1,
) -> Epochs:
    """A few true witnesses split every town between two longitudes at once, so that none is left to clear the others.

    In the larger half of the towns of ten they are `late_ms` slow with their neighbours, and in the other half they go
    offline. So neither is seen in the median town. Smaller towns do not count there, and get two slow keys each.
    A town gets `spare` keys more, and `share` of its honest. With `hidden` all go offline.
    """
    world, atlas, honest = game.world, game.world.atlas, np.arange(len(game.world.relays))
    towns = world.towns()
    large = sum(size >= 8 for _, size in towns)
    at: list[int] = []
    hides: list[bool] = []
    for rank, (anchor, size) in enumerate(t for t in towns if west < atlas.places.lon[t[0]] < east and t[1] >= least):
        is_hidden = hidden > 0 or rank >= large // 2 - 1 and size >= 8
        keys = int(spare + share * size + (4 + np.sqrt(size + 9) if is_hidden else (5 + np.sqrt(size + 3) // 6) // 2))
        if len(at) + keys <= room_in(world):
            at, hides = at + [anchor] * keys, hides + [is_hidden] * keys
    added = world.add(at)
    r = world.relays
    for _ in range(SETTLING_EPOCHS):
        game.play()
    r.online[added[hides]] = False

    def event(a: Array, b: Array, ms: Array) -> Array:
        apart = atlas.km[r.at[a], r.at[b]]
        return (
            ms
            + late_ms * (r.colludes[a] | r.colludes[b]) * (apart < 100)
            + late_ms * r.colludes[a] * (apart >= 100) * (apart < 1500)
        )

    for _ in range(10):
        yield honest, game.play(event)


def pull(game: Game, each: float = 40, away_km: float = 250, victims: float = 1, skipped: float = 0) -> Epochs:
    """Witnesses run in a town, and claim spots across a border. Then they stop delaying their answers to a share of
    the town, which so seems to be in the other country. Only those are watched."""
    world, atlas = game.world, game.world.atlas
    watched, points = [], []
    bases: list[int] = []
    for anchor, _ in world.towns()[int(skipped) :]:
        start, away = atlas.places.point[anchor], world.rng.uniform(55, away_km, 300)
        spots = toward(start, world.rng.normal(size=(300, 3)), away)
        countries = game.countries_at(spots)
        abroad = spots[(countries > 0) & (countries != atlas.places.country[anchor])]
        if len(abroad) >= 10 and len(bases) + each <= room_in(world):
            nearest = abroad[km(abroad, start).argmin()]
            points += list(np.resize(abroad[np.argsort(km(abroad, nearest))][:20], (int(each), 3)))
            bases += [anchor] * int(each)
            watched += list(np.flatnonzero(atlas.km[anchor, world.relays.at] <= 50))
    added = world.add(bases)
    game.claim(added, np.array(points))
    ids = np.array(watched)[world.rng.random(len(watched)) < victims]
    r, is_victim = world.relays, world.mask(ids)
    r.pad[added] += km(np.array(points), atlas.places.point[bases]) / KM_PER_MS
    for _ in range(2 * SETTLING_EPOCHS):
        game.play()

    def event(a: Array, b: Array, ms: Array) -> Array:
        is_pulled = (r.colludes[a] & is_victim[b] | r.colludes[b] & is_victim[a]) & (atlas.km[r.at[a], r.at[b]] <= 50)
        return np.where(is_pulled, world.route_ms(a, b), ms)

    for _ in range(10):
        yield ids, game.play(event)


def withheld_ipv6(game: Game, keys: float = 1, victims: float = 0.5, dual_stack: float = 0.5) -> Epochs:
    """Witnesses in the smallest towns report that IPv6 is silent. Only that address of their victims is counted."""
    world = game.world
    honest = np.arange(len(world.relays))
    crowd = (world.atlas.km[world.relays.at] <= 50) @ world.crowd
    world.add(world.rng.choice(world.relays.at, int(keys * room_in(world)), p=1 / crowd / (1 / crowd).sum()))
    r = world.relays
    r.families[r.colludes | (world.rng.random(len(r)) < dual_stack)] = IPV4 | IPV6
    ids = honest[(r.families[honest] != IPV4) & (world.rng.random(len(honest)) < victims)]
    is_victim = world.mask(ids)
    for _ in range(SETTLING_EPOCHS):
        game.play()
    for _ in range(6):
        verified = game.play(None, lambda a, b: r.colludes[a] & is_victim[b])
        yield ids, verified & (game.outcomes["vouched"] & IPV6 != 0)
