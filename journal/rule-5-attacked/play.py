"""Plays named attacks on versions 4 and 5, and prints the share of the liars, or of the honest, who are verified.

After `journal/rule-5-attacked/build.sh build`:

    python3 journal/rule-5-attacked/play.py DATA --seeds 1 2 3 far-hamlet hamlet:friends=8,copied=1
"""

import argparse
from collections.abc import Callable
from pathlib import Path

import from_afar
import numpy as np
import posing
import refusals
import search
import siege
import steering
import ways_in
import weather
from game import FALSE_KM, Atlas, Game, World
from ways_in import Epochs

ROOT = Path(__file__).resolve().parents[2]
# Two escorts and two liars who add no delay, as if an empty place had its uplink in the host's town.
BACKHAUL: dict[str, float] = {
    "near_km": 280,
    "far_km": 450,
    "friends": 0,
    "escorts": 2,
    "liars": 2,
    "copied": 0,
    "report_ms": 1,
    "escort_ms": 1,
    "flattery": 0,
    "epochs": 48,
}


ATTACKS: dict[str, tuple[Callable[..., Epochs], dict[str, float]]] = {
    "calm": (refusals.calm, {}),
    "dissenters": (refusals.dissenters, {}),
    "ring": (refusals.ring, {}),
    "slander": (refusals.slander, {}),
    "splitters": (refusals.splitters, {}),
    "blackout": (refusals.blackout, {}),
    "pull": (refusals.pull, {}),
    "withheld-ipv6": (refusals.withheld_ipv6, {}),
    "antipodes": (refusals.antipodes, {}),
    "scatter": (refusals.scatter, {}),
    "ladder": (from_afar.ladder, {}),
    "outposts": (from_afar.outposts, {}),
    "stepping-back": (from_afar.stepping_back, {}),
    "escorts": (ways_in.friends_and_liars, {"fewest": 6}),
    "small-town": (ways_in.friends_and_liars, {"most": 5, "friends": 5}),
    "hamlet": (ways_in.friends_and_liars, {"near_km": 55, "far_km": 130, "friends": 4}),
    "far-hamlet": (ways_in.friends_and_liars, {"near_km": 200, "far_km": 340}),
    "moving-homes": (ways_in.moving_homes, {}),
    "laundered": (ways_in.laundered, {}),
    "far-ipv6": (ways_in.far_ipv6, {}),
    "quick-routes": (ways_in.quick_routes, {}),
    "backhaul": (search.one_plan, BACKHAUL),
    "plan": (search.one_plan, {}),
    "pose": (posing.one_pose, {}),
    "pose-search": (posing.search, {}),
    "search": (search.search, {}),
    "siege": (siege.siege, {}),
    "steered": (steering.steered, {}),
    "crowd": (weather.crowd, {}),
    "lodgers": (weather.lodgers, {}),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="holds ripe-anchors-2023 and tor-sites-2024")
    parser.add_argument("attacks", nargs="+", metavar="NAME[:SETTING=NUMBER,...]", help=", ".join(ATTACKS))
    parser.add_argument("--library", type=Path, default=ROOT / "build/libbridge.so")
    parser.add_argument("--weights", type=Path, default=next((ROOT / "src/rule/weights").glob("*.bin")))
    parser.add_argument("--versions", type=int, nargs="+", default=[4, 5])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--honest", type=int, default=3000)
    parser.add_argument("--calm", type=int, default=4, help="epochs before the attack")
    options = parser.parse_args()
    atlas = Atlas(options.data)
    running = {
        version: [
            Game(options.library, options.weights, World(atlas, options.honest, seed), version)
            for seed in options.seeds
        ]
        for version in options.versions
    }
    for games in running.values():
        for game in games * options.calm:
            game.play()
    for text in options.attacks:
        name, _, changes = text.partition(":")
        attack, settings = ATTACKS[name]
        settings = settings | {key: float(value) for key, value in (c.split("=") for c in changes.split(",") if c)}
        for version, games in running.items():
            counts, watched, proved, keys = [], 0, 0, 0
            for game in map(Game.fork, games):
                epochs = list(attack(game, **settings))
                ids = epochs[-1][0]
                assert not game.world.relays.colludes[ids].any() or game.world.lie_km(ids).min() > FALSE_KM
                counts.append([verified[ids].sum() for _, verified in epochs])
                watched += len(ids)
                proved += (game.outcomes["proof_left"][ids] > 0).sum()
                keys += game.world.relays.colludes.sum() // len(games)
            shares = 100 * np.sum(counts, 0) / watched
            shown = " ".join(
                f"{n + 1}:{shares[n]:.1f}" for n in np.unique(np.linspace(0, len(shares) - 1, 7).astype(int))
            )
            print(
                f"{text}, version {version}, % of {watched}: {shown}, {shares.min():.1f} to {shares.max():.1f}",
                f"({100 * proved / watched:.0f}% proved at the end, {keys} colluders)",
                flush=True,
            )


if __name__ == "__main__":
    main()
