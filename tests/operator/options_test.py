"""Mistakes on the command line get a message that names the cause, and change nothing."""

import re
import resource
import socket
import subprocess
import time
import unittest
from pathlib import Path

from operators import PATIENCE_S, PEER_PORT, PROGRAM, SEED, OperatorTest, attempt, failure, run

PACKAGING = Path(__file__).resolve().parents[2] / "packaging"


def day(from_now: int) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + from_now * 86_400))


class Options(OperatorTest):
    def test_keygen_makes_a_private_key_that_init_can_use(self) -> None:
        key = self.folder / "my.key"
        public = run("keygen", "--out", key).decode().strip()
        self.assertEqual(key.stat().st_mode & 0o777, 0o600)
        self.assertIn("File exists", failure("keygen", key))
        operator = self.enlist("ada", "--key", key, "--network", "trial")
        self.assertIn(public, operator.directory_row)
        again = run("request", "--config", operator.config, "--network", "trial")
        self.assertEqual(again, (operator.folder / "request.csv").read_bytes())

    def test_keygen_syncs_the_folder_of_its_key(self) -> None:
        traced = ["strace", "-y", "-e", "fsync", PROGRAM, "keygen", self.folder / "my.key"]
        self.assertIn(f"<{self.folder}>)", subprocess.run(traced, capture_output=True, text=True, check=True).stderr)

    def test_genesis_reads_numbers_in_decimal_and_refuses_an_empty_option(self) -> None:
        ada = self.enlist("ada", "--network", "trial")
        command = ["genesis", ada.folder / "request.csv", "--network", "trial", "--seed", SEED, "--force"]
        command += ["--first-close", "2030-01-01T00:00:00Z"]
        self.assertIn("--directory: it is empty", failure(*command, "--out", self.genesis, "--directory", ""))
        made = [run(*command, "--out", self.folder / seats, "--seats", seats) for seats in ("0256", "256")]
        self.assertEqual(made[0], made[1])

    def test_an_option_without_its_value_does_not_swallow_the_next(self) -> None:
        for slip in (["--from", "--not-in", "DE"], ["--state=", "--not-in=DE"], ["--state", "--proxy=socks5h://x:9"]):
            with self.subTest(slip):
                done = attempt("fetch", "--checkpoint", self.genesis, *slip)
                self.assertGreaterEqual(done.returncode, 100)
                self.assertIn(b"no value before --", done.stderr)

    def test_fetch_refuses_a_filter_that_would_pass_more_than_was_meant(self) -> None:
        lists = ["", ",", "IS,", " ", "[]", "{}", "[,]", "UK", "EU", "Iceland"]
        odd = [(option, text) for option in ("--country", "--not-in") for text in lists]
        for option, text in odd + [("--least-margin", text) for text in ("", "-1", "0x10", "1.5", "65536", "{}")]:
            with self.subTest(option=option, text=text):
                self.assertIn(option, failure("fetch", "--from", "http://127.0.0.1:1", option, text))

    def test_init_refuses_a_claim_that_could_never_be_verified(self) -> None:
        good = {"--id": "ada", "--address": "127.0.0.1", "--country": "IS", "--lat": "64.1", "--lon": "-21.9"}
        for mistake, message in [
            ({"--country": "UK"}, "GB"),
            ({"--lat": "-21.9", "--lon": "64.1"}, "swapped"),
            ({"--lon": "21.9"}, "a sign"),
            ({"--lat": "0", "--lon": "0"}, "missing"),
            ({"--lat": "64,1"}, "--lat"),
            ({"--lat": "nan"}, "lat"),
            ({"--address": "relay.example"}, "--address"),
            ({"--address": "0.0.0.0"}, "wildcard"),
            ({"--address": "10.0.0.5"}, "private address"),
            ({"--address": "fd00::5"}, "private address"),
            ({"--address": "fe80::1"}, "link-local"),
            ({"--address": "::ffff:10.0.0.5"}, "private address"),
            ({"--id": "x" * 65}, "1 to 64"),
            ({"--port": "70000"}, "--port"),
            ({"--port": "0"}, "port"),
            ({"--port": "7401"}, "--public-http-port"),
        ]:
            with self.subTest(mistake):
                options = [f"{name}={value}" for name, value in (good | mistake).items()]
                self.assertIn(message, failure("init", "--dir", self.folder / "new", *options))
                self.assertFalse((self.folder / "new").exists())

    def test_genesis_is_reproducible_and_checks_its_options(self) -> None:
        ada, ben = (self.enlist(name, "--network", "trial") for name in ("ada", "ben"))
        requests = [ada.folder / "request.csv", ben.folder / "request.csv"]
        history = self.folder / "history.csv"
        history.write_text("id,country,since\nada,DE,2020-01-01\n")
        stale = self.folder / "stale.csv"
        stale.write_text(f"id,key,address\n{ada.directory_row}\n")
        good = {"--network": "trial", "--seed": SEED, "--first-close": day(7), "--out": str(self.genesis)}
        for mistake, message in [
            ({"--seed": "1234"}, "--seed: expected 64 hex digits"),
            ({"--network": "other"}, "request.csv, line 2"),
            ({"--first-close": "1/2/2030"}, "--first-close"),
            ({"--first-close": day(-300)}, "300 days ago"),
            ({"--first-close": day(400)}, "days away"),
            ({"--history": str(history), "--standing-before": day(365)}, "in the future"),
            ({"--seats": "0"}, "seats"),
            ({"--seats": "-1"}, "seats"),
            ({"--epoch-seconds": "0"}, "epoch length"),
            ({"--directory": str(stale)}, 'does not list founder "ben"'),
            ({"--history": str(history)}, "--standing-before"),
            ({"--history": str(history), "--standing-before": "2019-01-01"}, "no founder would have standing"),
        ]:
            with self.subTest(mistake):
                options = [f"{name}={value}" for name, value in (good | mistake).items()]
                self.assertIn(message, failure("genesis", *requests, *options))
                self.assertFalse(self.genesis.exists())

        options = [f"{name}={value}" for name, value in good.items()]
        options += [f"--history={history}", "--standing-before=2021-01-01"]
        first = run("genesis", *requests, *options)
        self.assertIn(b"2, of which 1 have standing", first)
        self.assertIn("exists already", failure("genesis", *requests, *options))
        self.genesis.unlink()
        self.assertEqual(run("genesis", *reversed(requests), *options), first)
        self.genesis.unlink()

    def test_genesis_questions_a_term_that_outlasts_its_checkpoint(self) -> None:
        request = self.enlist("ada", "--network", "trial").folder / "request.csv"
        command = ["genesis", request, "--network", "trial", "--seed", SEED, "--out", self.genesis, "--term-epochs"]
        self.assertIn("a term of over 30 days", failure(*command, 721))
        run(*command, 720)

    def test_genesis_questions_addresses_that_cannot_be_meant(self) -> None:
        claim = ["--network", "trial", "--country", "DE", "--lat", 50.1, "--lon", 8.7, "--force"]
        addresses = {"ada": "192.0.2.1", "twin": "192.0.2.1", "private": "10.0.0.5", "local": "127.0.0.2"}
        for name, address in addresses.items():
            run("init", "--dir", self.folder / name, "--id", name, "--address", address, *claim)
        doubts = [("twin", "only one node can listen"), ("private", "private"), ("local", "loopback")]
        for name, port, public_port in [("same-mirror", 7500, 7401), ("on-its-mirror", 7401, 7501)]:
            ports = ["--port", port, "--public-http-port", public_port]
            run("init", "--dir", self.folder / name, "--id", name, "--address", addresses["ada"], *claim, *ports)
            doubts.append((name, "only one node can listen at 192.0.2.1:7401"))
        for name, message in doubts:
            with self.subTest(name):
                requests = [self.folder / each / "request.csv" for each in ("ada", name)]
                command = ["genesis", *requests, "--network", "trial", "--seed", SEED, "--out", self.genesis]
                command += ["--trust-every-founder"]
                self.assertRegex(failure(*command), f"(?s){message}.*--force")
                self.assertFalse(self.genesis.exists())
                run(*command, "--force")
                self.genesis.unlink()

    def test_genesis_gives_no_standing_unasked_to_a_network_that_is_not_on_loopback(self) -> None:
        claim = ["--network", "trial", "--country", "DE", "--lat", 50.1, "--lon", 8.7]
        for name, address in {"ada": "192.0.2.1", "ben": "2001:db8::2"}.items():
            run("init", "--dir", self.folder / name, "--id", name, "--address", address, *claim)
        history = self.folder / "history.csv"
        history.write_text("id,country,since\nada,DE,2020-01-01\n")
        by_history = ["--history", history, "--standing-before", "2021-01-01"]
        requests = self.folder.glob("*/request.csv")
        command = ["genesis", *requests, "--network", "trial", "--seed", SEED, "--out", self.genesis]
        self.assertRegex(failure(*command, "--force"), "--history .* --trust-every-founder")
        self.assertIn("excludes", failure(*command, *by_history, "--trust-every-founder"))
        self.assertFalse(self.genesis.exists())
        self.assertIn(b"2, of which 1 have standing", run(*command, *by_history))
        self.genesis.unlink()
        self.assertIn(b"2, of which 2 have standing", run(*command, "--trust-every-founder"))

    def test_genesis_names_each_founder_that_gets_no_standing(self) -> None:
        founders = [self.enlist(f"r{number}", "--network", "trial") for number in range(1, 6)]
        history, directory = self.folder / "history.csv", self.folder / "joined.csv"
        history.write_text(
            "id,country,since\nr1,DE,2025-01-01 12:00:00\nR2,DE,2025-01-01\nr3,FR,2025-01-01T12:00:00.000Z\n"
            "r4,DE,2025-07-01\nr5,DE,2025-01-01\nother,??,2025-01-01\n"
        )
        directory.write_text("".join(f"id,key,address\n{each.directory_row}\n" for each in founders))
        options = ["--network", "trial", "--seed", SEED, "--out", self.genesis, "--directory", directory]
        options += ["--history", history, "--standing-before", "2025-06-01"]
        done = attempt("genesis", *(each.folder / "request.csv" for each in founders), *options)
        self.assertIn(b"5, of which 2 have standing", done.stdout, done.stderr)
        causes = dict(re.findall(r'founder "(\w+)" gets no standing: (.*)', done.stderr.decode()))
        self.assertEqual(causes.keys(), {"r2", "r3", "r4"})
        self.assertIn('has one for "R2"', causes["r2"])
        self.assertIn("line 4 has FR", causes["r3"])
        self.assertIn("only since 2025-07-01", causes["r4"])

    def test_a_node_that_cannot_start_says_why(self) -> None:
        (ada,) = self.found("ada")
        self.assertIn("excludes", failure("node", "--config", ada.config, "--new", "--recover"))
        self.assertIn("cannot read", failure("node", "--config", self.folder / "absent.toml"))
        self.assertIn("cannot get", failure("status", "--config", ada.config))

        (ada.folder / "relay.key").chmod(0o644)
        self.assertIn("chmod 600", failure("node", "--config", ada.config, "--new"))
        self.assertFalse(ada.data.exists())
        (ada.folder / "relay.key").chmod(0o600)
        run("node", "--config", ada.config, "--new", "--prepare-only")

        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with socket.socket(socket.AF_INET, kind) as squatter:
                squatter.bind((ada.address, PEER_PORT))
                for command in ("node", "doctor"):
                    self.assertIn(f"{ada.address}:{PEER_PORT}", failure(command, "--config", ada.config))

    def test_a_node_that_cannot_write_stops_and_later_carries_on(self) -> None:
        (ada,) = self.found("ada")
        run("node", "--config", ada.config, "--new", "--prepare-only")
        stopped = subprocess.run(
            [PROGRAM, "node", "--config", ada.config],
            capture_output=True,
            timeout=PATIENCE_S,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (33_000, 33_000)),
        )
        self.assertEqual(stopped.returncode, 1)
        self.assertIn(b"log.sqlite: File too large", stopped.stderr)
        ada.start()
        ada.wait_for("/v1/epochs/0", lambda epoch: epoch["final"])

    def test_recompute_and_export_name_what_is_missing(self) -> None:
        (ada,) = self.found("ada")
        recompute = ["recompute", "--genesis", self.genesis]
        self.assertIn("--data or --file", failure(*recompute))
        self.assertIn("holds no store", failure(*recompute, "--data", ada.data))
        self.assertIn("fails the check", failure(*recompute, "--file", ada.config))
        self.assertIn("not a genesis file", failure("recompute", "--genesis", ada.config, "--data", ada.data))
        run("node", "--config", ada.config, "--new", "--prepare-only")
        self.assertIn("no complete epoch", failure(*recompute, "--data", ada.data))
        self.assertIn("--epoch", failure(*recompute, "--data", ada.data, "--epoch", "3rd"))
        self.assertIn("seal of epoch 3", failure(*recompute, "--data", ada.data, "--epoch", 3))
        export = ["export", "--genesis", self.genesis, "--out", self.folder / "out"]
        self.assertIn(ada.public_url, failure(*export, "--node", ada.public_url))

    def test_the_man_page_and_completion_know_every_command_and_option(self) -> None:
        def completions(*words: str) -> set[str]:
            script = 'source "$0"; COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)); _driftway_audit "$1" "${!#}"'
            command = ["bash", "-c", script + '; echo "${COMPREPLY[@]}"', str(PACKAGING / "completion.bash"), PROGRAM]
            return set(subprocess.check_output([*command, *words], text=True).split())

        subprocess.run([PACKAGING / "make-manual.sh", PROGRAM, self.folder], check=True)
        manual = (self.folder / "driftway-audit.1").read_text().replace("\\-", "-")
        sections = {section.splitlines()[0]: section for section in manual.split(".SS ")[1:]}
        self.assertLessEqual({"init", "genesis", "export", "fetch", "fit", "history alarms"}, set(sections))
        self.assertEqual(completions(""), {"--help", "--version", *(name.split()[0] for name in sections)})
        for command, section in sections.items():
            with self.subTest(command):
                words = command.split()
                options = set(re.findall(r"(?m)^  (?:-\w,|\w+,)?(--[a-z-]+)", run(*words, "--help").decode()))
                self.assertEqual(completions(*words, "--"), options)
                self.assertEqual(set(re.findall(r"\\fB(?:\w+,)?(--[a-z-]+)", section)), options - {"--help"})


if __name__ == "__main__":
    unittest.main()
