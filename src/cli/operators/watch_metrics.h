// What `watch --metrics` serves to Prometheus.
#pragma once

#include <mutex>

#include "http/server/server.h"
#include "watch/watcher.h"

namespace driftway {

class WatchMetrics {
 public:
  explicit WatchMetrics(const Endpoint& listen);  // Throws Error if it cannot listen.

  void show(const watch::Watcher& watcher);
  void show(const Verdict& verdict);

 private:
  HttpResponse answer(const HttpRequest& request);

  std::mutex mutex_;
  std::string of_watcher_;
  std::string of_verdict_;
  std::optional<WallTime> closed_at_;
  HttpServer server_;  // Last, since its thread uses the rest.
};

}  // namespace driftway
