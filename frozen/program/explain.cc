// explain for an epoch of retired rules. The node serves it as it was stored, and it is judged again here.
#include "api/explanation_json.h"
#include "cli/auditors/checked_export.h"
#include "files/whole_file.h"
#include "frozen/program/commands.h"
#include "log/memory_archive.h"

namespace driftway::past {
namespace {

Json explanation_from_log_of(const Url& node, const ExplainOptions& options) try {
  const Egress egress = options.asked.egress();
  const std::shared_ptr<const Network> network = network_served_by(egress, node);
  options.asked.check_network_of({{"network", network->id}});
  EpochExport exported = checked_export(egress, {.node = node, .epoch = options.epoch}, network);
  const Outcome outcome = recompute(network, exported);
  const Epoch epoch = exported.epoch;
  MemoryArchive around;
  around.commit(
      std::array{Write{{Table::kVerdict, epoch}, outcome.verdict}, write_of(Table::kState, epoch + 1, outcome.next)});
  std::optional<EpochAccounts> accounts;
  if (outcome.statement.complete) {
    accounts.emplace(network, std::move(exported.state), std::move(exported.record.body),
                     decode<Verdict>(outcome.verdict), around);
  }
  Json explanation = explanation_json(
      network->genesis.audit.model, outcome.statement, accounts ? &*accounts : nullptr, options.relay,
      [&](const Account& account) { return Spell{account.finding.status, epoch, Spell::Before::kNotKept}; });
  explanation["history_from"] = epoch;
  return explanation;
} catch (const Invalid& cause) {
  throw Error("the log of {} fails the check: {}", node, cause.what());
}

}  // namespace

void run_explain(const ExplainOptions& options) {
  if (!options.study.rtts.empty()) return driftway::run_explain(options);
  Json explanation;
  options.asked.ask_in_turn(options.epoch, [&](const Url& node, WhenBusy /*when_busy*/) {
    explanation = explanation_from_log_of(node, options);
  });
  write_output(explanation_as_asked(explanation, options));
}

}  // namespace driftway::past
