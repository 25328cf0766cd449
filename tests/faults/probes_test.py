"""One dead address costs no other its probes."""

import re
import unittest

from known_bugs import promise
from network import NetworkTest, need, run, until


def counted(node, name):
    found = re.search(rf"(?m)^driftway_probe_{name}_total (\d+)", node.request("/metrics")[1].decode())
    return int(found[1]) if found else 0


class ProbesTest(NetworkTest):
    def check_dead_neighbour(self, address, family):
        asker, other, dead = [self.machine(relays, [address]) for relays in (8, 8, 7)]
        self.launch(0)
        dead.move_to_side(1)
        with asker.inside():  # Its packets then wait for the dead as long as the test runs, however slowly.
            run("sysctl", f"net.{family}.neigh.eth0.retrans_time_ms=200000")
            run("ip", "neighbour", "flush", "to", dead.addresses[0])
        lost = counted(asker, "questions_unanswered")
        need(lambda: counted(asker, "questions_unanswered") > lost + 600, "more than a socket has room for")
        promise(counted(asker, "sends_failed") == 0, f"{counted(asker, 'sends_failed')} probes were not sent")
        goal = other.epoch() + 1
        need(lambda: min(asker.latest(), other.latest()) >= goal, "a verdict without the dead")
        promise(until(lambda: asker.is_verified() and other.is_verified()), "the living are not all verified")

    def test_a_dead_neighbour_holds_up_no_probe_over_ipv4(self):
        self.check_dead_neighbour("10.0.{k}.1", "ipv4")

    def test_a_dead_neighbour_holds_up_no_probe_over_ipv6(self):
        self.check_dead_neighbour("fd00:{k}::1", "ipv6")

    def test_a_relay_whose_ipv4_is_dead_is_verified_over_ipv6(self):
        loser, *others = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(8)]
        self.launch(0, epoch_seconds=4)
        need(loser.is_verified, "a verdict on both addresses")
        with loser.inside():
            run("ip", "route", "flush", "root", "10.0.0.0/16")
        goal = others[0].epoch() + 3
        need(
            lambda: loser.latest() >= goal and all(node.is_verified() for node in others), "the others to stay verified"
        )
        promise(until(loser.is_verified, 12), loser.get("/v1/relays")["relays"][0]["summary"])


if __name__ == "__main__":
    unittest.main()
