// The ledger of a node's tables, which all its listeners share. For any threads.
#pragma once

#include <filesystem>
#include <mutex>

#include "client/table_ledger.h"

namespace driftway {

struct ApiSources;

class RefreshFiles {
 public:
  RefreshFiles() = default;
  explicit RefreshFiles(std::filesystem::path ledger_file) : ledger_file_(std::move(ledger_file)) {}

  // Empty while the caller must wait, and ask again. Throws TableNotKept if the archive lacks the epoch's table.
  std::optional<client::RefreshFile> make(const ApiSources& sources, Epoch last_complete, const client::Step& step);

  // Reads one table, and returns whether more are left. Without it, the ledger would lapse while no client asks.
  bool catch_up(const ApiSources& sources);
  bool save();  // Returns whether it had changed. Throws Error.

 private:
  void advance(const Archive& archive, Epoch last_complete);

  const std::filesystem::path ledger_file_;
  std::mutex mutex_;
  std::optional<client::TableLedger> ledger_;  // Read at the first need, which keeps it out of the node's start.
  bool has_changed_ = false;
};

}  // namespace driftway
