#pragma once

#include "client/client.h"
#include "client/system/blocking_transport.h"
#include "client/table_ledger.h"
#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {

// A copy of the files that a client needs, as they stood at one epoch.
struct Mirror {
  Mirror(const Chain& chain, Epoch epoch) {
    const Archive& archive = chain.archive;
    bundle = client::Bundle::load(archive, epoch).value();
    update = client::Bundle::load(archive, epoch, epoch - 1).value();
    verdict = archive.get({Table::kVerdict, epoch}).value();
    handovers = load_handovers(chain.network->genesis, archive, {}, chain.context->epoch());
    gaps = Gaps::of(archive);
    for (const Gap& gap : gaps.all) {
      restarts[std::to_string(gap.proven_under.value)] =
          archive.load<RestartProof>(Table::kRestart, gap.proven_under).value();
    }
    if (!bundle.seal.statement.complete) return;
    client::TableLedger ledger;
    while (!ledger.is_at(epoch)) ledger.advance(archive, epoch);
    for (const client::Step& step : client::kSteps) {
      refresh_files[std::string(step.name)] = ledger.file_for(step, chain.network->genesis, archive);
    }
  }

  // As a node of release 0.3.0 serves them.
  Mirror with_only_bundles() && {
    refresh_files.clear();
    return std::move(*this);
  }

  Bytes operator()(const std::string& path) const {
    asked->push_back(path);
    if (path.contains("/refresh/") || path.ends_with("/statement")) {
      require(!refresh_files.empty(), "not found");
      if (path.ends_with("/statement")) return encode(bundle.seal.statement);
      return encode(refresh_files.at(path.substr(path.rfind('/') + 1)));
    }
    if (path == "/v1/restarts/index") return encode(gaps);
    if (path.starts_with("/v1/restarts/")) return encode(restarts.at(path.substr(path.rfind('/') + 1)));
    if (path.ends_with("/verdict")) return verdict;
    if (path.ends_with("/bundle")) return encode(bundle);
    if (path.ends_with("/handover")) {
      if (!last_handover) throw Error("not found");
      return encode(*last_handover);
    }
    return path.ends_with("/update") ? encode(update) : encode(handovers);
  }

  std::map<std::string, client::RefreshFile> refresh_files;  // By step.
  client::Bundle bundle;
  client::Bundle update;
  Gaps gaps;
  std::map<std::string, RestartProof> restarts;  // By the number in their path.
  Bytes verdict;
  std::vector<Handover> handovers;
  std::optional<std::vector<Handover>> last_handover;
  std::shared_ptr<std::vector<std::string>> asked = std::make_shared<std::vector<std::string>>();
};

}  // namespace driftway::testing
