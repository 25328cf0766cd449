"""The promises that depend on times and faults. ledger.py has those that hold whatever happens."""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise

from accuracy import check_accuracy, check_addresses, check_false_claims
from enrolment import check_roster, settled_roster
from faults import Conditions
from history import Exchange, relay_of
from record import HEALING_S, LOOK_S, margin_s
from restart import check_restart
from results import Accuracies
from twin import Twin

ENOUGH_RELAYS = 0.7  # Such a share asks over 60% of the measurements, and gets answers to over 36%.
WAKE_UP_S = 0.05  # A client that aims at the margin wakes a little after it, and still counts.
ROUNDING_S = 0.001  # Nodes tell times in whole milliseconds.
SHORT_PAUSE_S = 8
SPREAD_S = 2  # For news of a seal to reach a node that has just returned.


class Promises(Conditions):
    def check(self, controls: Sequence[Accuracies], twin: Twin | None = None) -> None:
        self.results = self.ledger.results
        self.epochs = sorted(epoch for epoch in self.ledger.statements if epoch > 0)
        told = ((each.epoch, self.history.json(each)["closed_at_ms"]) for each in self.history.answers("epoch"))
        self.closes = {epoch: close_ms / 1000 for epoch, close_ms in told if close_ms is not None}
        self.check_submissions()
        self.check_hosted_reports()
        self.check_memory()
        self.check_timely()
        self.check_ages()
        self.check_headers()
        self.check_no_progress_without_quorum()
        self.check_healing()
        self.check_sealing_resumes()
        check_restart(self)
        check_roster(self)
        check_addresses(self)
        check_false_claims(self)
        check_accuracy(self, controls, twin)
        self.check_latest()
        self.check_ending()

    def check_submissions(self) -> None:
        by_report: dict[str, list[Exchange]] = defaultdict(list)
        for exchange in self.history.of("submit"):
            by_report[exchange.report].append(exchange)
            self.results.expect("Saved: a well-formed report is never an error", exchange.status != 400, str(exchange))
        for report, attempts in by_report.items():
            first, fate = min(attempts, key=lambda each: each.sent), self.ledger.fates.get(report)
            if first.epoch not in self.ledger.statements:
                continue
            if len(self.ledger.sightings[first.epoch]) > 1 and first.epoch < self.epochs[-1]:
                self.results.expect("Refused: no report goes without an answer", fate, str(first))
            if fate:
                self.results.figures[f"share saved: {first.role}"].append(fate == "saved")
                self.check_fate(first, [each for each in attempts if each.status == 202], fate)

    def check_fate(self, first: Exchange, accepted: list[Exchange], fate: str) -> None:
        epoch, close, margin = first.epoch, self.close(first.epoch), margin_s(self.length)
        story = f"{first} ({first.role}), sent {first.sent - close:+.2f} s from the close, was {fate}"
        story += f"; the node took {first.got - first.sent:.2f} s to answer"
        if first.sent > self.first_seen(epoch) + self.slack:
            self.results.expect("Refused: a report sent after the seal", fate == "refused", story)
            return
        if any(fault.kind == "noise" for fault in self.during(close - margin, close + margin)):
            margin *= 3  # Retransmissions and clock errors do not shrink with the epoch.
        if first.sent >= close + margin and self.working(epoch, close, first.sent):
            self.results.expect("Refused: a report sent after the close", fate == "refused", story)
        faults = self.during(self.first_seen(epoch - 1), self.first_seen(epoch))
        if (block := self.ledger.blocks.get(epoch)) and not any(fault.kind == "clock" for fault in faults):
            cutoff = block.header.cutoff / 1000
            if first.sent >= cutoff + margin:
                self.results.expect("Refused: a report sent after the stated cutoff", fate == "refused", story)
        timely = [each for each in accepted if each.sent <= close - margin + WAKE_UP_S]
        if any(each.node in self.working(epoch, each.sent, close + margin) - self.colluders for each in timely):
            if first.role.startswith("two reports"):
                relay = relay_of(bytes.fromhex(first.report))
                self.results.expect("Saved: one of two timely reports", not block or relay in block.reports, story)
            else:
                self.results.expect("Saved: a report sent 30 s (scaled) before the cutoff", fate == "saved", story)

    def check_hosted_reports(self) -> None:
        for epoch in self.epochs:
            close, present = self.close(epoch), self.present(epoch)
            working = self.working(epoch, close - self.length / 2, close) if present else set()
            measuring = present - self.colluders if self.history.plan["faults"]["evade"] else present
            if working and len(self.history.hosted_by(measuring)) >= ENOUGH_RELAYS * len(self.history.cast["relays"]):
                complete = self.ledger.statements[epoch].complete
                self.results.expect(
                    "Timely: an epoch that most relays measured is complete", complete, f"epoch {epoch}"
                )
            roster = settled_roster(self, epoch)
            for node in present & working - self.colluders if epoch in self.ledger.signers else ():
                hosted = {relay for relay, each in roster.items() if each and each.node == node}
                missing = hosted - self.ledger.signers[epoch].keys()
                story = f"epoch {epoch} lacks {len(missing)} reports of node {node}"
                self.results.expect("Saved: all reports of a working node's own relays", not missing, story)

    def check_memory(self) -> None:
        """Only a fault of its disk lets a node forget an epoch, and only until it has recovered."""
        for exchange in self.history.of("ask", "submit", "seal", "block", "verdict"):
            if exchange.status in (0, 429, 503) or exchange.epoch not in self.ledger.statements:
                continue
            knew = self.ledger.sightings[exchange.epoch].get(exchange.node, math.inf)
            faults = self.during(exchange.sent, exchange.got, with_recovery=True)
            if knew < exchange.sent and not any(each.kind == "disk" and exchange.node in each.nodes for each in faults):
                story = f"{exchange}: {exchange.status}, though it had sealed the epoch at {knew:.3f}"
                self.results.expect("Saved: a node never forgets what it said was final", exchange.status == 200, story)

    def check_timely(self) -> None:
        deadline = self.history.plan["deadline_seconds"]
        for exchange in self.history.answers("epoch"):
            summary = self.history.json(exchange)
            faults = self.during(exchange.sent, exchange.got)
            if any(each.kind in ("clock", "noise") and exchange.node in each.nodes for each in faults):
                continue
            is_awaited = not summary["final"] and summary["state"] != "skipped"
            if is_awaited and exchange.sent > summary["closed_at_ms"] / 1000 + deadline + self.slack:
                story = f"{exchange} says {summary['state']}"
                self.results.expect(
                    "Timely: an overdue epoch is marked incomplete", summary["state"] == "incomplete", story
                )
        for epoch, close in self.closes.items():
            due = max(close, self.first_seen(epoch - 1) if epoch else close) + deadline
            if self.ledger.term_start(epoch) not in self.ledger.terms or epoch in self.ledger.restarts:
                continue  # A restart's first epoch is due by its command, and not by its close.
            for node in self.working(epoch, close, due) & self.history.recorded_nodes:
                if (seen := self.seen(epoch, node)) < math.inf:
                    self.results.figures["seconds from close to verdict, with a quorum"].append(seen - close)
                if seen < math.inf or self.recorded_until(node) > due + LOOK_S:
                    story = f"node {node} had epoch {epoch} {seen - close:.1f} s after the close"
                    self.results.expect("Timely: with a quorum, a verdict by the deadline", seen <= due + LOOK_S, story)

    def check_ages(self) -> None:
        for exchange in self.history.answers("latest"):
            if not self.had_wrong_clock(exchange.sent, exchange.got):
                summary = self.history.json(exchange)
                now = (summary["closed_at_ms"] + summary["age_ms"]) / 1000
                is_true = exchange.sent - self.slack - ROUNDING_S <= now <= exchange.got + self.slack
                self.results.expect("Timely: the last verdict has its true age", is_true, str(exchange))

    def check_headers(self) -> None:
        for epoch, block in self.ledger.blocks.items():
            if not self.had_wrong_clock(self.first_seen(epoch - 1), self.first_seen(epoch)):
                ahead_s = block.header.cutoff / 1000 - self.first_seen(epoch)
                story = f"epoch {epoch} was sealed {ahead_s:.1f} s before it"
                self.results.expect("Refused: the stated cutoff precedes the seal", ahead_s < self.slack, story)
        plan = self.history.plan
        for epoch in self.epochs:
            off_ms = (self.ledger.statements[epoch].closed_at - plan["first_close_ms"]) % (1000 * self.length)
            self.results.expect("Timely: closes stay on the hour", not off_ms, f"epoch {epoch} is {off_ms} ms off")
            times = [self.sealed_at.get((epoch, node)) for node in self.history.nodes]
            faults = self.during(self.close(epoch), self.first_seen(epoch + 1))
            if None in times or epoch + 1 not in self.ledger.blocks or any(f.kind in ("disk", "clock") for f in faults):
                continue
            opinions = {time > self.close(epoch) + plan["deadline_seconds"] for time in times if time}
            was_late = self.ledger.blocks[epoch + 1].header.previous_was_late
            story = f"epoch {epoch + 1} says {was_late}, and no node had reason to"
            self.results.expect("Timely: the next block says if a verdict was late", was_late in opinions, story)

    def recorded_until(self, node: int) -> float:
        return next(each.got for each in reversed(self.history.exchanges) if each.node == node)

    def check_no_progress_without_quorum(self) -> None:
        for fault in self.faults:
            sides = [set(side) for side in fault.sides]
            if fault.kind in ("down", "paused"):
                sides = [self.history.nodes - set(fault.nodes)]
            elif not sides or set().union(*sides) != self.history.nodes:
                continue  # A node on no side may carry the decision across.
            for side in sides[-1:] if fault.one_way else sides:
                for epoch in self.epochs:
                    if fault.start + self.slack < self.close(epoch) < fault.end and not self.has_quorum(epoch, side):
                        early = [node for node in side if self.seen(epoch, node) < fault.end - self.slack]
                        story = f"nodes {early} had epoch {epoch} during the {fault}"
                        self.results.expect("No fork: no receipt or beacon without a quorum", not early, story)

    def check_healing(self) -> None:
        for healed in self.healings():
            owed = max((epoch for epoch, close in self.closes.items() if close <= healed), default=None)
            later = [fault for fault in self.faults if fault.end > healed]
            calm_until = min((fault.start for fault in later if fault.start > healed), default=math.inf)
            nodes = self.history.recorded_nodes - {
                node for each in later if each.start <= healed for node in each.nodes
            }
            if owed is None or not nodes:
                continue
            agreed = max(self.seen(owed, node) for node in nodes)
            if min(agreed, healed + HEALING_S) < min(calm_until, self.history.exchanges[-1].got):
                self.results.figures["seconds from healing to agreement"].append(max(agreed - healed, 0))
                story = f"all had epoch {owed} {agreed - healed:.1f} s after the healing at {healed:.1f}"
                self.results.expect("Healing: all agree within two minutes", agreed <= healed + HEALING_S, story)

    def check_sealing_resumes(self) -> None:
        """A network can agree on all that was due, and then stall for good."""
        if any(fault.end == math.inf for fault in self.faults):
            return
        longest_s = max(HEALING_S, 1.5 * self.length + self.history.plan["deadline_seconds"])
        hindering = [fault for fault in self.faults if fault.kind not in ("noise", "roster")]
        for fault in hindering:
            later = (other.start for other in hindering if other.end > fault.end)
            calm_until = min(later, default=self.history.exchanges[-1].got)
            seals = (seen for seen in map(self.first_seen, self.epochs) if fault.end < seen < calm_until)
            gap_s = max(after - before for before, after in pairwise([fault.end, *sorted(seals), calm_until]))
            story = f"nothing was sealed for {gap_s:.0f} s after the {fault}"
            self.results.expect("Healing: the network goes on sealing", gap_s <= longest_s, story)

    def check_latest(self) -> None:
        """A short pause is like a slow link, and a node notices only one that would end its links."""
        answers: dict[int, list[Exchange]] = defaultdict(list)
        for exchange in self.history.answers("latest"):
            answers[exchange.node].append(exchange)
        for fault in self.faults:
            if fault.kind not in ("down", "paused", "disk"):
                continue
            known_by = fault.end - SPREAD_S - (max(self.length / 3, SHORT_PAUSE_S) if fault.kind == "paused" else 0)
            newest = max((epoch for epoch in self.epochs if self.was_common(epoch, known_by)), default=0)
            for node in fault.nodes:
                since = [each for each in answers[node] if each.got > fault.end]
                stale = [str(each) for each in since if self.history.json(each)["epoch"] < newest]
                if since:
                    story = f"after the {fault}, most had epoch {newest}: {len(stale)} answers, first {stale[:1]}"
                    self.results.expect("Returning: an old verdict is never called latest", not stale, story)

    def was_common(self, epoch: int, time: float) -> bool:
        holders = sum(seen < time for seen in self.ledger.sightings[epoch].values())
        return self.ledger.statements[epoch].complete and 2 * holders > len(self.history.recorded_nodes)

    def check_ending(self) -> None:
        """So that a record of a dead network, or of dead recorders, does not pass."""
        self.results.expect("Record: a report was saved", "saved" in self.ledger.fates.values(), "none was")
        ended = {exchange.node for exchange in self.history.of("end")}
        for node in self.survivors():
            self.results.expect("Record: each recorder ran to its end", node in ended, f"node {node}")
            fetched = any(each.node == node for each in self.history.answers("fetch"))
            self.results.expect("Clients: fetch works against each node", fetched, f"node {node}")
