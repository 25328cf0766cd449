"""A quorum that is up and can talk seals, however its nodes are addressed."""

import contextlib
import re
import shutil
import socket
import time
import unittest

from known_bugs import promise
from network import PEER_PORT, PROGRAM, PUBLIC_PORT, NetworkTest, attempt, need, run, until

EPOCH_S = 6


class AddressesTest(NetworkTest):
    def begin(self):
        self.make_genesis(epoch_seconds=EPOCH_S)
        for node in self.machines:
            node.start("--new")
        promise(until(lambda: all(node.epoch() >= 2 for node in self.machines), 60), "the network never started")

    def stop_all_over_a_close(self):
        for node in self.machines:
            node.stop()
        time.sleep(2 * EPOCH_S)

    def expect_to_resume(self):
        for node in self.machines:
            node.start()
        need(lambda: all(node.epoch() >= 0 for node in self.machines), "the restart")
        stalled = max(node.epoch() for node in self.machines)
        resumed = until(lambda: all(node.epoch() > stalled + 1 for node in self.machines), 60)
        promise(resumed, "every node is up, and the log stays stalled")

    def test_nodes_with_more_addresses_than_one_source_may_have_links(self):
        for _ in range(3):
            self.machine(24, [f"10.0.{{k}}.{host}" for host in range(1, 25)])
        self.begin()
        self.stop_all_over_a_close()
        self.expect_to_resume()

    def test_two_families_with_one_node_that_has_both(self):
        for address in 3 * ["10.0.{k}.1"] + 3 * ["fd00:{k}::1"] + ["10.0.{k}.1 fd00:{k}::1"]:
            self.machine(1, [address])
        self.begin()
        self.stop_all_over_a_close()
        self.expect_to_resume()

    def test_two_families_with_only_a_follower_that_has_both(self):
        for address in 3 * ["10.0.{k}.1"] + 3 * ["fd00:{k}::1"]:
            self.machine(1, [address])
        self.machine(0, ["10.0.{k}.1 fd00:{k}::1"]).set("peer_listen", ["0.0.0.0:7400", "[::]:7400"])
        self.begin()
        self.stop_all_over_a_close()
        self.expect_to_resume()

    def test_a_client_with_only_ipv6_starts_from_a_checkpoint_where_few_have_both(self):
        for address in 2 * ["10.0.{k}.1 fd00:{k}::1"] + 6 * ["10.0.{k}.1"]:
            self.machine(2, [address])
        node = self.launch(0, epoch_seconds=4)[0]
        need(lambda: node.latest() >= 3, "some epochs")
        checkpoint = self.folder / "checkpoint"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", node.url, "--out", checkpoint)
        with self.machine(0, ["fd00:{k}::1"]).inside():
            done = attempt(PROGRAM, "fetch", "--no-state", "--checkpoint", checkpoint)
        promise(done.returncode == 0, done.stderr)

    def test_an_auditor_with_only_ipv6_exports_from_keepers_that_have_both(self):
        for _ in range(4):  # With under 12 addresses, every node keeps every epoch.
            self.machine(4, [f"10.0.{{k}}.{host} fd00:{{k}}::{host}" for host in range(1, 5)])
        keeper = self.launch(0, "--term-epochs", 3, epoch_seconds=2)[0]
        need(lambda: keeper.latest() >= 7, "some epochs")
        follower = self.machine(0, ["10.0.{k}.1 fd00:{k}::1"])
        follower.set("recent_epochs", 2)
        follower.set("public_http", "[fd00:5::1]:7401")
        follower.start("--new")
        need(lambda: follower.latest() >= 7 and follower.request("/v1/epochs/2/seal")[0] == 200, "the follower")
        export = [PROGRAM, "export", "--genesis", self.genesis, "--node", "[fd00:5::1]:7401", "--epoch", 2]
        without_route, with_dead_route = self.machine(0, ["fd00:{k}::1"]), self.machine(0, ["fd00:{k}::1 172.17.0.2"])
        with with_dead_route.inside():
            run("ip", "route", "add", "default", "via", "172.17.0.1")
        for auditor in (without_route, with_dead_route):
            with auditor.inside():
                done = attempt(*export, "--out", auditor.folder / "epoch")
            promise(done.returncode == 0 and "asking the nodes that do" in done.stderr, done.stderr)

    def test_a_follower_with_only_ipv6_reaches_nodes_that_have_both(self):
        for _ in range(4):
            self.machine(1, ["10.0.{k}.1 fd00:{k}::1"])
        self.launch(0, epoch_seconds=2)
        follower = self.machine(0, ["fd00:{k}::1"])
        follower.start("--new")
        promise(until(lambda: follower.latest() >= 1, 40), "it reaches no peer")
        promise("4 of 4 tried accept a connection" in follower.tool("doctor").stdout, "doctor reaches no peer")

    def test_a_follower_takes_each_family_whose_address_comes_late(self):
        self.machine(1, ["10.0.{k}.1 fd00:{k}::1"])
        has_both, keeper, *_ = self.launch(4, epoch_seconds=2)
        follower = self.machine(0, ["172.17.0.2"])
        follower.start("--new")
        need(lambda: follower.epoch() >= 0, "the follower")
        follower.add_address("fd00:6::1")
        promise(until(lambda: follower.latest() >= 1, 40), "it reaches no peer over IPv6")
        follower.add_address("10.0.6.1")
        links = ["ss", "--tcp", "--numeric", "state", "established"]
        with follower.inside():
            promise(until(lambda: f"10.0.2.1:{PEER_PORT}" in run(*links), 40), "it stays with its one peer")
        has_both.stop()
        goal = keeper.latest() + 2
        promise(until(lambda: follower.latest() >= goal, 40), "it does not follow over IPv4")

    def test_a_member_that_loses_one_family_goes_on_over_the_other(self):
        loser, other, *_ = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        self.launch(0, epoch_seconds=2)
        need(lambda: loser.latest() >= 1, "a verdict")
        with loser.inside():
            run("ip", "route", "flush", "root", "10.0.0.0/16")
        goal = other.latest() + 3
        promise(until(lambda: loser.latest() >= goal, 40), "it does not follow over IPv6")
        promise("3 of 3 tried accept a connection, but none over IPv4" in loser.tool("doctor").stdout, "doctor")

    def test_a_member_starts_without_one_of_its_addresses_and_uses_it_once_it_is_back(self):
        def summary():
            return loser.get("/v1/relays").get("relays", [{}])[0].get("summary")

        loser, *_ = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(5)]
        self.launch(0, epoch_seconds=4)
        loser.stop()
        loser.edit("probe_listen =", "# probe_listen =")  # A wildcard would bind without the address.
        with loser.inside():
            run("ip", "address", "del", "fd00:1::1/16", "dev", "eth0")
        loser.start()
        promise(
            until(lambda: not loser.is_running() or loser.status().get("voting")) and loser.is_running(), "it stops"
        )
        need(lambda: summary() not in (None, "verified", "no verdict yet"), "a verdict on one address")
        loser.add_address("fd00:1::1")
        promise(until(lambda: summary() == "verified"), "the address is not used again")

    def test_a_member_whose_listeners_name_a_lost_address_starts_and_uses_it_once_it_is_back(self):
        def accepts(port):
            with contextlib.suppress(OSError), socket.create_connection(("fd00:1::1", port), timeout=1):
                return True

        loser, *_ = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(4)]
        ports = {"peer_listen": PEER_PORT, "public_http": PUBLIC_PORT}
        for setting, port in ports.items():
            loser.set(setting, [f"[fd00:1::1]:{port}", f"10.0.1.1:{port}"])
        self.launch(0, epoch_seconds=3)
        loser.stop()
        with loser.inside():
            run("ip", "address", "del", "fd00:1::1/16", "dev", "eth0")
        loser.start()
        need(lambda: not loser.is_running() or loser.status().get("voting"), "its start")
        promise(loser.is_running(), "it stops")
        loser.add_address("fd00:1::1")
        promise(until(lambda: all(map(accepts, ports.values()))), "the address is not used again")
        loser.stop()
        loser.set("public_http", f"10.0.99.1:{PUBLIC_PORT}")
        self.assertIn("cannot listen on TCP 10.0.99.1", loser.tool("node").stderr)

    def test_a_relay_goes_on_at_one_address_when_the_directory_replaces_the_other(self):
        def is_offered_only_at(node, address):
            verdict = nodes[0].request("/v1/epochs/latest/verdict.csv")[1].decode()
            return any(
                row.startswith(f"{node.name}r0,") and f",{address}," in row and ",verified," in row
                for row in verdict.splitlines()
            )

        nodes = [self.machine(1, ["10.0.{k}.1 fd00:{k}::1"]) for _ in range(6)]
        self.launch(0, epoch_seconds=3)
        for node, old, new in [(nodes[4], "10.0.5.1", "10.0.55.1"), (nodes[5], "fd00:6::1", "fd00:66::1")]:
            node.directory_rows = [row.replace(old, new) for row in node.directory_rows]
        self.publish_directory()
        promise(until(lambda: is_offered_only_at(nodes[5], "10.0.6.1")), "a new IPv6 address unlists the relay")
        promise(until(lambda: is_offered_only_at(nodes[4], "fd00:5::1")), "a new IPv4 address unlists the relay")
        self.assertRegex(nodes[5].tool("doctor").stdout, "warn .*fd00:66::1, so .* only 10.0.6.1 is used")

    def test_relays_that_queue_to_give_up_an_address_stay_listed_and_one_that_does_not_ask_is_not(self):
        provider, silent, *others = [self.machine(relays, ["10.0.{k}.1 fd00:{k}::1"]) for relays in (6, 1, 12, 12, 12)]
        self.launch(0, "--seats", 7, "--most-changes", 1, epoch_seconds=4)
        silent.edit("directory.csv", "old.csv")
        shutil.copy(silent.folder / "directory.csv", silent.folder / "old.csv")
        silent.stop()
        silent.start()
        for node in (provider, silent):
            node.directory_rows = [row.split()[0] for row in node.directory_rows]
        self.publish_directory()
        first = others[0].epoch()
        need(lambda: others[0].latest() >= first + 7, "a turn for each")
        verdicts = "".join(others[0].request(f"/v1/epochs/{first + n}/verdict.csv")[1].decode() for n in range(7))
        self.assertEqual(set(re.findall(r"(?m)^(\w+),.*unlisted", verdicts)), {"n2r0"})

    def change_ports(self, ports):
        for _ in ports:
            self.machine()
        self.begin()
        self.stop_all_over_a_close()
        for node, port in zip(self.machines, ports, strict=True):
            node.set("peer_listen", [f"0.0.0.0:{port}"])

    def test_all_move_to_one_new_port(self):
        self.change_ports(4 * [7300])
        self.expect_to_resume()

    def test_all_move_to_different_ports_and_one_is_named_as_a_seed(self):
        self.change_ports([7301, 7302, 7303, 7304])
        for node in self.machines[1:]:
            node.set("seeds", ["10.0.1.1:7301"])
        self.expect_to_resume()

    def test_all_move_to_different_ports_without_a_seed(self):
        def is_free(node):
            with node.inside():
                return not run("ss", "-Hltn", "sport", f":{PEER_PORT}")

        self.change_ports([7301, 7302, 7303, 7304])
        self.expect_to_resume()
        promise(until(lambda: all(map(is_free, self.machines))), "a node keeps its former port")

    def test_the_largest_node_comes_back_at_another_address(self):
        mover, *_ = [self.machine(relays) for relays in (3, 1, 1, 1)]
        self.begin()
        self.stop_all_over_a_close()
        mover.edit("10.0.1.1", "10.0.1.2")
        with mover.inside():
            run("ip", "address", "del", "10.0.1.1/16", "dev", "eth0")
        mover.add_address("10.0.1.2")
        mover.directory_rows = [row.replace("10.0.1.1", "10.0.1.2") for row in mover.directory_rows]
        self.publish_directory()
        self.expect_to_resume()


if __name__ == "__main__":
    unittest.main()
