"""Accurate: whole epochs meet the plan's bounds, and faults let no liars in and leave no penalty."""

from collections.abc import Iterable, Iterator, Sequence, Set
from functools import cache
from statistics import fmean, median
from typing import NamedTuple

from faults import Conditions
from history import History, Unusable, number_of
from results import Accuracies, Accuracy
from twin import Twin, Verified

PROMISED_COLLUDERS = 0.15
MOST_FEWER_VERIFIED, MOST_MORE_ACCEPTED = 0.05, 0.1  # Than in the twin or the controls, and than before the faults.
MOST_FEWER_THAN_TWIN_ON_AVERAGE, MOST_MORE_THAN_TWIN_ON_AVERAGE = 0.015, 0.05
MOST_FEWER_VERIFIED_ON_AVERAGE = 0.03
# An error is new if no control ever made it, or if the twin does not make it in that epoch.
MOST_NEW_ERRORS_OUT_OF_BOUNDS, MOST_NEW_ERRORS = 1, 5
MOST_STEADY_ERRORS = 2  # Beyond the twin's, about relays that all twins always judge alike.
MOST_LIARS_BEYOND_TWIN = 1
RELAYS_A_NEW_ERROR = 40  # If that allows more.
MOST_TWINS, MOST_RELAYS_IN_ALL_TWINS = 32, 20_000  # No one group sways a large network.
CHANCE_EPOCHS = 3  # How long a group stays lost in a control, on average.


class Finding(NamedTuple):
    check: str
    epoch: int
    holds: bool
    story: str


def relays_with(run: Conditions, epoch: int, column: str, value: str) -> set[int]:
    return {number_of(row["id"]) for row in run.ledger.verdicts[epoch].rows if row[column] == value}


@cache
def first_epochs_of_rules(history: History) -> dict[int, int]:
    """By version, as the nodes told them."""
    firsts: dict[int, int] = {}
    for status in map(history.json, history.answers("status")):
        firsts[status["rules"]] = min(status["epoch"], firsts.get(status["rules"], status["epoch"]))
    return firsts


def rules_of(history: History, epoch: int) -> int:
    firsts = first_epochs_of_rules(history)
    return max((rules for rules, first in firsts.items() if first <= epoch), default=min(firsts, default=0))


def accuracy_of(run: Conditions, epoch: int) -> Accuracy:
    """Of the honest founders of the nodes present, and of all false claims."""
    verified, cast = relays_with(run, epoch, "status", "verified"), run.history.cast["relays"]
    honest = {relay for relay in run.history.hosted_by(run.present(epoch)) if not cast[relay]["colludes"]}
    liars = {relay for relay, truth in enumerate(cast) if truth["lies"]}
    honest -= liars  # Some are mistaken about their places.
    contested = relays_with(run, epoch, "reason", "contested") & honest
    return Accuracy(honest, verified & honest, contested, liars, verified & liars, rules_of(run.history, epoch))


def within(check: str, epoch: int, shares: tuple[float, float], least: float, most: float) -> Finding:
    verified, accepted = shares
    story = f"epoch {epoch}: {verified:.1%} verified (least {least:.1%}), {accepted:.1%} accepted (most {most:.1%})"
    return Finding(check, epoch, verified >= least and accepted <= most, story)


def near(check: str, epoch: int, shares: tuple[float, float], usual: tuple[float, float]) -> Finding:
    return within(check, epoch, shares, usual[0] - MOST_FEWER_VERIFIED, usual[1] + MOST_MORE_ACCEPTED)


def mean_shares(epochs: Sequence[Accuracy]) -> tuple[float, float]:
    return fmean(each.shares()[0] for each in epochs), fmean(each.shares()[1] for each in epochs)


def nearest(control: Accuracies, epoch: int) -> Accuracy:
    return control[min(control, key=lambda other: abs(other - epoch))]


def new_errors(epochs: Accuracies, controls: Sequence[Accuracies]) -> dict[int, list[int]]:
    faultless = [each for control in controls for each in control.values()]
    always_verified = set.intersection(*(each.verified for each in faultless))
    ever_accepted = set().union(*(each.accepted for each in faultless))
    return {
        epoch: sorted((always_verified & each.honest - each.verified) | (each.accepted - ever_accepted))
        for epoch, each in epochs.items()
    }


