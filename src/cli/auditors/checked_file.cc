#include "api/explanation_json.h"
#include "cli/auditors/checked_export.h"
#include "cli/common/program.h"
#include "client/system/client_files.h"
#include "config/node_files.h"
#include "files/content.h"
#include "files/whole_file.h"
#include "node/anchored_log.h"
#include "roster/committee.h"

namespace driftway {
namespace {

std::shared_ptr<const Network> network_of(const EpochExport& exported, const std::filesystem::path& checkpoint) {
  if (exported.genesis) return std::make_shared<const Network>(*exported.genesis);
  try {
    return read_genesis_file(checkpoint);
  } catch (const Error&) {
    throw Error("an export from before version 5 lacks the network's genesis, so give that file as --checkpoint");
  }
}

}  // namespace

CheckedExport checked_file(const std::filesystem::path& file, const std::filesystem::path& checkpoint) {
  const client::Checkpoint trusted = client::read_client_file(checkpoint).checkpoint();
  const std::string bytes = read_file(file, kLargestExportBytes);
  try {
    CheckedExport checked{.exported = decode<EpochExport>(bytes_of(bytes))};
    const EpochExport& exported = checked.exported;
    require(exported.network == trusted.network, "it is not of the checkpoint's network");
    checked.network = network_of(exported, checkpoint);
    need_rules(checked.network->genesis.first_rules());
    checked.outcome = recompute(checked.network, exported);
    if (trusted.term_start <= exported.epoch) {
      check_against_checkpoint(*checked.network, archive_of(exported),
                               {trusted.term_start, committee_hash(trusted.committee)}, checked.outcome.statement);
    } else {
      tell(
          "the checkpoint is later than this epoch, so it vouches only for the genesis. To check that the epoch leads "
          "to it, use `recompute --checkpoint --via`");
    }
    return checked;
  } catch (const Invalid& cause) {
    throw Error("{} fails the check: {}", file.string(), binary_fault(bytes, cause));
  }
}

std::unique_ptr<const EpochAccounts> accounts_in(CheckedExport checked) {
  auto& [network, exported, outcome] = checked;
  if (!outcome.statement.complete) return nullptr;
  return std::make_unique<const EpochAccounts>(std::make_unique<Context>(network, std::move(exported.state)),
                                               std::move(exported.record.body), decode<Verdict>(outcome.verdict),
                                               std::make_shared<const State>(std::move(outcome.next)));
}

Json explanation_in(CheckedExport checked, const std::string& name) {
  const std::shared_ptr<const Network> network = checked.network;
  const Statement statement = checked.outcome.statement;
  const auto accounts = accounts_in(std::move(checked));
  Json explanation = explanation_json(network->genesis.audit.model, statement, accounts.get(), name, {});
  explanation["history_from"] = statement.epoch;
  return explanation;
}

}  // namespace driftway
