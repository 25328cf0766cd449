import contextlib
import http.client
import itertools
import re
import signal
import socket
import time
import unittest

from known_bugs import promise
from network import PROGRAM, PUBLIC_PORT, NetworkTest, attempt, need, run, until

TURN_BYTES = 5_000_000 // 8 // 40
CAP_BYTES_A_DAY = 10**9 / 32


class HttpRateTest(NetworkTest):
    def test_a_client_that_does_not_read_saves_up_no_burst(self):
        (node,) = self.launch(1)
        client = self.enterContext(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((node.addresses[0], PUBLIC_PORT))
        client.sendall(b"GET /v1/genesis HTTP/1.1\r\nHost: node\r\n\r\n" * 500)

        def unsent():
            with node.inside():
                found = re.search(r"notsent:(\d+)", run("ss", "-tin", "sport", f"{PUBLIC_PORT}"))
            return found and int(found[1])

        need(unsent, "the client's window to shut")
        time.sleep(3)
        promise(unsent() <= TURN_BYTES, f"{unsent()} bytes wait in the kernel")

    def test_a_capped_node_sends_clients_on_also_after_a_crash_and_keeps_voting(self):
        capped = self.machine()
        capped.set("http_gb_a_month", 1)
        capped.set("http_mbit", 0)
        other = self.launch(2, epoch_seconds=4)[1]

        def bytes_until_refused(client):
            run("ip", "address", "replace", f"10.0.0.{client}/16", "dev", "side0")
            ends = {"host": capped.addresses[0], "port": PUBLIC_PORT, "source_address": (f"10.0.0.{client}", 0)}
            with contextlib.closing(http.client.HTTPConnection(**ends)) as connection:
                for total in itertools.count(0, self.genesis.stat().st_size):
                    connection.request("GET", "/v1/genesis")
                    body = connection.getresponse().read()
                    if b"monthly cap" in body or total > CAP_BYTES_A_DAY:
                        return total

        taken = [bytes_until_refused(client) for client in range(2, 8)]
        promise(taken[0] < CAP_BYTES_A_DAY / 2 and taken[1] > CAP_BYTES_A_DAY / 20, f"one left others none: {taken}")
        promise(CAP_BYTES_A_DAY / 3 < sum(taken) < CAP_BYTES_A_DAY, "it did not send about a day's share")
        capped.stop(signal.SIGKILL)
        capped.start()
        need(lambda: capped.latest() >= 1, "the restart")
        promise(bytes_until_refused(8) < CAP_BYTES_A_DAY / 100, "the restart gave it a new share")
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--all", "--no-state", "--from", capped.url]
        done = attempt(*fetch, other.url)
        promise(done.returncode == 0 and "monthly cap" in done.stderr, done.stderr)

        capped.stop()
        (capped.data / "http-sent").write_bytes(bytes(40))
        capped.start()
        need(lambda: capped.latest() >= 1, "the restart")
        promise(attempt(*fetch).returncode == 1, "a damaged record gave it a new share")
        epoch = capped.epoch() + 1
        promise(until(lambda: capped.latest() >= epoch and capped.status()["voting"]), "it no longer votes")
        relays = capped.get("/v1/epochs/latest/verdict.json")["relays"]
        promise(relays[0]["reason"] == relays[1]["reason"], "its relay fares worse than the others")


if __name__ == "__main__":
    unittest.main()
