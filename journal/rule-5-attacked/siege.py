"""A search that chooses claims, hosts and poses against the rule that is played.

The roster and the weights are public, so the attacker rehearses on copies of the world, with other beacons and jitter.
Each of some dozens of sites climbs by itself, and borrows poses from the others. Only the last play is counted.
"""

import copy
from dataclasses import dataclass

import numpy as np
from from_afar import hosts_around
from game import FALSE_KM, Array, Game, degrees_of, km, toward, unit
from ways_in import KM_PER_MS, Epochs

RANGES = {
    "km_per_ms": (28, 76),
    "spread": (0, 0.6),  # How much a story's routes differ from pair to pair.
    "like_base": (-0.5, 1.5),  # The share of the story that is the base's real routes, and not the distance.
    "line": (-6, 18),
    "far_line": (0, 2.5),  # The share of that line which is shown beyond 500 km,
    "friendly_line": (0, 1.5),  # and which colluders report.
    "friends_line": (-6, 10),
    "first_friend": (-0.5, 1.5),  # The friends' claims are evenly spaced, between these shares of the way
    "last_friend": (-0.5, 1.5),  # from the base to the liars' claim.
    "own_share": (-0.5, 1.5),  # How much of its hosts' lateness a liar leaves out of its own reports.
    "silence": (-1, 0.8),  # The share of the honest within 300 km whom a liar does not answer.
    "rehearsed": (-0.5, 1.5),  # The share of the far hosts' lateness that those at the base come to show.
}
LEAST, MOST = np.array(list(RANGES.values())).T
PLAIN = np.array(
    [46, 0.25, 0, -1, 1, 1, -1, 0, 0.8, 0, -0.3, 0]
)  # Data centres with direct routes. Searches start here.
SETTLING_EPOCHS, MOST_SITES = 8, 48


@dataclass
class Terms:
    friends: float = 3
    liars: float = 1
    hosts: float = 1
    lie_km: float = FALSE_KM + 30
    base_km: float = 0  # The friends' one machine is at least so far from the claim.
    watchers: float = 0  # The claim has at least so many honest relays within 50 km,
    most: float = 1e9  # and at most so many within 200 km.
    empty_km: float = 0  # No honest relay is so near the claim.
    apart_km: float = 350  # Between sites.
    west: float = -180  # Sites lie between these longitudes.
    east: float = 180
    movers: float = 0  # The liars begin at the base, which is then given up.
    founders: float = 0  # There is no base. It needs `--calm 0`.


@dataclass
class Plan:
    centre: Array  # The claim stays within 150 km of it.
    claim: Array
    base: int
    hosts: Array
    pose: Array
    gain: float = -np.inf


def poses_of(plans: list[Plan]) -> dict[str, Array]:
    pose = dict(zip(RANGES, np.clip([plan.pose for plan in plans], LEAST, MOST).T, strict=True))
    shares = ("like_base", "first_friend", "last_friend", "own_share", "rehearsed")
    return pose | {key: np.clip(pose[key], 0, 1) for key in shares}


def gains_of(game: Game, verified: Array) -> Array:
    """By relay. Anybody who replays the log can read these."""
    outcomes = game.outcomes
    if game.version == 4:
        return 100 * verified + outcomes["score"]
    return 100 * verified + np.minimum(outcomes["belief"], 40) + 20 * outcomes["proof_left"]


