"""What the commands for a fleet do without a network. tests/faults/fleet_test.py has the rest."""

import json
import unittest

from operators import OperatorTest, attempt, failure, run


class Fleet(OperatorTest):
    def inventory(self, *rows: str) -> list[object]:
        table = self.folder / "fleet.csv"
        lines = ["machine,id,monitor,address,country,lat,lon"]
        lines += [f"{row},127.0.0.{ord(row[0])},DE,50.1,8.7" for row in rows]
        table.write_text("\n".join(lines) + "\n")
        return ["--fleet", table]

    def test_a_fleet_grows_without_losing_a_key_or_an_edit(self) -> None:
        init = ["init", "--dir", self.folder]
        first = run(*init, *self.inventory("a,a1,"))
        config = self.folder / "a/node.toml"
        edited = config.read_text().replace("archive = false", "archive = true")
        config.write_text(edited)
        self.assertTrue(run(*init, *self.inventory("a,a1,", "b,b1,")).startswith(first + b"b1,"))
        grown = self.inventory("a,a1,", "a,a2,", "c,c1,")
        self.assertIn("has other relays", failure(*init, *grown))
        self.assertEqual(config.read_text(), edited)
        self.assertFalse((self.folder / "c").exists())
        config.unlink()
        self.assertTrue(run("init", "--dir", config.parent, *grown, "--machine", "a").startswith(first + b"a2,"))

    def test_a_relay_keeps_its_key_on_whichever_machine_it_is(self) -> None:
        def keys(*rows: str) -> list[list[bytes]]:
            return [row.split(b",")[:2] for row in run(*init, *self.inventory(*rows)).splitlines()]

        init = ["init", "--dir", self.folder]
        first = keys("a,r1,", "a,r2,", "b,r3,")
        for machine in "ab":
            (self.folder / machine / "node.toml").unlink()
        self.assertEqual(keys("a,r1,", "b,r2,", "b,r3,"), first)
        self.assertFalse((self.folder / "a/keys/r2.key").exists())
        renamed = ("c,r1,", "b,r2,", "b,r3,")
        self.assertIn("still has it", failure(*init, *self.inventory(*renamed)))
        (self.folder / "a/node.toml").unlink()
        run("keygen", self.folder / "a/keys/successor")
        self.assertIn("Move the one that the directory lists", failure(*init, *self.inventory(*renamed)))
        (self.folder / "a/keys/successor").unlink()
        self.assertEqual(keys(*renamed), first)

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
