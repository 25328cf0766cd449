"""Positions, as unit vectors, and the table of towns."""

import csv
from pathlib import Path

import numpy as np
from numpy import ndarray as Array

EARTH_KM = 6371.0
FIBRE_KM_PER_MS = 102.0  # The distance that light in fibre covers, there and back, in a millisecond.
REGIONS = ("europe", "north_america", "latin_america", "west_asia", "east_asia", "oceania", "africa")


def position(lat: Array, lon: Array) -> Array:
    lat, lon = np.radians(lat), np.radians(lon)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def degrees(place: Array) -> tuple[Array, Array]:
    return np.degrees(np.arcsin(place[:, 2])), np.degrees(np.arctan2(place[:, 1], place[:, 0]))


def km(a: Array, b: Array) -> Array:
    chord = a - b
    return 2 * EARTH_KM * np.arcsin(np.minimum(np.sqrt(np.einsum("...i,...i", chord, chord)) / 2, 1))


def displace(place: Array, distance_km: Array, rng: np.random.Generator) -> Array:
    """Moves each place by its distance, in a random direction."""
    heading = np.cross(place, rng.normal(size=place.shape))
    heading /= np.linalg.norm(heading, axis=1, keepdims=True)
    angle = distance_km[:, None] / EARTH_KM
    return place * np.cos(angle) + heading * np.sin(angle)


def draw_columns(weights: Array, rng: np.random.Generator) -> Array:
    """Draws one column for each row, in proportion to the row's weights."""
    total = np.cumsum(weights, axis=1)
    return (total <= rng.random((len(total), 1)) * total[:, -1:]).sum(axis=1)


class Towns:
    """The columns of towns.csv. `reach_km` is how far from its centre a town's relays may stand."""

    def __init__(self) -> None:
        with Path(__file__).with_name("towns.csv").open(encoding="utf-8") as file:
            rows = list(csv.DictReader(file))
        column = {name: np.array([row[name] for row in rows]) for name in rows[0]}
        self.name = column["town"]
        self.codes, self.country = np.unique(column["country"], return_inverse=True)
        self.region = np.array([REGIONS.index(name) for name in column["region"]])
        self.place = position(column["lat"].astype(float), column["lon"].astype(float))
        self.weight = column["weight"].astype(float)
        self.exchange = column["exchange"] == "1"
        self.reach_km = column["reach_km"].astype(float)
        self.km = km(self.place[:, None], self.place[None])

    def index(self, name: str) -> int:
        return self.name.tolist().index(name)


TOWNS = Towns()
