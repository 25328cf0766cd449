"""Could the log's quickest routes into each town set a looser bar than the curve? See ../rule-5-refit.md.

python3 journal/rule-5-refit/route_map.py FOLDER_OF_ANCHORS TOR_SITES_CSV
"""

import csv
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

CURVE_BAR_MS, LONGEST_BAR_MS = 16.0, 25.0


def rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def points(places: list[dict[str, str]]) -> NDArray[np.float64]:
    lat, lon = np.radians([[float(each["lat"]), float(each["lon"])] for each in places]).T
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], 1)


def main(folder: Path, sites_file: Path) -> None:
    suspect = {each["id"] for each in rows(folder / "suspect.csv")}
    hosts = [each for each in rows(folder / "hosts.csv") if each["id"] not in suspect]
    row_of = {each["id"]: row for row, each in enumerate(hosts)}
    times = np.full((len(hosts), len(hosts)), np.inf)
    for each in rows(folder / "rtts.csv"):
        if each["from"] in row_of and each["to"] in row_of:
            a, b = row_of[each["from"]], row_of[each["to"]]
            times[a, b] = times[b, a] = min(times[a, b], float(each["rtt_ms"]))
    sites = rows(sites_file)
    km = 6371 * np.arccos(np.clip(points(hosts) @ points(hosts).T, -1, 1))
    to_sites = 6371 * np.arccos(np.clip(points(sites) @ points(hosts).T, -1, 1))
    near = to_sites <= to_sites.min(1, keepdims=True) + 30
    share = np.array([float(each["relays"]) for each in sites]) @ (near / near.sum(1, keepdims=True))
    random = np.random.default_rng(1)
    for margin_ms in (0, 1, 2, 4):
        gains, beaten = [], []
        for _ in range(20):
            is_seen = random.poisson(share) >= 2  # The anchor's network has witnesses, and all their pairs are timed.
            for town in np.flatnonzero(is_seen):
                routes = times[is_seen & (km[town] < 50)]
                far = km[town] > 1000
                bar = np.clip(routes[:, far & is_seen].min() - margin_ms, CURVE_BAR_MS, LONGEST_BAR_MS)
                best = np.quantile(routes[:, far], 0.2, axis=0, method="lower").min()  # A fifth must agree.
                gains.append((bar - CURVE_BAR_MS, share[town]))
                beaten.append((CURVE_BAR_MS <= best < bar, share[town]))
        gain, opened = (np.average(np.array(each)[:, 0], weights=np.array(each)[:, 1]) for each in (gains, beaten))
        print(f"margin {margin_ms} ms: the bar gains {gain:.2f} ms, and opens the towns of {opened:.1%} of the relays")


main(Path(sys.argv[1]), Path(sys.argv[2]))
