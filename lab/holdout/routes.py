"""The time of a route on a quiet day: light's time along it, plus an excess that is fitted to the RIPE anchors."""

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy import ndarray as Array

from .geo import FIBRE_KM_PER_MS, REGIONS, TOWNS, draw_columns, km

Parameters = dict[str, float]
FITTED = Path(__file__).with_name("fitted.json")
WORLD_HUBS = [TOWNS.index(name) for name in ("Frankfurt", "London", "Ashburn", "Los Angeles", "Singapore")]


def fitted() -> Parameters:
    return json.loads(FITTED.read_text(encoding="utf-8"))


def stretch_name(a: int, b: int) -> str:
    return f"stretch {REGIONS[min(a, b)]} {REGIONS[max(a, b)]}"


def mix(*keys: Array | int) -> Array:
    """Hashes integers, so that a route has the same luck whenever it is timed."""
    state = np.zeros(1, np.uint64)
    for key in keys:
        state = (state + np.asarray(key).astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        state ^= state >> np.uint64(31)
    return state


def uniform(key: Array, purpose: int) -> Array:
    return ((mix(key, purpose) >> np.uint64(12)) + 0.5) / 2.0**52


def logistic(key: Array, purpose: int) -> Array:
    """A draw of mean 0 and variance 1, with heavier tails than the normal's."""
    share = uniform(key, purpose)
    return np.log(share / (1 - share)) * np.sqrt(3) / np.pi


def unordered(a: Array, b: Array) -> Array:
    return mix(np.minimum(a, b), np.maximum(a, b))


@dataclass
class Network:
    """How each machine is attached to the Internet. A site is one provider's presence in one town."""

    gate: Array  # Where the machine's traffic joins the backbone.
    region: Array
    town: Array
    provider: Array
    site: Array
    log_stretch: Array
    uplink_ms: Array
    detour_share: Array  # The share of other providers' sites that it reaches through its exchange. Over 1 is all.
    exchange: Array


def attach(gate: Array, town: Array, provider: Array, fit: Parameters, rng: np.random.Generator) -> Network:
    """Draws the traits of towns, providers and sites for machines that join the backbone at `gate`."""
    salt = int(rng.integers(2**62))
    town_key, provider_key, site = mix(salt, 0, town), mix(salt, 1, provider), mix(salt, 2, town, provider)
    _, first, site_index = np.unique(site, return_index=True, return_inverse=True)
    to_towns = km(gate[first, None], TOWNS.place[None])
    exchange = draw_columns(TOWNS.exchange * TOWNS.weight / (to_towns + fit["exchange_km"]) ** 4, rng)[site_index]
    region = TOWNS.region[to_towns.argmin(axis=1)][site_index]
    # The anchors' table names no providers, so a host's effect is split evenly between town, provider and site.
    trait = [(logistic(town_key, n) + logistic(provider_key, n) + logistic(site, n)) / np.sqrt(3) for n in range(2)]
    peering = (logistic(provider_key, 2) + logistic(site, 2)) / np.sqrt(2)
    return Network(
        gate=gate,
        region=region,
        town=town_key,
        provider=provider_key,
        site=site,
        log_stretch=fit["host_spread"] * trait[0],
        uplink_ms=np.minimum(fit["uplink_ms"] * np.exp(fit["uplink_spread"] * trait[1]), 150),
        detour_share=fit["detour_share"] * np.exp(peering),
        exchange=TOWNS.place[exchange],
    )


def usual_excess_ms(length_km: Array, region_a: Array, region_b: Array, fit: Parameters) -> Array:
    count = len(REGIONS)
    stretch = np.array([[fit[stretch_name(a, b)] for a in range(count)] for b in range(count)])
    return fit["switching_ms"] + stretch[region_a, region_b] * 10 * (length_km / 1000) ** fit["power"]


def route_ms(net: Network, a: Array, b: Array, fit: Parameters, version: Array | int = 0) -> Array:
    """The round trip between the gates of machines `a` and `b`. A new `version` of a route draws its luck again."""
    key = mix(unordered(net.site[a], net.site[b]), version)
    start, end = net.gate[a], net.gate[b]
    length = km(start, end)
    region_a, region_b = net.region[a], net.region[b]
    excess = usual_excess_ms(length, region_a, region_b, fit)

    strangers = net.provider[a] != net.provider[b]
    worse = np.where(net.detour_share[a] > net.detour_share[b], a, b)
    astray = uniform(key, 0) < fit["astray_share"] * (net.detour_share[worse] / fit["detour_share"])
    turns = np.flatnonzero(strangers & (astray | (uniform(key, 1) < net.detour_share[worse])))
    hub = TOWNS.place[WORLD_HUBS][(uniform(key[turns], 2) * len(WORLD_HUBS)).astype(int)]
    via = np.where(astray[turns, None], hub, net.exchange[worse[turns]])
    detour = km(start[turns], via) + km(via, end[turns]) - length[turns]
    length[turns] += detour * 1.4  # Cables are not straight on the detour either.

    core = np.maximum(region_a, region_b) <= REGIONS.index("north_america")
    spread = np.where(core, 1, fit["spread_elsewhere"]) * np.where(region_a == region_b, 1, fit["spread_abroad"])
    luck = fit["town_pair_spread"] * logistic(unordered(net.town[a], net.town[b]), 3)
    luck += fit["route_spread"] * logistic(key, 4) + net.log_stretch[a] + net.log_stretch[b]
    excess *= np.exp(np.minimum(spread * luck, fit["worst_luck"]))
    excess += net.uplink_ms[a] + net.uplink_ms[b]
    return length / FIBRE_KM_PER_MS + np.where(net.site[a] == net.site[b], 0.1 + 0.4 * uniform(key, 5), excess)
