// Follows the health of a node's relays on a thread of its own, since that reads the whole roster, and logs each
// change.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "explain/relay_health.h"
#include "protocol/view.h"

namespace driftway {

class HealthMonitor {
 public:
  using ViewSource = std::function<std::shared_ptr<const NodeView>()>;

  HealthMonitor(const NodeConfig& config, const Genesis& genesis, const Archive& archive, ViewSource view);

  std::vector<RelayHealth> relays() const;  // For any thread. It lags behind the view by up to a second.

 private:
  void run(const std::stop_token& stop);
  bool update(const NodeView& view);  // False if the store could not be read.
  void mark_unassessed();

  std::uint32_t most_changes_;
  const Archive& archive_;
  ViewSource view_;
  std::shared_ptr<const Context> assessed_context_;  // Its roster is that of the next verdict.
  std::string failure_;                              // The last that was logged.
  mutable std::mutex mutex_;
  std::vector<RelayHealth> relays_;
  std::jthread thread_;
};

}  // namespace driftway
