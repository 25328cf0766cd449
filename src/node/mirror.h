// What a node keeps in its data folder in order to serve clients.
#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>

#include "api/api.h"
#include "config/config.h"
#include "http/server/monthly_cap.h"

namespace driftway {

std::shared_ptr<RefreshFiles> open_refresh_files(const NodeConfig& config);
void keep_refresh_files(const std::stop_token& stop, const ApiSources& sources);  // For a thread of its own.

// The file that keeps the monthly cap across restarts. While it cannot be written, no client is served. For any thread.
class CapRecord {
 public:
  explicit CapRecord(const std::filesystem::path& data_folder) : file_(data_folder / "http-sent") {}

  WallTime saved() const;  // These two are as MonthlyCap takes them.
  bool save(WallTime paid_at);
  std::string problem();  // It tries a failed save again, so that a repair shows before the next client comes.

 private:
  void write();

  std::filesystem::path file_;
  std::mutex mutex_;
  WallTime paid_at_;
  std::string problem_;
  std::atomic<bool> has_failed_ = false;
};

// Null if none is set.
std::shared_ptr<MonthlyCap> open_monthly_cap(const NodeConfig& config, const Clock& clock, CapRecord& record);

}  // namespace driftway
