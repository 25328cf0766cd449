"""Mistakes and upkeep that must not cost a relay its standing, with real processes."""

import unittest
from typing import Any

from operators import Operator, OperatorTest, run


def next_verdict(operator: Operator, epochs: int = 1) -> Any:
    wanted = operator.json("/v1/status")["epoch"] + epochs
    return operator.wait_for("/v1/epochs/latest/verdict.json", lambda verdict: verdict["epoch"] >= wanted)


def verified(verdict: Any) -> dict[str, int]:
    """The epoch since which each has been."""
    return {relay["id"]: relay["since"] for relay in verdict["relays"] if relay["status"] == "verified"}


class Standing(OperatorTest):
    def start_verified(self, count: int) -> dict[str, int]:
        for founder in self.found(*(f"r{number}" for number in range(count))):
            founder.start("--new")
        path = "/v1/epochs/latest/verdict.json"
        return verified(self.operators[0].wait_for(path, lambda verdict: len(verified(verdict)) == count))

    def publish_directory(self, listed: list[Operator]) -> None:
        rows = ["id,key,address", *(each.directory_row for each in listed)]
        for each in self.operators:
            (each.folder / "directory.csv").write_text("\n".join(rows) + "\n\n")

    def test_a_directory_that_is_cut_short_for_a_while(self) -> None:
        self.start_verified(9)
        first = self.operators[0]
        self.publish_directory(self.operators[:2])
        meanwhile = next_verdict(first, 2)
        self.assertEqual(len(meanwhile["relays"]), 9)
        self.assertEqual(verified(meanwhile).keys(), {"r0", "r1"})
        self.assertIn("missing from the committee's directories", self.operators[-1].log.read_text())
        self.publish_directory(self.operators)
        self.assertEqual(len(verified(next_verdict(first, 2))), 9)

    def test_every_relay_changes_its_key_at_once(self) -> None:
        before = self.start_verified(4)
        for each in self.operators:
            key = run("keygen", each.folder / "new.key").decode().strip()
            text = each.config.read_text()
            table = text[text.index("[[relay]]") :].replace('"relay.key"', '"new.key"')
            each.config.write_text(text.replace("leaving = false", "leaving = true") + table)
            each.directory_row = f"{each.name},{key},{each.address}"
            each.stop()
            each.start()
        first = self.operators[0]
        first.wait_for("/v1/status", lambda status: status["caught_up"])
        self.publish_directory(self.operators)
        next_verdict(first, 4)
        for each in self.operators:  # The old keys have served out their seats.
            text = each.config.read_text()
            each.config.write_text(text[: text.index("[[relay]]")] + text[text.rindex("[[relay]]") :])
            each.stop()
            each.start()
        first.wait_for("/v1/status", lambda status: status["caught_up"])
        self.assertEqual(verified(next_verdict(first, 2)).keys(), before.keys())


if __name__ == "__main__":
    unittest.main()
