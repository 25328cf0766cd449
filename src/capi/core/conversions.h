// Between the C interface's values and the client's.
#pragma once

#include "capi/driftway_core.h"
#include "client/client.h"
#include "client/filter.h"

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
client::Filter filter_of(std::span<const driftway_setting> settings);

WallTime time_of(std::int64_t seconds);  // Throws a Failure if it cannot be a time.
std::int64_t seconds_of(WallTime time);
Random random_of(const std::uint8_t* entropy, std::string_view label);
driftway_summary summary_of(const client::Snapshot& snapshot);

}  // namespace driftway::capi
