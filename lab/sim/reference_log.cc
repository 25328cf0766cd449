#include "lab/sim/reference_log.h"

#include "log/gaps.h"
#include "log/replay.h"
#include "log/restart_proof.h"

namespace driftway::sim {
namespace {

template <typename Value>
bool agrees(std::optional<Value>& first, const Value& next) {
  if (!first) first = next;
  return *first == next;
}

}  // namespace

ReferenceLog::ReferenceLog(Timeline& timeline, std::shared_ptr<const Network> network) : timeline_(timeline) {
  State state = first_state(network->genesis);
  begin_record(std::move(network), std::move(state));
}

void ReferenceLog::begin_record(std::shared_ptr<const Network> network, State state) {
  auto context = std::make_shared<const Context>(std::move(network), std::move(state));
  records_[context->epoch()] = {.context = context, .opened_at = timeline_.now()};
}

std::optional<Time> ReferenceLog::first_verdict_after(Epoch epoch) const {
  for (auto later = records_.upper_bound(epoch); later != records_.end(); ++later) {
    if (later->second.statement && later->second.statement->complete) return later->second.sealed_at;
  }
  return std::nullopt;
}

void ReferenceLog::on_restart(const Machine& honest, const RestartRecord& record) {
  const auto [first, is_new] = restarts_.emplace(record.first_epoch(), record);
  demand(first->second == record, "No fork: node {} took a second record that begins at epoch {}", honest.host,
         record.first_epoch().value);
  if (!is_new) return;
  ++timeline_
        .counts[record.attempts.size() > 1 ? "seen: restarts of a committee that had just begun" : "seen: restarts"];
  const auto passes_over = [&](const auto& other) {
    return other.second.base < record.base && record.base < other.first;
  };
  if (std::ranges::any_of(restarts_, passes_over)) ++timeline_.counts["seen: restarts from another's orphan"];
  check_gaps();
}

// Of the epochs that a record skips, only those that it took for stalled may have a block.
void ReferenceLog::check_gaps() const {
  for (const auto& [first, restart] : restarts_) {
    for (auto each = records_.upper_bound(restart.stalled_epoch()); each != records_.lower_bound(first); ++each) {
      demand(!each->second.decided, "No fork: epoch {} is decided, though a restart goes from {} to {}",
             each->first.value, restart.base.value, first.value);
    }
  }
}

void ReferenceLog::on_outcome(const Machine& honest, std::span<const Write> writes) {
  for (const Write& write : writes) {
    if (write.value) on_write(honest, write.key, *write.value);
  }
}

void ReferenceLog::on_write(const Machine& honest, const Key& key, const Bytes& value) {
  const Host node = honest.host;
  const std::uint32_t epoch = key.epoch.value;
  if (key.table == Table::kRestart && epoch != 0) return on_restart(honest, decode<RestartProof>(value).restart.record);
  if (key.table == Table::kTable) {
    const Statement served = decode<client::RefreshFile>(value).seal.statement;
    EpochRecord& record = records_.at(served.epoch);
    return demand(agrees(record.served, served) && record.statement.value_or(served) == served,
                  "Identical: node {} serves a second table for epoch {}", node, served.epoch.value);
  }
  if (key.table == Table::kState && !has(key.epoch)) {
    if (!restarts_.contains(key.epoch)) records_.at(key.epoch - 1).sealed_at = timeline_.now();
    begin_record(honest.installation.network, decode<State>(value));
    demand(
        (*this)[key.epoch].closes_at() <= timeline_.now() + 2 * open().context->genesis().epoch_length + fastest_clock_,
        "Timely: epoch {} is set to close at a time that no honest clock supports", epoch);
  }
  if (!has(key.epoch)) return;
  EpochRecord& record = records_.at(key.epoch);
  if (key.table == Table::kDecision) {
    demand(agrees(record.decided, decode<Decision>(value).header.hash()),
           "No fork: node {} finalized a second block for epoch {}", node, epoch);
    check_gaps();
  } else if (key.table == Table::kBlock) {
    auto block = decode<Block>(value);
    demand(agrees(record.decided, block.header.hash()) && block.body_matches_header(),
           "No fork: node {} stored another block for epoch {} than the final one", node, epoch);
    if (!record.block) record.block = std::move(block);
  } else if (key.table == Table::kSeal) {
    auto seal = decode<Seal>(value);
    demand(agrees(record.statement, seal.statement) && record.served.value_or(seal.statement) == seal.statement,
           "Identical: node {} sealed a second statement for epoch {}", node, epoch);
    record.certificate = std::move(seal.certificate);
  } else if (key.table == Table::kVerdict) {
    demand(
        agrees(record.verdict, verdict_hash(value)) && record.statement && record.verdict == record.statement->verdict,
        "Identical: node {} has other verdict bytes for epoch {}", node, epoch);
    ++timeline_.counts["check: verdicts compared"];
  } else if (key.table == Table::kState) {
    demand(decode<State>(value).hash() == record.context->state_hash,
           "Identical: node {} starts epoch {} from another state", node, epoch);
  }
}

void ReferenceLog::check_recompute(const Machine& honest) const {
  const Epoch last = Gaps::of(honest.disk).before(honest.head().epoch);
  try {
    demand(recompute(honest.installation.network, honest.disk, last).statement == (*this)[last].statement,
           "Identical: node {}'s log recomputes to another statement for epoch {}", honest.host, last.value);
  } catch (const Error& failure) {
    throw Violation(fmt::format("Identical: node {}'s log does not recompute: {}", honest.host, failure.what()));
  }
  ++timeline_.counts["check: logs recomputed"];
}

}  // namespace driftway::sim
