#include "cli/operators/watch_metrics.h"

#include "api/metrics_text.h"
#include "base/clock.h"

namespace driftway {

WatchMetrics::WatchMetrics(const Endpoint& listen)
    : server_({listen}, [this](const HttpRequest& request) { return answer(request); }) {}

void WatchMetrics::show(const watch::Watcher& watcher) {
  const watch::Watcher::Memory& memory = watcher.memory();
  std::vector<RelayMetrics> relays;
  relays.reserve(memory.relays.size());
  for (const auto& [id, condition] : memory.relays) {
    relays.push_back({id, watcher.relays().at(id), condition.status, condition.reason,
                      condition.status == "verified" && !memory.passed_over_since_ms.contains(id)});
  }
  const std::scoped_lock lock(mutex_);
  of_watcher_ =
      gauge_text("watch_lacks_verdict", "1 while watch can get no fresh verdict.", memory.lacks_verdict ? 1 : 0) +
      gauge_text("watch_epoch", "The epoch of the newest verdict that watch has checked.", memory.epoch) +
      gauge_text("watch_undelivered_messages", "Messages that the hook, the webhook or the output has yet to take.",
                 static_cast<std::int64_t>(watcher.undelivered())) +
      relay_metrics(relays);
  if (!memory.network.empty()) closed_at_ = WallTime{Milliseconds{memory.closed_at_ms}};
}

void WatchMetrics::show(const Verdict& verdict) {
  const std::scoped_lock lock(mutex_);
  of_verdict_ = country_metrics(verdict);
}

HttpResponse WatchMetrics::answer(const HttpRequest& request) {
  if (request.target != "/metrics")
    return response_of(HttpError(HttpStatus::kNotFound, "path", "only /metrics is served"));
  const std::scoped_lock lock(mutex_);
  std::string text = version_metric() + of_watcher_ + of_verdict_;
  if (closed_at_) {
    text += gauge_text("verdict_age_seconds", "Since the last complete epoch closed.",
                       std::chrono::floor<Seconds>(SystemClock().now().wall - *closed_at_).count());
  }
  return response_of(kMetricsType, std::move(text));
}

}  // namespace driftway
