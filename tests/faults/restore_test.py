"""Machines are rebuilt from their keys, at the worst times, and the tools say when each is whole again."""

import http.server
import os
import re
import shutil
import signal
import socket
import struct
import threading
import time
import unittest
from unittest import mock

import tomllib
from known_bugs import promise
from mirrors import IN_OFFICE_AT
from network import PATIENCE_S, PROGRAM, PROGRAMS, NetworkTest, attempt, need, run, until, utc


def mirror_of(answer):
    """Serves the status and body that `answer` gives for each path, and returns its address."""

    class Mirror(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = answer(self.path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    threading.Thread(target=http.server.HTTPServer(("10.0.0.1", 8000), Mirror).serve_forever, daemon=True).start()
    return "10.0.0.1:8000"


class RestoreTest(NetworkTest):
    def restore(self, node, *options):
        node.config.unlink()
        with node.inside():
            done = attempt(PROGRAM, "init", "--restore", "--dir", node.folder, "--checkpoint", self.genesis, *options)
        promise(done.returncode == 0, done.stderr)
        return tomllib.loads(node.config.read_text())

    def stall(self, *options):
        """Returns a node that runs, and one of the two that do not."""
        running, _, *dead = self.launch(4, *options, epoch_seconds=3)
        for node in dead:
            node.stop(signal.SIGKILL)
        need(lambda: "not sealed here" in str(running.status().get("troubles")), "the stall")
        return running, dead[0]

    def test_a_machine_that_is_rebuilt_in_a_stall_ends_it(self):
        running, dead = self.stall("--valid-epochs", 1000, "--term-epochs", 2)
        stalled_in = need(lambda: max(running.epoch(), 0), "an answer")
        self.restore(dead)
        dead.start("--moved")
        promise(until(lambda: running.epoch() > stalled_in), "a quorum is back, and the log stands still")

    def test_a_machine_is_rebuilt_after_the_last_verdict_has_expired(self):
        running, dead = self.stall("--valid-epochs", 2)
        need(lambda: running.status().get("verdict_expired"), "the verdict to expire")
        self.assertEqual([relay["id"] for relay in self.restore(dead)["relay"]], ["n3r0"])

    def test_a_machine_is_rebuilt_in_a_stall_of_over_30_days(self):
        running, dead = self.stall("--valid-epochs", 1000)
        stalled_in = need(lambda: max(running.epoch(), 0), "an answer")
        (self.folder / "clock").write_bytes(struct.pack("q", 31 * 86400 * 10**9))
        shim = str(PROGRAMS / "libdriftway_clock_shift.so")
        self.enterContext(mock.patch.dict(os.environ, LD_PRELOAD=shim, CLOCK_SHIFT_FILE=str(self.folder / "clock")))
        dead.config.unlink()
        restore = [PROGRAM, "init", "--restore", "--dir", dead.folder, "--checkpoint", self.genesis]
        older = running.request(f"/v1/epochs/{stalled_in - 2}/seal")
        other = mirror_of(lambda path: older if path == "/v1/epochs/held/seal" else (404, b""))
        done = attempt(*restore, "--from", running.url, "--from", other)
        promise(done.returncode == 1 and "same last seal" in done.stderr, "one source of two is believed")

        with dead.inside():
            done = attempt(*restore)
        promise(done.returncode == 0, done.stderr)
        settings = tomllib.loads(dead.config.read_text())
        self.assertEqual([relay["id"] for relay in settings["relay"]], ["n3r0"])
        promise("checkpoint" not in settings, "an old committee vouches for the node's checkpoint")
        dead.start("--moved")
        promise(dead.process.wait(PATIENCE_S) == 1 and "Set `checkpoint`" in dead.log.read_text(), "it needs no word")
        committee = re.search(r"that hash is (\w{64})", done.stderr)[1]
        self.assertIn(f'checkpoint = "0:{committee}"', running.log.read_text() + dead.log.read_text())
        dead.set("checkpoint", f"0:{committee} {utc(31 * 86400)[:10]}")
        dead.start()
        promise(until(lambda: dead.status().get("peers")), "the node does not start on its operator's word")

    def test_an_old_checkpoint_restores_nothing_while_the_log_goes_on(self):
        shift = self.folder / "clock"
        shift.write_bytes(struct.pack("q", 31 * 86400 * 10**9))
        later = {"LD_PRELOAD": str(PROGRAMS / "libdriftway_clock_shift.so"), "CLOCK_SHIFT_FILE": str(shift)}
        (node,) = self.launch(1, epoch_seconds=3)
        line = re.search(r'checkpoint = "(\S+)"', node.log.read_text())[1]
        node.stop()
        sealed = int(time.time())
        node.set("checkpoint", f"{line} {utc(31 * 86400)[:10]}")
        node.start(**later)
        need(lambda: node.get("/v1/epochs/latest").get("closed_at_ms", 0) > (sealed + 86400) * 1000, "a new verdict")
        node.config.unlink()
        restore = ["init", "--restore", "--dir", node.folder, "--checkpoint", self.genesis, "--from", node.url]
        done = attempt(PROGRAM, *restore, env=os.environ | later)
        promise(done.returncode != 0 and "Get a new one" in done.stderr, done.stderr)

    def test_nor_does_it_if_the_newest_epoch_is_incomplete(self):
        node, other = self.launch(2, epoch_seconds=3)
        old = self.folder / "old"
        run(PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", node.url, "--out", old)
        dated = bytearray(old.read_bytes())
        struct.pack_into("<q", dated, IN_OFFICE_AT, int(time.time() - 31 * 86400) * 1000)
        old.write_bytes(dated)
        with other.inside():
            run("nft", "table inet t { chain c { type filter hook input priority 0; meta l4proto udp drop; }; }")
        need(lambda: node.epoch() > node.latest() + 2, "incomplete epochs")
        node.config.unlink()
        done = attempt(PROGRAM, "init", "--restore", "--dir", node.folder, "--checkpoint", old, "--from", node.url)
        promise(done.returncode != 0 and "Get a new one" in done.stderr, done.stderr)

    def test_a_replaced_key_that_has_a_seat_is_restored_whatever_a_stale_mirror_says(self):
        other, *_, node = self.launch(4, "--term-epochs", 1000, "--valid-epochs", 1000, epoch_seconds=3)
        node.stop()
        relay = "[[relay]]" + node.config.read_text().split("[[relay]]")[1]
        new_key = run(PROGRAM, "keygen", node.folder / "keys/second").strip()
        node.edit("leaving = false", "leaving = true")
        node.config.write_text(node.config.read_text() + relay.replace("keys/n4r0.key", "keys/second"))
        node.directory_rows = [f"n4r0,{new_key},{node.addresses[0]}"]
        self.publish_directory()
        node.start()
        need(lambda: bytes.fromhex(new_key) in other.request(f"/v1/epochs/{other.epoch()}/state")[1], "the new key")
        node.stop(signal.SIGKILL)

        def stale(path):
            is_held = re.search(r"genesis|handovers|/(held|latest|0)/|/1/state", path)
            return other.request(re.sub("held|latest", "0", path)) if is_held else (404, b"")

        relays = self.restore(node, "--from", mirror_of(stale), other.url)["relay"]
        self.assertEqual(
            {each["key"]: each["leaving"] for each in relays}, {"keys/second": False, "keys/n4r0.key": True}
        )
        shutil.rmtree(node.data)
        node.start("--recover")
        promise(until(lambda: node.status().get("voting")), "its seat does not vote")

    def test_a_machine_is_rebuilt_between_a_seal_and_the_state_that_follows_it(self):
        other, *_, node = self.launch(4, epoch_seconds=3)
        node.stop(signal.SIGKILL)
        refusals = []

        def just_after_a_seal(path):
            if not path.endswith("/state") or len(refusals) == 2:
                return other.request(path)
            refusals.append(other.request("/v1/epochs/1000000/state"))
            return refusals[-1]

        relays = self.restore(node, "--from", mirror_of(just_after_a_seal))["relay"]
        self.assertEqual(([relay["id"] for relay in relays], len(refusals)), (["n4r0"], 2))

    def test_a_change_of_key_that_was_under_way_is_restored(self):
        other, *_, node = self.launch(4, epoch_seconds=3)
        node.stop(signal.SIGKILL)
        new_key = run(PROGRAM, "keygen", node.folder / "keys/new.key").strip()
        node.directory_rows = [f"n4r0,{new_key},{node.addresses[0]}"]
        self.publish_directory()
        self.assertIn(f"listed with the key {new_key}", node.tool("doctor").stdout)
        relays = self.restore(node, "--from", other.url)["relay"]
        self.assertEqual(
            {each["key"]: each["leaving"] for each in relays}, {"keys/new.key": False, "keys/n4r0.key": True}
        )
        node.start("--recover")
        self.assertTrue(until(lambda: bytes.fromhex(new_key) in other.request(f"/v1/epochs/{other.epoch()}/state")[1]))

    def test_the_key_of_another_machines_relay_is_not_run_twice(self):
        source, other, _, node = self.launch(4, epoch_seconds=3)
        node.stop(signal.SIGKILL)
        shutil.copy(other.folder / "keys/n2r0.key", node.folder / "keys")
        self.assertEqual([each["id"] for each in self.restore(node, "--from", source.url)["relay"]], ["n4r0"])

        def refusal():
            node.config.unlink(missing_ok=True)
            with node.inside():
                done = attempt(PROGRAM, "init", "--restore", "--dir", node.folder, "--checkpoint", self.genesis)
            self.assertEqual((done.returncode, node.config.exists()), (1, False))
            return done.stderr

        own = (node.folder / "keys/n4r0.key").rename(self.folder / "own")
        self.assertIn('still answers for "n2r0"', refusal())
        own.rename(node.folder / "keys/n4r0.key")
        other.stop()
        self.assertIn('lacks those of "keys/n2r0.key"', refusal())
        elsewhere = attempt(PROGRAM, "init", "--restore", "--dir", node.folder, "--checkpoint", self.genesis)
        self.assertEqual((elsewhere.returncode, "several addresses" in elsewhere.stderr), (1, True))

    def test_a_relay_stays_listed_when_the_directory_has_an_address_that_the_roster_had_lost(self):
        node = self.machine(addresses=["10.0.{k}.1 fd00:{k}::1"])
        _, other, *_ = self.launch(3, epoch_seconds=3)

        def mentions():  # The committee keeps the entry that it was drawn with.
            state = other.request(f"/v1/epochs/{other.epoch()}/state")[1]
            return state.count(socket.inet_pton(socket.AF_INET6, "fd00:1::1"))

        both = node.directory_rows
        node.directory_rows = [both[0].split()[0]]
        self.publish_directory()
        need(lambda: mentions() == 1, "the roster to lose the address")
        node.stop()
        self.assertEqual(self.restore(node, "--from", other.url)["relay"][0]["address"], "10.0.1.1")
        node.directory_rows = both
        self.publish_directory()
        self.assertRegex(node.tool("doctor").stdout, "warn .*Give `address` both")
        self.assertEqual(self.restore(node, "--from", other.url)["relay"][0]["address"], "10.0.1.1 fd00:1::1")

    def test_a_relay_that_was_evicted_is_restored_with_its_key(self):
        other, *_, node = self.launch(4, "--term-epochs", 2, epoch_seconds=3)
        node.stop()
        before = self.restore(node, "--from", other.url)["relay"]
        node.edit("leaving = false", "leaving = true")  # The log keeps the same of it, a day sooner.
        node.start()
        need(lambda: other.status().get("roster_size") == 3, "it to leave")
        left_by = need(lambda: max(other.epoch(), 0), "an answer")
        need(lambda: other.epoch() > left_by + 2, "its seat's term to end")
        node.stop()
        after = self.restore(node, "--from", other.url)
        self.assertEqual((after["relay"], after.get("mirror_port", 7401)), (before, 7401))

    def test_a_relay_that_left_on_purpose_is_not_enrolled_again(self):
        node = self.machine(2)
        _, other, *_ = self.launch(3, "--term-epochs", 1000, epoch_seconds=3)
        node.stop()
        node.config.write_text(node.config.read_text().replace("leaving = false", "leaving = true", 1))
        node.start()
        need(lambda: other.status().get("roster_size") == 4, "it to leave")
        node.stop()
        relays = self.restore(node, "--from", other.url)["relay"]
        self.assertEqual({each["id"]: each["leaving"] for each in relays}, {"n1r0": True, "n1r1": False})

    def test_no_key_is_made_beside_one_of_another_name(self):
        init = [PROGRAM, "init", "--dir", self.folder / "node"]
        run(*init, "--id", "ada", "--address", "192.0.2.1", "--country", "IS", "--lat", 64.1, "--lon", -21.9)
        (self.folder / "node/node.toml").unlink()
        (self.folder / "relays.csv").write_text("id,address,country,lat,lon\nada,192.0.2.1,IS,64.1,-21.9\n")
        done = attempt(*init, "--relays", self.folder / "relays.csv")
        self.assertEqual((done.returncode, (self.folder / "node/keys").exists()), (1, False))
        self.assertRegex(done.stderr, "relay.key would not be used.*keys/ada.key")

    def test_a_machine_behind_a_proxy_leaves_that_its_port(self):
        node = self.machine()
        node.set("mirror_port", 8080)
        (node.folder / "request.csv").write_text(node.tool("request", "--network", "trial").stdout)
        _, other, *_ = self.launch(3, epoch_seconds=3)
        node.stop()
        for is_taken, options, port in [
            (False, [], 8080),
            (False, ["--public-http-port", 9000], 9000),
            (True, [], 7401),
        ]:
            if is_taken:
                with node.inside():
                    self.enterContext(socket.create_server(("0.0.0.0", 8080)))
            settings = self.restore(node, "--from", other.url, *options)
            self.assertEqual((settings["public_http"], settings.get("mirror_port", port)), ([f"0.0.0.0:{port}"], 8080))

    def test_a_machine_with_only_ipv6_gets_seeds_that_it_can_reach(self):
        others = [self.machine(addresses=["10.0.{k}.1 fd00:{k}::1"]) for _ in range(3)]
        node = self.machine(addresses=["fd00:{k}::1"])
        self.launch(0, epoch_seconds=3)
        node.stop()
        self.assertEqual(sorted(self.restore(node)["seeds"]), [f"[fd00:{each.number}::1]:7400" for each in others])

    def test_no_tool_is_content_with_a_machine_whose_seat_abstains(self):
        nodes = [self.machine() for _ in range(4)]
        nodes[0].set("monitor_http", ["10.0.1.1:7403"])
        fleet = self.folder / "fleet.csv"
        fleet.write_text("machine,monitor\nn1,10.0.1.1:7403\n")
        self.make_genesis(epoch_seconds=3600, first_close_in=3000)  # No block can name a new ticket meanwhile.
        for node in nodes:
            node.start("--recover" if node is nodes[0] else "--new")
        need(lambda: nodes[0].status().get("caught_up") and nodes[1].status().get("voting"), "the nodes to meet")
        self.assertEqual(nodes[1].tool("status").returncode, 0)
        for done in (nodes[0].tool("status"), nodes[0].tool("doctor"), attempt(PROGRAM, "status", "--fleet", fleet)):
            promise(done.returncode == 1 and "do not vote" in done.stdout + done.stderr, f"{done.args} is content")

    def test_a_pause_is_a_trouble_on_every_node_before_the_deadline(self):
        sound, *lost = [self.machine() for _ in range(4)]
        self.make_genesis(epoch_seconds=3600)
        sound.start("--new")
        for node in lost:
            node.start("--recover")
        promise(until(lambda: "paused" in sound.tool("status").stderr), "status is content")

    def test_a_recovery_that_is_killed_at_any_sync_can_be_repeated(self):
        node = self.machine()
        self.make_genesis()
        shutil.copy(self.genesis, node.folder)
        recover = [PROGRAM, "node", "--config", node.config, "--recover", "--prepare-only"]
        for sync in range(1, 100):
            shutil.rmtree(node.data, ignore_errors=True)
            fault = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:signal=KILL:when={sync}"]
            if attempt("strace", "-f", *fault, *recover).returncode != -signal.SIGKILL:
                break
            again = attempt(*recover)
            promise(again.returncode == 0, f"after a kill at sync {sync}: {again.stderr}")
        self.assertGreater(sync, 3)


if __name__ == "__main__":
    unittest.main()
