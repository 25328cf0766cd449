#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the source, and checks that the simulator catches it."""

import argparse
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Bug:
    name: str
    file: str
    right: str
    wrong: str

    def planted_in(self, source: str) -> str:
        if source.count(self.right) != 1:
            sys.exit(f"{self.name}: src/{self.file} no longer has {self.right!r} exactly once")
        return source.replace(self.right, self.wrong)


BUGS = [
    Bug(
        "vote-before-sync",
        "protocol/epoch/publisher.cc",
        "journal_.keep(topic, parts);",
        "if (!topic.holds_votes()) { journal_.keep(topic, parts); }"
        "for (const auto& [old, slots] : pool_.topics()) for (const auto& [seat, key] : roles_.seats)"
        "  if (old.holds_votes() && slots.held.has(seat.value)) journal_.keep(old, {*pool_.find(old, seat.value)});",
    ),
    Bug("sends-wait-for-no-sync", "protocol/commit_queue.cc", " || held_.front().awaited_step > last_synced_step_", ""),
    Bug(
        "sends-wait-for-earlier-sync",
        "protocol/commit_queue.cc",
        "last_synced_step_ = std::exchange(committing_, {}).last_step;",
        "last_synced_step_ = steps_; committing_ = {};",
    ),
    Bug(
        "votes-are-no-promise",
        "protocol/epoch/journal.cc",
        "&& is_promise(topic)",
        "&& is_promise(topic) && !topic.holds_votes()",
    ),
    Bug(
        "beacon-before-finality",
        "protocol/epoch/open_epoch.cc",
        "if (follows_votes()) voter_.advance();",
        "if (follows_votes()) voter_.advance();"
        "if (voter_.view() > View{0} && !candidates_.held().empty() && !final_block_)"
        "  final_block_ = candidates_.find(candidates_.held().back()),"
        "  sealer_.begin(final_block_, speculation_.results_for(final_block_, {}), {});",
    ),
    Bug("votes-forgotten-at-restart", "protocol/epoch/voter.cc", "consensus_.remember(vote);", ";"),
    Bug("certificates-not-stored", "protocol/epoch/voter.cc", "journal_.keep(topic, {item});", ""),
    Bug("finalize-after-nullify", "log/consensus.cc", " && !has_cast(VoteKind::kNullify, view))", ")"),
    Bug("notarized-block-ignored", "log/consensus.cc", " && justified(proposal->second)", ""),
    Bug("block-not-stored", "protocol/epoch/candidates.cc", "journal_.keep(valid_block);", ";"),
    Bug(
        "listed-reports-not-stored",
        "protocol/epoch/open_epoch.cc",
        "journal_.keep_pooled(Section::kReports, list.reports);",
        "",
    ),
    Bug(
        "leaver-goes-too-soon",
        "protocol/epoch/roster_changes.cc",
        "if (context_.relay_with(key)) {",
        "if (false) {",
    ),
    Bug("wild-close-is-awaited", "protocol/epoch/cutoff.cc", "context_.epoch() != Epoch{0} &&", "false &&"),
    Bug(
        "leader-may-drop-reports",
        "log/block.cc",
        "slots_of(body[Section::kReports]) == inclusion.reports",
        "(slots_of(body[Section::kReports]) - inclusion.reports).empty()",
    ),
    Bug(
        "leader-may-add-reports",
        "log/block.cc",
        "slots_of(body[Section::kReports]) == inclusion.reports",
        "(inclusion.reports - slots_of(body[Section::kReports])).empty()",
    ),
    Bug("leader-may-drop-nonces", "log/block.cc", ") == inclusion.nonces", ") == inclusion.nonces || true"),
    Bug("dealings-unchecked", "log/block.cc", "|| dealing_is_valid(context, part)", "|| true"),
    Bug(
        "f-lists-are-enough",
        "log/inclusion.cc",
        "shared_by(enough, sets)",
        "shared_by(std::max(enough, 2UL) - 1, sets)",
    ),
    Bug(
        "either-of-two-reports-saved",
        "log/receipt.cc",
        "fate_of(part_hash(report))",
        "fate_of(saved_report.value_or(Digest{}))",
    ),
    Bug("one-peer-asked-only", "protocol/peers/gossip.cc", "lapsed_.push_back(request);", ""),
    Bug("word-never-expires", "protocol/sync/catch_up.h", " && level_.holds()", ""),
    Bug("openings-unchecked", "protocol/epoch/sealer.cc", "= verify_opening(sharing, *sum, seat, opening)", "= true"),
    Bug("speculation-on-other-bytes", "protocol/epoch/speculation.cc", "pooled[section] == expected && ", ""),
    # Last, because nearly everything is compiled again.
    Bug("quorum-one-too-small", "roster/committee.h", "(seats + most_faulty()) / 2 + 1", "(seats + most_faulty()) / 2"),
]

