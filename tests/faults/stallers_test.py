"""The lab's real nodes, with colluders who offer everything and then send only reports."""

import re
import unittest

from network import PROGRAMS, NetworkTest, attempt

CLUSTER = "--relays 121 --nodes 12 --seats 121 --epochs 2 --epoch-seconds 16 --deadline-seconds 20 --seed 1"
COLLUDERS = "--family spread --set share=1 --colluders 0.2644628 --stall --least-verified 0 --most-accepted 1"


class StallersTest(NetworkTest):
    def test_they_do_not_slow_most_seals(self):
        out = self.folder / "run"
        attempt(PROGRAMS / "driftway-lab", "run", *CLUSTER.split(), *COLLUDERS.split(), "--out", out, timeout=300)
        log = next(out.rglob("node-1.log")).read_text()
        waits_ms = sorted(map(int, re.findall(r"sealed (\d+) ms after its close", log)))
        assert len(waits_ms) >= 2, log
        self.assertLess(waits_ms[1], 2500, f"the seals took {waits_ms} ms")


if __name__ == "__main__":
    unittest.main()
