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
LARGEST, BESIDE_LARGEST = 60 << 20, 10 << 20
MOST_FOR_ROWS_KB = 380_000  # Only their hash shows that they are false, so all must be built.
MOST_FOR_A_SMALL_NETWORK_KB = 150_000  # A little over what the files alone can take.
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
    def cost_kb(self, fetch, sources, cause):
        peak = self.folder / "peak"
        done = attempt("time", "-q", "-f", "%M", "-o", peak, *fetch, *sources, env=self.environment)
        print(peak.read_text(), done.stderr)
        self.assertIn(cause, done.stderr)
        return int(peak.read_text())

    def client_and_liars(self):
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--state", self.folder / "state", "--all", "--from"]
        run(*fetch, self.mirror(self.last - 1), env=self.environment)
        true = self.file(f"/v1/epochs/{self.last}/bundle")
        at = true.index(ZSTD)
        seal, packed = true[: at - len(count(len(true) - at)) - 1], uncompressed_frame(false_delta())

        def zipped(base, frame):
            return gzip.compress(seal + base + count(len(frame)) + frame, 1)

        unknown, whole = b"\x01" + bytes(32), zipped(b"\x00", packed)
        junk, junk_that_fits = (gzip.compress(bytes(size - 100), 1) for size in (LARGEST, BESIDE_LARGEST))

        def liar(refresh, update):
            def lie(exchange):
                files = {"/refresh/": refresh, "/update": update, "/bundle": whole}
                found = next((body for path, body in files.items() if path in exchange.path), None)
                return found and not exchange.reply(found, "Content-Encoding: gzip")

            return self.mirror(self.last, lie)

        return fetch, liar(junk, zipped(unknown, packed)), liar(junk_that_fits, zipped(unknown, b""))

    @known_bug("a-false-table-costs-as-much-as-the-largest")
    def test_costs_a_small_networks_client_little_for_a_false_table(self):
        fetch, _, thrifty = self.client_and_liars()
        cost = self.cost_kb(fetch, [thrifty], "passed over")
        promise(cost < MOST_FOR_A_SMALL_NETWORK_KB, f"it took {cost} KB")

    def test_costs_a_client_no_more_than_any_one_false_file(self):
        fetch, greedy, thrifty = self.client_and_liars()
        for name, sources, cause, most_kb in (
            ("three largest files", [greedy], "over the limit for one refresh", MOST_MEMORY_KB),
            ("all that fits", [thrifty], "bytes follow the end", MOST_FOR_ROWS_KB),
            ("one liar after another", [thrifty, greedy, thrifty], "passed over", MOST_FOR_ROWS_KB),
        ):
            cost = self.cost_kb(fetch, sources, cause)
            promise(cost < most_kb, f"{name} took {cost} KB")


if __name__ == "__main__":
    unittest.main()
