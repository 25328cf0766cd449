"""A mirror keeps a true seal, and fills each file that a client asks for up to its limit."""

import gzip
import struct
import unittest

from bad_mirrors_test import MOST_MEMORY_KB
from budgets_test import count
from known_bugs import known_bug, promise
from mirrors import MirrorsTest
from network import PROGRAM, attempt, run

ROWS = 250_000
LARGEST = 60 << 20
ZSTD = b"\x28\xb5\x2f\xfd"


def uncompressed_frame(data):
    starts = range(0, len(data), 1 << 17)
    parts = [data[at : at + (1 << 17)] for at in starts]
    blocks = ((len(part) << 3 | (part is parts[-1])).to_bytes(3, "little") + part for part in parts)
    return ZSTD + b"\xa0" + struct.pack("<I", len(data)) + b"".join(blocks)


def false_delta():
    head = b"\x02" + bytes(32 + 4) + b"\x01" + bytes(8 + 4 + 4 + 1 + 2)
    rows = (b"\x40" + b"x" * 64 + bytes(2) + b"DE" + bytes(6)) * ROWS
    countries = b"".join(b"\x19" + b"DE" * 23 + struct.pack("<I", row) for row in range(ROWS))
    since = b"".join(b"\x01" + struct.pack("<I", row) for row in range(ROWS))
    delta = count(len(head)) + head + count(0) + count(1) + count(0) + count(ROWS) + rows + b"\x0c" * ROWS
    return (delta + bytes(ROWS) + countries + bytes(ROWS) + since).ljust(LARGEST - 9000, b"\0")


class FalseDeltaTest(MirrorsTest):
    @known_bug("a-mirrors-files-add-up")
    def test_costs_a_client_no_more_than_any_one_false_file(self):
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--state", self.folder / "state", "--all", "--from"]
        run(*fetch, self.mirror(self.last - 1), env=self.environment)
        true = self.file(f"/v1/epochs/{self.last}/bundle")
        at = true.index(ZSTD)
        seal, packed = true[: at - len(count(len(true) - at)) - 1], uncompressed_frame(false_delta())
        files = {
            "/refresh/": bytes(LARGEST - 100),
            "/update": seal + b"\x01" + bytes(32) + count(len(packed)) + packed,
            "/bundle": seal + b"\x00" + count(len(packed)) + packed,
        }
        zipped = {path: gzip.compress(body, 1) for path, body in files.items()}

        def lie(exchange):
            found = next((body for path, body in zipped.items() if path in exchange.path), None)
            return found and not exchange.reply(found, "Content-Encoding: gzip")

        peak = self.folder / "peak"
        attempt("time", "-q", "-f", "%M", "-o", peak, *fetch, self.mirror(self.last, lie), env=self.environment)
        promise(int(peak.read_text()) < MOST_MEMORY_KB, f"it took {int(peak.read_text())} KB")


if __name__ == "__main__":
    unittest.main()