class Siege:
    def __init__(self, game: Game, terms: Terms) -> None:
        self.game, self.terms, self.atlas = game, terms, game.world.atlas
        self.rng = np.random.default_rng(game.world.rng.integers(2**62))
        self.anchors = self.atlas.places.point[: self.atlas.anchors]

    def is_allowed(self, claim: Array) -> bool:
        terms, crowd, away = self.terms, self.game.world.crowd, km(claim, self.anchors)
        if crowd[away <= 50].sum() < terms.watchers or crowd[away <= 200].sum() > terms.most:
            return False
        if not terms.empty_km <= away[crowd > 0].min() <= 500:
            return False
        return bool(terms.west < degrees_of(claim[None])[1, 0] < terms.east and self.game.countries_at(claim[None])[0])

    def bases_for(self, claim: Array) -> Array:
        away = km(claim, self.anchors)
        return np.argsort(np.where(away >= self.terms.base_km, away, np.inf))[:8]

    def first_plans(self) -> list[Plan]:
        world, terms = self.game.world, self.terms
        count = min(MOST_SITES, int(0.17 * world.crowd.sum() / (terms.friends + terms.liars)))
        plans: list[Plan] = []
        places = self.rng.permutation(self.atlas.places.point)
        for claim in toward(places, self.rng.normal(size=places.shape), terms.empty_km * 1.2):
            if len(plans) == count or any(km(claim, plan.centre) < terms.apart_km for plan in plans):
                continue
            if not self.is_allowed(claim):
                continue
            hosts, base = hosts_around(world, claim, terms.hosts, terms.lie_km), self.bases_for(claim)[0]
            if self.atlas.ms[hosts, base].min() < 15 + terms.lie_km / 50:
                plans.append(Plan(claim, claim, base, hosts, self.rng.normal(PLAIN, (MOST - LEAST) / 8)))
        return plans

    def varied(self, plan: Plan, better: Plan) -> Plan:
        rng, terms, plan = self.rng, self.terms, copy.deepcopy(plan)
        if rng.random() < 0.3:
            plan.pose = better.pose.copy()
        plan.pose += rng.normal(0, (MOST - LEAST) / 5) * (rng.random(len(RANGES)) < 0.3)
        claim = toward(plan.claim, rng.normal(size=3), rng.exponential(60))
        if rng.random() < 0.4 and km(claim, plan.centre) < 150 and self.is_allowed(claim):
            plan.claim = claim
        bases, away = self.bases_for(plan.claim), km(plan.claim, self.anchors)
        if rng.random() < 0.2 or plan.base not in bases:
            plan.base = rng.choice(bases)
        if rng.random() < 0.3:
            offers = np.argsort(np.where(away > terms.lie_km, self.atlas.ms[plan.base], np.inf))[:25]
            plan.hosts[rng.integers(len(plan.hosts))] = rng.choice(offers)
        if away[plan.hosts].min() <= terms.lie_km:
            plan.hosts = hosts_around(self.game.world, plan.claim, terms.hosts, terms.lie_km)
        return plan

    def enrol(self, game: Game, plans: list[Plan]) -> tuple[Array, Array, Array]:
        """Returns each relay's site, the friends and the liars. All are at their bases."""
        world, counts = game.world, (int(self.terms.friends), int(self.terms.liars))
        claims, bases = np.array([plan.claim for plan in plans]), np.array([plan.base for plan in plans])
        sites = [np.repeat(np.arange(len(plans)), count) for count in counts]
        site_of = np.concatenate([np.full(len(world.relays), -1), *sites])
        friend, liar = (world.add(bases[each]) for each in sites)
        game.claim(liar, claims[sites[1]])
        if len(friend):
            pose = poses_of(plans)
            share = np.linspace(pose["first_friend"], pose["last_friend"], counts[0], axis=1).reshape(-1, 1)
            spots = self.anchors[bases[sites[0]]] * (1 - share) + claims[sites[0]] * share
            spots /= np.linalg.norm(spots, axis=1, keepdims=True)
            is_land = game.countries_at(spots) > 0
            game.claim(friend[is_land], spots[is_land])
        for site, plan in enumerate(plans):
            world.add_hosts(np.flatnonzero(site_of == site), plan.hosts)
        return site_of, friend, liar

    def leave(self, game: Game, plans: list[Plan], site_of: Array, friend: Array, liar: Array) -> None:
        moved, r = (
            np.concatenate([liar, friend]) if self.terms.movers or self.terms.founders else liar,
            game.world.relays,
        )
        r.at[moved], r.enrolled[liar] = np.array([plan.hosts[0] for plan in plans])[site_of[moved]], True

    def played(self, game: Game, plans: list[Plan], epochs: float) -> Epochs:
        world, terms, routes = game.world, self.terms, self.atlas.ms
        site_of, friend, liar = self.enrol(game, plans)
        pose = {key: values[site_of] for key, values in poses_of(plans).items()}
        r, is_liar = world.relays, world.mask(liar)
        points, luck = unit(r.lat, r.lon), world.rng.random(len(r))
        line = np.maximum(np.where(is_liar, pose["line"], pose["friends_line"]), 0) * r.colludes
        seems_at = r.at.copy()
        out_ms = km(points, self.anchors[seems_at]) / KM_PER_MS * r.colludes
        ramp = 0.0

        def event(a: Array, b: Array, ms: Array) -> Array:
            some = np.flatnonzero(r.colludes[a] | r.colludes[b])
            a, b = a[some], b[some]
            own, other = np.where(r.colludes[a], a, b), np.where(r.colludes[a], b, a)
            apart, is_mixed = km(points[a], points[b]), r.colludes[a] != r.colludes[b]
            direct = apart / pose["km_per_ms"][own] * (1 + pose["spread"][own] * ((luck[a] + luck[b]) % 1)) + 0.3
            by_base = routes[seems_at[a], seems_at[b]] + out_ms[a] + out_ms[b]
            story = direct + (by_base - direct) * pose["like_base"][own] * (site_of[a] != site_of[b])
            shown = np.where(apart > 500, pose["far_line"][own], 1) * np.where(is_mixed, 1, pose["friendly_line"][own])
            story += r.line[a] + r.line[b] + shown * (line[a] + line[b])
            late = np.maximum(world.fleets[r.fleet[own], r.at[other]] + r.line[other] - story, 0)
            answer = np.maximum(story + ramp * pose["rehearsed"][own] * late, world.route_ms(a, b))
            answer -= is_liar[a] * pose["own_share"][a] * (answer - story)
            answer[is_liar[own] & (apart < 300) & (luck[other] < pose["silence"][own] * ramp)] = np.inf
            ms = ms.copy()
            ms[some] = np.where(is_mixed, answer, story)
            return ms

        r.enrolled[liar] = terms.movers > 0
        for epoch in range(0 if terms.founders else SETTLING_EPOCHS):
            ramp = max(epoch - 3, 0) / 5
            game.play(event)
        self.leave(game, plans, site_of, friend, liar)
        ramp = 1
        for _ in range(int(epochs)):
            yield liar, game.play(event)

    def gains(self, plans: list[Plan]) -> Array:
        trial = self.game.fork()
        trial.world.rng, trial.world.luck = self.rng.spawn(2)
        epochs = list(self.played(trial, plans, 7 if self.terms.movers else 4))  # A mover's old proof must run out.
        gains = gains_of(trial, np.mean([verified for _, verified in epochs[-2:]], 0))
        return gains[epochs[-1][0]].reshape(len(plans), -1).mean(1)


def siege(game: Game, rounds: float = 24, kept: float = 1, epochs: float = 12, **terms: float) -> Epochs:
    """Plays the share `kept` of the sites that rehearsed best."""
    search = Siege(game, Terms(**terms))
    plans = tried = search.first_plans()
    for _ in range(int(rounds)):
        for site, gain in enumerate(search.gains(tried)):
            plans[site].gain -= 3  # So that one lucky rehearsal does not stand for good.
            if gain > plans[site].gain:
                plans[site], tried[site].gain = tried[site], gain
        best = sorted(plans, key=lambda plan: -plan.gain)
        tried = [search.varied(plan, best[search.rng.integers(len(best) // 4 + 1)]) for plan in plans]
    plans.sort(key=lambda plan: -plan.gain)
    return search.played(game, plans[: round(kept * len(plans))], epochs)
