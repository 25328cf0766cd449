"""Liars who tune their delays and reports to the weights in every epoch, and try again as newcomers when refused.

An epoch's partners are known before it is timed, and so are the routes. The jitter and the losses are not.
"""

import numpy as np
from game import Array, Game, km, toward, unit
from siege import Siege, Terms, gains_of
from ways_in import Epochs

BELTS_KM = np.array([50, 170, 380, 720, 1400, 3000])
# A site has one of each for every belt of distance, for its friends and for its liars. Each has a start and a step.
KNOBS = {
    "answer": (0.0, 0.3),  # The logarithm of what the direct time is multiplied by, toward the honest,
    "friendly": (0.0, 0.3),  # and among colluders.
    "own": (0.0, 0.4),  # The share of its hosts' lateness that it leaves out of its own reports.
    "silence": (-0.4, 0.3),  # The share of the honest whom it does not answer, if its hosts are late for them.
    "line": (-1.0, 2.0),
}
START, STEP = np.array(list(KNOBS.values())).T[:, :, None, None]


def steered(
    game: Game,
    tries: float = 12,
    patience: float = 0,
    alone: float = 0,
    sharing: float = 0,
    km_per_ms: float = 46,
    epochs: float = 16,
    **settings: float,
) -> Epochs:
    """Sites are as `siege` first finds them, and the friends claim spots from their base to the liars' claim.

    Each epoch is rehearsed `tries` times. A liar that has been refused for `patience` epochs claims a spot next door.
    With `sharing`, all sites also step the way that helped them on average. Sites that are `alone` treat each other as
    they do the honest.
    """
    world, terms = game.world, Terms(**settings)
    siege = Siege(game, terms)
    plans, rng = siege.first_plans(), siege.rng
    site_of, friend, liar = siege.enrol(game, plans)
    r, is_liar = world.relays, world.mask(liar)
    claims, luck, refused = unit(r.lat, r.lon)[liar], rng.random(len(r)), np.zeros(len(liar))
    knobs = np.broadcast_to(START, (len(plans), len(KNOBS), 2, len(BELTS_KM) + 1)).copy()

    def play(game: Game, knobs: Array) -> Array:
        def event(a: Array, b: Array, ms: Array) -> Array:
            some = np.flatnonzero(r.colludes[a] | r.colludes[b])
            a, b, points = a[some], b[some], unit(r.lat, r.lon)
            is_first = r.colludes[a] & (is_liar[a] | ~is_liar[b])
            own, other = np.where(is_first, a, b), np.where(is_first, b, a)
            apart = km(points[a], points[b])
            is_mixed = site_of[a] != site_of[b] if alone else r.colludes[a] != r.colludes[b]
            answer, friendly, left_out, silence, line = knobs[
                site_of[own], :, is_liar[own].astype(int), np.searchsorted(BELTS_KM, apart)
            ].T
            story = apart / km_per_ms * (1 + 0.25 * ((luck[a] + luck[b]) % 1)) + 0.3 + r.line[a] + r.line[b]
            story = story * np.exp(np.where(is_mixed, answer, friendly)) + np.maximum(line, 0)
            late = is_mixed * np.maximum(world.route_ms(a, b) - story, 0)
            ms = ms.copy()
            ms[some] = story + late * (1 - r.colludes[a] * np.clip(left_out, 0, 1))
            ms[some[(late > 3) & (luck[other] < silence)]] = np.inf
            return ms

        return game.play(event)

    def rehearse(knobs: Array, seed: int) -> Array:
        trial = game.fork()
        trial.jitter = np.random.default_rng(seed)
        return gains_of(trial, play(trial, knobs))[liar].reshape(len(plans), -1).mean(1)

    r.enrolled[liar] = terms.movers > 0
    for _ in range(0 if terms.founders else 8):
        play(game, knobs)
    siege.leave(game, plans, site_of, friend, liar)
    for _ in range(int(epochs)):
        seed = int(rng.integers(2**62))
        best = rehearse(knobs, seed) if tries else np.zeros(len(plans))
        lesson = np.zeros(knobs.shape[1:])
        for _ in range(int(tries)):
            change = rng.normal(size=knobs.shape) * STEP * (rng.random(knobs.shape) < 0.12)
            tried = knobs + change
            gains = rehearse(tried, seed)
            lesson += np.tensordot(np.clip(gains - best, -10, 10) / 10, change, 1) / len(plans)
            knobs[gains > best], best = tried[gains > best], np.maximum(gains, best)
        knobs += sharing * lesson
        verified = play(game, knobs)
        yield liar, verified
        refused = np.where(verified[liar], 0, refused + 1)
        spots = toward(claims, rng.normal(size=claims.shape), 12)
        moves = (0 < patience) & (patience <= refused) & (game.countries_at(spots) > 0)
        game.claim(liar[moves], spots[moves])
        refused[moves] = 0
