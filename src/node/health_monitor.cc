#include "node/health_monitor.h"

#include <spdlog/spdlog.h>

#include "base/thread_name.h"
#include "config/node_files.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Seconds kPollInterval{1};

// One line for each new condition, however many relays are in it.
void log_changes(std::span<const RelayHealth> before, std::span<const RelayHealth> after) {
  std::map<std::pair<bool, std::string>, std::vector<std::string>> changed;
  for (std::size_t index = 0; index < after.size(); ++index) {
    const RelayHealth& relay = after[index];
    if (relay.summary() == before[index].summary()) continue;
    changed[{relay.is_failing(), relay.summary()}].push_back(relay.description.id);
  }
  for (const auto& [condition, ids] : changed) {
    const auto& [is_failing, summary] = condition;
    spdlog::log(is_failing ? spdlog::level::warn : spdlog::level::info, "relay {}: {}{}", short_list(ids), summary,
                is_failing ? ". Run `driftway-audit doctor`" : "");
  }
}

}  // namespace

HealthMonitor::HealthMonitor(const NodeConfig& config, const Genesis& genesis, const Archive& archive, ViewSource view)
    : most_changes_(genesis.most_changes), archive_(archive), view_(std::move(view)) {
  for (const RelayConfig& relay : config.relays) {
    relays_.push_back({relay.description, read_key_file(relay.key_file).public_key(), config.probe_sockets(relay),
                       relay.leaving ? Health::kLeaving : Health::kPending});
  }
  if (!relays_.empty()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

std::vector<RelayHealth> HealthMonitor::relays() const {
  const std::scoped_lock lock(mutex_);
  return relays_;
}

void HealthMonitor::run(const std::stop_token& stop) {
  name_this_thread("health");
  std::optional<std::pair<Epoch, std::optional<Epoch>>> assessed;
  while (!stop.stop_requested()) {
    const std::shared_ptr<const NodeView> view = view_();
    const std::pair position(view->epoch, view->last_complete);
    if (view->caught_up && (position == assessed || update(*view))) {
      assessed = position;
    } else {
      assessed.reset();
      if (assessed_context_ && assessed_context_->epoch() != view->epoch) assessed_context_.reset();
      mark_unassessed();
    }
    rest(stop, kPollInterval);
  }
}

void HealthMonitor::mark_unassessed() {
  const std::scoped_lock lock(mutex_);
  for (RelayHealth& relay : relays_) relay.is_assessed = false;
}

bool HealthMonitor::update(const NodeView& view) {
  const std::vector<RelayHealth> before = relays();
  std::vector<RelayHealth> after = before;
  try {
    const std::shared_ptr<const Context> last = std::exchange(assessed_context_, view.context.lock());
    assess(after, archive_, view.epoch, view.last_complete, most_changes_, assessed_context_, last);
  } catch (const std::exception& cause) {
    if (std::exchange(failure_, cause.what()) != cause.what()) {
      spdlog::warn("cannot tell whether this node's relays are verified: {}", failure_);
    }
    return false;
  }
  log_changes(before, after);
  const std::scoped_lock lock(mutex_);
  relays_ = std::move(after);
  failure_.clear();
  return true;
}

}  // namespace driftway