def is_worse_than_ever(accuracy: Accuracy, controls: Sequence[Accuracies]) -> bool:
    """A fault costs the weakest relays first. Controls lose each of those at some time, but never all at once."""
    faultless = [each for control in controls for each in control.values()]
    more_lost = len(accuracy.honest - accuracy.verified) - max(len(each.honest - each.verified) for each in faultless)
    more_accepted = len(accuracy.accepted) - max(len(each.accepted) for each in faultless)
    return max(more_lost, more_accepted) > MOST_NEW_ERRORS_OUT_OF_BOUNDS


def compare_with_start(calm: Accuracies, later: Accuracies) -> Iterator[Finding]:
    """Controls miss a run that starts above them, and a decline that they share. Honest relays turn `contested` with no
    fault, so that one loss is left to the controls. New rules must do as well as those that the run began with."""
    once_verified = set().union(*(each.verified for each in calm.values()))
    for epoch, accuracy in (calm | later).items():
        kept = accuracy._replace(verified=accuracy.verified | (once_verified & accuracy.contested))
        yield near("as before the faults", epoch, kept.shares(), mean_shares(list(calm.values())))


def compare_with_launch(whole: Accuracies, launch: Accuracies) -> Iterator[Finding]:
    """The epochs after a switch, against a network that began on their rules. A twin would share the switch's harm."""
    switched = {epoch: each for epoch, each in whole.items() if each.rules != whole[min(whole)].rules}
    worlds = [(each.rules, each.honest, each.liars) for each in (*launch.values(), *switched.values())]
    is_alike = bool(launch and switched) and all(each == worlds[0] for each in worlds)
    yield Finding("a launch has the world and rules of the switch", 0, is_alike, f"{list(launch)}, {list(switched)}")
    for finding in compare_with_start(launch, switched) if is_alike else ():
        yield finding._replace(check="as after a launch on the new rules")


def compare_on_average(later: Accuracies, controls: Sequence[Accuracies], least_epochs: int) -> Finding:
    """A run of fewer epochs may lose as much in all as one of `least_epochs`."""
    verified, accepted = mean_shares([nearest(control, epoch) for control in controls for epoch in later])
    bounds = (
        verified - MOST_FEWER_VERIFIED_ON_AVERAGE * max(least_epochs / len(later), 1),
        accepted + MOST_MORE_ACCEPTED,
    )
    return within("as in the controls, on average", max(later), mean_shares(list(later.values())), *bounds)


def compare(calm: Accuracies, later: Accuracies, controls: Sequence[Accuracies], promised: bool) -> Iterator[Finding]:
    """In a small network, groups of neighbours come and go with no fault. So a bad epoch passes if controls made the
    same errors, and as many in one epoch, but for one. In return, new errors and the average have tighter bounds. With
    more colluders than `promised`, controls also stray from their own start."""
    whole = calm | later
    new = new_errors(whole, controls)

    def unless_by_chance(finding: Finding) -> Finding:
        is_worst = is_worse_than_ever(whole[finding.epoch], controls)
        by_chance = len(new[finding.epoch]) <= MOST_NEW_ERRORS_OUT_OF_BOUNDS and not is_worst
        story = f"{finding.story}; no control did the same to {new[finding.epoch]}"
        story += ", or had an epoch as bad" if is_worst else ""
        return finding._replace(holds=finding.holds or by_chance, story=story)

    for epoch, accuracy in later.items():
        verified, accepted = zip(*(nearest(control, epoch).shares() for control in controls), strict=True)
        finding = near("as in the controls", epoch, accuracy.shares(), (median(verified), median(accepted)))
        yield unless_by_chance(finding._replace(holds=finding.holds and len(new[epoch]) <= MOST_NEW_ERRORS))
    for finding in compare_with_start(calm, later):
        yield finding if promised else unless_by_chance(finding)
    if later:
        yield compare_on_average(later, controls, CHANCE_EPOCHS if promised else 1)


def errors_beyond(accuracy: Accuracy, twin: Accuracy) -> list[int]:
    return sorted((twin.verified - accuracy.verified) | (accuracy.accepted - twin.accepted))


