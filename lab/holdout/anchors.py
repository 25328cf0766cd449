"""Fits routes.py to the RIPE anchors (`fit`), or compares the two on draws that the fit never saw (`check`)."""

import argparse
import csv
import json
from pathlib import Path

import numpy as np
from numpy import ndarray as Array

from . import routes
from .geo import REGIONS, km, position

BANDS_KM = (0, 50, 200, 500, 1000, 2000, 4000, 7000, 10000, 20100)
QUANTILES = (0.01, 0.1, 0.5, 0.9, 0.99)
FIRST_GUESS = {
    "switching_ms": 0.5,
    "power": 0.75,
    "host_spread": 0.2,
    "town_pair_spread": 0.2,
    "route_spread": 0.25,
    "spread_elsewhere": 1.3,
    "spread_abroad": 0.7,
    "worst_luck": 2.0,
    "uplink_ms": 0.15,
    "uplink_spread": 1.5,
    "detour_share": 0.15,
    "exchange_km": 500.0,
    "astray_share": 0.003,
} | {routes.stretch_name(a, b): 1.5 for a in range(len(REGIONS)) for b in range(a + 1)}


def read(path: Path) -> list[dict[str, str]]:
    with path.open(encoding="utf-8") as file:
        return list(csv.DictReader(file))


class Anchors:
    """The measured pairs, less the suspect hosts, and the statistics that a simulation of them should share."""

    def __init__(self, folder: Path) -> None:
        suspects = {row["id"] for row in read(folder / "suspect.csv")}
        hosts = [row for row in read(folder / "hosts.csv") if row["id"] not in suspects]
        index = {row["id"]: n for n, row in enumerate(hosts)}
        self.place = position(*np.array([[float(row["lat"]), float(row["lon"])] for row in hosts]).T)
        self.town = (km(self.place[:, None], self.place[None]) < 40).argmax(axis=1)
        times = np.full((len(hosts), len(hosts)), np.inf)
        for row in read(folder / "rtts.csv"):
            if row["from"] in index and row["to"] in index and float(row["rtt_ms"]) > 0:
                times[index[row["from"]], index[row["to"]]] = float(row["rtt_ms"])
        times = np.minimum(times, times.T)
        self.a, self.b = np.nonzero(np.triu(np.isfinite(times), 1))
        self.measured = times[self.a, self.b]
        self.band = np.digitize(km(self.place[self.a], self.place[self.b]), BANDS_KM) - 1
        region = self.network(FIRST_GUESS, 0).region
        self.region_pair = np.unique(routes.unordered(region[self.a], region[self.b]), return_inverse=True)[1]
        self.town_pair = np.unique(routes.unordered(self.town[self.a], self.town[self.b]), return_inverse=True)[1]

    def network(self, fit: routes.Parameters, seed: int) -> routes.Network:
        return routes.attach(self.place, self.town, np.arange(len(self.town)), fit, np.random.default_rng(seed))

    def simulate(self, fit: routes.Parameters, seed: int) -> Array:
        return routes.route_ms(self.network(fit, seed), self.a, self.b, fit)

    def triangle_violations(self, times: Array) -> Array:
        """The shares of pairs for which a path through a third anchor saves over 5%, 20% and 50%."""
        mesh = np.full((len(self.town),) * 2, np.inf, np.float32)
        mesh[self.a, self.b] = mesh[self.b, self.a] = times
        ratio = (mesh[self.a[::20]] + mesh[self.b[::20]]).min(axis=1) / times[::20]
        return np.array([np.mean(ratio < 1 - saving) for saving in (0.05, 0.2, 0.5)])

    def statistics(self, times: Array) -> dict[str, Array]:
        def from_mean(group: Array) -> Array:
            return np.log(times) - (np.bincount(group, np.log(times)) / np.maximum(np.bincount(group), 1))[group]

        result = {
            f"ms at {low}-{high} km": np.quantile(times[self.band == n], QUANTILES)
            for n, (low, high) in enumerate(zip(BANDS_KM, BANDS_KM[1:], strict=False))
        }
        ends = np.concatenate([self.a, self.b])
        count = np.bincount(ends)
        by_host = np.bincount(ends, np.tile(from_mean(self.region_pair * len(BANDS_KM) + self.band), 2))
        shared = np.bincount(self.town_pair)[self.town_pair] >= 10
        return result | {
            "host's slowness": np.exp(np.quantile(by_host[count > 100] / count[count > 100], QUANTILES)),
            "time over its town pair's": np.exp(np.quantile(from_mean(self.town_pair)[shared], QUANTILES)),
            "triangle violations": self.triangle_violations(times),
            "ms by region pair": np.exp(np.bincount(self.region_pair, np.log(times)) / np.bincount(self.region_pair)),
        }

    def simulated_statistics(self, fit: routes.Parameters, seeds: range) -> dict[str, Array]:
        draws = [self.statistics(self.simulate(fit, seed)) for seed in seeds]
        return {name: np.mean([draw[name] for draw in draws], axis=0) for name in draws[0]}


def fit_routes(anchors: Anchors) -> routes.Parameters:
    """Matches the logarithms of the statistics by damped Gauss-Newton steps."""
    wanted = anchors.statistics(anchors.measured)
    weight = {"host's slowness": 3, "time over its town pair's": 3, "triangle violations": 2, "ms at 0-50 km": 0.5}

    def parameters(logs: Array) -> routes.Parameters:
        return {name: float(f"{value:.4g}") for name, value in zip(FIRST_GUESS, np.exp(logs), strict=True)}

    def errors(logs: Array, draws: int) -> Array:
        got = anchors.simulated_statistics(parameters(logs), range(draws))
        return np.concatenate([weight.get(name, 1) * np.log(got[name] / wanted[name]) for name in wanted])

    logs = np.log(list(FIRST_GUESS.values()))
    unit = np.eye(len(logs))
    for _ in range(6):
        here = errors(logs, 1)
        slope = np.stack([(errors(logs + 0.1 * step, 1) - here) / 0.1 for step in unit], axis=1)
        for _ in range(2):
            logs -= np.linalg.solve(slope.T @ slope + 0.1 * unit, slope.T @ errors(logs, 8)).clip(-0.4, 0.4)
    return parameters(logs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["fit", "check"])
    parser.add_argument("folder", type=Path, help="holds the anchors' hosts.csv, rtts.csv and suspect.csv")
    options = parser.parse_args()
    anchors = Anchors(options.folder)
    if options.action == "fit":
        routes.FITTED.write_text(json.dumps(fit_routes(anchors), indent=2) + "\n", encoding="utf-8")
    simulated = anchors.simulated_statistics(routes.fitted(), range(100, 108))
    print(f"Rows of five are the quantiles {QUANTILES}.\n\n| Statistic | Anchors | Simulated |\n|---|---|---|")
    for name, measured in anchors.statistics(anchors.measured).items():
        print("|", name, "|", *(" ".join(f"{x:.3g}" for x in row) + " |" for row in (measured, simulated[name])))


if __name__ == "__main__":
    main()
