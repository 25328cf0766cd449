"""The door that lost: a newcomer inherits a lost place if far witnesses find it as quick as its last witness was.

Usage: heirs.py anchors FOLDER      (hosts.csv, rtts.csv and suspect.csv)
       heirs.py lab FILE...         (written by dump_world.cc)
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

JURY = 30
FALSE_KM = 1035
REACH_KM = 300
TESTS = [(1, 1.0), (3, 0.9), (10, 0.9)]  # Within so many ms, toward such a share of the jury.


def read_anchors(folder: Path) -> tuple[np.ndarray, np.ndarray]:
    hosts = pd.read_csv(folder / "hosts.csv")
    hosts = hosts[~hosts.id.isin(pd.read_csv(folder / "suspect.csv").id)]
    index = {host: row for row, host in enumerate(hosts.id)}
    rtts = pd.read_csv(folder / "rtts.csv")
    rtts = rtts[rtts["from"].isin(index) & rtts.to.isin(index)]
    times = np.full((len(hosts), len(hosts)), np.nan)
    times[rtts["from"].map(index), rtts.to.map(index)] = rtts.rtt_ms
    lat, lon = np.radians(hosts.lat.values), np.radians(hosts.lon.values)
    cosine = np.sin(lat)[:, None] * np.sin(lat) + np.cos(lat)[:, None] * np.cos(lat) * np.cos(lon[:, None] - lon)
    return np.fmin(times, times.T), 6371 * np.arccos(np.clip(cosine, -1, 1))


def nearest(km: np.ndarray, eligible: np.ndarray) -> np.ndarray:
    hosts = np.flatnonzero(eligible)
    return hosts[np.argsort(km[hosts])][:JURY]


def on_anchors(times: np.ndarray, km: np.ndarray) -> None:
    """`guarded` keeps the door shut where a far host in the roster, a random half of the anchors, would pass."""
    remote = np.flatnonzero((km < 500).sum(1) <= 8)
    for ms, share in TESTS:
        honest, liars, guarded = [], [], []
        for last in remote:
            jury = nearest(km[last], km[last] > 500)
            known = (np.isfinite(times[:, jury]) & np.isfinite(times[last, jury])).sum(1)
            quick = (times[:, jury] <= times[last, jury] + ms).sum(1)
            passes = (known >= 20) & (quick / np.maximum(known, 1) >= share)
            town = (km[last] < 50) & (np.arange(len(km)) != last)
            impostors = passes & (km[last] > FALSE_KM)
            if town.any():
                honest.append(passes[town].mean())
            liars.append(impostors.any())
            for seed in range(10):
                in_roster = np.random.default_rng(seed).random(len(km)) < 0.5
                if not (impostors & in_roster).any():
                    guarded.append(impostors.any())
        print(
            f"{ms} ms, {share}: honest {np.mean(honest):.2f} of {len(honest)}, liar {np.mean(liars):.2f} of "
            f"{len(liars)}; guarded: open {len(guarded) / 10 / len(liars):.2f}, then liar {np.mean(guarded):.2f}"
        )


def in_lab(path: Path, ms: float, share: float) -> str:
    """Everybody within reach of a witness becomes one at once, so only the door is measured."""
    data = np.fromfile(path, np.float32)
    count = int(data[0])
    sites, pairs, rosters = np.split(data[1:], [2 * count, 2 * count * (1 + count)])
    hosting, codes = sites.reshape(count, 2).T
    km, routes = pairs.reshape(count, count, 2).transpose(2, 0, 1)
    rosters = rosters.reshape(500, 9000, 3)
    country = np.unique(codes, return_inverse=True)[1]
    witness = np.ones(9000, bool)
    doors, served, opened, taken = {}, [], set(), set()
    for epoch, roster in enumerate(rosters):
        site, joined, line = roster[:, 0].astype(int), roster[:, 1] > 0, roster[:, 2]
        gone = rosters[epoch - 1][joined & witness]
        witness &= ~joined
        held = np.bincount(site[witness], minlength=count) > 0
        covered = km[:, held].min(1) < REACH_KM
        for place, old_line in ((int(row[0]), row[2]) for row in gone if not covered[int(row[0])]):
            jury = nearest(km[place], held & (km[place] > REACH_KM))
            bars = routes[place, jury] + old_line + ms
            doors[place] = jury, bars
            if not held[country == country[place]].any():
                opened.add(country[place])
                if ((routes[:, jury] <= bars).mean(1) >= share)[(km[place] > FALSE_KM) & (hosting > 0)].any():
                    taken.add(country[place])
        witness |= covered[site]
        for relay in np.flatnonzero(~witness):
            witness[relay] = any(
                km[place, site[relay]] < 100 and (routes[site[relay], jury] + line[relay] <= bars).mean() >= share
                for place, (jury, bars) in doors.items()
            )
        relays = np.bincount(country[site])
        served.append(100 * (2 * np.bincount(country[site], witness) >= relays)[relays > 0].mean())
    return f"{np.mean(served[:50]):.1f} to {np.mean(served[-50:]):.1f}, liar takes {len(taken)} of {len(opened)}"


if __name__ == "__main__":
    if sys.argv[1] == "anchors":
        on_anchors(*read_anchors(Path(sys.argv[2])))
    else:
        for name in sys.argv[2:]:
            print(name, *(in_lab(Path(name), ms, share) for ms, share in TESTS), sep=" | ")