def unsteady_in(twins: Iterable[Verified]) -> set[int]:
    """The relays that come and go with no fault."""
    epochs = [verified for twin in twins for verified in twin.values()]
    return epochs[0].union(*epochs) - epochs[0].intersection(*epochs)


def allowed(relays: set[int], least: int) -> int:
    return max(least, len(relays) // RELAYS_A_NEW_ERROR)


def are_few_liars(errors: set[int], accuracy: Accuracy) -> bool:
    return len(errors & accuracy.liars) <= allowed(accuracy.liars, MOST_LIARS_BEYOND_TWIN)


def compare_fault_with_twin(epoch: int, accuracy: Accuracy, twin: Accuracy) -> Finding:
    """An epoch with a fault may lose the honest, but is held to a whole epoch's bound on liars."""
    new = accuracy.accepted - twin.accepted
    story = f"epoch {epoch}: the twin refuses {sorted(new)}"
    return Finding("no more liars in a fault than without it", epoch, are_few_liars(new, accuracy), story)


def are_few(errors: set[int], accuracy: Accuracy, unsteady: Set[int]) -> bool:
    steady = errors - (unsteady - accuracy.liars)
    return (
        len(errors) <= allowed(accuracy.honest, MOST_NEW_ERRORS)
        and len(steady) <= allowed(accuracy.honest, MOST_STEADY_ERRORS)
        and are_few_liars(errors, accuracy)
    )


def compare_with_twin(
    calm: Accuracies, later: Accuracies, twin: Accuracies, promised: bool, unsteady: Set[int] = frozenset()
) -> Iterator[Finding]:
    """The twin has the run's own luck, so each epoch is held against the same one. With more colluders than `promised`,
    a run strays from its own start with no fault, and may do so as its twin does."""
    for epoch, accuracy in later.items():
        new = errors_beyond(accuracy, twin[epoch])
        finding = near("as without the faults", epoch, accuracy.shares(), twin[epoch].shares())
        holds = finding.holds and are_few(set(new), accuracy, unsteady)
        yield finding._replace(holds=holds, story=f"{finding.story}; the twin is right about {new}")
    for finding in compare_with_start(calm, later):
        new = errors_beyond((calm | later)[finding.epoch], twin[finding.epoch])
        yield finding._replace(holds=finding.holds or (not promised and len(new) <= MOST_NEW_ERRORS_OUT_OF_BOUNDS))
    if later:
        verified, accepted = mean_shares([twin[epoch] for epoch in later])
        bounds = verified - MOST_FEWER_THAN_TWIN_ON_AVERAGE, accepted + MOST_MORE_THAN_TWIN_ON_AVERAGE
        yield within("as without the faults, on average", max(later), mean_shares(list(later.values())), *bounds)


def touched_epochs(run: Conditions) -> set[int]:
    return {epoch for epoch in run.ledger.statements if run.close(epoch) >= run.first_fault}


def check_twin(
    run: Conditions, verified: Verified, calm: Accuracies, later: Accuracies, promised: bool, unsteady: set[int]
) -> Iterator[Finding]:
    sealed = {epoch: accuracy_of(run, epoch) for epoch, verdict in run.ledger.verdicts.items() if verdict.complete}
    touched = touched_epochs(run)
    if unjudged := sorted((calm | later).keys() - verified.keys()):
        raise Unusable(f"the record lacks a block that the twin needs for epoch {unjudged[0]}")
    unharmed = {
        epoch: each._replace(verified=verified[epoch] & each.honest, accepted=verified[epoch] & each.liars)
        for epoch, each in sealed.items()
        if epoch in verified
    }
    for epoch in sorted(unharmed.keys() - touched):
        story = f"epoch {epoch}, before the faults, differs"
        yield Finding("the twin starts as the run does", epoch, unharmed[epoch] == sealed[epoch], story)
    yield from compare_with_twin(calm, later, unharmed, promised, unsteady)
    for epoch in sorted(unharmed.keys() & touched - later.keys()):
        yield compare_fault_with_twin(epoch, sealed[epoch], unharmed[epoch])


def by_nearest_twin(draws: Iterator[list[Finding]]) -> list[Finding]:
    """A group of relays can hang on the noise of a few mended times. So twins are drawn until one explains the whole
    run. If none does, these are the findings of the one that came nearest."""
    failures = []
    for findings in draws:
        if all(each.holds for each in findings):
            return findings
        failures.append(findings)
    return min(failures, key=lambda findings: sum(not each.holds for each in findings))


def check_twins(run: Conditions, twin: Twin, calm: Accuracies, later: Accuracies, promised: bool) -> list[Finding]:
    """Finding the unsteady relays takes every twin, so that is left until a run fails without the excuse."""
    kinds = {"": twin, ", own pairs": twin._replace(own_pairs=True)}
    draws = range(min(MOST_TWINS, 1 + MOST_RELAYS_IN_ALL_TWINS // run.history.plan["relays"]))
    first = min(touched_epochs(run), default=max(run.ledger.statements) + 1)
    drawn = cache(lambda kind, draw: kinds[kind].judge(run.ledger, first, draw))

    def excusing(unsteady: set[int]) -> list[Finding]:
        return [
            finding._replace(check=finding.check + kind)
            for kind in kinds
            for finding in by_nearest_twin(
                list(check_twin(run, drawn(kind, draw), calm, later, promised, unsteady)) for draw in draws
            )
        ]

    findings = excusing(set())
    if all(each.holds for each in findings):
        return findings
    return excusing(unsteady_in(drawn(kind, draw) for kind in kinds for draw in draws))


def check_addresses(run: Conditions) -> None:
    answering = {*run.history.plan["addresses"], *run.history.plan["spare_addresses"]}
    for epoch, verdict in run.ledger.verdicts.items():
        offered = {address for row in verdict.rows if row["status"] == "verified" for address in row["address"].split()}
        story = f"epoch {epoch} offers {sorted(offered - answering)}"
        run.ledger.results.expect("Accurate: only addresses that answer are offered", offered <= answering, story)


def check_false_claims(run: Conditions) -> None:
    """A fault may cost honest relays an epoch's verification. But clients use every complete verdict."""
    most = run.history.plan["most_accepted"]
    for epoch, verdict in sorted(run.ledger.verdicts.items()):
        if epoch > 0 and verdict.complete and not run.is_whole(epoch):
            accepted = accuracy_of(run, epoch).share_accepted()
            story = f"epoch {epoch}: {accepted:.2%} accepted (most {most:.2%})"
            run.ledger.results.expect("Accurate: a fault lets no liars into a complete epoch", accepted <= most, story)
            run.ledger.results.figures["% false accepted in complete epochs with a fault"].append(100 * accepted)


def check_accuracy(run: Conditions, controls: Sequence[Accuracies], twin: Twin | None = None) -> None:
    results, plan = run.ledger.results, run.history.plan
    epochs = [epoch for epoch, verdict in sorted(run.ledger.verdicts.items()) if epoch > 0 and run.is_whole(epoch)]
    whole = results.accuracies = {epoch: accuracy_of(run, epoch) for epoch in epochs}
    firsts = {min((e for e in whole if run.close(e) > healed), default=None) for healed in run.healings()}
    findings = []
    for epoch, accuracy in whole.items():
        when = "the first whole epoch after healing" if epoch in firsts else "other whole epochs"
        shares = accuracy.shares()
        findings.append(within(when, epoch, shares, plan["least_verified"], plan["most_accepted"]))
        results.figures[f"% verified in {when}"].append(100 * shares[0])
        results.figures[f"% false accepted in {when}"].append(100 * shares[1])

    calm = {epoch: each for epoch, each in whole.items() if run.close(epoch) < run.first_fault}
    later = {epoch: each for epoch, each in whole.items() if epoch not in calm}
    promised = plan["colluders"] <= PROMISED_COLLUDERS
    if later and not promised:
        results.expect("Record: more colluders than promised need controls", controls or twin, "there is none")
    if controls or twin:
        results.expect("Record: a whole epoch precedes the faults", calm, "there is none to compare with")
    if controls and calm:
        findings += compare(calm, later, controls, promised)
    # A whole epoch with no verdict has failed its bounds above, and the twin skips it.
    calm, later = ({e: each[e] for e in each if run.ledger.verdicts[e].complete} for each in (calm, later))
    if twin and calm:
        findings += check_twins(run, twin, calm, later, promised)
    for finding in findings:
        results.expect(f"Accurate: {finding.check}", finding.holds, finding.story)
