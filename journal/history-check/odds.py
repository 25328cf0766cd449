"""How often the campaign's comparisons of accuracy fail with no fault. Arguments: steady.cc's CSV, and the controls."""

import csv
import sys
from pathlib import Path

import numpy as np

TRIALS = 4000
WHOLE_SHARE = 0.45  # Of a scenario's epochs after its first fault.
EPOCHS_OF_SCENARIOS = (30, 43, 20, 20, 20, 22, 22)
EPOCHS_OF_CONTROLS = 26
VERIFIED, CONTESTED = list("078"), "6"

rows = list(csv.DictReader(Path(sys.argv[1]).read_text().splitlines()))
controls, runs = int(sys.argv[2]), int(rows[-1]["run"]) + 1
verified, accepted = (
    np.array([float(row[name]) for row in rows]).reshape(runs, -1) for name in ("verified", "accepted")
)
reasons = np.array([list(row["reasons"]) for row in rows]).reshape(*verified.shape, -1)
passed = np.isin(reasons, VERIFIED)
kept = (passed | (passed[:, :1] & (reasons == CONTESTED))).sum(2) / np.char.isdigit(reasons[0, 0]).sum()
epochs = np.arange(verified.shape[1])
nearest = np.minimum(epochs, EPOCHS_OF_CONTROLS - 1)
faulty = (epochs >= 2) & (epochs < np.array(EPOCHS_OF_SCENARIOS)[:, None])

dice, failures = np.random.default_rng(0), 0
for _ in range(TRIALS):
    calm, tried = np.split(dice.choice(runs, controls + len(faulty), replace=False), [controls])
    broken = (
        (verified[tried] < np.median(verified[calm], 0)[nearest] - 0.05)
        | (accepted[tried] > np.median(accepted[calm], 0)[nearest] + 0.1)
        | (kept[tried] < verified[tried, :1] - 0.05)
        | (accepted[tried] > accepted[tried, :1] + 0.1)
    )
    failures += bool((broken & faulty & (dice.random(faulty.shape) < WHOLE_SHARE)).any())
print(f"verified {verified.mean():.1%}, {verified.min():.1%} to {verified.max():.1%}; {failures / TRIALS:.1%} fail")
