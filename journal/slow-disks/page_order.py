"""How often a stored block's pages do not follow each other, once epochs are being dropped.

Usage: page_order.py PAGE_BYTES NEW_FILE
"""

import random
import sqlite3
import statistics
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

EPOCHS = 1500
SEALED_BYTES = {4: 11_000, 5: 2_600_000, 7: 11_000, 6: 17_000, 8: 170_000, 9: 40, 2: 700_000}  # By table.

page_bytes, file = int(sys.argv[1]), Path(sys.argv[2])
random.seed(1)
store = sqlite3.connect(file, isolation_level=None)
store.executescript(
    f"PRAGMA page_size = {page_bytes}; PRAGMA secure_delete = OFF; PRAGMA synchronous = OFF;"
    "PRAGMA journal_mode = MEMORY;"
    "CREATE TABLE entries (kind INTEGER, epoch INTEGER, slot INTEGER, value BLOB, PRIMARY KEY (kind, epoch, slot))"
)


def put(kind: int, epoch: int, slot: int, size: int) -> None:
    value = bytes(int(size * random.uniform(0.97, 1.03)))
    store.execute("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)", (kind, epoch, slot, value))


for epoch in range(EPOCHS):
    has_seat = epoch // 24 % 4 == 0
    put(1, epoch, 0, 300_000 if has_seat else 5_000)
    for slot in range(1, 9):
        put(1, epoch, slot, 325_000 if has_seat else 300)
    for kind, size in SEALED_BYTES.items():
        put(kind, epoch, 0, size)
    put(0, 0, 0, 2_000)
    store.execute(
        "DELETE FROM entries WHERE kind = 1 OR (kind IN (2, 5, 6, 8) AND epoch = ? AND epoch % 50 != 0)", (epoch - 48,)
    )

chains: dict[str, list[int]] = defaultdict(list)
for path, page in store.execute("SELECT path, pageno FROM dbstat WHERE name = 'entries' AND pagetype = 'overflow'"):
    chains[path.split("+")[0]].append(page)
blocks = [pages for pages in chains.values() if len(pages) * page_bytes > 2_000_000][-40:]
jumps = statistics.median_high(1 + sum(b != a + 1 for a, b in pairwise(pages)) for pages in blocks)
(value_bytes,) = store.execute("SELECT sum(length(value)) FROM entries").fetchone()
print(
    f"{jumps} jumps in a median block; the file is {file.stat().st_size / value_bytes - 1:.1%} larger than its values"
)
