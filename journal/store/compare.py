"""What zstd saves on each table of a real data folder, and what a synced commit costs in four designs.

Usage: compare.py DATA_FOLDER SCRATCH_FOLDER. Needs the zstd program.
"""

import os
import re
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

TABLES = {2: "state", 4: "decision", 5: "block", 6: "openings", 7: "seal", 8: "verdict"}
Commit = Callable[[int, bytes], None]


def compression(data: Path, scratch: Path) -> None:
    store = sqlite3.connect(f"file:{data}/log.sqlite?mode=ro", uri=True)
    (epoch,) = store.execute("SELECT epoch FROM entries WHERE kind = 8 ORDER BY length(value) DESC").fetchone()
    for kind, name in TABLES.items():
        (stored,) = store.execute("SELECT value FROM entries WHERE kind = ? AND epoch = ?", (kind, epoch)).fetchone()
        value = subprocess.check_output(["zstd", "-d"], input=stored[33:]) if stored[32] else stored[33:]
        (scratch / "value").write_bytes(value)
        cells = []
        for level in (1, 3, 19):
            output = subprocess.check_output(["zstd", "-q", f"-b{level}", "-i1", scratch / "value"], text=True)
            size, speed = re.findall(r"(\d+) \([\d.]+\) +([\d.]+) MB/s", output)[-1]
            cells.append(f"{int(size):,} in {len(value) / float(speed) / 1000:.1f} ms")
        print(f"| {name} | {len(value):,} | {' | '.join(cells)} |")


def with_sqlite(folder: Path, mode: str, synchronous: str) -> Commit:
    store = sqlite3.connect(folder / "db", isolation_level=None)
    store.executescript(
        f"PRAGMA journal_mode = {mode}; PRAGMA synchronous = {synchronous}; PRAGMA secure_delete = OFF;"
        "CREATE TABLE entries (kind, epoch, slot, value, PRIMARY KEY (kind, epoch, slot))"
    )

    def commit(slot: int, value: bytes) -> None:
        store.execute("INSERT INTO entries VALUES (1, 1, ?, ?)", (slot, value))

    return commit


def with_one_file(folder: Path) -> Commit:
    descriptor = os.open(folder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def commit(_slot: int, value: bytes) -> None:
        os.write(descriptor, value)
        os.fdatasync(descriptor)

    return commit


def with_a_file_each(folder: Path) -> Commit:
    directory = os.open(folder, os.O_RDONLY)

    def commit(slot: int, value: bytes) -> None:
        with (folder / "draft").open("wb", buffering=0) as draft:
            draft.write(value)
            os.fsync(draft.fileno())
        (folder / "draft").rename(folder / str(slot))
        os.fsync(directory)

    return commit


def commits(scratch: Path) -> None:
    designs: dict[str, Callable[[Path], Commit]] = {
        "SQLite, write-ahead log": lambda folder: with_sqlite(folder, "WAL", "FULL"),
        "SQLite, rollback journal": lambda folder: with_sqlite(folder, "DELETE", "EXTRA"),
        "One appended file": with_one_file,
        "A file for each value": with_a_file_each,
    }
    for size, count in ((200, 300), (3_000_000, 20)):
        made = {name: make(Path(tempfile.mkdtemp(dir=scratch))) for name, make in designs.items()}
        times: dict[str, list[float]] = {name: [] for name in designs}
        for slot in range(count):
            value = os.urandom(size)
            for name, commit in made.items():
                started = time.perf_counter()
                commit(slot, value)
                times[name].append(1000 * (time.perf_counter() - started))
        for name, taken in times.items():
            print(f"{size} bytes, {name}: median {statistics.median(taken):.2f} ms, worst {max(taken):.1f} ms")


with tempfile.TemporaryDirectory(dir=sys.argv[2]) as temporary:
    compression(Path(sys.argv[1]), Path(temporary))
    commits(Path(temporary))
