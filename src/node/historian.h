// Keeps a node's history up to date with its log, on a thread of its own.
#pragma once

#include <filesystem>
#include <thread>

#include "history/index.h"
#include "history/saved_timings.h"
#include "protocol/view.h"

namespace driftway {

// A new launch counts its epochs from 0 again, so each network has a file of its own.
std::filesystem::path history_file(const std::filesystem::path& data_folder, const NetworkId& network);

class Historian {
 public:
  using ViewSource = std::function<std::shared_ptr<const NodeView>()>;

  Historian(const std::filesystem::path& data_folder, std::shared_ptr<const Network> network, const Archive& archive,
            ViewSource view);

  std::shared_ptr<const history::Index> index() const { return index_; }  // It lags behind the view.

 private:
  void run(const std::stop_token& stop);

  std::shared_ptr<const Network> network_;
  const Archive& archive_;
  ViewSource view_;
  std::shared_ptr<history::Index> index_;
  history::SavedTimings timings_;
  std::jthread thread_;
};

}  // namespace driftway