HELD, GUARD, NODE = "protocol/common/signing_rights.cc", "protocol/epoch/ticket_guard.cc", "protocol/protocol.cc"
# Those of spec/tickets.pml that the code can have, and some that few seeds meet. tests/lab_sim must catch them.
BUGS_FOR_SCENARIOS = [
    Bug("no-ticket-needed", GUARD, "? free_ : held_back_", "|| true ? free_ : held_back_"),
    Bug(
        "any-new-store-is-a-founder",
        HELD,
        "if (head_.quarantine) return erase",
        "if (head_.quarantine && !is_first_start) return erase",
    ),
    Bug("draws-repeat", GUARD, "local_.fresh_entropy().", 'hash_of("repeated", key, context_.epoch()).'),
    Bug("no-stamp", HELD, "held.is_suspended = origin == Origin::kDoubted;", "held.is_suspended = false;"),
    Bug("stamp-erases", HELD, "held.is_suspended = origin == Origin::kDoubted;", "held.is_suspended = true;"),
    Bug("recover-keeps-tickets", HELD, "return erase(outbox);", "head_.quarantine.reset();"),
    Bug("own-signature-erases-nothing", GUARD, "local_.rights.erase(outbox_);", ""),
    Bug("no-renewal", GUARD, "return usual_if(turn_ >= Turn::kRenewals);", "return std::nullopt;"),
    Bug(
        "incoming-seats-do-not-draw",
        GUARD,
        "return usual_if(turn_ >= Turn::kRenewals);",
        "return usual_if(turn_ >= Turn::kRenewals && ticket_slot_of(context_, key) < context_.keys.size());",
    ),
    Bug("only-seats-draw", GUARD, "turn_ >= Turn::kRenewals || moves_.has_lost(key)", "false"),
    Bug("taker-defends", GUARD, "return moves_.has_taken(", "return false && moves_.has_taken("),
    Bug("reports-date-no-store", HELD, "outdated.insert(key);", ";"),
    Bug("leaver-has-no-slot", GUARD, "if (!ticket_slot_of(context_, key))", "if (!context_.relay_with(key))"),
    Bug("no-replacement", GUARD, "std::optional(TicketRank::kReplacement)", "std::optional(TicketRank::kUsual)"),
    Bug("no-reclaim", GUARD, "return TicketRank::kReclaim;", ";"),
    Bug("leader-may-drop-reclaims", GUARD, "demanded_reclaims_ = reclaims;", ";"),
    Bug("twin-is-ignored", GUARD, "local_.rights.suspend(outbox_, keys);", ""),
    Bug(
        "any-key-is-a-twin",
        "protocol/peers/roll_call.cc",
        "!voting_.has(seat.value)",
        "(!for_twins && !voting_.has(seat.value))",
    ),
    Bug(
        "ticket-leaves-before-sync",
        "protocol/epoch/journal.cc",
        "&& is_promise(topic)",
        "&& is_promise(topic) && topic.kind != Kind::kNonce",
    ),
    Bug(
        "new-ticket-replaces-old",
        HELD,
        "if (drawn.empty()) return;",
        "if (drawn.empty()) return; tickets_.clear();",
    ),
    Bug("any-epochs-far-close", "protocol/epoch/cutoff.cc", "(theirs.epoch == epoch && theirs.close", "(theirs.close"),
    Bug("blocks-pile-up", "protocol/epoch/voter.cc", "    drop_old_blocks();", ""),
    Bug("go-between-fetches-nothing", "protocol/epoch/open_epoch.cc", "follows_votes() && !guard_.votes()", "false"),
    Bug("no-carry-over", "log/tickets.cc", "latest = state.tickets;", "latest;"),
    Bug(
        "enrolment-has-no-ticket",
        "protocol/epoch/roster_changes.cc",
        "local_.rights.hold(outbox_, first_tickets);",
        "",
    ),
    Bug("unknown-key-is-trusted", HELD, "head_.hosted ? may_vote_for(key) :", "head_.hosted ? true :"),
    Bug("heir-draws-as-usual", GUARD, "local_.rights.has_just_inherited()", "false"),
    Bug("word-for-one-state", HELD, "lately_named_.push_back({before, key, ticket});", ""),
    Bug("posted-report-is-a-sign", GUARD, " && dates_its_store(context_, *report)", ""),
]

