"""`status`, `doctor` and the alerts fail when an operator must act, and name the cause."""

import contextlib
import http.server
import json
import re
import select
import shutil
import signal
import socket
import subprocess
import threading
import unittest
import urllib.request

from known_bugs import promise
from network import PATIENCE_S, PEER_PORT, PROGRAM, NetworkTest, attempt, need, run, until


def gauge(node, name):
    found = re.search(rf"(?m)^driftway_{name} (-?\d+)$", node.request("/metrics")[1].decode())
    return found and int(found[1])


def fails_with(node, command, words):
    done = node.tool(command)
    return done.returncode == 1 and words in done.stdout + done.stderr


class HealthTest(NetworkTest):
    def test_a_network_that_stalls_before_its_first_verdict(self):
        nodes = [self.machine() for _ in range(4)]
        self.make_genesis("--valid-epochs", 1000, epoch_seconds=3)
        for node in nodes[:2]:
            node.start("--new")
        for command in ("status", "doctor"):
            promise(until(lambda c=command: fails_with(nodes[0], c, "not sealed here"), 60), f"{command} is content")
        promise(gauge(nodes[0], "verdict_age_seconds") >= 9, "the age is not counted")
        promise(gauge(nodes[0], "troubles") == 1, "the alert does not fire")

    def test_a_node_that_restarts_in_a_stall_does_not_say_that_its_relay_was_never_judged(self):
        node, *_ = nodes = self.launch(4, "--valid-epochs", 1000, epoch_seconds=3)
        for each in nodes:
            each.stop()
        node.start()
        need(node.status, "an answer")
        shown = node.tool("status").stdout
        promise('"n1r0": not known until the node has caught up' in shown, shown)

    def test_a_node_that_is_cut_off(self):
        *_, victim = self.launch(5, "--valid-epochs", 1000, epoch_seconds=4)
        need(lambda: victim.tool("status").returncode == 0, "good health")
        victim.move_to_side(1)
        promise(until(lambda: fails_with(victim, "status", "not sealed here"), 60), "status is content")
        victim.move_to_side(0)
        promise(until(lambda: victim.tool("status").returncode == 0), "status did not recover")

    def test_a_dead_machine_that_comes_back_beside_its_replacement(self):
        *others, dead = self.launch(5, epoch_seconds=4)
        dead.stop(signal.SIGKILL)
        spare = self.machine(founder=False)
        shutil.rmtree(spare.folder)
        shutil.copytree(dead.folder, spare.folder, ignore=shutil.ignore_patterns("data", "stamped"))
        there, here = dead.addresses[0], spare.addresses[0]
        spare.edit(there, here)
        spare.directory_rows, dead.directory_rows = [row.replace(there, here) for row in dead.directory_rows], []
        self.publish_directory()
        spare.start("--recover")

        def is_well_again():
            self.assertNotIn("another node", str(spare.status().get("troubles")))
            return spare.status().get("voting") and spare.tool("status").returncode == 0

        need(is_well_again, "the replacement to vote")
        dead.start()
        returned_in = spare.epoch()
        noticed = until(lambda: all("another node" in str(node.status().get("troubles")) for node in (dead, spare)), 30)
        promise(noticed and spare.epoch() <= returned_in + 2, "the two did not notice each other within two epochs")
        until_epoch = spare.epoch() + 4
        need(lambda: dead.status().get("caught_up"), "the old machine to catch up")
        while spare.epoch() < until_epoch:
            for node in dead, spare:
                promise(fails_with(node, "status", 'another node runs the key of "n5r0"'), f"{node.name}: status")
                promise(gauge(node, "relays_running_elsewhere") == 1, f"{node.name}: the alert does not fire")
        for node in dead, spare:
            report = node.tool("doctor").stdout
            promise(re.search(r"FAIL +listing.*another node runs", report) and "UDP" not in report, report)
        promise(all(gauge(node, "relays_running_elsewhere") == 0 for node in others), "a bystander is alarmed")

        dead.stop()
        promise(until(lambda: spare.tool("status").returncode == 0 and spare.status()["voting"]), "it never clears")

    def test_a_joiner_that_only_its_own_directory_lists(self):
        members = self.launch(4, epoch_seconds=3)
        joiner = self.machine(founder=False)
        listed = (members[0].folder / "directory.csv").read_text() + joiner.directory_rows[0] + "\n"
        (joiner.folder / "directory.csv").write_text(listed)
        joiner.start("--new")
        promise(until(lambda: fails_with(joiner, "doctor", "committee's directories"), 90), "doctor is content")
        promise("until its turn comes" not in joiner.tool("doctor").stdout, "doctor blames the queue")

        for _ in range(3):
            joiner.stop()
            joiner.start()
            need(lambda: joiner.status().get("caught_up"), "the restart")
            promise(joiner.tool("status").returncode == 1, "status is content just after a restart")

        self.publish_directory()
        promise(until(lambda: joiner.tool("doctor").returncode == 0), "doctor did not recover")

    def test_settings_of_a_node_that_is_not_the_one_that_answers(self):
        (node,) = self.launch(1)
        self.assertNotRegex(node.tool("status").stderr, "other settings|another genesis")
        node.edit("lat = 50.1", "lat = 50.2")
        promise(fails_with(node, "status", "other settings"), "status answers for another relay")
        node.edit("lat = 50.2", "lat = 50.1")
        self.genesis.unlink()
        self.make_genesis("--seats", 7)
        shutil.copy(self.genesis, node.folder)
        promise(fails_with(node, "status", "another genesis"), "status answers for another network")

    def test_any_edit_that_the_node_does_not_run_with(self):
        (node,) = self.launch(1)
        node.edit("archive = false", "archive=false  # Only the form differs.")
        self.assertNotIn("restart it", node.tool("status").stderr.lower())
        node.edit("archive=false", "archive = true")
        for command in ("status", "doctor"):
            promise(fails_with(node, command, "settings have changed"), f"{command} is content")
        as_csv = node.tool("status", "--format", "csv")
        promise(as_csv.returncode == 1 and "settings have changed" in as_csv.stdout, "status as CSV is content")

    def test_slips_that_stop_a_node_at_its_start(self):
        (node,) = self.launch(1)
        node.stop()
        node.edit("archive =", f'checkpoint = "1:{"ab" * 32}"\narchive =')
        promise(fails_with(node, "doctor", "checkpoint"), "doctor passes a checkpoint that the store contradicts")
        relay = "[[relay]]" + node.config.read_text().split("[[relay]]")[1]
        second = re.sub(r"(?m)^(id = .*)\"$", r'\1-2"', re.sub(r"(?m)^probe_port = \d+", "probe_port = 7777", relay))
        node.config.write_text(node.config.read_text() + second)
        promise(fails_with(node, "doctor", "two relays have the key"), "doctor passes one key for two relays")

    def test_a_checkpoint_that_lies_beyond_the_log(self):
        (node,) = self.launch(1)
        node.stop()
        node.edit("archive =", f'checkpoint = "720:{"ab" * 32}"\narchive =')
        promise("yet to come" in node.tool("doctor").stdout, "doctor does not doubt a node that would never vote")
        node.start()
        need(node.status, "the node to answer")
        promise(fails_with(node, "doctor", "yet to come"), "doctor passes a node that never votes")

    def test_a_checkpoint_beyond_a_log_that_lags_the_calendar(self):
        *others, node = [self.machine() for _ in range(4)]
        self.make_genesis("--valid-epochs", 1000, epoch_seconds=6, first_close_in=-3600)
        node.edit("archive =", f'checkpoint = "240:{"ab" * 32}"\narchive =')
        for each in (*others, node):
            each.start("--new")
        promise(until(lambda: fails_with(node, "doctor", "but the open one is"), 60), "doctor does not name it")

    def test_seeds_that_have_gone_are_no_fault(self):
        node, _ = self.launch(2)
        gone = ", ".join(f'"127.0.0.1:{port}"' for port in range(1, 9))
        node.edit("seeds = []", f"seeds = [{gone}]")
        self.assertRegex(node.tool("doctor").stdout, r"(?m)^ok +peers")

    def test_a_store_that_the_node_cannot_write(self):
        (node,) = self.launch(1)
        node.stop()
        (node.data / "lost+found").mkdir()
        run("mount", "--bind", "-o", "ro", node.data / "lost+found", node.data / "lost+found")
        self.addCleanup(run, "umount", node.data / "lost+found")
        promise(not fails_with(node, "doctor", "cannot write"), "doctor minds a folder that is not the store's")
        run("mount", "--bind", "-o", "ro", node.data, node.data)
        self.addCleanup(run, "umount", node.data)
        promise(fails_with(node, "doctor", "cannot write"), "doctor is content")

    def test_a_history_that_was_made_again(self):
        (node,) = self.launch(1)
        self.assertNotIn(".damaged", node.tool("status").stdout)
        node.stop()
        (history,) = node.data.glob("history-*.sqlite")
        for log in node.data.glob("history-*-wal"):
            log.unlink()
        history.write_bytes(b"junk" * 4096)
        node.start()
        need(lambda: node.status() and list(node.data.glob("history-*.damaged")), "the file to be put aside")
        promise(f"{history.name}.damaged" in node.tool("status").stdout, "status does not mention it")

    def test_a_node_that_cannot_keep_its_monthly_cap(self):
        def is_served():
            with contextlib.suppress(OSError), urllib.request.urlopen(node.url + "/v1/genesis", timeout=10):
                return True
            return False

        (node,) = self.launch(1, epoch_seconds=3)
        need(lambda: node.tool("status").returncode == 0, "a sound node")
        record = node.data / "http-sent"
        record.unlink(missing_ok=True)
        (record / "in-the-way").mkdir(parents=True)
        need(lambda: not is_served(), "a client to be turned away")
        for command in "status", "doctor":
            promise(fails_with(node, command, "serving no client"), f"{command} is content")
        promise(gauge(node, "troubles") > 0, "no alert fires")
        shutil.rmtree(record)
        promise(not fails_with(node, "status", "serving no client"), "the repair does not show")
        promise(is_served(), "clients are still turned away")

    def test_files_that_go_while_doctor_looks_at_the_folder(self):
        (node,) = self.launch(1)
        node.stop()
        gone = node.data / "timings"
        gone.write_text("short-lived")
        for calls in "access,faccessat,faccessat2", "%stat,%fstat,statx":
            vanishing = ["strace", "-f", "-o", "/dev/null", "-P", gone, "-e", f"inject={calls}:error=ENOENT"]
            with node.inside():
                done = attempt(*vanishing, PROGRAM, "doctor", "--config", node.config)
            self.assertRegex(done.stdout, r"(?m)^(ok|warn) +store")

    def test_a_leaving_relay_at_an_address_that_the_machine_has_given_up(self):
        node = self.machine(2, ["10.0.{k}.1", "10.0.{k}.2"])
        self.make_genesis()
        shutil.copy(self.genesis, node.folder)
        node.config.write_text(re.sub(r"(?m)^probe_listen.*\n", "", node.config.read_text()))  # There is no NAT.
        with node.inside():
            run("ip", "address", "delete", "10.0.1.2/16", "dev", "eth0")
        self.assertRegex(node.tool("doctor").stdout, r"(?m)^FAIL .*does not have the address 10.0.1.2")
        head, _, tail = node.config.read_text().rpartition("leaving = false")
        node.config.write_text(head + "leaving = true" + tail)
        done = node.tool("doctor")
        promise(done.returncode == 0, done.stdout)

    def test_readiness_is_not_announced_without_the_peer_port(self):
        node = self.machine()
        self.make_genesis()
        systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        systemd.bind(str(self.folder / "notify"))
        with node.inside():
            taken = socket.create_server(("0.0.0.0", PEER_PORT))
        node.start("--new", NOTIFY_SOCKET=str(self.folder / "notify"))
        self.assertEqual(node.process.wait(PATIENCE_S), 1)
        promise(not select.select([systemd], [], [], 0)[0], "it said that it was ready")
        taken.close()
        node.start("--new", NOTIFY_SOCKET=str(self.folder / "notify"))
        systemd.settimeout(PATIENCE_S)
        self.assertEqual(systemd.recv(100), b"READY=1")

    def test_a_node_of_an_older_release(self):
        (node,) = self.launch(1)
        answers = {"/v1/status": node.status(), "/v1/relays": {"relays": []}}
        del answers["/v1/status"]["troubles"]

        class OlderNode(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answers[self.path]).encode())

        server = http.server.HTTPServer(("127.0.0.1", 0), OlderNode)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        done = attempt(PROGRAM, "status", "--node", f"http://127.0.0.1:{server.server_port}")
        promise(done.returncode == 1 and "older release" in done.stderr, "status vouches for it")

    def test_a_relay_that_is_renamed(self):
        *_, node = self.launch(4, epoch_seconds=3)
        node.stop()
        node.edit('id = "n4r0"', 'id = "renamed"')
        node.start()
        promise(until(lambda: fails_with(node, "status", '"n4r0" has its key'), 60), "status names another cause")

    def test_a_start_beside_doctor(self):
        node = self.machine()
        self.make_genesis()
        shutil.copy(self.genesis, node.folder)
        trace = node.folder / "trace"
        # It neither closes nor exits, so it keeps all that it has bound.
        held = ["strace", "-f", "-o", trace, "-e", "trace=bind,close,exit_group", "-e", "inject=close:retval=0"]
        held += ["-e", "inject=exit_group:delay_enter=100s"]
        with node.inside():
            doctor = subprocess.Popen([*held, PROGRAM, "doctor", "--config", node.config])
            self.addCleanup(doctor.kill)
        need(lambda: trace.exists() and "exit_group" in trace.read_text(), "doctor to try the ports")
        self.assertIn(f"htons({PEER_PORT})", trace.read_text())
        node.start("--new")
        need(lambda: node.epoch() >= 0 or not node.is_running(), "the start")
        self.assertNotIn("already in use", node.log.read_text())

    def test_doctor_names_a_port_that_is_taken(self):
        node = self.machine()
        self.make_genesis()
        shutil.copy(self.genesis, node.folder)
        for name, kind in ("TCP", socket.SOCK_STREAM), ("UDP", socket.SOCK_DGRAM):
            with node.inside(), socket.socket(type=kind) as other:
                other.bind(("", PEER_PORT))
                if name == "TCP":
                    other.listen()
                self.assertRegex(node.tool("doctor").stdout, rf"FAIL +ports: .* {name} .*:{PEER_PORT}: .*in use")
        self.assertIn("all can be bound", node.tool("doctor").stdout)
        with node.inside(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as of_both_families:
            of_both_families.bind(("::", PEER_PORT))
            self.assertRegex(node.tool("doctor").stdout, r"FAIL +ports: .* UDP .*in use")
        with node.inside(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as of_ipv6_alone:
            of_ipv6_alone.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            of_ipv6_alone.bind(("::", PEER_PORT))
            self.assertIn("all can be bound", node.tool("doctor").stdout)
        node.set("public_http", "[::]:8080")
        with node.inside(), socket.create_server(("", 8080)):
            self.assertIn("all can be bound", node.tool("doctor").stdout)


if __name__ == "__main__":
    unittest.main()
