"""A socket that keeps packets apart stands in for the tun device, which needs root."""

import os
import socket
import subprocess
import time
import unittest
from pathlib import Path

from namespace import DELAY_LINE, LARGEST_PACKET_BYTES

DELAY_S = 0.04


class DelayLineTest(unittest.TestCase):
    def test_packets_return_whole_in_order_and_never_early(self) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        command = [Path(os.environ["BUILD"]) / DELAY_LINE, str(round(DELAY_S * 1e9))]
        with theirs, subprocess.Popen(command, stdin=theirs.fileno()), ours:
            ours.settimeout(30)
            for sizes in ([1], [LARGEST_PACKET_BYTES], range(40, 1500, 50)):
                sent = []
                for packet in map(os.urandom, sizes):
                    sent.append((time.monotonic(), packet))
                    ours.send(packet)
                for moment, packet in sent:
                    self.assertEqual(ours.recv(LARGEST_PACKET_BYTES), packet)
                    self.assertGreaterEqual(time.monotonic() - moment, DELAY_S)


if __name__ == "__main__":
    unittest.main()
