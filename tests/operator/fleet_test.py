"""What the commands for a fleet do without a network. tests/faults/fleet_test.py has the rest."""

import csv
import itertools
import json
import os
import re
import shutil
import subprocess
import unittest
from typing import Any

import tomllib
from operators import PROGRAM, OperatorTest, attempt, failure, run


class Fleet(OperatorTest):
    def inventory(self, *rows: str) -> list[object]:
        table = self.folder / "fleet.csv"
        lines = ["machine,id,monitor,address,country,lat,lon"]
        lines += [f"{row},127.0.0.{ord(row[0])},DE,50.1,8.7" for row in rows]
        table.write_text("\n".join(lines) + "\n")
        return ["--fleet", table]

    def init(self, *rows: str, folder: str = "nodes", options: tuple[str, ...] = ()) -> dict[str, str]:
        """Returns each listed relay's key."""
        listed = run("init", "--dir", self.folder / folder, *self.inventory(*rows), *options)
        return {row["id"]: row["key"] for row in csv.DictReader(listed.decode().splitlines())}

    def refusal(self, *rows: str, folder: str = "nodes", options: tuple[str, ...] = ()) -> str:
        before = self.files(folder)
        said = failure("init", "--dir", self.folder / folder, *self.inventory(*rows), *options)
        self.assertEqual(self.files(folder), before)
        return said

    def files(self, folder: str = "nodes") -> dict[str, bytes]:
        top = self.folder / folder
        return {str(file.relative_to(top)): file.read_bytes() for file in top.rglob("*") if file.is_file()}

    def hosted(self) -> dict[str, str]:
        """Each machine's relays. A star marks those that are leaving."""
        settings = {file.parent.name: tomllib.loads(file.read_text()) for file in self.folder.glob("nodes/*/node.toml")}
        return {
            machine: " ".join(relay["id"] + "*" * relay["leaving"] for relay in node.get("relay", []))
            for machine, node in settings.items()
        }

    def edit(self, file: str, old: str, new: str) -> None:
        text = (self.folder / file).read_text()
        self.assertIn(old, text)
        (self.folder / file).write_text(text.replace(old, new, 1))

    def test_a_second_run_changes_nothing(self) -> None:
        keys = self.init("a,r1,", "b,r2,")
        (self.folder / "nodes/nickname").symlink_to("a")
        written = {file: file.stat().st_mtime_ns for file in self.folder.glob("nodes/*/**/*")}
        self.assertEqual(self.init("b,r2,", "a,r1,"), keys)
        self.assertEqual({file: file.stat().st_mtime_ns for file in self.folder.glob("nodes/*/**/*")}, written)

    def test_relays_come_move_leave_and_return_with_their_keys(self) -> None:
        keys = self.init("a,r1,", "a,r2,", "b,r3,")
        for rows, hosted in [
            (("a,r1,", "a,r3,", "b,r2,", "c,r4,"), {"a": "r1 r3", "b": "r2", "c": "r4"}),
            (("a,r1,", "c,r4,"), {"a": "r1 r3*", "b": "r2*", "c": "r4"}),
            (("a,r1,", "a,r3,", "a,r4,", "d,r2,"), {"a": "r1 r3 r4", "b": "", "c": "", "d": "r2"}),
            (("b,r1,", "b,r2,", "b,r3,", "b,r4,"), {"a": "", "b": "r1 r2 r3 r4", "c": "", "d": ""}),
        ]:
            listed = self.init(*rows)
            keys = listed | keys
            self.assertEqual(listed, {id: keys[id] for id in (row.split(",")[1] for row in rows)})
            self.assertEqual(self.hosted(), hosted)
            self.assertEqual(len(list(self.folder.glob("nodes/*/keys/*"))), 4)

    def test_only_the_lines_that_differ_change(self) -> None:
        self.init("a,r1,", "a,r2,")
        self.edit("nodes/a/node.toml", "archive = false", "archive = true  # For the university.")
        self.edit("nodes/a/node.toml", 'id = "r2"', "# Ada pays for this one.\n\"id\" = 'r2'")
        self.edit("nodes/a/node.toml", '["127.0.0.97:7400"]', '[\n  "127.0.0.97:7400",\n]')
        before = (self.folder / "nodes/a/node.toml").read_text()
        table = self.inventory("a,r1,127.0.0.1:7403", "a,r2,")
        self.edit("fleet.csv", "r2,,127.0.0.97,DE,50.1,8.7", "r2,,127.0.0.2,DE,52.5,13.4")
        self.assertIn(b'"r2" with a new claim', attempt("init", "--dir", self.folder / "nodes", *table).stderr)
        after = (self.folder / "nodes/a/node.toml").read_text()
        added = {'peer_listen = ["127.0.0.97:7400", "127.0.0.2:7400"]', 'monitor_http = ["127.0.0.1:7403"]'}
        added |= {'address = "127.0.0.2"', "lat = 52.5", "lon = 13.4"}
        self.assertEqual(set(after.splitlines()) - set(before.splitlines()), added)
        self.assertEqual(re.findall("#.*", after), re.findall("#.*", before))

    def test_a_changed_line_keeps_its_comment(self) -> None:
        self.init("a,r1,")
        self.edit("nodes/a/node.toml", "lat = 50.1", "lat=50.1  # Büro #2")
        self.edit("nodes/a/node.toml", 'address = "127.0.0.97"', "address = '127.0.0.97'# Rented.")
        self.edit("nodes/a/node.toml", '["127.0.0.97:7400"]', '[\n  "127.0.0.97:7400",\n] # Both ways.')
        table = self.inventory("a,r1,")
        self.edit("fleet.csv", "127.0.0.97,DE,50.1,8.7", "127.0.0.2,DE,52.5,13.4")
        run("init", "--dir", self.folder / "nodes", *table)
        lines = {"lat = 52.5  # Büro #2", "lon = 13.4", 'address = "127.0.0.2"# Rented.'}
        lines.add('peer_listen = ["127.0.0.2:7400"] # Both ways.')
        self.assertLessEqual(lines, set((self.folder / "nodes/a/node.toml").read_text().splitlines()))

    @unittest.skipUnless("RELEASED_PROGRAMS" in os.environ, "it needs the last release")
    def test_a_fleet_of_the_last_release_is_taken_over(self) -> None:
        released = [f"{os.environ['RELEASED_PROGRAMS']}/driftway-audit", "init", "--dir", self.folder / "nodes"]
        listed = subprocess.check_output([*released, *self.inventory("a,r1,", "a,r2,", "b,r3,")], text=True)
        keys = {row["id"]: row["key"] for row in csv.DictReader(listed.splitlines())}
        self.assertEqual(self.init("a,r1,", "b,r2,"), {"r1": keys["r1"], "r2": keys["r2"]})
        self.assertEqual(self.hosted(), {"a": "r1", "b": "r3* r2"})

    def test_a_renamed_machine_keeps_its_folder(self) -> None:
        keys = self.init("a,r1,", "b,r2,")
        before = self.files("nodes/a")
        self.assertIn("only one node can listen", self.refusal("another,r1,", "again,r2,"))
        self.assertEqual(self.init("another,r1,", "b,r2,"), keys)
        self.assertEqual((self.files("nodes/another"), self.hosted()), (before, {"another": "r1", "b": "r2"}))

    def test_a_changed_key_moves_and_not_the_one_before_it(self) -> None:
        self.init("a,r1,", "a,r2,", "b,r3,")
        successor = run("keygen", self.folder / "nodes/a/keys/next").decode().strip()
        settings = self.folder / "nodes/a/node.toml"
        before = settings.read_text()
        table = before[before.rindex("[[relay]]") :]
        settings.write_text(before.replace("keys/r2.key", "keys/next") + table.replace("false", "true"))
        self.assertIn("cannot move while it has two keys", self.refusal("a,r1,", "b,r2,", "b,r3,"))
        settings.write_text(before.replace("keys/r2.key", "keys/next"))
        old = (self.folder / "nodes/a/keys/r2.key").read_bytes()
        for machine in "ba":
            self.assertEqual(self.init("a,r1,", f"{machine},r2,", "b,r3,")["r2"], successor)
            self.assertIn(old, self.files().values())

    def test_keys_are_found_without_their_settings(self) -> None:
        keys = self.init("a,r1,", "a,r2,", "b,r3,")
        for machine in "ab":
            (self.folder / "nodes" / machine / "node.toml").unlink()
        run("keygen", self.folder / "nodes/a/keys/successor")
        self.assertIn("Move the one that the directory lists", self.refusal("a,r1,", "b,r2,", "b,r3,"))
        (self.folder / "nodes/a/keys/successor").unlink()
        self.assertEqual(self.init("a,r1,", "b,r2,", "b,r3,"), keys)
        self.assertFalse((self.folder / "nodes/a/keys/r2.key").exists())

    def test_a_run_may_be_killed_at_any_write(self) -> None:
        keys = self.init("a,r1,", "a,r2,", "b,r3,", "b,r4,", "c,r5,", folder="start")
        (self.folder / "start/a/keys/r2.key").rename(self.folder / "start/a/own-name")
        self.edit("start/a/node.toml", "keys/r2.key", "own-name")
        rows = ("a,r1,", "a,r3,", "b,r2,", "chat,r5,", "d,r6,")
        hosted = {"a": "r1 r3", "b": "r4* r2", "chat": "r5", "d": "r6"}
        other_rows = ("a,r1,", "e,r2,", "e,r3,", "b,r4,", "c,r5,")
        kills = 0
        for call in ("write", "fsync", "?rename,?renameat,renameat2", "?unlink,unlinkat", "?mkdir,mkdirat"):
            for count in itertools.count(1):
                for folder in ("nodes", "other"):
                    shutil.rmtree(self.folder / folder, ignore_errors=True)
                shutil.copytree(self.folder / "start", self.folder / "nodes")
                strace = ["strace", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={count}"]
                command = [*strace, PROGRAM, "init", "--dir", self.folder / "nodes", *self.inventory(*rows)]
                environment = os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}
                if subprocess.run(command, capture_output=True, env=environment, check=False).returncode != -9:
                    break
                kills += 1
                follows_links = all(file.exists() for file in (self.folder / "nodes/a/keys").iterdir())
                shutil.copytree(self.folder / "nodes", self.folder / "other", symlinks=not follows_links)
                listed = self.init(*rows)
                self.assertEqual((listed, self.hosted()), ({id: (listed | keys)[id] for id in listed}, hosted))
                self.assertEqual(self.init(*other_rows, folder="other"), keys)
        self.assertGreater(kills, 25)

    def test_on_each_machine_a_key_waits_to_be_carried_over(self) -> None:
        def on(machine: str) -> dict[str, Any]:
            return {"folder": f"nodes/{machine}", "options": ("--machine", machine)}

        rows = ("a,r1,", "a,r2,", "b,r3,")
        keys = self.init(*rows, **on("a")) | self.init(*rows, **on("b"))
        directory = "".join(f"{id},{key},127.0.0.1\n" for id, key in keys.items())
        (self.folder / "nodes/b/directory.csv").write_text("id,key,address\n" + directory)
        (self.folder / "nodes/a/keys/r2.key").rename(self.folder / "nodes/a/relay.key")
        self.edit("nodes/a/node.toml", "keys/r2.key", "relay.key")
        rows = ("a,r1,", "b,r2,", "b,r3,")
        self.assertIn('the directory lists "r2" already', self.refusal(*rows, **on("b")))
        self.init(*rows, **on("a"))
        shutil.copy(self.folder / "nodes/a/keys/r2.key", self.folder / "nodes/b/keys")
        self.assertEqual(self.init(*rows, **on("b"))["r2"], keys["r2"])
        self.assertEqual(self.hosted(), {"a": "r1", "b": "r3 r2"})

    def test_the_wrong_inventory_or_machine_retires_nothing(self) -> None:
        self.init("a,r1,", "b,r2,")
        self.assertIn("none of the present relays would stay", self.refusal("x,r8,", "a,r9,"))
        for name in ("b", "slip"):
            said = self.refusal("a,r1,", "b,r2,", folder="nodes/a", options=("--machine", name))
            self.assertIn("none of the present relays would stay", said)

    def test_a_listed_relay_gets_no_new_key_unasked(self) -> None:
        init = ["init", *self.inventory("a,r1,"), "--machine", "a", "--dir"]
        (self.folder / "directory.csv").write_bytes(run(*init, self.folder / "old"))
        self.assertIn("a new key has no standing", failure(*init, self.folder))
        self.assertFalse((self.folder / "keys").exists())
        self.assertIn(b'new keys, which have no standing: "r1.key"', attempt(*init, self.folder, "--force").stderr)

    def test_a_bad_inventory_writes_nothing(self) -> None:
        for row, cause in [
            ("../b,b1,", "line 3: machine"),
            ("b,a1,", "appears twice"),
            ("a,a2,127.0.0.2:7403", "gives this machine another"),
            ("another,b1,", "only one node can listen"),
            ("b,b1,7403", "line 3: monitor"),
            ("b,b1,127.0.0.1:7400", "a port of its own"),
        ]:
            fleet = self.inventory("a,a1,127.0.0.1:7403", row)
            self.assertIn(cause, failure("init", "--dir", self.folder / "nodes", *fleet))
            self.assertFalse((self.folder / "nodes").exists())

    def test_a_test_message_shows_whether_the_hook_works(self) -> None:
        test = ["watch", "--test", "--state", self.folder, "--format", "json", "--hook"]
        printed = json.loads(run(*test, f'printf %s "$DRIFTWAY_MESSAGE" > {self.folder}/mail'))
        self.assertEqual((self.folder / "mail").read_text(), printed["text"])
        done = attempt(*test, "exit 3")
        self.assertEqual((done.returncode, done.stderr), (1, b"driftway-audit: --hook exited with 3\n"))


if __name__ == "__main__":
    unittest.main()
