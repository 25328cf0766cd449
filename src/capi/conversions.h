// Between the C interface's values and the client's.
#pragma once

#include <stop_token>

#include "capi/driftway_audit.h"
#include "client/failure.h"
#include "client/selection.h"
#include "client/transport.h"
#include "log/aggregate_seal.h"

namespace driftway::capi {

// Runs `work`, and lets no exception out into C.
template <typename Work>
int code_of(Work work, std::string& error) {
  try {
    try {
      error.clear();
      work();
      return DRIFTWAY_OK;
    } catch (const std::exception& failure) {
      if (client::cause_of(failure) == client::Cause::kOutOfMemory) throw;
      error = failure.what();
      return std::to_underlying(client::cause_of(failure));
    }
  } catch (const std::bad_alloc&) {
    error = "out of memory";  // Short enough to need no allocation.
    return DRIFTWAY_OUT_OF_MEMORY;
  }
}

// If `take` throws Invalid, this throws a Failure that names the setting.
void for_each_setting(std::span<const driftway_setting> settings,
                      const std::function<void(std::string_view name, std::string_view value)>& take);
client::Selection selection_of(std::span<const driftway_setting> settings);

std::unique_ptr<client::Transport> transport_over(driftway_download download, void* user,
                                                  Milliseconds patience = kDefaultSourcePatience,
                                                  std::stop_token stop = {});

std::int64_t seconds_of(WallTime time);
driftway_summary summary_of(const Verdict& verdict, const Statement& statement);
void show(const Verdict& verdict, std::size_t row, driftway_visit visit, void* user, const TorRouter* router = nullptr);

}  // namespace driftway::capi
