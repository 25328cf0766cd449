#include "node/historian.h"

#include <spdlog/spdlog.h>

#include "base/cpu_time.h"
#include "base/large_chore.h"
#include "base/thread_name.h"
#include "history/indexing.h"
#include "store/index_file.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooks{250};
constexpr Seconds kBetweenIdleLooks{1};  // In long epochs, where the looks would cost more than the work.
constexpr int kLeastLooksAnEpoch = 1000;
constexpr Seconds kBetweenSweeps{300};  // For old epochs that the node has fetched.
constexpr Seconds kLongestRepair{2};    // Failures that go on for longer are the operator's to see to.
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
      timings_(data_folder),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Historian::run(const std::stop_token& stop) {
  using std::chrono::steady_clock;
  name_this_thread("history");
  const auto end_of_log = [this] {
    const std::shared_ptr<const NodeView> view = view_();
    return view->stage == Stage::kSealed ? view->epoch + 1 : view->epoch;
  };

  Epoch end;
  std::chrono::nanoseconds rested_for = thread_cpu_time();
  std::shared_ptr<const Context> context;  // Of the epoch `end`.
  std::unique_lock turn(large_chore, std::defer_lock);
  const auto may_go_on = [&] {
    turn.unlock();
    const bool is_running = rest(stop, kRestPerWork * (thread_cpu_time() - rested_for));
    turn.lock();
    rested_for = thread_cpu_time();
    return is_running && end_of_log() == end;  // A new epoch comes before old ones.
  };
  steady_clock::time_point sweep_at;
  Milliseconds between_tries = kBetweenLooks;
  const auto while_idle = std::clamp<Milliseconds>(Milliseconds{network_->genesis.epoch_length} / kLeastLooksAnEpoch,
                                                   kBetweenLooks, kBetweenIdleLooks);
  while (rest(stop, steady_clock::now() + while_idle < sweep_at ? while_idle : kBetweenLooks)) {
    if (end_of_log() == end) {
      const std::shared_ptr<const NodeView> view = view_();
      context = view->epoch == end ? view->context.lock() : nullptr;
    }
    try {
      if (end_of_log() == end && steady_clock::now() < sweep_at) {
        if (between_tries == kBetweenLooks) index_->repair();
        continue;
      }
      const std::lock_guard working(turn);
      if (context && end_of_log() != end) save_timings(*std::exchange(context, {}), archive_, timings_);
      end = end_of_log();
      sweep_at = steady_clock::now() + kBetweenSweeps;
      rested_for = thread_cpu_time();
      update_index(*index_, network_, archive_, end, may_go_on, &timings_);
    } catch (const history::LogUnreadable& cause) {
      spdlog::warn("the history lacks an epoch: {}", cause.what());
    } catch (const std::exception& cause) {
      if (index_->problem().empty()) spdlog::warn("cannot bring the history up to date: {}", cause.what());
      if (between_tries >= kLongestRepair) index_->set_problem(cause.what());
      sweep_at = steady_clock::now() + between_tries;
      between_tries = std::min<Milliseconds>(2 * between_tries, kBetweenSweeps);
      continue;
    }
    between_tries = kBetweenLooks;
    index_->set_problem("");
  }
}

}  // namespace driftway
