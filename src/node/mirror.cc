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

WallTime saved_in(const std::filesystem::path& cap_file) {
  if (std::error_code failure; !std::filesystem::exists(cap_file, failure) && !failure) return {};
  try {
    const std::string record = read_file(cap_file);
    const auto paid_at = Reader(bytes_of(record)).get<WallTime>();
    require(text_of(cap_record(paid_at)) == record, "it is damaged");
    return paid_at;
  } catch (const Error& cause) {
    spdlog::warn("cannot read {}, so today's share of http_gb_a_month counts as used: {}", cap_file.string(),
                 cause.what());
    return WallTime::max();
  }
}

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

std::shared_ptr<MonthlyCap> open_monthly_cap(const NodeConfig& config, const Clock& clock) {
  if (config.http_gb_a_month == 0) return nullptr;
  const std::filesystem::path file = config.data / "http-sent";
  auto save = [file, has_failed = false](WallTime paid_at) mutable {
    try {
      write_file_atomically(file, text_of(cap_record(paid_at)));
      has_failed = false;
    } catch (const Error& cause) {
      if (!std::exchange(has_failed, true))
        spdlog::error("serving no client, since http_gb_a_month cannot be kept: {}", cause.what());
    }
    return !has_failed;
  };
  return std::make_shared<MonthlyCap>(config.http_gb_a_month * kBytesPerGigabyte, clock, saved_in(file),
                                      std::move(save));
}

}  // namespace driftway
