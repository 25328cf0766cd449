"""`watch` tells of every loss once, whatever happens to its own machine."""

import contextlib
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import unittest

import fleet_test
from known_bugs import promise
from network import PATIENCE_S, PROGRAM, PROGRAMS, NetworkTest, attempt, need, run, until


class WatchTest(NetworkTest):
    start_watch = fleet_test.FleetTest.start_watch
    watched_epoch = fleet_test.FleetTest.watched_epoch
    messages = fleet_test.FleetTest.messages

    def once(self, *options):
        return [PROGRAM, "watch", "n5r0", "--checkpoint", self.genesis, "--once", "--format", "json", *options]

    def events(self, *options):
        return [json.loads(line)["event"] for line in run(*self.once(*options)).splitlines()]

    def await_finding(self, finding):
        csv = "/v1/epochs/latest/verdict.csv"
        need(lambda: re.search(f"n5r0,.*,{finding},", self.machines[0].request(csv)[1].decode()), finding)

    def miss_a_loss(self):
        node, *_, victim = [self.machine(relays=2) for _ in range(5)]
        self.launch(0, "--term-epochs", 2, "--valid-epochs", 1000, epoch_seconds=4)
        self.await_finding("verified")
        self.assertEqual(self.events(), [])
        victim.stop(signal.SIGKILL)
        self.await_finding("offline")
        victim.start()
        self.await_finding("verified")
        return node

    def test_a_loss_is_told_whichever_of_its_own_files_is_damaged(self):
        *_, victim = [self.machine(relays=2) for _ in range(5)]
        self.launch(0, epoch_seconds=4)
        self.await_finding("verified")
        self.assertEqual(self.events("--state", self.folder / "sound"), [])
        victim.stop(signal.SIGKILL)
        self.await_finding("offline")
        for name in ("client.state", "seen.checkpoint", "watch.json"):
            for kept in (20, 0):
                state = shutil.copytree(self.folder / "sound", self.folder / f"{name}-{kept}")
                os.truncate(state / name, kept)
                with self.subTest(name=name, kept=kept):
                    self.assertEqual(self.events("--state", state), ["forgot"] * (name == "watch.json") + ["lost"])
                    self.assertEqual(self.events("--state", state), [])

    def test_a_failed_read_costs_it_no_record(self):
        self.launch(5, epoch_seconds=4)
        self.await_finding("verified")
        state = ["--state", self.folder / "state"]
        self.assertEqual(self.events(*state), [])
        failing = ["strace", "-o", "/dev/null", "-P", state[1] / "watch.json", "-e", "inject=read:error=EIO:when=1..2"]
        self.assertEqual(run(*failing, *self.once(*state)), "")

    def test_it_goes_on_from_its_state_if_its_checkpoint_is_gone_at_a_restart(self):
        self.launch(5, epoch_seconds=4)
        self.await_finding("verified")
        self.assertEqual(self.events(), [])
        self.genesis.unlink()
        self.assertEqual(self.events("nobody"), ["lost"])

    def test_a_loss_is_told_from_a_full_disk_and_keeps_its_id(self):
        *_, victim = [self.machine(relays=2) for _ in range(5)]
        self.launch(0, epoch_seconds=4)
        self.await_finding("verified")
        disk = self.folder / "disk"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk)
        self.addCleanup(run, "umount", "--lazy", disk)
        self.assertEqual(self.events("--state", disk), [])
        attempt("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k")
        watch = self.start_watch("n5r0", "--state", disk)
        victim.stop(signal.SIGKILL)
        promise(until(self.messages), "the hook hears nothing")
        watch.terminate()
        watch.wait(PATIENCE_S)
        run("mount", "-o", "remount,ro", disk)
        again = attempt(*self.once("--state", disk))
        lost, repeated = self.messages()[0], json.loads(again.stdout.splitlines()[0])
        self.assertEqual((lost["event"], repeated["id"], again.returncode), ("lost", lost["id"], 1))

    def test_a_disk_that_hangs_does_not_silence_it(self):
        self.launch(1, "--valid-epochs", 1000, epoch_seconds=3)
        watch = self.start_watch("n1r0")
        hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1000s"]
        tracer = subprocess.Popen(["strace", "-f", *hang, "-p", str(watch.pid)])
        self.addCleanup(tracer.wait)
        self.addCleanup(tracer.kill)
        promise(until(lambda: "no-verdict" in [each["event"] for each in self.messages()]), "the hook hears nothing")

    def test_a_first_refresh_that_hangs_does_not_silence_it(self):
        self.machine()
        self.make_genesis()
        self.mail, shift = self.folder / "mail", self.folder / "clock"
        self.mail.touch()
        shift.write_bytes(bytes(8))
        silent = self.enterContext(socket.create_server(("127.0.0.1", 8000)))
        silent.settimeout(PATIENCE_S)
        options = ["--from", "127.0.0.1:8000", "--timeout", "600", "--hook", f'cat "$DRIFTWAY_FILE" >> {self.mail}']
        shim = {"LD_PRELOAD": str(PROGRAMS / "libdriftway_clock_shift.so"), "CLOCK_SHIFT_FILE": str(shift)}
        command = [PROGRAM, "watch", "n1r0", "--checkpoint", self.genesis, *options]
        self.addCleanup(subprocess.Popen(command, env=os.environ | shim).kill)
        self.enterContext(silent.accept()[0])
        with shift.open("r+b") as file:
            file.write(struct.pack("q", 20 * 60 * 10**9))
        promise(until(lambda: "no-verdict" in [each["event"] for each in self.messages()]), "the hook hears nothing")

    def test_a_pause_of_its_own_raises_no_alarm(self):
        (node,) = self.launch(1, "--valid-epochs", 1000)
        watch = self.start_watch("n1r0")
        watch.send_signal(signal.SIGSTOP)  # Just after a refresh, so that none is cut off.
        later = self.watched_epoch() + 3
        need(lambda: node.latest() >= later, "its verdict to go stale")
        watch.send_signal(signal.SIGCONT)
        need(lambda: self.watched_epoch() > later, "its next verdicts")
        self.assertNotIn("no-verdict", [each["event"] for each in self.messages()])

    def test_one_look_delivers_a_backlog_of_slow_hooks_and_repeats_none(self):
        self.miss_a_loss()
        told = self.folder / "told"
        hook = ["--hook", f'sleep 35; echo "$DRIFTWAY_EVENT" >> {told}']
        self.assertEqual(attempt(*self.once(*hook)).returncode, 0)
        run(*self.once(*hook))
        self.assertEqual(told.read_text().split(), ["lost", "regained"])

    def test_a_refused_message_holds_up_no_later_one_and_is_not_lost(self):
        self.miss_a_loss()
        told = self.folder / "told"
        tell = f'echo "$DRIFTWAY_SUBJECT" >> {told}'
        self.assertEqual(attempt(*self.once("--hook", f'[ "$DRIFTWAY_EVENT" != lost ] && {tell}')).returncode, 1)
        self.assertRegex(told.read_text(), "^1 relay regained verification\n$")
        run(*self.once("--hook", f'! grep -q n5r0 "$DRIFTWAY_FILE" && {tell}'))
        run(*self.once("--hook", tell))
        self.assertRegex(told.read_text(), "^.*\nLate: 1 relay lost verification.*\n$")

    def test_a_kill_while_it_looks_back_loses_no_message(self):
        node = self.miss_a_loss()

        class Killer(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if re.search(r"/\d+/seal", self.path):
                    watch.kill()
                status, body = node.request(self.path)
                with contextlib.suppress(ConnectionError):
                    self.send_response(status)
                    self.end_headers()
                    self.wfile.write(body)

        mirror = http.server.HTTPServer(("127.0.0.1", 0), Killer)
        watch = subprocess.Popen(self.once("--from", f"127.0.0.1:{mirror.server_port}"))
        threading.Thread(target=mirror.serve_forever, daemon=True).start()
        self.assertEqual(watch.wait(PATIENCE_S), -signal.SIGKILL)
        self.assertEqual(self.events(), ["lost", "regained"])

    def test_a_loss_is_told_that_is_older_than_the_recent_epochs(self):
        node = self.miss_a_loss()
        later = node.latest() + 49
        need(lambda: node.latest() > later, "more epochs than every node keeps", 400)
        self.assertEqual(self.events()[:2], ["lost", "regained"])


if __name__ == "__main__":
    unittest.main()
