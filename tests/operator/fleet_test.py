"""What the commands for a fleet do without a network. tests/faults/fleet_test.py has the rest."""

import json
import unittest

from operators import OperatorTest, attempt, failure, run


class Fleet(OperatorTest):
    def inventory(self, *rows: str) -> list[object]:
        table = self.folder / "fleet.csv"
        lines = ["machine,id,monitor,address,country,lat,lon", *(f"{row},127.0.0.1,DE,50.1,8.7" for row in rows)]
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

    def test_a_bad_inventory_writes_nothing(self) -> None:
        for row, cause in [
            ("../b,b1,", "line 3: machine"),
            ("b,a1,", "appears twice"),
            ("a,a2,127.0.0.2:7403", "gives this machine another"),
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
