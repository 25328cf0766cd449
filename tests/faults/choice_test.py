"""What fetch and the libraries hand to their callers is never empty, and never outlives its verdict."""

import base64
import contextlib
import csv
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

from known_bugs import known_bug, promise
from mirrors import DAY_S, MirrorsTest
from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, attempt, need, run, until
from tor_documents import Authority, authorities, signed, trust_authorities

NOBODY = f"${'0' * 40},${'F' * 40}"
TOO_FEW = 2


def running_fetches():
    """In this test's own namespace."""
    found = []
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            found += [int(command.parent.name)] * (b"\0fetch\0" in command.read_bytes())
    return found


class ChoiceTest(MirrorsTest):
    def setUp(self):
        super().setUp()
        self.out = self.folder / "exits.conf"
        self.environment |= trust_authorities(self.folder)
        self.calls = self.folder / "calls"
        self.hook = ["--hook", f'echo "$DRIFTWAY_EPOCH $DRIFTWAY_RELAYS $DRIFTWAY_REFUSAL" >> {self.calls}']

    def fetch(self, *options):
        return self.audit("fetch", "--checkpoint", self.genesis, "--from", self.honest, *options)

    def rows(self, *options):
        done = self.fetch(*options)
        self.assertEqual(done.returncode, 0, done.stderr)
        return list(csv.DictReader(done.stdout.splitlines()))

    def follow(self, source, *options, **more):
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", source, "--follow", "--out", self.out]
        process = subprocess.Popen([*command, "--format", "torrc", *options], env=self.environment, **more)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def await_list(self, text):
        need(lambda: self.out.exists() and text in self.out.read_text(), text)

    def await_call(self, start):
        need(
            lambda: self.calls.exists() and self.calls.read_text().rstrip().rpartition("\n")[2].startswith(start), start
        )

    def consensus(self, flags_of, ends_in_s=3600):
        """One router for each verified relay, named by its place among them."""
        end = time.strftime("%F %T", time.gmtime(self.closed_at + ends_in_s))
        lines = ["network-status-version 3 microdesc", "vote-status consensus", f"valid-after {end}"]
        lines += [f"valid-until {end}", "known-flags Exit Fast Guard Running"]
        for place, row in enumerate(self.rows(), 1):
            identity = base64.b64encode(place.to_bytes(20)).decode().rstrip("=")
            lines += [f"r n{place} {identity} {end} {row['address']} 443 0", f"s Running {flags_of(place)}"]
            lines += [f"w Bandwidth={place}"]
        path = self.folder / "consensus"
        path.with_suffix(".new").write_text(signed("\n".join([*lines, "directory-footer", ""])))
        return path.with_suffix(".new").rename(path)

    def test_an_empty_choice_fails_and_names_its_filter(self):
        for blamed, *options in (
            ["--country", "--country", "SG"],
            ["--not-in", "--country", "DE", "--not-in", "@eu"],
            ["--least-margin", "--least-margin", "999"],
        ):
            for kind, output in (("csv", ""), ("json", ""), ("ids", f"{'0' * 40}\n"), ("torrc", f"ExitNodes {NOBODY}")):
                done = self.fetch(*options, "--format", kind)
                self.assertEqual((done.returncode, bool(done.stdout)), (TOO_FEW, bool(output)), done.stderr)
                self.assertIn(output, done.stdout)
                self.assertIn(f"{blamed} leaves no relay", done.stderr)
        count = len(self.rows())
        self.assertEqual(len(self.rows("--least-count", count)), count)
        self.assertEqual(self.fetch("--least-count", count + 1).returncode, TOO_FEW)

    def test_the_counts_say_what_was_verified_and_what_removed_it(self):
        verified = len(self.rows("--country", "NL", "--any-evidence"))
        said = self.fetch("--country", "NL,US", "--any-evidence", "--not-in", "BE,DE,GB").stderr
        self.assertRegex(said, rf"Netherlands: \d+ claimed, {verified} verified, 0 chosen; .*{verified} by --not-in")
        self.assertRegex(said, r"the filters removed \d+ by --country, ")

    def test_groups_and_ids(self):
        groups = self.folder / "groups.csv"
        groups.write_text("group,countries\nmine,NL @five-eyes\n")
        typed = [row["id"] for row in self.rows("--country", "NL,AU,CA,GB,NZ,US")]
        self.assertEqual(self.fetch("--groups", groups, "--country", "@mine", "--format", "ids").stdout.split(), typed)
        piped = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, "--groups", "/dev/stdin"]
        ids = run(*piped, "--country", "@mine", "--format", "ids", input=groups.read_text(), env=self.environment)
        self.assertEqual(ids.split(), typed)

        self.follow(self.honest, "--groups", groups, "--country", "@mine")
        for rows, text in (("mine,NL", "Epoch "), ("yours,NL", NOBODY), ("mine,DE", "Epoch "), ("mine,SG", NOBODY)):
            groups.with_suffix(".new").write_text(f"group,countries\n{rows}\n")
            groups.with_suffix(".new").rename(groups)
            self.await_list(text)

    def test_a_hook_that_failed_is_run_again(self):
        self.fetch()
        self.follow(self.honest, "--hook", f"mkdir {self.folder}/first && exit 1; {self.hook[1]}")
        self.await_call(f"{self.last} ")

    def test_a_consensus_gives_flags_and_bandwidth_unless_it_is_cut(self):
        consensus = self.consensus(lambda place: "Exit Fast" if place % 2 else "Guard")
        joined = ["--consensus", consensus, "--hop", "exit", "--flags", "Fast", "--least-bandwidth", 10]
        weights = sorted(int(row["bandwidth"]) for row in self.rows(*joined))
        self.assertEqual(weights, list(range(11, len(self.rows()) + 1, 2)))
        relays = json.loads(self.fetch(*joined, "--format", "json").stdout)["relays"]
        self.assertEqual({tuple(relay["flags"]) for relay in relays}, {("Running", "Exit", "Fast")})
        names = ",".join(f"${weight:040X}" for weight in weights)
        self.assertIn(f"\nExitNodes {names}\n", self.fetch(*joined, "--format", "torrc").stdout)

        consensus.write_text(consensus.read_text().partition("r n40 ")[0])
        done = self.fetch(*joined, "--format", "torrc")
        self.assertEqual((done.returncode, "cut short" in done.stderr, NOBODY in done.stdout), (1, True, True))

    def test_a_consensus_is_believed_only_as_most_authorities_signed_it(self):
        path, certificates = self.consensus(lambda _: "Exit"), self.folder / "cached-certs"
        whole, genuine, every = path.read_text(), certificates.read_text(), self.rows("--consensus", path)
        ours, strangers = authorities()[:3], authorities()[4:]
        stolen = [Authority(own.identity, other.signing) for own, other in zip(ours, strangers, strict=True)]
        self_made = "".join(each.certificate(certifier=each.signing) for each in stolen)
        expired = "".join(each.certificate("2001-01-01 00:00:00") for each in stolen)
        steered = whole.replace("Bandwidth=1\n", "Bandwidth=999999\n")
        router = steered[steered.index("r n1 ") : steered.index("r n2 ")]
        for text, keys, cause in (
            (steered, genuine, "forged"),
            (signed(steered, stolen), genuine, "forged"),
            (signed(steered, stolen), self_made + genuine, "forged"),
            (signed(steered, stolen), expired + genuine, "forged"),
            (signed(re.sub("valid-after ....", "valid-after 2000", steered), stolen), expired + genuine, "forged"),
            (signed(steered, stolen[:2] + ours[2:]), genuine, "from 1 of"),
            (signed(steered, strangers), genuine, "private network"),
            (signed(steered, ours[:2] * 2), genuine, "from 2 of Tor's 4"),
            (f"{whole}{router}-----END SIGNATURE-----\n", genuine, "follows the footer"),
            (f"@{whole.partition('directory-signature')[0]}".replace("\n", "\n@") + f"\n{steered}", genuine, "forged"),
            (whole, genuine[: len(genuine) // 4], "lacks their current certificates"),
        ):
            path.write_text(text)
            certificates.write_text(keys)
            done = self.fetch("--consensus", path, "--format", "torrc")
            self.assertEqual((done.returncode, NOBODY in done.stdout), (1, True), cause)
            self.assertIn(cause, done.stderr)

        certificates.write_text((expired + self_made[:-500] + "\n" + genuine).replace("\n", "\r\n"))
        path.write_text("\ufeff@type network-status-microdesc-consensus-3 1.0\n" + whole.replace("\n", "\r\n"))
        link = self.folder / "elsewhere/link"
        link.parent.mkdir()
        link.symlink_to(path)
        self.assertEqual(self.rows("--consensus", link), every)

    def test_follow_takes_a_consensus_once_its_certificates_have_come(self):
        consensus = self.consensus(lambda _: "Exit")
        (self.folder / "cached-certs").unlink()
        self.fetch()
        self.follow(self.honest, "--consensus", consensus, *self.hook)
        need(lambda: self.calls.exists() and "cached-certs" in self.calls.read_text(), "the refusal")
        trust_authorities(self.folder)
        self.await_list(f"Epoch {self.last},")

    @unittest.skipUnless(shutil.which("tor"), "its package starts a service, so `make test` does not install it")
    def test_tor_takes_each_fragment_and_forgets_the_lines_before_it(self):
        torrc = self.folder / "torrc"
        tor = ["tor", "--defaults-torrc", "/dev/null", "-f", torrc]
        consensus = self.consensus(lambda _: "Exit Guard")
        onion = f"HiddenServiceDir {self.folder}/onion\nHiddenServicePort 80\n"
        for hop in ("entry", "middle", "exit"):
            option = f"{hop.title()}Nodes"
            torrc.write_text(f"DisableNetwork 1\n{onion}{option} {{ru}}\n%include {self.out}\n")
            lone = ["--consensus", consensus, "--least-bandwidth", len(self.rows())]
            for options in ([], ["--consensus", consensus], lone, ["--country", "SG"]):
                self.fetch("--format", "torrc", "--hop", hop, "--out", self.out, *options)
                self.assertIn("Configuration was valid", run(*tor, "--verify-config"))
                taken = [line for line in run(*tor, "--dump-config", "short").splitlines() if line.startswith(option)]
                self.assertEqual(taken, self.out.read_text().splitlines()[-1:])

    def test_a_torrc_keeps_its_own_vanguards_through_a_refusal(self):
        middles = ["--format", "torrc", "--hop", "middle", "--consensus", self.consensus(lambda _: "Fast")]
        self.fetch(*middles, "--out", self.out)
        first = self.out.read_text()
        for failing in (["--country", "SG"], ["--typo"]):
            self.fetch(*middles, "--out", self.out, *failing)
            self.assertIn(f"HSLayer2Nodes {NOBODY}", self.out.read_text())
        self.fetch(*middles, "--out", self.out)
        self.assertEqual(self.out.read_text(), first)
        others = {self.fetch(*middles).stdout.partition("HSLayer2Nodes $")[2] for _ in range(3)}
        self.assertGreater(len(others), 1)

    def test_any_failure_leaves_a_file_that_allows_no_relay(self):
        for failing in (["--country", "SG"], ["--country", "@typo"], ["--consensus", self.folder / "missing"]):
            for kind in ("csv", "json", "geojson", "ids", "torrc"):
                options = ["--format", kind, "--out", self.out, *self.hook]
                self.assertEqual(self.fetch(*options).returncode, 0)
                self.await_call(f"{self.last} ")
                self.assertNotEqual(self.fetch(*options, *failing).returncode, 0)
                self.assertIn("0" * 40, self.out.read_text())
                self.assertNotRegex(self.out.read_text(), r"relay-0|127\.")
                self.await_call(" 0 ")
        self.assertIn("--hook exited with 3", self.fetch("--out", self.out, "--hook", "exit 3").stderr)
        before = self.genesis.read_bytes()
        self.assertEqual((self.fetch("--out", self.genesis).returncode, self.genesis.read_bytes()), (1, before))

    def test_follow_keeps_the_file_fresh_and_refuses_at_expiry_in_a_hung_refresh(self):
        latest, hung = [self.last - 1], threading.Event()

        def answer(exchange):
            if not latest:
                hung.set()
                time.sleep(PATIENCE_S)
            exchange.reply(self.file(exchange.path.replace("latest", str(latest[0]))))

        self.set_clock(-1)
        process = self.follow(self.serve(answer), "--timeout", "3600", *self.hook)
        self.await_list(f"Epoch {self.last - 1},")
        self.await_call(f"{self.last - 1} ")
        process.send_signal(signal.SIGHUP)
        latest[0] = self.last
        self.set_clock(self.epoch_s)
        self.await_list(f"Epoch {self.last},")
        self.out.unlink()
        self.await_list(f"Epoch {self.last},")

        latest.clear()
        self.set_clock(3 * self.epoch_s)
        self.assertTrue(hung.wait(PATIENCE_S))
        self.assertNotIn(NOBODY, self.out.read_text())
        self.set_clock(DAY_S)
        self.await_list(NOBODY)
        self.await_call(f" 0 the verdict of epoch {self.last} expired")
        process.terminate()
        self.assertEqual(process.wait(PATIENCE_S), 0)

    def test_follow_refuses_while_the_choice_is_empty_and_once_it_has_stopped(self):
        process = self.follow(self.honest, "--consensus", self.consensus(lambda _: "Exit"))
        self.await_list(f"Epoch {self.last},")
        self.consensus(lambda _: "Guard")
        self.await_list(NOBODY)
        self.consensus(lambda _: "Exit")
        self.await_list(f"Epoch {self.last},")
        process.terminate()
        self.assertEqual((process.wait(PATIENCE_S), NOBODY in self.out.read_text()), (0, True))

    def test_follow_refuses_at_expiry_though_the_disk_is_full_the_hook_hangs_and_nobody_reads_the_log(self):
        small = self.folder / "small"
        small.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", small)
        self.addCleanup(run, "umount", "-l", small)
        self.out = small / "exits.conf"
        self.follow(self.honest, "--hook", "yes >&2", stderr=subprocess.PIPE)
        self.await_list(f"Epoch {self.last},")
        self.assertNotEqual(attempt("cp", "/dev/zero", small / "filler").returncode, 0)
        self.set_clock(DAY_S)
        self.await_list(f"ExitNodes {NOBODY}\n")

    def test_a_single_run_that_is_ended_leaves_a_refusal(self):
        asked = threading.Semaphore(0)
        hung = self.serve(lambda _: (asked.release(), time.sleep(PATIENCE_S)))
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--no-state", "--from", hung, "--format", "torrc"]
        for ending in (signal.SIGTERM, signal.SIGHUP, signal.SIGALRM):
            for output in ([], ["--out", self.out, *self.hook]):
                self.fetch("--format", "torrc", "--out", self.out)
                process = subprocess.Popen([*command, *output], env=self.environment, stdout=subprocess.PIPE, text=True)
                self.assertTrue(asked.acquire(timeout=PATIENCE_S))
                process.send_signal(ending)
                printed = process.communicate(timeout=PATIENCE_S)[0]
                self.assertIn(NOBODY, self.out.read_text() if output else printed)
                self.assertEqual(process.returncode, -ending)
            self.await_call(f" 0 fetch was ended by signal {ending.value}")

    def test_a_single_run_leaves_no_old_list_for_a_closed_log_or_a_limit_on_files(self):
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--no-state", "--from", self.honest]
        command += ["--format", "ids", "--out", self.out]
        reader, writer = os.pipe()
        os.close(reader)
        for start, options in (([], ["--country", "SG"]), (["prlimit", "--fsize=100"], [])):
            self.fetch("--format", "ids", "--out", self.out)
            subprocess.run([*start, *command, *options], env=self.environment, stderr=writer, check=False)
            self.assertEqual(self.out.read_text().split(), ["0" * 40, "F" * 40])

    def test_a_malformed_command_line_prints_a_refusal_too(self):
        for options, refusal in (
            (["--country", "", "--format", "torrc"], f"\nExitNodes {NOBODY}\n"),
            (["--country", "--format", "torrc", "--hop=entry"], f"\nEntryNodes {NOBODY}\n"),
            (["--contry", "DE", "--format=ids"], f"{'F' * 40}\n"),
        ):
            done = self.fetch(*options)
            self.assertGreaterEqual(done.returncode, 100)
            self.assertIn(refusal, done.stdout)
        self.assertEqual(self.fetch("--country", "").stdout, "")
        self.assertNotIn(NOBODY, self.fetch("--format", "torrc", "--help").stdout)

    def test_a_malformed_command_line_withdraws_a_list_and_spares_any_other_file(self):
        for kind in ("csv", "json", "geojson", "ids", "torrc"):
            options = ["--format", kind, "--out", self.out, *self.hook]
            self.fetch(*options, "--country", "SG")
            refusal = self.out.read_text().splitlines()
            self.assertEqual(self.fetch(*options).returncode, 0)
            self.assertGreaterEqual(self.fetch("--country", *options).returncode, 100)
            self.assertEqual(refusal, self.out.read_text().splitlines())
            self.await_call(" 0 the command line is malformed")
        self.fetch("--format", "torrc", "--hop", "entry", "--out", self.out)
        self.fetch("--fromat", "torrc", "--hpo", "entry", "--out", self.out)
        self.assertIn(f"EntryNodes {NOBODY}", self.out.read_text())

        self.out.write_text("")
        self.fetch("--format", "torrc", "--out", self.out, "--typo")
        self.assertIn(f"ExitNodes {NOBODY}", self.out.read_text())
        self.out.write_text("my notes\n")
        for path, kind in ((self.out, "torrc"), (self.out, "ids"), (self.genesis, "ids")):
            before = path.read_bytes()
            self.assertGreaterEqual(self.fetch("--format", kind, "--out", path, "--typo").returncode, 100)
            self.assertEqual(path.read_bytes(), before)

    def test_a_malformed_command_line_refuses_the_hop_that_is_meant(self):
        for words, hops in (
            ("--format torrc --hop entry --hook exit 0", ["Entry"]),
            ("--format torrc --state entry --typo", ["Exit"]),
            ("--format torrc --hop Middle", ["Middle"]),
            ("--fromat torrc -hop entry", ["Entry"]),
            ("--format torrc -hook true", ["Exit"]),
            ("--format Torc --hop entry", ["Entry"]),
            ("--format torrc --hpo entry", ["Entry", "Exit"]),
        ):
            printed = self.fetch(*words.split()).stdout
            self.assertEqual([hop for hop in ("Entry", "Middle", "Exit") if f"{hop}Nodes {NOBODY}" in printed], hops)

    def test_a_malformed_command_line_withdraws_a_list_in_force_wherever_it_is_named(self):
        for kind in ("torrc", "ids"):
            for words in (
                ["fetch", "--out", self.out, "-country", "IS"],
                ["fetch", "--out", self.out, "IS"],
                ["fetch", "--out", self.folder / "other", "--out", self.out],
                ["fetch", f"--output={self.out}"],
                ["fetch", "--fromat", kind, "--out", self.out],
                ["fecth", "--out", self.out],
            ):
                self.fetch("--format", kind, "--out", self.out, *self.hook)
                self.assertGreaterEqual(self.audit(*words, *self.hook, "stray").returncode, 100)
                self.assertIn("F" * 40, self.out.read_text(), words)
                self.await_call(" 0 the command line is malformed")

    def test_a_single_run_whose_hook_fails_or_is_ended_leaves_a_refusal(self):
        options = ["--format", "torrc", "--out", self.out, "--hook"]
        self.assertEqual(self.fetch(*options, f"{self.hook[1]}; false").returncode, 1)
        self.assertIn(NOBODY, self.out.read_text())
        self.await_call(" 0 --hook failed")

        hangs_for_a_list = f'{self.hook[1]}; [ -n "$DRIFTWAY_REFUSAL" ] || sleep 1000'
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, *options, hangs_for_a_list]
        process = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE)
        self.await_call(f"{self.last} ")
        process.terminate()
        process.communicate(timeout=PATIENCE_S)  # The hook would keep the pipe open.
        self.assertEqual((process.returncode, NOBODY in self.out.read_text()), (-signal.SIGTERM, True))

    def test_a_single_runs_list_is_withdrawn_at_its_expiry_unless_it_is_a_record_or_was_replaced(self):
        record, replaced, lock = self.folder / "record.csv", self.folder / "replaced", f"{self.out}.lock"
        self.fetch("--out", record, "--hook", "true")
        self.fetch(
            "--format",
            "ids",
            "--out",
            replaced,
            "--hook",
            f"printf mine > {replaced}.new; mv {replaced}.new {replaced}",
        )
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, "--format", "torrc"]
        run("flock", lock, *command, "--out", self.out, *self.hook, env=self.environment)
        run("flock", lock, "true")
        self.out.chmod(0o640)
        self.assertNotIn(NOBODY, self.out.read_text())
        self.set_clock(DAY_S)
        self.await_call(" 0 the list expired")
        self.assertIn(NOBODY, self.out.read_text())
        need(lambda: not running_fetches(), "the end of what fetch left running")
        self.assertEqual(("0" * 40 in record.read_text(), replaced.read_text()), (False, "mine"))

    def test_a_list_that_runs_renew_for_a_hook_is_withdrawn_though_that_fails_once(self):
        fails_once = f'[ "$DRIFTWAY_REFUSAL" ] && mkdir {self.folder}/first && exit 1; {self.hook[1]}'
        for _ in range(2):
            self.assertEqual(self.fetch("--format", "json", "--out", self.out, "--hook", fails_once).returncode, 0)
        self.set_clock(DAY_S)
        self.await_call(" 0 the list expired")

    def test_a_hook_that_fails_through_a_later_run_is_repeated_for_its_refusal(self):
        broken = self.folder / "broken"
        command = ["--format", "torrc", "--out", self.out, "--hook", f"test ! -e {broken} && {self.hook[1]}"]
        self.assertEqual(self.fetch(*command).returncode, 0)
        broken.touch()
        for _ in range(2):
            self.assertEqual(self.fetch(*command).returncode, 1)
        broken.unlink()
        need(lambda: not running_fetches(), "the end of what fetch left running")
        self.assertEqual(self.calls.read_text().count(" 0 --hook failed"), 1)

    def test_a_run_that_ends_its_terminals_session_keeps_its_list(self):
        paths = [self.folder / f"list{place}" for place in range(20)]
        for path in paths:
            ends = [self.enterContext(os.fdopen(end)) for end in os.openpty()]
            command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, "--format", "torrc"]
            run("setsid", "--ctty", "--wait", *command, "--out", path, env=self.environment, stdin=ends[1])
        self.assertFalse(until(lambda: any(NOBODY in path.read_text() for path in paths), 2))

    def test_a_hook_is_not_repeated_for_a_refusal_that_a_list_has_just_replaced(self):
        broken = self.folder / "broken"
        broken.touch()
        command = ["--format", "torrc", "--out", self.out, "--hook", f"test ! -e {broken} && {self.hook[1]}"]
        self.fetch(*command)
        time.sleep(0.5)  # So that it is stopped in its pause.
        (repeater,) = need(lambda: len(found := running_fetches()) == 1 and found, "one process")
        os.kill(repeater, signal.SIGSTOP)
        broken.unlink()
        self.assertEqual(self.fetch(*command).returncode, 0)
        time.sleep(10)
        os.kill(repeater, signal.SIGCONT)
        need(lambda: repeater not in running_fetches(), "its end")
        self.assertNotIn("failed", self.calls.read_text())

    def test_a_list_is_withdrawn_when_a_shutdown_ends_its_keeper(self):
        fails_once = f'[ "$DRIFTWAY_REFUSAL" ] && mkdir {self.folder}/first && exit 1; {self.hook[1]}'
        for kind, ending in (("torrc", signal.SIGTERM), ("ids", signal.SIGHUP)):
            self.fetch("--format", kind, "--out", self.out, "--hook", fails_once)
            self.assertNotIn("F" * 40, self.out.read_text())
            (keeper,) = running_fetches()
            os.kill(keeper, ending)
            need(lambda: not running_fetches(), "its end")
            self.assertIn("F" * 40, self.out.read_text())
            self.await_call(" 0 the process that would withdraw the list at its expiry was ended")

    @known_bug("a-list-outlives-its-keeper")
    def test_a_list_is_withdrawn_though_no_process_is_left_to_do_it(self):
        self.fetch("--format", "torrc", "--out", self.out)
        for process in running_fetches():
            os.kill(process, signal.SIGKILL)
        need(lambda: not running_fetches(), "their end")
        self.set_clock(DAY_S)
        promise(until(lambda: NOBODY in self.out.read_text(), 2), "an expired list is in force")

    def test_a_list_is_withdrawn_though_its_hook_or_a_script_has_edited_it(self):
        appends, rewrites = 'echo "StrictNodes 1" >>"$DRIFTWAY_FILE"', 'sed -i "1a #" "$DRIFTWAY_FILE"'
        cases = [(kind, hook, "true") for kind in ("torrc", "ids") for hook in (appends, rewrites)]
        cases += [(kind, "true", after) for kind in ("torrc", "ids") for after in (appends, 'touch "$DRIFTWAY_FILE"')]
        cases += [("torrc", "true", rewrites)]
        for place, (kind, hook, after) in enumerate(cases):
            path = self.folder / f"list{place}"
            self.assertEqual(self.fetch("--format", kind, "--out", path, "--hook", hook).returncode, 0)
            run("sh", "-c", after, env=os.environ | {"DRIFTWAY_FILE": str(path)})
            self.assertNotIn("F" * 40, path.read_text())
        self.set_clock(DAY_S)
        need(lambda: not running_fetches(), "the end of what fetch left running")
        for place, case in enumerate(cases):
            text = (self.folder / f"list{place}").read_text()
            self.assertEqual(("F" * 40 in text, text.count("StrictNodes")), (True, case.count(appends)), case)
            self.assertNotRegex(text.rpartition("/ExitNodes")[2], r"relay-|127\.")

    def test_a_list_is_withdrawn_though_an_editor_has_replaced_it_with_more_or_fewer_lines(self):
        edits = ("$a mine", "2i mine", "2d", "2c mine", "s/$/\\r/")
        cases = [(kind, edit) for kind in ("ids", "csv") for edit in edits] + [("json", "$a mine")]
        for place, (kind, edit) in enumerate(cases):
            path = self.folder / f"list{place}"
            path.touch()
            self.assertEqual(self.fetch("--format", kind, "--out", path, "--hook", "true").returncode, 0)
            run("sed", "-i", edit, path)
            self.assertIn("relay-", path.read_text())
        self.set_clock(DAY_S)
        need(lambda: not running_fetches(), "the end of what fetch left running")
        for place, (kind, edit) in enumerate(cases):
            refusal = self.folder / f"refusal.{kind}"
            self.fetch("--format", kind, "--out", refusal)
            mine = ["mine"] if "mine" in edit else []
            text = (self.folder / f"list{place}").read_text()
            self.assertEqual(text.splitlines(), refusal.read_text().splitlines() + mine, (kind, edit))

    @known_bug("an-editor-ends-a-lists-keeper")
    def test_a_list_is_withdrawn_though_it_was_rewritten(self):
        self.assertEqual(self.fetch("--format", "torrc", "--out", self.out).returncode, 0)
        run("sed", "-i", "1d", self.out)
        self.set_clock(DAY_S)
        need(lambda: not running_fetches(), "the end of what fetch left running")
        promise(NOBODY in self.out.read_text(), "the expired list is still in force")

    def test_an_earlier_run_does_not_take_over_a_list_that_is_rewritten_at_once(self):
        paths = [self.folder / f"list{place}" for place in range(5)]
        for path in paths:
            self.fetch("--format", "torrc", "--out", path)
            self.fetch("--format", "torrc", "--out", path, "--hop", "entry")
            run("sed", "-i", "1a #", path)
        self.set_clock(DAY_S)
        need(lambda: not running_fetches(), "the end of what fetch left running")
        for path in paths:
            self.assertIn(f"EntryNodes {NOBODY}", path.read_text())

    def test_a_hook_that_edits_the_refusal_is_repeated_if_it_fails(self):
        fails_once = f'echo >>"$DRIFTWAY_FILE"; [ "$DRIFTWAY_REFUSAL" ] && mkdir {self.folder}/first && exit 1'
        self.fetch("--format", "torrc", "--out", self.out, "--hook", f"{fails_once}; {self.hook[1]}")
        self.set_clock(DAY_S)
        self.await_call(" 0 the list expired")

    def test_an_unknown_command_spares_a_list_and_a_refusal_without_a_hook_gets_the_lists(self):
        self.fetch("--format", "torrc", "--out", self.out, *self.hook)
        self.audit("verify", self.out)
        self.assertNotIn(NOBODY, self.out.read_text())
        self.assertIn("now allows no relay", self.fetch("--out", self.out, "--typo").stderr)
        self.await_call(" 0 another run")

    def test_only_the_last_run_keeps_a_list(self):
        for kind, hook in (("ids", "true"), ("torrc", "true"), ("torrc", 'echo >>"$DRIFTWAY_FILE"')):
            for _ in range(3):
                self.fetch("--format", kind, "--out", self.out, "--hook", hook)
            need(lambda: len(running_fetches()) == 1, "one keeper")

    def test_follow_refuses_when_its_consensus_runs_out_between_two_refreshes(self):
        hung = self.serve(lambda _: threading.Event().wait())
        self.follow(hung, "--timeout", "3600", "--consensus", self.consensus(lambda _: "Exit", ends_in_s=2 - DAY_S))
        self.await_list(f"Epoch {self.last},")
        self.set_clock(3)
        self.await_list(NOBODY)

    def test_follow_notices_each_removal_by_its_hook(self):
        self.fetch()
        log = self.folder / "log"
        self.follow(self.honest, "--hook", 'rm "$DRIFTWAY_FILE"', stderr=self.enterContext(log.open("w")))
        need(lambda: log.read_text().count("changed or removed") >= 2, "two notices")

    def test_follow_runs_a_hook_that_failed_on_a_refusal_again_before_it_ends(self):
        self.fetch()
        fails_once = f"mkdir {self.folder}/first && exit 1; {self.hook[1]}"
        process = self.follow(self.honest, "--country", "SG", "--hook", fails_once, stderr=subprocess.PIPE, text=True)
        next(line for line in process.stderr if "--hook exited" in line)
        process.terminate()
        self.assertEqual((process.wait(PATIENCE_S), self.calls.exists()), (0, True))

    def test_diagnostics_change_no_choice(self):
        def without_diagnostics(rows):
            return [row | dict.fromkeys(("score", "lat", "lon", "radius_km"), "") for row in rows]

        table, detailed = self.rows("--all"), self.rows("--all", "--diagnostics")
        full = list(csv.DictReader(self.file(f"/v1/epochs/{self.last}/verdict.csv").decode().splitlines()))
        self.assertNotEqual(without_diagnostics(full), table)
        self.assertEqual(without_diagnostics(detailed), table)
        self.assertEqual([row["score"] for row in detailed], [row["score"] for row in full])

    def test_no_column_that_names_a_relay_is_empty_in_a_refusal(self):
        consensus = self.consensus(lambda _: "Exit")
        for kind, rows_in in (
            ("csv", lambda text: list(csv.DictReader(text.splitlines()))),
            ("json", lambda text: json.loads(text)["relays"]),
        ):
            self.fetch("--consensus", consensus, "--format", kind, "--out", self.out)
            columns = rows_in(self.out.read_text())[0].keys()
            self.fetch("--consensus", consensus, "--format", kind, "--out", self.out, "--country", "SG")
            for row in rows_in(self.out.read_text()):
                self.assertEqual(row.keys(), columns)
                self.assertTrue(all(row[name] for name in ("id", "address", "fingerprint", "nickname")), row)

    def test_a_url_among_the_countries_gives_no_password_to_the_log_or_the_hook(self):
        url = f"https://ada:hunter2{'0' * 80}@mirror.invalid"
        done = self.fetch("--out", self.out, *self.hook, "--country", "DE", url)
        self.assertIn("that is --from", done.stderr)
        self.assertNotIn("hunter2", done.stderr)
        self.assertFalse(self.calls.exists())

    def test_no_signal_that_follow_can_catch_leaves_its_list_behind(self):
        for ending in (signal.SIGALRM, signal.SIGXCPU):
            process = self.follow(self.honest)
            self.await_list(f"Epoch {self.last},")
            process.send_signal(signal.SIGUSR1)
            process.send_signal(signal.SIGUSR2)
            self.out.unlink()
            need(lambda p=process: self.out.exists() or p.poll(), "the list")
            self.assertIsNone(process.poll())
            process.send_signal(ending)
            self.assertEqual((process.wait(PATIENCE_S), NOBODY in self.out.read_text()), (0, True))

    def test_a_hook_that_touches_the_file_is_not_run_again_and_again(self):
        self.fetch()
        self.environment["NO_FAKE_STAT"] = "1"
        for touch, most_calls in (("chmod 644", 1), ("echo >>", 2)):
            self.calls.unlink(missing_ok=True)
            process = self.follow(self.honest, "--hook", f'sleep 0.1; {touch} "$DRIFTWAY_FILE"; {self.hook[1]}')
            self.await_call(f"{self.last} ")
            time.sleep(2)
            self.assertLessEqual(len(self.calls.read_text().splitlines()), most_calls)
            process.terminate()
            process.wait(PATIENCE_S)

    def test_the_python_package(self):
        run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", self.folder / "site")
        hung = self.serve(lambda _: time.sleep(PATIENCE_S))
        ids = self.fetch("--country", "@eu", "--not-in", "PL", "--format", "ids", "--no-state").stdout.split()
        environment = self.environment | {"PYTHONPATH": str(self.folder / "site")}
        consensus = self.consensus(lambda place: ("Exit Fast", "Exit", "Guard Fast")[place % 3])
        joined = ["--consensus", consensus, "--hop", "exit", "--flags", "Fast", "--least-bandwidth", 10]
        self.fetch(*joined, "--format", "json", "--out", f"{consensus}.json", "--no-state")
        arguments = [self.genesis, self.honest, hung, consensus, *ids]
        run(sys.executable, "-B", ROOT / "tests/python/user.py", *arguments, env=environment)

    def test_a_program_may_exit_while_its_follower_refreshes(self):
        host = self.folder / "host"
        library = [PROGRAMS / "libdriftway-audit.so.0", f"-Wl,-rpath,{PROGRAMS}"]
        run("cc", "-I", ROOT / "src/capi", ROOT / "tests/capi/exiting_host.c", *library, "-o", host)
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        for scheme in ("http", "https"):
            for microseconds in [*range(0, 4000, 50), *range(4000, 60_000, 2000)]:
                source = f"{scheme}://127.0.0.1:{silent.getsockname()[1]}"
                run(host, self.genesis, source, microseconds, env=self.environment)

    def test_the_example_follower(self):
        example = self.folder / "example"
        library = [PROGRAMS / "libdriftway-audit.so.0", f"-Wl,-rpath,{PROGRAMS}"]
        run("cc", "-I", ROOT / "src/capi", ROOT / "examples/follow_relays.c", *library, "-o", example)
        count = len(self.rows("--country", "DE", "--no-state"))
        command = [example, self.genesis, "DE", self.honest]
        process = self.enterContext(subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        self.assertEqual(process.stdout.readline(), f"epoch {self.last}: {count} relays\n")
        self.set_clock(DAY_S)
        self.assertIn("expired", next(line for line in process.stdout if line.startswith("use no relay")))


if __name__ == "__main__":
    unittest.main()
