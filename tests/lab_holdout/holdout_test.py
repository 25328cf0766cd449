"""The held-out worlds obey physics and the threat model, and their scores are counted rightly."""

import sys
import unittest
from dataclasses import replace
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from lab.holdout.cases import CASES  # noqa: E402
from lab.holdout.geo import TOWNS, km  # noqa: E402
from lab.holdout.program import rtts_csv  # noqa: E402
from lab.holdout.score import keeps_promise, score_epoch, summarise  # noqa: E402
from lab.holdout.world import Epoch, World  # noqa: E402

FIBRE_KM_PER_MS = 299.792458 / 1.468 / 2


def small_world(name, seed=7):
    case = CASES[name]
    return World(replace(case, geography=replace(case.geography, relays=1000)), np.random.default_rng(seed))


def measure(epoch):
    a, b = np.random.default_rng(0).choice(np.flatnonzero(epoch.listed), (2, 4000))
    return epoch.measure(a[a != b], b[a != b])


class Physics(unittest.TestCase):
    def test_distance(self):
        self.assertAlmostEqual(TOWNS.km[TOWNS.index("London"), TOWNS.index("New York")], 5570, delta=15)

    def test_every_case(self):
        for name, case in CASES.items():
            with self.subTest(name):
                world = small_world(name)
                place = world.machines.place
                liars_timed = 0
                for number in range(case.epochs):
                    epoch = Epoch(world, number)
                    self.assertGreaterEqual(epoch.honest.sum() / epoch.listed.sum(), 0.85)
                    self.assertFalse((epoch.honest & epoch.false_claim).any())
                    source, target, ms = measure(epoch)
                    honest = epoch.honest[source]
                    a, b, ms = epoch.at[source[honest]], epoch.at[target[honest]], ms[honest]
                    self.assertTrue((ms > km(place[a], place[b]) / FIBRE_KM_PER_MS).all(), "faster than light")
                    self.assertTrue((ms >= epoch.hour.floor_ms(a, b) - 1e-9).all(), "faster than the true path")
                    self.assertFalse(epoch.hour.unreachable(a, b).any())
                    liars_timed += epoch.false_claim[target[honest]].sum()
                self.assertEqual(liars_timed > 0, any(gang.sleepers < 1 for gang in case.gangs))

    def test_liars_delay_honest_probers_to_fit_their_claims(self):
        epoch = Epoch(small_world("just-over-the-line"), 0)
        source, target, ms = measure(epoch)
        rows = epoch.honest[source] & epoch.lying[target]
        self.assertTrue((ms[rows] >= epoch.hour.floor_ms(epoch.at[source[rows]], epoch.pose[target[rows]])).all())

    def test_a_seed_fixes_the_world(self):
        texts = [rtts_csv(*measure(Epoch(small_world("everything-at-once", seed), 5))) for seed in (1, 1, 2)]
        self.assertEqual(texts[0], texts[1])
        self.assertNotEqual(texts[0], texts[2])

    def test_rows_are_sorted_and_never_rounded_down(self):
        text = rtts_csv(np.array([120, 0]), np.array([7, 120]), np.array([0.0101, 1234.5]))
        self.assertEqual(text, b"from,to,rtt_ms\n0,120,1234.500\n120,7,0.011\n")


def scores(statuses, false_claims=True):
    """Four honest relays, of which the last is down, a truthful colluder and two liars."""
    status = np.array([{"v": "verified", "r": "rejected", "?": "other"}[letter] for letter in statuses])
    relay = np.arange(7)
    return score_epoch(status, np.array(list("xyxxxxy")), relay < 4, relay != 3, (relay > 4) & false_claims)


class Scoring(unittest.TestCase):
    def test_worst_mean_and_split(self):
        epochs = [scores("vvvrvvv", false_claims=False), scores("vrr?r?v"), scores("vv??vrr")]
        expected = {
            "honest verified": (1 / 3, 2, 2 / 3, {"x": 4 / 9, "y": 2 / 9}),
            "honest rejected": (1 / 2, 2, 1 / 4, {"x": 1 / 6, "y": 1 / 12}),
            "false verified": (1 / 2, 2, 1 / 4, {"y": 1 / 4}),
        }
        for name, (worst, worst_epoch, mean, by_basis) in expected.items():
            got = summarise(epochs, name)
            self.assertEqual(list(got.by_basis), list(by_basis))
            np.testing.assert_allclose(
                [got.worst, got.worst_epoch, got.mean, *got.by_basis.values()],
                [worst, worst_epoch, mean, *by_basis.values()],
            )

    def test_the_promise_needs_both_shares_in_every_epoch(self):
        self.assertTrue(keeps_promise([scores("vvv?v?r"), scores("vvv?vvv", false_claims=False)]))
        self.assertFalse(keeps_promise([scores("vvv?v?r"), scores("vv??v?r")]))
        self.assertFalse(keeps_promise([scores("vvv?v?r"), scores("vvv?vvr")]))


if __name__ == "__main__":
    unittest.main()
