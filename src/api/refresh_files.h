// The ledger of a node's tables, which all its listeners share. For any threads.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "api/worker.h"
#include "client/table_ledger.h"
#include "protocol/view.h"

namespace driftway {

struct ApiSources;

class RefreshFiles {
 public:
  RefreshFiles() = default;
  explicit RefreshFiles(std::filesystem::path ledger_file) : ledger_file_(std::move(ledger_file)) {}

  // Empty if the ledger must first catch up. Throws TableNotKept if the archive lacks the epoch's table.
  std::optional<client::RefreshFile> make(const ApiSources& sources, Epoch newest, const client::Step& step);
  std::shared_ptr<const Worker::Job> order_catching_up(const ApiSources& sources, std::function<void()> wake);

  // Reads one table, and returns whether more are left. Without it, the ledger would lapse while no client asks.
  bool catch_up(const ApiSources& sources);
  bool save();  // Returns whether it had changed. Throws Error.

  // Rises whenever the files of one epoch have come to reach further back, so that the earlier ones are not served.
  std::uint32_t revision() const { return revision_; }

 private:
  bool lengthen(const ApiSources& sources);
  void advance(const Archive& archive, Epoch newest, const client::SealedTable* at_hand);
  bool catch_up(const Archive& archive, const std::function<std::shared_ptr<const NodeView>()>& view);

  const std::filesystem::path ledger_file_;
  std::mutex mutex_;
  std::optional<client::TableLedger> ledger_;  // Read at the first need, which keeps it out of the node's start.
  std::optional<client::TableLedger> longer_;  // Takes its place once it has caught up.
  std::optional<Epoch> lengthened_from_;  // Once for each first epoch, since a flood of ids can cut it short again.
  std::atomic<std::uint32_t> revision_ = 0;
  bool has_changed_ = false;
  Worker worker_;  // Its own, so that no refresh waits behind strangers' questions.
};

}  // namespace driftway
