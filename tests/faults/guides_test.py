"""The guides' own commands, as they are printed, against the network that docs/launch.md rehearses."""

import contextlib
import csv
import os
import re
import shutil
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from network import PATIENCE_S, PROGRAM, PROGRAMS, ROOT, NetworkTest, need, run, utc


def blocks(page: str, language: str = "sh") -> list[str]:
    return re.findall(rf"(?s)```{language}\n(.*?)```", (ROOT / "docs" / page).read_text())


def script(page: str, without: str | None = None, swaps: dict[str, str] | None = None) -> str:
    """Every block of the page but those that match `without`, so a new one is run unless it is excused here."""
    text = "".join(block for block in blocks(page) if not (without and re.search(without, block)))
    for example, real in (swaps or {}).items():
        assert example in text, f"{page} no longer has {example}"
        text = text.replace(example, real)
    return text


def stand_in(program: str, text: str) -> None:
    Path(program).write_text(f"#!/bin/bash -e\n{text}\n")
    Path(program).chmod(0o755)


def rows_of(file: str) -> list[dict[str, str]]:
    return list(csv.DictReader(Path(file).read_text().splitlines()))


class Guides(NetworkTest):
    def setUp(self) -> None:
        super().setUp()
        os.chdir(self.folder)
        os.environ["PATH"] = f"{self.folder}:{PROGRAMS}:{os.environ['PATH']}"

    def tearDown(self) -> None:
        # The guides leave nodes running, which would write to the folder as it is removed. The test is process 1 of a
        # namespace of its own, so every other process there is one that it started.
        while others := {int(entry.name) for entry in Path("/proc").glob("[0-9]*")} - {os.getpid()}:
            for pid in others:  # Any of them may first start another, which the next turn finds.
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(-1, os.WNOHANG)
        super().tearDown()

    def attempt_shell(self, text: str) -> tuple[int, str]:
        # Not a pipe, which the rehearsal's nodes would hold open.
        with open("printed", "w") as printed:
            done = subprocess.run(["bash", "-ec", text], stdout=printed, stderr=printed, timeout=2 * PATIENCE_S)
        return done.returncode, Path("printed").read_text()

    def shell(self, text: str) -> str:
        status, printed = self.attempt_shell(text)
        self.assertEqual(status, 0, text + printed)
        return printed

    def test_each_kind_of_user_gets_to_the_end(self) -> None:
        self.assertIn('"r1": verified', self.shell(blocks("launch.md")[-1]))
        for guide in (self.pick, self.preview, self.monitor, self.audit, self.look_back, self.launch_anew):
            with self.subTest(guide.__name__):
                guide()

    def test_a_volunteer_joins_and_survives_a_lost_disk_and_a_dead_machine(self) -> None:
        self.shell(blocks("launch.md")[-1])
        self.shell(blocks("clients.md")[0])
        # tests/packages has the real user and folders. Here the node's are in the test's own.
        stand_in("runuser", 'shift 3; cd ~/etc; [[ $2 = init ]] || set -- "$@" --config node.toml; exec "$@"')
        stand_in("systemctl", "cd ~/etc; driftway-audit node --config node.toml &>> ../log & echo $! > ../pid")
        stand_in("systemd-tmpfiles", "mkdir ~/data")
        here = {"/etc/driftway-audit": "~/etc", "/var/lib/driftway-audit": "~/data", "/path/to": "~"}
        place = {"192.0.2.1": "127.0.0.5", "IS --lat 64.1 --lon -21.9": "DE --lat 50.1 --lon 8.7"}
        Path("etc").mkdir()

        def await_verification() -> None:
            status = "runuser -u driftway-audit -- driftway-audit status > status && grep ': verified' status"
            need(lambda: self.attempt_shell(status)[0] == 0, "status to pass, and call the relay verified")

        def lose(*files: str) -> None:
            os.kill(pid := int(Path("pid").read_text()), signal.SIGKILL)
            os.waitpid(pid, 0)  # The test is process 1, so it has adopted the node.
            run("rm", "-r", *files)

        # `doctor` fails until the relay is listed.
        swaps = here | place | {"$audit doctor": "$audit doctor || true"}
        printed = self.shell(
            script("operating.md", without=r"^tar|^docker|--recover|--lost-before|^\$audit status", swaps=swaps)
        )
        self.assertIn('ok    genesis: network "trial"', printed)
        (row,) = re.findall(r"(?m)^myrelay,.*\n", printed)
        for directory in Path().glob("**/directory.csv"):
            with directory.open("a") as rows:
                rows.write(row)
        await_verification()

        lose("data")
        self.shell(script("operating.md", without=r"^(?!systemd-tmpfiles)"))
        await_verification()

        lose("data", "etc/node.toml", "etc/genesis.bin", "etc/directory.csv")
        self.shell(script("fleets.md", without="--fleet|rsync", swaps=here))
        await_verification()

    def pick(self) -> None:
        # apps_test.py builds and runs the program in C.
        self.assertRegex(self.shell(script("clients.md", without="^cmake")), r"\nr1,127\.0\.0\.1,DE,.*,verified,")
        run("cmake", "--install", PROGRAMS, "--component", "python", "--prefix", "site")
        (example,) = blocks("clients.md", "python")
        self.assertIn("127.0.0.", run(sys.executable, "-B", "-c", example, env=os.environ | {"PYTHONPATH": "site"}))

    def preview(self) -> None:
        swaps = {"812": "latest", "192.0.2.7": "127.0.0.1", "198.51.100.4": "127.0.0.2"}
        self.assertEqual(self.shell(script("preview.md", swaps=swaps)).count("A relay in Germany"), 2)

    def monitor(self) -> None:
        stand_in("mail", 'echo "$2" >> subjects; cat > /dev/null')
        self.shell(script("monitoring.md", swaps={"watch myrelay": "watch myrelay --once --at-once"}))
        self.assertRegex(Path("subjects").read_text(), r"^A test .*\n.*not-enrolled.*\n$")

    def audit(self) -> None:
        checkpoint = re.findall(r'checkpoint = "(.*)"', Path("n1/log").read_text())[-1]
        swaps = {"myrelay": "r1", "EPOCH:HASH": checkpoint, "192.0.2.1": "127.0.0.1"}
        # The last command prints the verdict's bytes.
        printed = self.shell(script("auditing.md", swaps=swaps | {"--via": "--out verdict.bin --via"}))
        self.assertEqual(printed.count("- Verified:"), 2)
        self.assertEqual(len(set(re.findall(r"(?m)^verdict +(\w+)", printed))), 1)
        self.assertEqual([row["id"] for row in rows_of("verdict.csv")], ["r1", "r2", "r3", "r4"])

    def look_back(self) -> None:
        # The history follows the seals by a moment, and `changes` takes two verdicts.
        text = script("history.md", swaps={"myrelay": "r1", "2027-03-01": "1", "duckdb": "true"})
        need(lambda: self.attempt_shell(text)[0] == 0, f"these to pass:\n{text}")
        self.assertLessEqual({"epoch", "to", "rtt_ms", "distance_km"}, rows_of("rtts.csv")[0].keys())
        self.assertLessEqual({"epoch", "id", "status"}, rows_of("verdicts.csv")[0].keys())

    def launch_anew(self) -> None:
        # restart_test.py has the restart itself.
        self.shell("cat n?/request.csv > founders.csv")
        swaps = {"--data data": "--data n1/data", "NAME": "trial", "HEX64": "5e" * 32, "TIME": utc(3600)}
        printed = self.shell(script("restart.md", without="driftway-audit restart", swaps=swaps | {":7402": ":7501"}))
        self.assertIn("id,", Path("dead.csv").read_text())
        self.assertRegex(printed, r"founders +4, of which [1-4] ha")

    def test_a_fleet_founds_a_network(self) -> None:
        (inventory,) = blocks("fleets.md", "csv")
        Path("fleet.csv").write_text(inventory)
        self.shell(script("fleets.md", without="runuser"))
        self.assertEqual([row["id"] for row in rows_of("rows.csv")], ["fra3a", "fra3b", "rey1a"])

        shutil.copy("rows.csv", "directory.csv")
        Path("history.csv").write_text("id,country,since\nfra3a,DE,2020-01-01\nfra3b,DE,2020-01-01\n")
        Path("requests").mkdir()
        for node in Path("nodes").glob("*/node.toml"):
            request = run(PROGRAM, "request", "--network", "driftway-1", "--config", node)
            Path("requests", f"{node.parent.name}.csv").write_text(request)
        swaps = {"HEX64": "5e" * 32, "2027-03-01T12:00:00Z": utc(3600), "2026-06-01": "2021-01-01"}
        printed = self.shell(script("launch.md", without="--network trial", swaps=swaps))
        self.assertRegex(printed, r"founders +3, of which 2 have standing")

    def test_a_study_verifies_its_hosts(self) -> None:
        roster, times = blocks("studies.md", "csv")
        Path("roster.csv").write_text(roster)
        Path("rtts.csv").write_text(times)
        unscheduled, scheduled, *_ = blocks("studies.md")
        for text in (unscheduled, scheduled):
            self.shell(text)
            rows = rows_of("verdict.csv")
            self.assertEqual([row["id"] for row in rows if float(row["score"]) > 0], ["a", "b", "c"])  # Proved.
            self.assertIn("verified", [row["status"] for row in rows])


if __name__ == "__main__":
    unittest.main()
