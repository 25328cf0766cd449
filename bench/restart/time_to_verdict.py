"""Kills two fifths of a network, and times a maintainer's `restart` up to the first new verdict on every survivor.

    PROGRAMS=build PYTHONPATH=tests/faults NODES=10 RELAYS_A_NODE=1 EPOCH_S=4 unshare --map-root-user --net --pid \\
      --mount-proc --kill-child python3 -B bench/restart/time_to_verdict.py 2>&1 | grep relays:
"""

import os
import signal
import time
import unittest

import restart_test
from network import need

NODES, RELAYS_A_NODE, EPOCH_S = (int(os.environ[name]) for name in ("NODES", "RELAYS_A_NODE", "EPOCH_S"))


class TimeToVerdict(restart_test.RestartableNetwork):
    def test_time(self) -> None:
        nodes = self.found([RELAYS_A_NODE] * NODES, epoch_seconds=EPOCH_S)
        dead, survivors = nodes[: NODES * 2 // 5], nodes[NODES * 2 // 5 :]
        for node in dead:
            node.stop(signal.SIGKILL)
        self.await_stall(survivors)
        began = time.monotonic()
        self.restart(*self.published_by(0))
        signed = time.monotonic()
        need(lambda: all(restart_test.restart_of(node)["last"] for node in survivors), "the restart")
        followed = time.monotonic()
        self.await_verdict_after_restart(survivors)
        ended = time.monotonic()
        print(
            f"{NODES * RELAYS_A_NODE} relays: command {signed - began:.2f} s, followed {followed - began:.1f} s, "
            f"verdict {ended - began:.1f} s, which is {(ended - began) / EPOCH_S:.2f} epochs"
        )


if __name__ == "__main__":
    unittest.main()
