"""A short campaign must keep every promise, and the checker must notice each thing that is then done to its record."""

import json
import os
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import scenarios
from accuracy import check_accuracy, check_addresses, check_false_claims
from check import check
from cluster import Cluster, Shape
from counters import counts_by_epoch
from enrolment import check_roster
from faults import Conditions, Fault, read_faults
from history import Change, Exchange, History, relay_of
from ledger import Ledger
from promises import Promises
from results import Accuracy, Results
from twin import Twin
from verify import Header, Reader

SHAPE = Shape(6, 48, 8, 8, "--family spread --term-epochs 2 --deadline-seconds 30 --least-verified 0 --most-accepted 1")


def part(report: bytes) -> bytes:
    size = bytes([len(report) & 0x7F | 0x80, len(report) >> 7]) if len(report) > 0x7F else bytes([len(report)])
    return report[4:8] + size + report


def with_reports(block: bytes, change: Callable[[list[bytes]], list[bytes]]) -> bytes:
    reader = Reader(block)
    Header(reader)
    header = reader.since(0)
    reports = change(reader.many(lambda r: (r.unsigned(), r.counted())[1]))
    return header + bytes([len(reports)]) + b"".join(map(part, reports)) + block[reader.at :]


class HistoryTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = Cluster(SHAPE, Path(os.environ["BUILD"]), folder, seed=1)
        cls.cluster.play(scenarios.short(cls.cluster))

    def setUp(self) -> None:
        self.history, self.faults = History([self.cluster.records]), read_faults(self.cluster.faults)

    def assert_broken(self, *checks: str) -> None:
        broken = check(self.history, self.faults).violations
        for name in checks:
            self.assertIn(name, broken)

    def rewrite(self, chosen: Callable[[Exchange], bool], change: Callable[[bytes], bytes]) -> None:
        history = self.history
        for place, exchange in enumerate(history.exchanges):
            if exchange.status == 200 and chosen(exchange):
                history.exchanges[place] = replace(exchange, body=history.keep(change(history.bodies[exchange.body])))

    def rewrite_block(self, epoch: int, change: Callable[[list[bytes]], list[bytes]]) -> None:
        """On every node alike, so that comparing them shows nothing."""
        self.rewrite(lambda each: (each.what, each.epoch) == ("block", epoch), lambda body: with_reports(body, change))

    def first(self, state: str) -> Exchange:
        return next(each for each in self.history.answers("ask") if self.history.json(each)["state"] == state)

    def test_the_promises_hold(self) -> None:
        results = check(self.history, self.faults)
        self.assertFalse(results.violations, f"\n{results}")
        for promise in ("Saved", "Refused", "Identical", "Timely", "No fork: no receipt", "Healing", "Returning"):
            self.assertTrue(any(name.startswith(promise) for name in results.cases), promise)

    def test_the_record_has_the_nodes_counters(self) -> None:
        """Of the calm epoch. Nodes that are killed at an epoch's first `saved` take its counts with them."""
        calm = min(check(self.history, self.faults).accuracies)
        self.assertGreater(counts_by_epoch(self.history)[calm]["probe_questions_sent"], 0)

    def test_a_removed_report(self) -> None:
        saved = self.first("saved")
        self.rewrite_block(saved.epoch, lambda reports: [each for each in reports if each.hex() != saved.report])
        self.assert_broken("Saved: a saved report is in its epoch's block alone")

    def test_a_late_report_moved_to_the_next_epoch(self) -> None:
        refused = self.first("refused")
        report = bytes.fromhex(refused.report)
        self.rewrite_block(
            refused.epoch + 1,
            lambda reports: sorted([report, *(each for each in reports if each[4:8] != report[4:8])], key=relay_of),
        )
        self.assert_broken("Refused: a refused report is in no block", "No fork: blocks are the sealed ones, and valid")

    def test_one_flipped_verdict_byte(self) -> None:
        def flip(verdict: bytes) -> bytes:
            return verdict[:-1] + bytes([verdict[-1] ^ 1])

        self.rewrite(lambda each: (each.what, each.epoch, each.node) == ("verdict", 1, 2), flip)
        self.assert_broken("Identical: every node serves the same verdict", "Identical: the verdict is the sealed one")
        self.rewrite(lambda each: (each.what, each.epoch) == ("verdict", 1) and each.node != 2, flip)
        self.assert_broken("Identical: the verdict is the sealed one")

    def test_saved_on_a_receipt_of_refusal(self) -> None:
        refused = self.first("refused")
        self.rewrite(lambda each: each is refused, lambda body: body.replace(b"refused", b"saved"))
        self.assert_broken("Saved, Refused: each answer's receipt proves it")

    def test_another_beacon(self) -> None:
        def with_other_beacon(body: bytes) -> bytes:
            return json.dumps(json.loads(body) | {"beacon": "00" * 32}).encode()

        self.rewrite(lambda each: (each.what, each.node) == ("latest", 3), with_other_beacon)
        self.assert_broken("No fork: each node tells the sealed hashes and beacon")

    def test_a_forgotten_receipt(self) -> None:
        last = self.history.answers("ask")[-1]
        self.history.exchanges.append(replace(last, sent=last.got + 1, got=last.got + 1, status=404))
        self.assert_broken("Saved: a node never forgets what it said was final")

    def test_progress_without_a_quorum(self) -> None:
        start = self.history.exchanges[0].got
        self.faults.append(Fault("partition", start, self.faults[0].start, sides=[[0, 1, 2], [3, 4, 5]]))
        self.assert_broken("No fork: no receipt or beacon without a quorum")

    def test_a_stall_that_no_fault_explains(self) -> None:
        self.history.plan["deadline_seconds"], self.faults = SHAPE.epoch_seconds // 4, []
        self.assert_broken("Timely: with a quorum, a verdict by the deadline")
        self.assert_broken("Timely: an overdue epoch is marked incomplete")

    def test_slow_healing(self) -> None:
        healed = self.faults[-1].end
        late = [replace(each, sent=each.sent + 120, got=each.got + 120) for each in self.history.exchanges]
        pairs = zip(self.history.exchanges, late, strict=True)
        self.history.exchanges = [later if each.got > healed else each for each, later in pairs]
        self.assert_broken("Healing: all agree within two minutes")

    def test_an_old_verdict_called_latest(self) -> None:
        answers = [each for each in self.history.answers("latest") if each.node == 0]
        self.faults.append(Fault("down", answers[-1].got + 5, answers[-1].got + 10, nodes=[0]))
        self.history.exchanges.append(replace(answers[0], sent=answers[-1].got + 11, got=answers[-1].got + 11))
        self.assert_broken("Returning: an old verdict is never called latest")

    def test_a_decline_that_the_controls_share(self) -> None:
        ledger = Ledger(self.history, Results())
        promises = Promises(ledger, self.faults, slack=0)
        promises.check([])
        last = max(ledger.results.accuracies)
        for row in ledger.verdicts[last].rows:
            row.update(status="unverified", reason="inconclusive")
        honest, liars = ledger.results.accuracies[last].honest, ledger.results.accuracies[last].liars
        check_accuracy(promises, [{1: Accuracy(honest, set(), set(), liars, liars)}])
        self.assertEqual(list(ledger.results.violations), ["Accurate: as before the faults"])

    def twin(self) -> Twin:
        return Twin(self.cluster.programs, self.cluster.home(0))

    def test_a_twin_with_nothing_to_mend_gives_the_sealed_verdicts(self) -> None:
        results = check(self.history, [], twin=self.twin())
        self.assertGreater(results.cases["Accurate: the twin starts as the run does"], 1)
        self.assertNotIn("Accurate: the twin starts as the run does", results.violations)

    def test_a_loss_that_the_twin_does_not_share(self) -> None:
        """`contested`, which the run's own start excuses."""
        ledger = Ledger(self.history, Results())
        promises = Promises(ledger, self.faults, slack=0)
        promises.check([])
        for row in ledger.verdicts[max(ledger.results.accuracies)].rows:
            row.update(status="unverified", reason="contested")
        check_accuracy(promises, [], self.twin())
        self.assertIn("Accurate: as without the faults", ledger.results.violations)
        self.assertIn("Accurate: as without the faults, own pairs", ledger.results.violations)

    def test_a_whole_epoch_with_no_verdict_is_a_violation_and_hides_no_other(self) -> None:
        ledger = Ledger(self.history, Results())
        promises = Promises(ledger, self.faults, slack=0)
        promises.check([])
        last, judge = max(ledger.results.accuracies), self.twin().judge
        ledger.verdicts[last].complete, ledger.verdicts[last].rows = False, []
        self.history.plan.update(least_verified=0.01)
        with patch.object(Twin, "judge", lambda _, *given: {e: v for e, v in judge(*given).items() if e != last}):
            check_accuracy(promises, [], self.twin())
        self.assertIn(f"epoch {last}: 0.0% verified", str(ledger.results.violations))

    def test_liars_let_in_while_nodes_were_cut_off(self) -> None:
        """The honest may lose that epoch."""
        self.history.plan.update(most_accepted=0.5)
        ledger, name = Ledger(self.history, Results()), "Accurate: a fault lets no liars into a complete epoch"
        epoch = max(number for number, verdict in ledger.verdicts.items() if verdict.complete)
        close, rows = ledger.statements[epoch].closed_at / 1000, ledger.verdicts[epoch].rows
        faults = [Fault("partition", close - 4, close - 3, sides=[[0], [1, 2, 3, 4, 5]])]
        for row in rows:
            row["status"] = "unverified"
        check_false_claims(Conditions(ledger, faults, slack=0))
        self.assertNotIn(f"epoch {epoch}:", str(ledger.results.violations))
        for row, truth in zip(rows, self.history.cast["relays"], strict=True):
            row["status"] = "verified" if truth["lies"] else "unverified"
        Promises(ledger, faults, slack=0).check([])
        self.assertIn(f"epoch {epoch}: 100.00% accepted (most 50.00%)", ledger.results.violations[name])

    def test_a_report_saved_after_the_stated_cutoff(self) -> None:
        """Though a fault had left no node working."""
        saved = self.first("saved")
        ledger = Ledger(self.history, Results())
        ledger.blocks[saved.epoch].header.cutoff -= 2000 * SHAPE.epoch_seconds
        self.faults.append(Fault("down", 0, saved.got, nodes=self.cluster.nodes))
        Promises(ledger, self.faults, slack=0).check([])
        self.assertIn("Refused: a report sent after the stated cutoff", ledger.results.violations)

    def test_a_stall_after_the_healing(self) -> None:
        last = self.history.exchanges[-1]
        self.history.exchanges.append(replace(last, sent=last.got + 121, got=last.got + 121))
        self.assert_broken("Healing: the network goes on sealing")

    def test_a_change_that_never_took_effect(self) -> None:
        relay, founders = self.cluster.cast[0]["relays"][0], self.history.cast["relays"]
        row = Ledger(self.history, Results()).verdicts[1].rows[relay]
        none = Change(relay, 0, founders[relay]["key"], row["address"], row["claimed_lat"], True, start=0, end=0)
        self.history.changes = [none]
        self.assertFalse(check(self.history, self.faults).violations)
        for change in (
            replace(none, key=founders[relay + 1]["key"]),
            replace(none, address=self.cluster.spare_addresses[0]),
            replace(none, lat=none.lat + 1),
            replace(none, enrolled=False),
            replace(none, relay=len(founders)),
        ):
            self.history.changes = [change]
            self.assert_broken("Roster: it is what the operators made it")

    def test_a_false_age(self) -> None:
        def younger(body: bytes) -> bytes:
            summary = json.loads(body)
            return json.dumps(summary | {"age_ms": summary["age_ms"] - 5000}).encode()

        self.rewrite(lambda each: each.what == "latest", younger)
        self.assert_broken("Timely: the last verdict has its true age")

    def test_a_lateness_that_no_block_records(self) -> None:
        self.history.plan["deadline_seconds"] = 0
        self.assert_broken("Timely: the next block says if a verdict was late")

    def test_an_address_at_which_nothing_answers(self) -> None:
        ledger = Ledger(self.history, Results())
        ledger.verdicts[1].rows[0].update(status="verified", address=f"{self.cluster.addresses[0]} ::1")
        check_addresses(Conditions(ledger, self.faults, slack=0))
        self.assertIn("Accurate: only addresses that answer are offered", ledger.results.violations)

    def test_an_eviction(self) -> None:
        ledger = Ledger(self.history, Results())
        del ledger.verdicts[1].rows[self.history.cast["unhosted"][0]]
        check_roster(Conditions(ledger, self.faults, slack=0))
        self.assertIn("Roster: it is what the operators made it", ledger.results.violations)


if __name__ == "__main__":
    unittest.main()
