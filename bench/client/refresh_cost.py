"""Counts the bytes and CPU time that the client library spends on each epoch of a node's log.

The library is fed the node's files from memory, at the time that each epoch closed, so a finished lab run will do.
"""

import argparse
import ctypes
import json
import statistics
import time
import urllib.request
from functools import cache
from pathlib import Path
from typing import Any


class Bytes(ctypes.Structure):
    _fields_ = [("data", ctypes.c_void_p), ("size", ctypes.c_size_t)]

    @classmethod
    def of(cls, content: bytes) -> "Bytes":
        return cls(ctypes.cast(ctypes.c_char_p(content), ctypes.c_void_p), len(content))


Download = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_char_p, ctypes.POINTER(Bytes))


@cache
def get(url: str) -> bytes:
    with urllib.request.urlopen(url) as response:
        return bytes(response.read())


def refresh(library: ctypes.CDLL, node: str, epoch: int, state: bytes) -> tuple[bytes, dict[str, int], float]:
    """Loads `state`, refreshes it to `epoch` and saves it. Also returns each download's size, and the CPU seconds."""
    sizes: dict[str, int] = {}

    def download(_user: object, _source: bytes, path: bytes, file: Any) -> int:
        content = get(node + path.decode().replace("latest", str(epoch)))
        sizes[path.decode().rpartition("/")[2]] = len(content)
        file[0] = Bytes.of(content)
        return 0

    now = ctypes.c_int64(json.loads(get(f"{node}/v1/epochs/{epoch}"))["closed_at_ms"] // 1000 + 1)
    sources = (ctypes.c_char_p * 1)(node.encode())
    summary, saved = ctypes.create_string_buffer(64), Bytes()
    started = time.process_time()
    client = ctypes.c_void_p(library.driftway_new())
    if (
        library.driftway_load(client, Bytes.of(state))
        or library.driftway_refresh(client, sources, ctypes.c_size_t(1), Download(download), None, now)
        or library.driftway_summarize(client, now, summary)
        or library.driftway_save(client, ctypes.byref(saved))
    ):
        raise SystemExit(library.driftway_error(client).decode())
    spent = time.process_time() - started
    if ctypes.c_uint32.from_buffer(summary).value != epoch:
        raise SystemExit(f"the library refused epoch {epoch}, which may be incomplete")
    result = ctypes.string_at(saved.data, saved.size)
    library.driftway_free(client)
    return result, sizes, spent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("genesis", type=Path)
    parser.add_argument("node", help="the URL of a node that has every epoch")
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=21)
    parser.add_argument("--library", default="build/libdriftway-audit.so")
    options = parser.parse_args()
    library = ctypes.CDLL(options.library)
    library.driftway_new.restype = ctypes.c_void_p
    library.driftway_error.restype = ctypes.c_char_p

    state = options.genesis.read_bytes()
    print("| Epoch | Downloads, bytes | CPU, ms | Worst |\n|---|---|---:|---:|")
    for epoch in range(1, options.epochs + 1):
        refreshed, sizes, _ = refresh(library, options.node, epoch, state)
        times_ms = [1000 * refresh(library, options.node, epoch, state)[2] for _ in range(options.repeats)]
        downloads = ", ".join(f"`{name}` {size:,}" for name, size in sizes.items())
        print(f"| {epoch} | {downloads} | {statistics.median(times_ms):.1f} | {max(times_ms):.1f} |")
        state = refreshed


if __name__ == "__main__":
    main()
