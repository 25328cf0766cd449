"""The comparisons with controls and with the twin: they must excuse chance, and nothing else."""

import unittest
from collections.abc import Iterable

from accuracy import (
    Finding,
    by_nearest_twin,
    compare,
    compare_fault_with_twin,
    compare_with_launch,
    compare_with_twin,
    unsteady_in,
)
from results import Accuracies, Accuracy

HONEST, LIARS = set(range(80)), set(range(80, 110))
UNSTEADY = {0, 1, 2, 3}
EPOCHS = range(2, 12)


def epoch(lost: Iterable[int] = (), accepted: Iterable[int] = ()) -> Accuracy:
    return Accuracy(HONEST, HONEST - set(lost), set(), LIARS, set(accepted))


def broken(changed: Accuracies) -> set[str]:
    calm = dict.fromkeys(EPOCHS, epoch())
    controls = [calm, calm, calm | {2: epoch(UNSTEADY)}]
    findings = compare({1: epoch()}, calm | changed, controls, promised=False)
    return {finding.check for finding in findings if not finding.holds}


class AccuracyTest(unittest.TestCase):
    def test_losses_that_a_control_had_and_one_more_are_chance(self) -> None:
        self.assertFalse(broken({5: epoch(UNSTEADY | {40})}))

    def test_two_more_are_not(self) -> None:
        self.assertIn("as in the controls", broken({5: epoch(UNSTEADY | {40, 41})}))

    def test_a_large_group_is_not(self) -> None:
        self.assertIn("as in the controls", broken({5: epoch(range(40, 45))}))

    def test_new_liars_are_not(self) -> None:
        self.assertIn("as in the controls", broken({5: epoch(accepted=range(80, 84))}))

    def test_a_small_loss_that_lasts_is_not(self) -> None:
        self.assertEqual(broken(dict.fromkeys(EPOCHS, epoch({0, 1, 2}))), {"as in the controls, on average"})

    def test_liars_that_controls_accepted_only_at_different_times(self) -> None:
        calm = dict.fromkeys(EPOCHS, epoch())
        controls = [calm | {2: epoch(accepted={liar, liar + 1})} for liar in (80, 82, 84)]
        findings = compare({1: epoch()}, calm | {5: epoch(accepted=range(80, 84))}, controls, promised=False)
        self.assertEqual({each.epoch for each in findings if not each.holds}, {5})


class PromisedAccuracyTest(unittest.TestCase):
    """Of 196 honest relays, ten are `contested` together now and then, which is just over five points."""

    HONEST, GROUP = frozenset(range(196)), frozenset(range(10))

    def epoch(self, contested: Iterable[int] = (), lost: Iterable[int] = ()) -> Accuracy:
        return Accuracy(set(self.HONEST), set(self.HONEST) - {*contested, *lost}, set(contested), {200}, set())

    def broken(self, changed: Accuracies, epochs: Iterable[int] = EPOCHS) -> set[str]:
        calm = dict.fromkeys(EPOCHS, self.epoch())
        controls = [calm, calm, calm | {9: self.epoch(self.GROUP)}]
        later = dict.fromkeys(epochs, self.epoch()) | changed
        return {each.check for each in compare({1: self.epoch()}, later, controls, promised=True) if not each.holds}

    def test_a_group_that_a_control_lost_is_chance(self) -> None:
        self.assertFalse(self.broken({5: self.epoch(self.GROUP)}))
        self.assertFalse(self.broken({5: self.epoch(self.GROUP)}, epochs=[5]))

    def test_not_if_it_stays_away(self) -> None:
        for epochs in (EPOCHS, [5, 6]):
            changed = dict.fromkeys(epochs, self.epoch(self.GROUP))
            self.assertEqual(self.broken(changed, epochs), {"as in the controls, on average"})

    def test_not_if_it_is_lost_for_another_reason(self) -> None:
        self.assertEqual(self.broken({5: self.epoch(lost=self.GROUP)}), {"as before the faults"})

    def test_not_with_two_more(self) -> None:
        self.assertEqual(self.broken({5: self.epoch(range(12))}), {"as in the controls"})

    def test_not_if_controls_lost_them_only_at_different_times(self) -> None:
        """Each is a weak relay, as those are that a fault costs first."""
        calm = dict.fromkeys(EPOCHS, self.epoch())
        controls = [calm, calm | {8: self.epoch(range(10, 20))}, calm | {9: self.epoch(self.GROUP)}]
        for lost, holds in ((11, True), (12, False)):
            findings = compare({1: self.epoch()}, calm | {5: self.epoch(range(lost))}, controls, promised=True)
            self.assertEqual(all(each.holds for each in findings), holds)

    def test_six_that_no_control_lost_fail_within_the_five_points(self) -> None:
        self.assertFalse(self.broken({5: self.epoch(range(40, 45))}))
        self.assertEqual(self.broken({5: self.epoch(range(40, 46))}), {"as in the controls"})


