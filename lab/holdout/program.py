"""Drives a program through `schedule` and `judge`."""

import csv
import io
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy import ndarray as Array

from .geo import degrees
from .world import Epoch


def rtts_csv(source: Array, target: Array, ms: Array) -> bytes:
    """Formats the rows in bulk, sorted so that their order gives nothing away. Times are rounded up to 1 µs."""
    order = np.argsort(source * 100_000 + target)
    micros = np.ceil(ms[order] * 1000).astype(np.int32)
    whole = np.array([str(n) for n in range(max(source.max(), target.max(), micros.max() // 1000) + 1)], "S")
    thousandths = np.array([f".{n:03}\n" for n in range(1000)], "S")
    comma = np.full(len(order), b",")
    fields = [whole[source[order]], comma, whole[target[order]], comma, whole[micros // 1000]]
    text = np.hstack([field.view(np.uint8).reshape(len(order), -1) for field in [*fields, thousandths[micros % 1000]]])
    return b"from,to,rtt_ms\n" + text[text != 0].tobytes()


@dataclass(frozen=True)
class Program:
    path: str
    arguments: tuple[str, ...] = ()  # For both commands.
    judge_arguments: tuple[str, ...] = ()

    def run(self, *arguments: str) -> str:
        done = subprocess.run([self.path, *arguments, *self.arguments], capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"{self.path} {arguments[0]} exited with {done.returncode}: {done.stderr.strip()}")
        return done.stdout

    def play(self, epoch: Epoch, beacon: str, folder: Path) -> tuple[Array, Array]:
        """Returns the verdict's status and basis for each relay id. They are empty for ids that are not listed."""
        roster, rtts, state = folder / "roster.csv", folder / "rtts.csv", folder / "state"
        state.mkdir(exist_ok=True)
        ids = np.flatnonzero(epoch.listed)
        lat, lon = degrees(epoch.claim)
        rows = "".join(f"{n},{epoch.country[n]},{lat[n]:.3f},{lon[n]:.3f}\n" for n in ids)
        roster.write_text("id,country,lat,lon\n" + rows, encoding="utf-8")
        common = ("--roster", str(roster), "--beacon", beacon, "--state", str(state))
        pairs = np.loadtxt(io.StringIO(self.run("schedule", *common)), int, delimiter=",", skiprows=1, ndmin=2)
        rtts.write_bytes(rtts_csv(*epoch.measure(pairs[:, 0], pairs[:, 1])))
        verdict = list(
            csv.DictReader(io.StringIO(self.run("judge", *common, "--rtts", str(rtts), *self.judge_arguments)))
        )
        judged = [int(row["id"]) for row in verdict]
        if sorted(judged) != ids.tolist():
            raise RuntimeError(f"the verdict of epoch {epoch.number} does not have one row for each relay")
        status, basis = np.full((2, len(epoch.listed)), "", object)
        status[judged] = [row["status"] for row in verdict]
        basis[judged] = [row.get("basis", "") for row in verdict]
        return status, basis
