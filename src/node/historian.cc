#include "node/historian.h"

#include <spdlog/spdlog.h>

#include "base/large_chore.h"
#include "history/indexing.h"
#include "store/index_file.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooks{250};
constexpr Seconds kBetweenSweeps{300};  // For old epochs that the node has fetched, and after a failure.
constexpr int kRestPerWork = 3;         // Probes and votes may have only this one core.
constexpr std::size_t kNetworkDigits = 16;

}  // namespace

std::filesystem::path history_file(const std::filesystem::path& data_folder, const NetworkId& network) {
  return data_folder / fmt::format("history-{}.sqlite", to_hex(network).substr(0, kNetworkDigits));
}

Historian::Historian(const std::filesystem::path& data_folder, std::shared_ptr<const Network> network,
                     const Archive& archive, ViewSource view)
    : network_(std::move(network)),
      archive_(archive),
      view_(std::move(view)),
      index_(std::make_shared<history::Index>(open_index_file(history_file(data_folder, network_->id)))),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Historian::run(const std::stop_token& stop) {
  using std::chrono::steady_clock;
  const auto end_of_log = [this] {
    const std::shared_ptr<const NodeView> view = view_();
    return view->stage == Stage::kSealed ? view->epoch + 1 : view->epoch;
  };

  Epoch end;
  auto resumed_at = steady_clock::now();
  history::AtHand at_hand;
  std::unique_lock turn(large_chore, std::defer_lock);
  const auto may_go_on = [&] {
    turn.unlock();
    const bool is_running = rest(stop, kRestPerWork * (steady_clock::now() - resumed_at));
    turn.lock();
    resumed_at = steady_clock::now();
    return is_running && end_of_log() == end;  // A new epoch comes before old ones.
  };
  while (rest(stop, kBetweenLooks)) {
    if (end_of_log() == end) {
      const std::shared_ptr<const NodeView> view = view_();
      at_hand.context = view->epoch == end ? view->context.lock() : nullptr;
    }
    if (end_of_log() == end && steady_clock::now() < resumed_at + kBetweenSweeps) continue;
    turn.lock();
    end = end_of_log();
    resumed_at = steady_clock::now();
    try {
      update_index(*index_, network_, archive_, end, may_go_on, &at_hand);
    } catch (const std::exception& cause) {
      spdlog::warn("cannot bring the history up to date: {}", cause.what());
    }
    turn.unlock();
  }
}

}  // namespace driftway
