"""Plays the accuracy check's cases against the rival rule, in process."""

import argparse
import ctypes
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

sys.path.insert(0, os.environ["ACCURACY_CHECK"])
import attacks  # type: ignore[import-not-found]
import worlds  # type: ignore[import-not-found]

worlds.anchor_mesh = cache(worlds.anchor_mesh)
RULE = ctypes.CDLL(str(Path(__file__).parent / "rival.so"))
RULE.open_audit.restype = ctypes.c_void_p
COLUMNS = [
    "verified",
    "support",
    "backing",
    "outvoted",
    "belief",
    "outcast",
    "contested",
    "slow",
    "caught",
    "perjured",
    "small",
    "large",
]
LIMITS = {"capture-town", "capture-region", "frame-region"}
FOUNDERS_LIMITS = {"countries", "hub-countries", "empty-places", "small-flood", "toehold"}
RELAYS = 9000
Case = tuple[int, str, str, str]


def pointer(array: np.ndarray) -> ctypes.c_void_p:
    return array.ctypes.data_as(ctypes.c_void_p)


@cache
def places() -> np.ndarray:
    """Where a liar might be: every known host, thinned to 60 km."""
    tor = worlds.read_table(worlds.DATA / "tor-sites-2024" / "sites.csv")
    points = np.vstack([tor[["lat", "lon"]].values, worlds.anchor_mesh()[0][["lat", "lon"]].values])
    km, kept = worlds.distances_km(points, points), [0]
    for index in range(len(points)):
        if km[index, kept].min() > 60:
            kept.append(index)
    return np.ascontiguousarray(points[kept], np.float32)


def play(world: Any, plan: list[Any], access_ms: np.ndarray, rng: np.random.Generator) -> list[pd.DataFrame]:
    audit, tables = ctypes.c_void_p(RULE.open_audit(len(places()), pointer(places()))), []
    zone = np.unique(world.country, return_inverse=True)[1].astype(np.int32)
    for network in plan:
        claims = np.ascontiguousarray(world.position[network.claim], np.float32)
        pairs, zones = np.zeros((RELAYS * 80, 2), np.int32), zone[network.claim]
        beacon = ctypes.c_uint64(int(rng.integers(2**62)))
        pairs = pairs[: RULE.schedule(audit, RELAYS, pointer(claims), pointer(zones), beacon, pointer(pairs))]
        prober, target, rtt = attacks.reports(world, network, access_ms, pairs, rng)
        out, rtt = np.zeros((RELAYS, len(COLUMNS)), np.float32), rtt.astype(np.float32)
        out[:, 0] = ~network.colludes  # read only by the `oracle` setting, which gives a bound
        RULE.judge(audit, len(rtt), pointer(prober), pointer(target), pointer(rtt), pointer(out))
        tables.append(
            pd.DataFrame(out, columns=COLUMNS).assign(
                honest=~network.colludes,
                false=world.km[network.site, network.claim] > attacks.FALSE_KM,
                country=world.country[network.claim],
                place=[f"{a:.0f},{b:.0f}" for a, b in 2 * (claims / 2).round()],
                partners=2 * len(pairs) / RELAYS,
            )
        )
    RULE.close_audit(audit)
    return tables


def run_case(options: argparse.Namespace, case: Case) -> list[dict[str, Any]]:
    seed, world_name, start, attack = case
    rng = np.random.default_rng([seed, *" ".join(case[1:]).encode()])
    world = worlds.WORLDS[world_name](rng)
    site = rng.choice(len(world.share), RELAYS, p=world.share)
    truthful = attacks.Network(site, site, rng.permutation(RELAYS) < 0.15 * RELAYS)
    attacking = replace(attacks.ATTACKS[attack](world, truthful, rng), exact_fakes=options.exact_fakes)
    access_ms = worlds.access_lines_ms(rng, RELAYS)
    calm = attacks.Network(attacking.claim, attacking.claim, attacking.colludes) if attacking.settled else truthful
    plan = [calm] * (options.calm if start == "sleepers" else 0) + [attacking] * options.epochs
    rows = []
    for setting in options.tune:
        RULE.untune()
        for word in filter(None, f"{options.base},{setting}".split(",")):
            RULE.tune(word.split("=")[0].encode(), ctypes.c_float(float(word.split("=")[1])))
        tables = play(world, plan, access_ms, np.random.default_rng(seed))
        last = tables[-1]
        if options.dump:
            last.to_pickle(f"{options.dump}/{seed}-{world_name}-{start}-{attack}.pkl")
        verified = min(t.verified[t.honest].mean() for t in tables)
        accepted = max(t.verified[t.false].mean() if t.false.any() else 0 for t in tables)
        rows.append(
            {
                "setting": setting,
                "seed": seed,
                "world": world_name,
                "start": start,
                "attack": attack,
                "cell": f"{100 * verified:5.1f}/{100 * accepted:5.1f}",
                "verified": verified,
                "holds": verified >= 0.95 and accepted <= 0.01,
                "must": attack not in LIMITS and (start == "sleepers" or attack not in FOUNDERS_LIMITS),
                "served": (last[last.honest].groupby("country").verified.mean() >= 0.5).mean(),
                "partners": last.partners[0],
            }
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", nargs="+", type=int, default=[1])
    parser.add_argument("--world", nargs="+", default=list(worlds.WORLDS))
    parser.add_argument("--start", nargs="+", default=["founders"])
    parser.add_argument("--attack", nargs="+", default=list(attacks.ATTACKS))
    parser.add_argument("--tune", nargs="+", default=[""], help="settings to compare, each as name=value,name=value")
    parser.add_argument("--base", default="", help="what every setting shares")
    parser.add_argument("--exact-fakes", action="store_true")
    parser.add_argument("--calm", type=int, default=4)
    parser.add_argument("--epochs", type=int, default=1)
    parser.add_argument("--dump", help="a folder for each case's last table")
    options = parser.parse_args()
    places()
    with ProcessPoolExecutor(10) as pool:
        cases = product(options.seed, options.world, options.start, options.attack)
        table = pd.DataFrame([row for rows in pool.map(partial(run_case, options), cases) for row in rows])
    table["cell"] += np.where(table.holds, " ", "*")
    for setting, rows in table.groupby("setting", sort=False):
        print(
            f"== {setting}: {rows.holds.sum()}/{len(rows)} hold, must {rows.holds[rows.must].sum()}/{rows.must.sum()}, "
            f"verified {rows.verified.mean():.2%}, served {rows.served[rows.attack == 'none'].mean():.0%}, "
            f"partners {rows.partners.mean():.0f}"
        )
        print(rows.pivot_table("cell", ["start", "attack"], ["world", "seed"], aggfunc="first", sort=False).to_string())


if __name__ == "__main__":
    main()
