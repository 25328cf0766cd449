// Where an epoch stands.
#include <set>

#include "api/route.h"
#include "http/json.h"

namespace driftway {
namespace {

// Every field is always there, and null until it is known.
Json blank_summary(Epoch epoch) {
  Json summary{{"epoch", epoch}};
  for (const char* field :
       {"state", "final", "late", "closed_at_ms", "cutoff_ms", "sealed_at_ms", "valid_until_ms", "age_ms", "block",
        "verdict", "scheduled_by", "beacon", "relays", "reports", "skipped_by"}) {
    summary[field] = nullptr;
  }
  return summary;
}

// By the block that follows it. An orphan has none, and a restart's base may have two. Release 0.5.0 marks a base only
// in its orphan.
std::optional<bool> was_late(const Call& call, Epoch epoch) {
  if (call.skipped_by(epoch)) return std::nullopt;
  std::optional<bool> is_marked;
  for (const Epoch later : std::set{epoch + 1, call.gaps().after(epoch)}) {
    const auto next = call.sources.archive.load<Decision>(Table::kDecision, later);
    if (next) is_marked = is_marked.value_or(false) || next->header.previous_was_late;
  }
  return is_marked;
}

void describe_sealed(const Call& call, const Statement& statement, Json& summary) {
  const Archive& archive = call.sources.archive;
  summary["state"] = statement.complete ? "complete" : "incomplete";
  summary["closed_at_ms"] = unix_ms(statement.closed_at);
  summary["valid_until_ms"] = unix_ms(statement.valid_until);
  summary["age_ms"] = (call.sources.clock.now().wall - statement.closed_at).count();
  summary["block"] = statement.block;
  summary["verdict"] = statement.verdict;
  summary["beacon"] = statement.beacon;
  if (const auto sealed_at = archive.load<WallTime>(Table::kSealedAt, statement.epoch)) {
    summary["sealed_at_ms"] = unix_ms(*sealed_at);
  }
  summary["late"] = or_null(was_late(call, statement.epoch));
}

void describe_current(const Call& call, Json& summary) {
  const NodeView& view = call.view;
  const bool overdue = call.sources.clock.now().wall >= view.closes_at + call.genesis().deadline;
  if (overdue) {
    summary["state"] = "incomplete";
  } else {
    summary["state"] = view.stage == Stage::kOpen ? "open" : view.stage == Stage::kClosed ? "closed" : "decided";
  }
  summary["closed_at_ms"] = unix_ms(view.closes_at);
}

HttpResponse describe_epoch(const Call& call) {
  const Archive& archive = call.sources.archive;
  const Epoch epoch = call.epoch();
  const auto seal = archive.load<Seal>(Table::kSeal, epoch);
  const std::optional<Epoch> restart = call.skipped_by(epoch);
  if (!seal && !restart && epoch != call.view.epoch) call.missing(epoch, "seal");

  Json summary = blank_summary(epoch);
  summary["final"] = seal.has_value();
  summary["skipped_by"] = or_null(restart);
  if (seal) {
    describe_sealed(call, seal->statement, summary);
  } else if (restart) {
    summary["state"] = "skipped";
  } else {
    describe_current(call, summary);
  }
  if (const auto decision = archive.load<Decision>(Table::kDecision, epoch)) {
    summary["block"] = decision->header.hash();
    summary["cutoff_ms"] = unix_ms(decision->header.cutoff);
    summary["relays"] = decision->header.relays;
    summary["reports"] = decision->header.reports;
  }
  if (epoch != Epoch{0} && (seal || !restart)) {
    if (const auto previous = archive.load<Seal>(Table::kSeal, call.gaps().before(epoch))) {
      summary["scheduled_by"] = previous->statement.beacon;
    }
  }
  return seal ? call.brief_if_numbered(json_response(summary)) : json_response(summary);
}

}  // namespace

void add_epoch_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/epochs/{epoch}", Audience::kPublic, describe_epoch});
}

}  // namespace driftway
