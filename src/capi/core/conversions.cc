#include "capi/core/conversions.h"

#include "base/quoted_text.h"

namespace driftway::capi {

using client::Cause;

static_assert(std::array<int, 11>{DRIFTWAY_FAILED, DRIFTWAY_TOO_FEW_RELAYS, DRIFTWAY_BAD_ARGUMENT, DRIFTWAY_BAD_FILE,
                                  DRIFTWAY_CHECKPOINT_TOO_OLD, DRIFTWAY_NO_VERDICT, DRIFTWAY_EXPIRED,
                                  DRIFTWAY_WRONG_CLOCK, DRIFTWAY_CANCELLED, DRIFTWAY_OUT_OF_MEMORY,
                                  DRIFTWAY_TIMED_OUT} ==
              std::array{int(Cause::kOther), int(Cause::kTooFewRelays), int(Cause::kBadArgument), int(Cause::kBadFile),
                         int(Cause::kCheckpointTooOld), int(Cause::kNoVerdict), int(Cause::kExpired),
                         int(Cause::kWrongClock), int(Cause::kCancelled), int(Cause::kOutOfMemory),
                         int(Cause::kTimedOut)});

void for_each_setting(std::span<const driftway_setting> settings,
                      const std::function<void(std::string_view name, std::string_view value)>& take) {
  for (const auto& [name, value] : settings) {
    if (name == nullptr || value == nullptr)
      throw client::Failure(Cause::kBadArgument, "a setting's name or value is NULL");
    try {
      require(*value != '\0', "it is empty");
      take(name, value);
    } catch (const Invalid& cause) {
      throw client::Failure(Cause::kBadArgument, "{}: {}", quoted_text(name), cause.what());
    }
  }
}

client::Filter filter_of(std::span<const driftway_setting> settings) {
  const client::Groups& groups = client::Groups::built_in();
  client::Filter filter;
  for_each_setting(settings, [&](std::string_view name, std::string_view value) { filter.set(name, value, groups); });
  return filter;
}

WallTime time_of(std::int64_t seconds) {
  if (seconds < 0 || seconds > std::int64_t{1} << 36) {
    throw client::Failure(Cause::kBadArgument, "the time {} is not in Unix seconds", seconds);
  }
  return WallTime{Seconds{seconds}};
}

std::int64_t seconds_of(WallTime time) { return std::chrono::floor<Seconds>(time.time_since_epoch()).count(); }

Random random_of(const std::uint8_t* entropy, std::string_view label) {
  Digest seed;
  static_assert(sizeof seed == DRIFTWAY_ENTROPY_BYTES);
  if (entropy == nullptr) throw client::Failure(Cause::kBadArgument, "the entropy is NULL");
  std::copy_n(entropy, seed.bytes.size(), seed.bytes.begin());
  return {seed, label};
}

driftway_summary summary_of(const client::Snapshot& snapshot) {
  const Verdict& verdict = snapshot.verdict;
  return {verdict.epoch.value, seconds_of(verdict.closed_at), seconds_of(snapshot.statement.valid_until),
          verdict.enrolled, verdict.directory_size};
}

}  // namespace driftway::capi
