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

from mirrors import DAY_S, MirrorsTest
from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, attempt, need, run, until
from tor_documents import Authority, authorities, signed, trust_authorities

NOBODY = f"${'0' * 40},${'F' * 40}"
REFUSED = "It could choose no relay"  # A followed torrc names only NOBODY, so its first line tells.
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

    def follow(self, source, *options, kind="torrc", **more):
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", source, "--follow", "--out", self.out]
        process = subprocess.Popen([*command, "--format", kind, *options], env=self.environment, **more)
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
        for rows, text in (("mine,NL", "Epoch "), ("yours,NL", REFUSED), ("mine,DE", "Epoch "), ("mine,SG", REFUSED)):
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
        self.assertEqual(sorted(relay["fingerprint"] for relay in relays), [f"{weight:040X}" for weight in weights])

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
            for options in ([], ["--consensus", consensus], ["--country", "SG"], ["--out", self.out]):
                if printed := self.fetch("--format", "torrc", "--hop", hop, *options).stdout:
                    self.out.write_text(printed)
                self.assertIn("Configuration was valid", run(*tor, "--verify-config"))
                taken = [line for line in run(*tor, "--dump-config", "short").splitlines() if line.startswith(option)]
                self.assertEqual(taken, self.out.read_text().splitlines()[-1:])

    def test_a_printed_torrc_allows_no_relay_and_says_why(self):
        for hop in ("entry", "middle", "exit"):
            for joined in ([], ["--consensus", self.consensus(lambda _: "Exit Guard")]):
                done = self.fetch("--format", "torrc", "--hop", hop, *joined)
                self.assertEqual((done.returncode, "--follow" in done.stderr), (0, True))
                self.assertEqual(set(re.findall(r"(?m)^\w+ (.*)", done.stdout)), {NOBODY})

    def test_a_follower_takes_no_tor_beyond_a_line_that_could_break(self):
        for control in ("192.0.2.1:9051", "[2001:db8::1]:9051", "tor:9051"):
            self.out.write_text("ExitNodes 192.0.2.9\n")
            process = self.follow(self.honest, "--control", control, stderr=subprocess.PIPE, text=True)
            self.assertIn("on loopback", process.communicate(timeout=10)[1])
            self.assertEqual((process.returncode, NOBODY in self.out.read_text()), (1, True))

    def test_any_failure_leaves_a_file_that_allows_no_relay(self):
        for failing in (["--country", "SG"], ["--country", "@typo"], ["--consensus", self.folder / "missing"]):
            for kind in ("csv", "json", "geojson"):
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
        self.assertNotIn(REFUSED, self.out.read_text())
        self.set_clock(DAY_S)
        self.await_list(REFUSED)
        self.await_call(f" 0 the verdict of epoch {self.last} expired")
        process.terminate()
        self.assertEqual(process.wait(PATIENCE_S), 0)

    def test_follow_refuses_while_the_choice_is_empty_and_once_it_has_stopped(self):
        process = self.follow(self.honest, "--consensus", self.consensus(lambda _: "Exit"))
        self.await_list(f"Epoch {self.last},")
        self.consensus(lambda _: "Guard")
        self.await_list(REFUSED)
        self.consensus(lambda _: "Exit")
        self.await_list(f"Epoch {self.last},")
        process.terminate()
        self.assertEqual((process.wait(PATIENCE_S), REFUSED in self.out.read_text()), (0, True))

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
        self.await_list(REFUSED)

    def test_a_single_run_that_is_ended_leaves_a_refusal(self):
        asked = threading.Semaphore(0)
        hung = self.serve(lambda _: (asked.release(), time.sleep(PATIENCE_S)))
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--no-state", "--from", hung]
        for ending in (signal.SIGTERM, signal.SIGHUP, signal.SIGALRM):
            for output in (["--format", "torrc"], ["--out", self.out, *self.hook]):
                self.fetch("--out", self.out)
                process = subprocess.Popen([*command, *output], env=self.environment, stdout=subprocess.PIPE, text=True)
                self.assertTrue(asked.acquire(timeout=PATIENCE_S))
                process.send_signal(ending)
                printed = process.communicate(timeout=PATIENCE_S)[0]
                self.assertIn("F" * 40, self.out.read_text() if "--out" in output else printed)
                self.assertEqual(process.returncode, -ending)
            self.await_call(f" 0 fetch was ended by signal {ending.value}")

    def test_a_single_run_leaves_no_old_list_for_a_closed_log_or_a_limit_on_files(self):
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--no-state", "--from", self.honest]
        command += ["--out", self.out]
        reader, writer = os.pipe()
        os.close(reader)
        for start, options in (([], ["--country", "SG"]), (["prlimit", "--fsize=1000"], [])):
            self.fetch("--out", self.out)
            subprocess.run([*start, *command, *options], env=self.environment, stderr=writer, check=False)
            ids = [row["id"] for row in csv.DictReader(self.out.read_text().splitlines())]
            self.assertEqual(ids, ["0" * 40, "F" * 40])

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

    def test_a_hook_keeps_its_limit_though_fetch_is_killed(self):
        self.clock.write_text(f"@{self.clock.read_text()} x10")  # The clock runs, and sleeps are a tenth as long.
        marker = self.folder / "hook's id"
        hook = f'echo $$ >"{marker}"; exec env -u LD_PRELOAD sleep 1000'
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, "--out", self.out]
        with subprocess.Popen([*command, "--hook", hook], env=self.environment) as process:
            status = Path(f"/proc/{int(need(lambda: marker.exists() and marker.read_text(), 'the hook'))}/status")
            time.sleep(1)
            process.kill()
        need(lambda: not status.exists() or "zombie" in status.read_text(), "the hook's end")

    def test_a_single_run_whose_hook_fails_or_is_ended_leaves_a_refusal(self):
        options = ["--out", self.out, "--hook"]
        self.assertEqual(self.fetch(*options, f"{self.hook[1]}; false").returncode, 1)
        self.assertIn("F" * 40, self.out.read_text())
        self.await_call(" 0 --hook failed")

        hangs_for_a_list = f'{self.hook[1]}; [ -n "$DRIFTWAY_REFUSAL" ] || sleep 1000'
        command = [PROGRAM, "fetch", "--checkpoint", self.genesis, "--from", self.honest, *options, hangs_for_a_list]
        process = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE)
        self.await_call(f"{self.last} ")
        process.terminate()
        process.communicate(timeout=PATIENCE_S)  # The hook would keep the pipe open.
        self.assertEqual((process.returncode, "F" * 40 in self.out.read_text()), (-signal.SIGTERM, True))

    def test_a_single_run_leaves_no_process_and_no_list_that_does_not_state_its_expiry(self):
        expiry = re.findall(r"valid until (\S+): ", self.fetch().stderr)[0]
        for kind, stated in (
            ("csv", lambda text: {row["valid_until"] for row in csv.DictReader(text.splitlines())}),
            ("json", lambda text: {json.loads(text)["valid_until"]}),
            ("geojson", lambda text: {json.loads(text)["valid_until"]}),
        ):
            for joined in ([], ["--consensus", self.consensus(lambda _: "Exit")]):
                self.assertEqual(self.fetch("--format", kind, "--out", self.out, *self.hook, *joined).returncode, 0)
                self.assertEqual(stated(self.out.read_text()), {expiry})
                self.assertEqual(stated(self.fetch("--format", kind, *joined).stdout), {expiry})
        for options, status in ((["ids"], 1), (["torrc", *self.hook], 1), (["torrc"], 0)):
            done = self.fetch("--out", self.out, "--format", *options)
            self.assertEqual((done.returncode, "--follow" in done.stderr), (status, True))
            self.assertIn("F" * 40, self.out.read_text())
            self.assertNotRegex(self.out.read_text(), r"relay-|127\.")
        self.assertEqual(running_fetches(), [])

    def test_followed_ids_state_their_expiry_and_a_mount_of_the_file_keeps_no_list(self):
        listed, mounted = self.fetch("--format", "ids"), self.folder / "mounted"
        latest = [self.last - 1]
        mirror = self.serve(lambda asked: asked.reply(self.file(asked.path.replace("latest", str(latest[0])))))
        self.set_clock(-1)
        self.follow(mirror, "--no-state", kind="ids")
        self.await_list("relay-")
        first = self.out.read_text()
        mounted.touch()
        run("mount", "--bind", "-o", "ro", self.out, mounted)
        self.addCleanup(run, "umount", mounted)
        with self.out.open() as slow_reader:
            latest[0] = self.last
            self.set_clock(self.epoch_s)
            self.await_list("valid_until=" + re.findall(r"valid until (\S+): ", listed.stderr)[0])
            self.assertFalse(until(lambda: mounted.read_text() != first, 1))
            self.assertEqual(slow_reader.read(), first)
        *ids, expiry = self.out.read_text().splitlines()
        self.assertEqual((ids, len(expiry)), (listed.stdout.splitlines(), 65))  # An id has at most 64.
        need(lambda: mounted.read_text().split() == ["0" * 40, "F" * 40], "the refusal in the mounted file")

    def test_the_vanguards_secret_lasts_and_is_its_owners_alone(self):
        kept = self.folder / f".{self.out.name}.vanguards"

        def secret_after_a_run():
            process = self.follow(self.honest, "--hop", "middle", umask=0)
            self.await_list(f"Epoch {self.last},")
            self.assertEqual(set(re.findall(r"[0-9A-Fa-f]{64}|127\.", self.out.read_text())), set())
            process.terminate()
            self.assertEqual((process.wait(PATIENCE_S), kept.stat().st_mode & 0o777), (0, 0o600))
            return kept.read_bytes()

        first = secret_after_a_run()
        self.assertEqual(secret_after_a_run(), first)
        kept.chmod(0o640)
        self.assertNotEqual(secret_after_a_run(), first)
        self.assertNotRegex(self.fetch("--format", "torrc", "--hop", "middle").stdout, "[0-9a-f]{64}")

    def test_a_malformed_command_line_changes_no_file(self):
        self.fetch("--out", self.out)
        before = self.out.read_text()
        done = self.fetch("--format", "ids", "--out", self.out, *self.hook, "--typo")
        self.assertGreaterEqual(done.returncode, 100)
        self.assertEqual((self.out.read_text(), done.stdout, self.calls.exists()), (before, "", False))

    def test_follow_refuses_when_its_consensus_runs_out_between_two_refreshes(self):
        hung = self.serve(lambda _: threading.Event().wait())
        self.follow(hung, "--timeout", "3600", "--consensus", self.consensus(lambda _: "Exit", ends_in_s=2 - DAY_S))
        self.await_list(f"Epoch {self.last},")
        self.set_clock(3)
        self.await_list(REFUSED)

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
        for ending in (signal.SIGALRM, signal.SIGXCPU, signal.SIGABRT, signal.SIGIO, signal.SIGRTMIN):
            process = self.follow(self.honest)
            self.await_list(f"Epoch {self.last},")
            process.send_signal(signal.SIGUSR1)
            process.send_signal(signal.SIGUSR2)
            self.out.unlink()
            need(lambda p=process: self.out.exists() or p.poll(), "the list")
            self.assertIsNone(process.poll())
            process.send_signal(ending)
            self.assertEqual((process.wait(PATIENCE_S), REFUSED in self.out.read_text()), (0, True))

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
