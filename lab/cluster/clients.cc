#include "lab/cluster/clients.h"

#include <thread>

#include "lab/cluster/download.h"

namespace driftway::lab {
namespace {

constexpr std::uint32_t kPopularNodes = 3;
constexpr double kPopularShare = 0.8;  // Of the first tries.
constexpr int kTries = 8;
constexpr Milliseconds kBetweenTries{250};
constexpr Seconds kLongestClientDownload{10};

}  // namespace

Surge run_clients(const Layout& layout, NodeIndex node, Epoch epoch, std::string_view verdict,
                  const std::stop_token& stop) {
  using Steady = std::chrono::steady_clock;
  const Plan& plan = layout.plan();
  const auto until = Steady::now() + Seconds{plan.epoch_seconds} / 2.0;
  const auto has_time = [&] { return !stop.stop_requested() && Steady::now() < until; };
  Dice dice{plan.seed, 'd', node, epoch.value};
  Surge surge;
  for (std::uint32_t client = 0; client < plan.downloads && has_time(); ++client) {
    const auto began = Steady::now();
    std::optional<std::string> body;
    for (int tried = 0; !body && tried < kTries && has_time(); ++tried) {
      if (tried > 0) std::this_thread::sleep_for(kBetweenTries);
      const bool popular = tried == 0 && dice.chance(kPopularShare);
      const NodeIndex server = dice.below(popular ? std::min(kPopularNodes, plan.nodes()) : plan.nodes());
      body = try_download(layout.public_http(server), verdict_path(epoch), kLongestClientDownload);
    }
    if (!body) {
      ++surge.failed;
    } else if (*body != verdict) {
      ++surge.wrong;
    } else {
      surge.download_ms.add(std::chrono::ceil<Milliseconds>(Steady::now() - began).count());
    }
  }
  return surge;
}

}  // namespace driftway::lab
