#include "node/mirror.h"

#include <spdlog/spdlog.h>

#include "base/large_chore.h"
#include "base/thread_name.h"
#include "files/whole_file.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Seconds kBetweenLedgerLooks{10};
constexpr Seconds kBetweenLedgerSaves{300};
constexpr std::uint64_t kBytesPerGigabyte = 1'000'000'000;

Bytes cap_record(WallTime paid_at) { return encode(paid_at, hash_of("monthly cap", paid_at)); }

}  // namespace

std::shared_ptr<RefreshFiles> open_refresh_files(const NodeConfig& config) {
  return std::make_shared<RefreshFiles>(config.data / "table-ledger");
}

void keep_refresh_files(const std::stop_token& stop, const ApiSources& sources) {
  name_this_thread("ledger");
  const auto catch_up = [&] {
    const std::scoped_lock turn(large_chore);
    return sources.refresh_files->catch_up(sources);
  };
  for (SteadyTime save_at; rest(stop, kBetweenLedgerLooks);) {
    try {
      while (!stop.stop_requested() && catch_up()) std::this_thread::yield();
      // A saved ledger is of use only with its last table, which the store has once the node has judged.
      const std::shared_ptr<const NodeView> view = sources.view();
      if (sources.clock.now().steady < save_at || view->newest_table() != view->last_complete) continue;
      if (sources.refresh_files->save()) save_at = sources.clock.now().steady + kBetweenLedgerSaves;
    } catch (const client::TableNotKept&) {
      continue;  // The node has skipped that epoch, and is fetching it.
    } catch (const std::exception& cause) {
      spdlog::warn("cannot keep the ledger of tables, so clients may download more: {}", cause.what());
      rest(stop, kBetweenLedgerSaves);
    }
  }
}

WallTime CapRecord::saved() const {
  if (std::error_code failure; !std::filesystem::exists(file_, failure) && !failure) return {};
  try {
    const std::string record = read_file(file_);
    const auto paid_at = Reader(bytes_of(record)).get<WallTime>();
    require(text_of(cap_record(paid_at)) == record, "it is damaged");
    return paid_at;
  } catch (const Error& cause) {
    spdlog::warn("cannot read {}, so today's share of http_gb_a_month counts as used: {}", file_.string(),
                 cause.what());
    return WallTime::max();
  }
}

void CapRecord::write() try {
  write_file_atomically(file_, text_of(cap_record(paid_at_)));
  problem_.clear();
  has_failed_ = false;
} catch (const Error& cause) {
  problem_ = fmt::format("serving no client, since http_gb_a_month cannot be kept: {}", cause.what());
  if (!has_failed_.exchange(true)) spdlog::error("{}", problem_);
}

bool CapRecord::save(WallTime paid_at) {
  const std::scoped_lock lock(mutex_);
  paid_at_ = paid_at;
  write();
  return !has_failed_;
}

std::string CapRecord::problem() {
  if (!has_failed_) return {};  // Without the lock, since a save may hang with the disk.
  const std::scoped_lock lock(mutex_);
  write();
  return problem_;
}

std::shared_ptr<MonthlyCap> open_monthly_cap(const NodeConfig& config, const Clock& clock, CapRecord& record) {
  if (config.http_gb_a_month == 0) return nullptr;
  return std::make_shared<MonthlyCap>(config.http_gb_a_month * kBytesPerGigabyte, clock, record.saved(),
                                      std::bind_front(&CapRecord::save, &record));
}

}  // namespace driftway