class TwinTest(unittest.TestCase):
    """Of 196 honest relays and 36 liars. With no fault, ten are `contested` in epoch 9."""

    GROUP = range(10)

    def epoch(self, contested: Iterable[int] = (), lost: Iterable[int] = (), liars: int = 0) -> Accuracy:
        honest, false = set(range(196)), set(range(200, 236))
        return Accuracy(honest, honest - {*contested, *lost}, set(contested), false, set(range(200, 200 + liars)))

    def broken(self, changed: Accuracies, shared: Accuracies | None = None, promised: bool = True) -> set[str]:
        calm = {1: self.epoch()}
        later = dict.fromkeys(EPOCHS, self.epoch()) | {9: self.epoch(self.GROUP)} | (shared or {})
        return {
            each.check for each in compare_with_twin(calm, later | changed, calm | later, promised) if not each.holds
        }

    def test_what_the_twin_loses_too_is_no_fault(self) -> None:
        self.assertFalse(self.broken({}, shared=dict.fromkeys(EPOCHS, self.epoch(range(20)))))

    def test_a_group_that_the_twin_loses_only_in_another_epoch(self) -> None:
        self.assertEqual(self.broken({5: self.epoch(self.GROUP)}), {"as without the faults"})

    def test_five_errors_in_one_epoch(self) -> None:
        self.assertFalse(self.broken({5: self.epoch(range(40, 44))}))
        self.assertEqual(self.broken({5: self.epoch(range(40, 45))}), {"as without the faults"})
        self.assertEqual(self.broken({5: self.epoch(range(40, 44), liars=1)}), {"as without the faults"})

    def test_five_pass_if_twins_lose_them_at_other_times_but_not_six_or_for_good(self) -> None:
        unsteady = unsteady_in([{1: set(range(196)), 2: set(range(196))}, {1: set(range(10, 196))}])
        self.assertEqual(unsteady, set(self.GROUP))
        twin = dict.fromkeys([1, *EPOCHS], self.epoch())
        for lost, epochs, holds in ((5, [5], True), (6, [5], False), (5, EPOCHS, False)):
            later = dict.fromkeys(EPOCHS, self.epoch()) | dict.fromkeys(epochs, self.epoch(range(lost)))
            findings = compare_with_twin({1: self.epoch()}, later, twin, True, unsteady)
            self.assertEqual(all(each.holds for each in findings), holds)

    def test_two_liars_fail_though_twins_let_them_in_at_other_times(self) -> None:
        twin = dict.fromkeys([1, *EPOCHS], self.epoch())
        later = dict.fromkeys(EPOCHS, self.epoch()) | {5: self.epoch(liars=2)}
        findings = compare_with_twin({1: self.epoch()}, later, twin, True, unsteady={200, 201})
        self.assertEqual({each.check for each in findings if not each.holds}, {"as without the faults"})

    def test_five_errors_that_gains_make_up_for(self) -> None:
        self.assertEqual(self.broken({9: self.epoch(range(40, 45))}), {"as without the faults"})

    def test_two_liars_in_one_epoch(self) -> None:
        self.assertEqual(self.broken({5: self.epoch(liars=2)}), {"as without the faults"})

    def test_an_epoch_with_a_fault_may_lose_the_honest_but_not_admit_two_liars(self) -> None:
        self.assertTrue(compare_fault_with_twin(5, self.epoch(lost=range(196), liars=1), self.epoch()).holds)
        self.assertFalse(compare_fault_with_twin(5, self.epoch(liars=2), self.epoch()).holds)

    def test_three_lost_or_two_liars_for_good(self) -> None:
        for lost, liars in ((range(40, 43), 0), (range(0), 2)):
            changed = dict.fromkeys(EPOCHS, self.epoch(lost, liars=liars))
            changed[9] = self.epoch([*lost, *self.GROUP], liars=liars)
            self.assertIn("as without the faults, on average", self.broken(changed))

    def test_new_rules_are_held_against_the_start_and_a_launch_on_them(self) -> None:
        def on_new_rules(lost: int) -> Accuracy:
            return self.epoch(lost=range(lost))._replace(rules=5)

        def broken(switched: Accuracy, launch: Accuracy) -> set[str]:
            findings = compare_with_launch({1: self.epoch(), 5: switched}, {1: launch})
            return self.broken({}, shared={5: switched}) | {each.check for each in findings if not each.holds}

        self.assertFalse(broken(on_new_rules(0), launch=on_new_rules(0)))
        self.assertEqual(broken(on_new_rules(29), launch=on_new_rules(20)), {"as before the faults"})
        self.assertEqual(
            broken(on_new_rules(30), launch=on_new_rules(20)),
            {"as before the faults", "as after a launch on the new rules"},
        )
        for switched, launch in ((self.epoch(), on_new_rules(0)), (on_new_rules(0), self.epoch())):
            self.assertEqual(broken(switched, launch), {"a launch has the world and rules of the switch"})

    def test_a_decline_that_the_twin_shares_passes_only_with_more_colluders_than_promised(self) -> None:
        decline = {5: self.epoch(lost=range(40, 60))}
        self.assertEqual(self.broken({}, shared=decline), {"as before the faults"})
        self.assertFalse(self.broken({}, shared=decline, promised=False))
        self.assertIn("as before the faults", self.broken({5: self.epoch(lost=range(40, 62))}, decline, promised=False))

    def test_one_twin_must_explain_the_whole_run(self) -> None:
        def nearest(*explained: set[int]) -> list[bool]:
            draws = ([Finding("", epoch, epoch in epochs, "") for epoch in range(3)] for epochs in explained)
            return [each.holds for each in by_nearest_twin(draws)]

        self.assertEqual(nearest({2}, {0, 1}, {0}), [True, True, False])
        self.assertEqual(nearest({2}, {0, 1, 2}), [True, True, True])


if __name__ == "__main__":
    unittest.main()