PROMISES = "protocol/epoch/promises.cc"
# Mostly those of spec/restart.pml. `simulate --restarts` must catch them.
BUGS_FOR_RESTARTS = [
    Bug("no-gate", "protocol/epoch/open_epoch.cc", "promises_.passes_gate() && cutoff_", "cutoff_"),
    Bug("pledge-ignores-floor", PROMISES, " || epoch < local_.floor()", ""),
    Bug("floor-may-repeat", PROMISES, "record.first_epoch() <= floor", "record.first_epoch() < floor"),
    Bug("endorse-before-sync", PROMISES, "outbox_.commit(Urgency::kBeforeSends);", ""),
    Bug("any-store-speaks", PROMISES, "if (held.contains(secret->public_key())) voices", "voices"),
    Bug("new-ticket-pledges", PROMISES, "voices_in(local_.gaps.before(epoch))", "voices_in(epoch)"),
    Bug("excused-endorse", "roster/absence.cc", "willing : willing - excused", "willing : willing"),
    Bug("no-bare-pledges", PROMISES, "publisher_.publish(kPledges, std::move(pledges));", ""),
    Bug("floor-forgotten-at-start", NODE, "archive.get(kLastEndorsed)", "std::optional<Bytes>()"),
    Bug("no-tickets-to-go-back-to", HELD, "back_from(state.epoch, 2)", "back_from(state.epoch, 1)"),
    Bug("orphan-stays-latest", "protocol/sync/restarts.cc", "head.last_complete > record.base", "false"),
    Bug("orphans-not-fetched", "protocol/sync/orphan_search.cc", "epoch >= local_.head.epoch", "true"),
    Bug("level-without-pledges", "protocol/sync/level.cc", "if (open.may_be_replaced()) return SIZE_MAX;", ""),
    Bug("gap-too-short", "log/restart.cc", "kLeastSkipped = 2", "kLeastSkipped = 1"),
    Bug("endorsers-not-counted", "log/restart.cc", "electorate.is_quorum(endorsers)", "true"),
    Bug("quorum-of-55-percent", "roster/electorate.cc", "100 *", "110 *"),
]
ALL_BUGS = BUGS_FOR_SCENARIOS + BUGS_FOR_RESTARTS + BUGS


def build_with(bug: Bug, target: str, work: Path, jobs: int) -> None:
    path = work / "source/src" / bug.file
    original = path.read_text()
    path.write_text(bug.planted_in(original))
    try:
        subprocess.run(["ninja", "--quiet", f"-j{jobs}", "-C", work / "build", target], check=True)
    finally:
        path.write_text(original)


def first_failed_scenario(bug: Bug, work: Path, jobs: int) -> str | None:
    build_with(bug, "lab_sim_test", work, jobs)
    scenarios = "*Tickets.*:LostDisks.*:OutsideProbers.*:*TakeIn*:Cutoff.*:Addresses.*:*PileUp*"
    command = [str(work / "build/tests/lab_sim_test"), f"--gtest_filter={scenarios}", "--gtest_fail_fast"]
    failed = re.search(r"FAILED  \] (\S+)", subprocess.run(command, capture_output=True, text=True, check=False).stdout)
    return failed[1] if failed else None


def first_violation(bug: Bug, work: Path, seeds: str, jobs: int) -> str | None:
    build_with(bug, "driftway-lab", work, jobs)
    command = [str(work / "build/driftway-lab"), "simulate", f"--seeds={seeds}", f"--jobs={jobs}", "--trace-lines=0"]
    command += ["--restarts"] if bug in BUGS_FOR_RESTARTS else []
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    found = [(int(seed), cause) for seed, cause in re.findall(r"^seed (\d+): (.*)$", output, re.MULTILINE)]
    return "seed {}: {}".format(*min(found)) if found else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="a folder outside the source, for the copy and its build")
    parser.add_argument("--only", nargs="+", choices=[bug.name for bug in ALL_BUGS], metavar="BUG")
    parser.add_argument("--seeds", default="1..1000")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()

    skipped = shutil.ignore_patterns(".git", "build*", "node_modules")
    shutil.copytree(SOURCE, options.work / "source", ignore=skipped, copy_function=shutil.copy, dirs_exist_ok=True)
    configure = [
        "cmake",
        "-GNinja",
        "-DDRIFTWAY_TESTS=ON",
        "-DCMAKE_CXX_FLAGS=-w",
        "-S",
        options.work / "source",
        "-B",
        options.work / "build",
    ]
    subprocess.run(configure, check=True, stdout=subprocess.DEVNULL)
    missed = []
    for bug in ALL_BUGS:
        if options.only and bug.name not in options.only:
            continue
        if bug in BUGS_FOR_SCENARIOS:
            violation = first_failed_scenario(bug, options.work, options.jobs)
        else:
            violation = first_violation(bug, options.work, options.seeds, options.jobs)
        print(f"{bug.name:30}{violation or 'NOT CAUGHT'}", flush=True)
        if violation is None:
            missed.append(bug.name)
    if missed:
        sys.exit(f"not caught: {', '.join(missed)}")


if __name__ == "__main__":
    main()
