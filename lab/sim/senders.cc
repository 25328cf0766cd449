#include "lab/sim/senders.h"

#include "log/replay.h"
#include "protocol/common/timeouts.h"

namespace driftway::sim {
namespace {

constexpr Seconds kInTimeBy{30};
constexpr Seconds kBetweenTries{3};
constexpr int kTries = 20;
constexpr double kShareOfNodesAsked = 0.15;

}  // namespace

Senders::Senders(Simulation& simulation) : simulation_(simulation), timeline_(simulation.timeline) {
  simulation.on_results = [this](Machine& machine, ProbeResults& results) { on_results(machine, results); };
  simulation.on_sealed = [this](Machine& machine, Epoch epoch) { on_sealed(machine, epoch); };
}

void Senders::on_results(Machine& machine, ProbeResults& results) {
  const Epoch epoch = results.epoch;
  if (!machine.is_honest() || epoch != simulation_.reference.open_epoch()) return;
  const Time released_by = timeline_.now() + Timeouts(simulation_.shape.epoch_length).report_release;
  const bool node_sends_in_time =
      released_by + machine.clock_error + kInTimeBy <= simulation_.reference[epoch].closes_at();
  const bool quorum_works = machine.is_running() && simulation_.has_working_quorum();
  std::erase_if(results.relays, [&](const RelayResults& relay) {
    const auto [taken, is_first] = taken_.try_emplace({epoch, relay.relay}, timeline_.dice.chance(share));
    if (is_first && taken->second) take_over(epoch, relay);
    if (is_first && !taken->second && node_sends_in_time && quorum_works) owe(epoch, relay.relay);
    return taken->second;
  });
}

void Senders::take_over(Epoch epoch, const RelayResults& results) {
  const EpochRecord& record = simulation_.reference[epoch];
  const Context& context = *record.context;
  const Timing timing = timings[timeline_.dice.below(timings.size())];
  const SecretKey& key = simulation_.population.secret_of(context.state.roster[results.relay.value].entry.key);
  Report report{epoch, results.relay, context.network->rules.newest(), results.round_trips};
  Time when = record.closes_at() - kInTimeBy;
  if (timing == Timing::kAtTheCutoff) when = record.closes_at() + timeline_.draw(Seconds{-1}, Time{200});
  if (timing == Timing::kLate) when = record.closes_at() + timeline_.draw(Time{200}, Seconds{5});
  for (int copy = 0; copy < (timing == Timing::kTwoReports ? 2 : 1); ++copy) {
    const Submission& submission = submissions_[epoch].emplace_back(
        results.relay, encode(Signed<Report>::by(key, context.scope(Purpose::kReport), report)), timing);
    timeline_.at(when, [this, epoch, &submission] { hand_in(epoch, submission, kTries); });
    for (RoundTrip& round_trip : report.round_trips) round_trip.units /= 2;
  }
}

void Senders::hand_in(Epoch epoch, const Submission& submission, int tries_left) {
  const std::vector<Machine*> honest = simulation_.honest_machines();
  Machine& machine = *honest[timeline_.dice.below(honest.size())];
  const std::optional<Admission> admission = machine.submit(submission.report);
  if (!admission || admission->kind == Admission::Kind::kNotYet) {
    if (tries_left == 0) return;
    return timeline_.after(kBetweenTries,
                           [this, epoch, &submission, tries_left] { hand_in(epoch, submission, tries_left - 1); });
  }
  demand(admission->kind != Admission::Kind::kInvalid, "Saved: node {} calls a good report invalid: {}", machine.host,
         admission->cause);
  if (timeline_.now() + kInTimeBy <= simulation_.reference[epoch].closes_at() && simulation_.has_working_quorum()) {
    owe(epoch, submission.relay);
  }
}

void Senders::owe(Epoch epoch, RelayIndex relay) { owed_since_[epoch].emplace(relay, timeline_.now()); }

void Senders::on_sealed(Machine& machine, Epoch epoch) {
  const bool is_first = epoch >= next_to_check_;
  if (is_first) {
    next_to_check_ = epoch + 1;
    check_debts(epoch);
  }
  if (is_first || timeline_.dice.chance(kShareOfNodesAsked)) ask(machine, epoch);
}

void Senders::check_debts(Epoch epoch) {
  const EpochRecord& record = simulation_.reference[epoch];
  ++timeline_.counts[record.statement->complete ? "epochs: complete" : "epochs: incomplete"];
  for (const auto& [relay, since] : std::exchange(owed_since_[epoch], {})) {
    if (!simulation_.was_calm_since(since)) continue;
    demand(find_part(record.block->body[Section::kReports], relay.value) != nullptr,
           "Saved: relay {} sent its report of epoch {} in time, at {} ms, while a quorum worked, and was refused",
           relay.value, epoch.value, since.count());
    demand(record.sealed_at <= record.closes_at() + simulation_.shape.deadline,
           "Timely: epoch {} missed its deadline while a quorum worked", epoch.value);
    ++timeline_.counts["check: timely reports found saved"];
  }
}

void Senders::ask(Machine& machine, Epoch epoch) {
  const std::optional<ReceiptBook> book =
      submissions_.contains(epoch) ? ReceiptBook::open(machine.disk, epoch) : std::nullopt;
  if (!book) return;
  const Network& network = *machine.installation.network;
  for (Submission& submission : submissions_.at(epoch)) {
    const std::optional<Admission> admission = machine.submit(submission.report);
    if (!admission) return;
    demand(admission->kind == Admission::Kind::kSealed, "Refused: node {} still takes a report for sealed epoch {}",
           machine.host, epoch.value);
    Fate fate{};
    try {
      const std::optional<CommitteeKeys> committee = proven_committee(network, machine.disk, epoch);
      require(committee.has_value(), "it cannot prove the epoch's committee");
      fate = decode<Receipt>(encode(book->receipt(submission.relay))).check(network.id, *committee, submission.report);
    } catch (const Error& failure) {
      throw Violation(fmt::format("Saved: node {}'s receipt for epoch {} is no proof: {}", machine.host, epoch.value,
                                  failure.what()));
    }
    const Part* logged = find_part(simulation_.reference[epoch].block->body[Section::kReports], submission.relay.value);
    demand((fate == Fate::kSaved) == (logged != nullptr && logged->bytes == submission.report) &&
               fate == submission.fate.value_or(fate),
           "Saved: node {} gives another answer about relay {} in epoch {} than the log", machine.host,
           submission.relay.value, epoch.value);
    submission.fate = fate;
    ++timeline_.counts[fate == Fate::kSaved ? "check: receipts, saved" : "check: receipts, refused"];
    if (fate == Fate::kSaved && at_next_saved) std::exchange(at_next_saved, {})();
  }
}

void Senders::ask_again() {
  const std::vector<Machine*> honest = simulation_.honest_machines();
  for (const auto& [epoch, submissions] : submissions_) {
    if (epoch + 1 >= simulation_.reference.open_epoch() || !simulation_.reference[epoch].statement) continue;
    Machine& machine = *honest[timeline_.dice.below(honest.size())];
    ask(machine, epoch);
    demand(std::ranges::any_of(honest, [&](const Machine* keeper) { return keeper->disk.has(Table::kBlock, epoch); }),
           "Saved: no honest node keeps the block of epoch {}", epoch.value);
  }
}

}  // namespace driftway::sim
