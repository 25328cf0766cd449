"""A client never goes back and is never stuck, and no command destroys what it was not asked to replace."""

import fcntl
import json
import os
import signal
import stat
import struct
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs import promise
from mirrors import DAY_S, MirrorsTest
from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, attempt, need, run

SEATS = 65  # The offset of their number in a checkpoint (docs/formats.md).
COMMITTEE_KEY = 70  # An offset within the first one.
TERM_EPOCHS = 3


class ClientFilesTest(MirrorsTest):
    def default_state(self):
        (state,) = (self.folder / ".local/state/driftway-audit").iterdir()
        return state

    def test_the_state_and_the_checkpoint_of_the_release_still_work(self):
        state, checkpoint = self.folder / "client-state", self.folder / "checkpoint"
        stale = self.mirror(self.last - 2)
        held = self.shown("--state", state, "--from", stale)
        self.assertIn(held, (self.last - 1, self.last))
        self.assertEqual(self.shown("--state", state, "--from", self.honest, checkpoint=checkpoint), self.last)
        self.assertEqual(self.shown("--from", self.honest, checkpoint=checkpoint), self.last)
        self.assertEqual(self.checkpoint_of(self.last).stat().st_size, checkpoint.stat().st_size)

    def test_a_state_replaces_no_genesis_and_a_mangled_file_gets_its_likely_cause(self):
        genesis, fetch = self.genesis.read_bytes(), ["fetch", "--from", self.honest]
        for start in ([], ["--checkpoint", self.genesis]):
            self.assertIn("is a genesis file", self.audit(*fetch, *start, "--state", self.genesis).stderr)
        self.assertEqual(self.genesis.read_bytes(), genesis)
        mangled = self.folder / "mangled"
        mangled.write_bytes(genesis + b"\n")
        self.assertIn("copied as text", self.audit(*fetch, "--checkpoint", mangled).stderr)
        mangled.write_bytes(b"network-status-version 3\rvote-status consensus\r")
        done = self.audit(*fetch, "--checkpoint", self.genesis, "--consensus", mangled)
        self.assertIn("carriage returns", done.stderr)

    def test_a_slow_run_does_not_overwrite_a_later_state(self):
        asked, release = threading.Event(), threading.Event()
        slow = self.mirror(self.last - 1, lambda _: (asked.set(), release.wait()) and None)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self.shown, "--timeout", PATIENCE_S, "--from", slow)
            self.assertTrue(asked.wait(PATIENCE_S))
            second = self.shown("--from", self.honest)
            release.set()
        self.assertEqual((second, first.result(), self.shown("--from", slow)), (self.last,) * 3)

    def test_a_fast_clock_removes_only_states_that_are_really_old(self):
        self.shown("--from", self.honest)
        others = {days: self.default_state().with_stem(f"{days:032}") for days in (2, 31)}
        for days, path in others.items():
            path.touch()
            os.utime(path, (self.closed_at - days * DAY_S,) * 2)
        self.set_clock(29 * DAY_S)
        self.assertIsNone(self.shown("--from", self.honest))
        self.assertEqual([days for days, path in others.items() if path.exists()], [2])

    def test_a_young_state_that_was_saved_under_a_slow_clock_stays(self):
        self.shown("--from", self.honest)
        other = self.default_state().with_stem("0" * 32)
        other.write_bytes(self.default_state().read_bytes())
        os.utime(other, (0, 0))
        self.shown("--from", self.honest)
        self.assertTrue(other.exists())

    def test_a_verdict_that_expires_during_a_sleep_is_not_printed(self):
        self.assertIsNone(self.shown("--from", self.mirror(self.last, lambda _: self.set_clock(DAY_S))))

    def test_a_pause_of_the_client_is_not_held_against_the_mirror(self):
        asked, paused = threading.Event(), threading.Event()
        mirror = self.mirror(self.last, lambda _: (asked.set(), paused.wait()) and None)
        fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", mirror, "--timeout", "5"]
        with subprocess.Popen(fetch, env=self.environment) as client:
            self.assertTrue(asked.wait(PATIENCE_S))
            client.send_signal(signal.SIGSTOP)
            paused.set()
            time.sleep(10)
            client.send_signal(signal.SIGCONT)
        self.assertEqual(client.returncode, 0)

    def test_a_held_verdict_is_found_behind_a_proxy_with_its_own_error_page(self):
        def answer(exchange):
            if "latest" in exchange.path:
                exchange.reply(b"<h1>Service Unavailable</h1>", status=503)
            else:
                exchange.reply(self.file(exchange.path))

        stalled, checkpoint = self.serve(answer), self.folder / "renewed"
        self.assertEqual(self.shown("--from", stalled), self.last)
        run(
            PROGRAM,
            "checkpoint",
            "--genesis",
            self.genesis,
            "--node",
            stalled,
            "--out",
            checkpoint,
            env=self.environment,
        )
        self.assertIn(
            "relay-0", run("/usr/bin/python3", ROOT / "examples/verify.py", checkpoint, stalled, env=self.environment)
        )

    def test_a_checkpoint_waits_for_a_node_that_is_catching_up(self):
        asked = []

        def answer(exchange):
            asked.append(exchange.path)
            if len(asked) == 1:
                exchange.reply(b"<h1>Service Unavailable</h1>", "Retry-After: 1", status=503)
            else:
                exchange.reply(self.file(exchange.path.replace("latest", "held")))

        files = ["--genesis", self.genesis, "--out", self.folder / "renewed"]
        self.assertEqual(self.audit("checkpoint", *files, "--node", self.serve(answer)).returncode, 0)
        self.assertNotIn("held", " ".join(asked))

    def test_diagnostics_come_though_the_search_for_a_later_verdict_ran_out_of_time(self):
        busy = [self.serve(lambda exchange: exchange.reply(b"", "Retry-After: 1", status=503)) for _ in range(12)]
        sources = [self.mirror(self.last - 1), *busy]
        self.assertEqual(self.shown("--diagnostics", "--timeout", 3, "--from", *sources), self.last - 1)

    def test_slow_diagnostics_do_not_go_back_on_a_later_run(self):
        asked, release = threading.Event(), threading.Event()

        def hold(exchange):
            if exchange.path.endswith("verdict"):
                asked.set()
                release.wait()

        slow = self.mirror(self.last - 1, hold)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self.shown, "--diagnostics", "--timeout", PATIENCE_S, "--from", slow)
            self.assertTrue(asked.wait(PATIENCE_S))
            second = self.shown("--from", self.honest)
            release.set()
        self.assertEqual((second, first.result()), (self.last,) * 2)

    def test_a_damaged_state_neither_stops_the_client_nor_lets_it_go_back(self):
        self.assertEqual(self.shown("--from", self.honest), self.last)
        damaged = bytearray(self.default_state().read_bytes())
        damaged[COMMITTEE_KEY] ^= 1
        self.default_state().write_bytes(damaged)
        stale = self.mirror(self.last - 1)
        for _ in range(2):
            self.assertIsNone(self.shown("--from", stale))
        self.assertEqual(self.shown("--from", stale, self.honest), self.last)
        self.assertEqual(self.shown("--from", stale), self.last)

    def test_without_room_for_a_state_no_verdict_is_shown(self):
        fetch = ["fetch", "--checkpoint", self.genesis, "--from", self.honest]
        done = self.audit(*fetch, XDG_STATE_HOME=str(self.genesis))
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertRegex(done.stderr, "the state cannot be saved.*--no-state")
        self.assertEqual(self.audit(*fetch, "--no-state", XDG_STATE_HOME=str(self.genesis)).returncode, 0)

    def test_without_the_variable_home_the_state_is_in_the_users_home_folder(self):
        users = self.folder / "passwd"
        users.write_text(f"root:x:0:0::{self.folder}:/bin/sh\n")
        run("mount", "--bind", users, "/etc/passwd")
        self.assertEqual(self.shown("--from", self.honest, HOME=""), self.last)
        self.assertEqual(self.shown("--from", self.mirror(self.last - 1)), self.last)

    def test_a_run_that_waits_for_its_file_does_not_leave_an_older_list_than_the_state(self):
        out, state = self.folder / "out", self.folder / "state"
        fetch = ["fetch", "--checkpoint", self.genesis, "--state", state, "--format", "json", "--out", out, "--from"]
        with ThreadPoolExecutor() as pool, out.with_suffix(".driftway-lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            first = pool.submit(self.audit, *fetch, self.mirror(self.last - 1))
            need(state.exists, "the first run's state")
            self.assertEqual(self.shown("--state", state, "--from", self.honest), self.last)
        self.assertEqual((first.result().returncode, json.loads(out.read_text())["epoch"]), (0, self.last))

    def test_the_mirrors_of_an_earlier_checkpoints_state_are_asked_if_a_later_one_has_none_that_answers(self):
        def with_only_mirrors(checkpoint, *urls):
            data = checkpoint.read_bytes()
            mirrors_at = SEATS + 1 + 32 * data[SEATS]
            mirrors = [struct.pack("<B4BBH", 1, 127, 0, 0, 1, 0, int(url.rpartition(":")[2])) for url in urls]
            checkpoint.write_bytes(b"".join([data[:mirrors_at], bytes([len(urls)]), *mirrors, bytes(1)]))
            return checkpoint

        earlier = with_only_mirrors(self.checkpoint_of(self.last - TERM_EPOCHS), self.honest)
        useless = [self.mirror(self.last - TERM_EPOCHS) for _ in range(2)]
        later = with_only_mirrors(self.checkpoint_of(self.last), "127.0.0.1:1", *useless)
        self.assertIsNone(self.shown(checkpoint=later))
        stale = self.mirror(self.last - TERM_EPOCHS)
        self.assertEqual(self.shown("--from", stale, checkpoint=earlier), self.last - TERM_EPOCHS)
        self.assertEqual(self.shown(checkpoint=later), self.last)

    def test_a_state_that_became_read_only_lets_no_verdict_be_shown(self):
        self.assertEqual(self.shown("--from", self.mirror(self.last - 2)), self.last - 2)
        run("mount", "--bind", "-o", "ro", self.folder / ".local", self.folder / ".local")
        self.addCleanup(run, "umount", self.folder / ".local")
        self.assertIsNone(self.shown("--from", self.honest))
        self.assertIsNone(self.shown("--from", self.mirror(self.last - 1)))

    def test_a_state_in_a_folder_that_another_program_has_locked(self):
        folder = self.folder / "locked"
        folder.mkdir()
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX)
        self.assertEqual(self.shown("--state", folder / "state", "--from", self.honest), self.last)
        self.assertEqual(list(folder.iterdir()), [folder / "state"])

    def test_a_verdict_is_not_shown_if_a_full_disk_keeps_it_from_the_state(self):
        full = ["strace", "-f", "-o", self.folder / "trace", "-e", "trace=fsync", "-e", "inject=fsync:error=ENOSPC"]
        done = attempt(
            *full, PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, env=self.environment
        )
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn("No space left", done.stderr)

    def test_another_checkpoint_does_not_let_the_client_go_back(self):
        stale = self.mirror(self.last - TERM_EPOCHS)
        self.assertEqual(self.shown("--from", self.honest, checkpoint=self.checkpoint_of(self.last)), self.last)
        self.assertIsNone(self.shown("--from", stale))
        self.assertEqual(self.shown("--from", self.honest), self.last)
        self.assertEqual(self.shown("--from", stale, checkpoint=self.checkpoint_of(self.last - TERM_EPOCHS)), self.last)

    def test_a_renewed_checkpoint_leaves_an_offline_client_its_valid_verdict(self):
        renewed, held = self.folder / "renewed", self.last - TERM_EPOCHS
        self.audit("checkpoint", "--genesis", self.genesis, "--node", self.honest, "--out", renewed)
        for state in ([], ["--state", self.folder / "state"]):
            self.assertEqual(self.shown(*state, "--from", self.mirror(held)), held)
            self.assertEqual(self.shown(*state, "--from", "127.0.0.1:1", checkpoint=renewed), held)

    def test_a_slow_clock_that_a_seal_has_shown_keeps_the_saved_verdict_out_of_later_runs(self):
        stale = self.mirror(1)
        self.set_clock(-600 - 5 * self.epoch_s)
        self.assertEqual(self.shown("--from", stale), 1)
        for source in (self.honest, stale):
            done = self.audit("fetch", "--checkpoint", self.genesis, "--from", source)
            self.assertEqual((done.returncode, "clock" in done.stderr.splitlines()[-1]), (1, True), done.stderr)
        self.set_clock(2)
        self.assertEqual(self.shown("--from", self.honest), self.last)

    def test_a_newer_checkpoint_that_has_expired_does_not_strand_the_client(self):
        expired = self.checkpoint_of(self.last - TERM_EPOCHS, days_old=35)
        self.assertIsNone(self.shown("--from", self.honest, checkpoint=expired))
        self.assertEqual(self.shown("--from", self.honest), self.last)
        self.assertEqual(self.shown("--from", self.honest, checkpoint=expired), self.last)

    def test_an_expired_checkpoint_finds_a_state_that_does_not_remember_it(self):
        self.assertEqual(self.shown("--from", self.honest, checkpoint=self.checkpoint_of(self.last)), self.last)
        expired = self.checkpoint_of(self.last - TERM_EPOCHS, days_old=35)
        rival = self.folder / "rival"
        altered = bytearray(expired.read_bytes())
        altered[COMMITTEE_KEY : COMMITTEE_KEY + 100] = bytes(100)
        rival.write_bytes(altered)
        self.assertIsNone(self.shown("--from", self.honest, checkpoint=rival))
        self.assertEqual(self.shown("--from", self.honest, checkpoint=expired), self.last)

    def test_a_state_given_as_a_checkpoint_does_not_pass_its_past_on(self):
        given = self.folder / "given"
        self.assertEqual(self.shown("--state", given, "--from", self.honest), self.last)
        self.assertEqual(self.shown("--from", self.honest, checkpoint=given), self.last)
        # Only the file's word links it to the genesis, so it casts doubt on an older verdict, and supplies none.
        self.assertIsNone(self.shown("--from", self.mirror(self.last - TERM_EPOCHS)))

    def test_the_example_keeps_its_state_on_a_full_disk(self):
        example, checkpoint = self.folder / "example", self.checkpoint_of(self.last)
        library = [PROGRAMS / "libdriftway-audit.so.0", f"-Wl,-rpath,{PROGRAMS}"]
        run("cc", "-I", ROOT / "src/capi", ROOT / "examples/verified_relays.c", *library, "-o", example)
        command = [example, checkpoint, "DE", self.honest]
        run(*command, env=self.environment)
        state = checkpoint.with_suffix(".state")
        before = state.read_bytes()
        full = ["strace", "-o", self.folder / "trace", "-e", "trace=write", "-e", "inject=write:error=ENOSPC"]
        done = attempt(*full, *command, env=self.environment)
        self.assertEqual((done.returncode, state.read_bytes()), (1, before))

    def test_commands_go_on_when_they_cannot_write_notices(self):
        for source, status in ((self.honest, 0), (self.serve(lambda _: None), 1)):
            fetch = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--no-state", "--from", source]
            with self.genesis.open() as unwritable:
                done = attempt(
                    *fetch, env=self.environment, capture_output=False, stdout=subprocess.PIPE, stderr=unwritable
                )
            self.assertEqual((done.returncode, bool(done.stdout)), (status, status == 0))

    def test_out_follows_links_and_writes_into_pipes_and_descriptors(self):
        make = [PROGRAM, "checkpoint", "--genesis", self.genesis, "--node", self.honest, "--out"]
        target, link, pipe, log = (self.folder / name for name in ("target", "link", "pipe", "log"))
        link.symlink_to("target")
        run(*make, link, env=self.environment)
        promise(link.is_symlink(), "the link was replaced")
        expected = target.read_bytes()
        target.chmod(0o600)
        run(*make, link, env=self.environment)
        self.assertEqual(stat.S_IMODE(target.stat().st_mode), 0o600)

        os.mkfifo(pipe)
        reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
        run(*make, pipe, env=self.environment)
        self.assertEqual((pipe.is_fifo(), os.read(reader, 1 << 16)), (True, expected))

        log.write_bytes(b"earlier")
        with log.open("ab") as opened:
            run(*make, f"/proc/self/fd/{opened.fileno()}", env=self.environment, pass_fds=[opened.fileno()])
        self.assertEqual(log.read_bytes(), b"earlier" + expected)

        piped = subprocess.run([*make, "/proc/self/fd/1"], env=self.environment, stdout=subprocess.PIPE, check=True)
        self.assertEqual(piped.stdout, expected)

    def test_studies_that_run_at_once_lose_no_epoch(self):
        files = ROOT / "tests/format1/fixtures/study"
        judge = [PROGRAM, "judge", "--roster", files / "roster.csv", "--any-pairs", "--state"]
        at_once, in_turn, pipe = self.folder / "at-once", self.folder / "in-turn", self.folder / "pipe"
        for _ in range(2):
            run(*judge, in_turn, "--rtts", files / "rtts.csv")
        os.mkfifo(pipe)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(run, *judge, at_once, "--rtts", pipe)
            with pipe.open("wb") as times:  # The first is under way.
                second = pool.submit(run, *judge, at_once, "--rtts", files / "rtts.csv")
                wait([second], 3)
                times.write((files / "rtts.csv").read_bytes())
        self.assertTrue(first.result() and second.result())
        promise((at_once / "state").read_bytes() == (in_turn / "state").read_bytes(), "one run's epoch was lost")

    def test_no_answer_of_another_network_passes_for_the_checkpoints(self):
        other = self.folder / "other-genesis"
        other.write_bytes(self.genesis.read_bytes().replace(b"lab", b"bal", 1))
        need(lambda: self.file("/v1/history/epochs.json"), "the history")
        for words in (["history", "epochs"], ["explain", "relay-00000", "--epoch", self.last]):
            done = self.audit(*words, "--checkpoint", other)
            self.assertEqual((done.returncode, done.stdout), (1, ""))
            self.assertIn("not of the checkpoint's network", done.stderr)


if __name__ == "__main__":
    unittest.main()
