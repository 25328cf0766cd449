#include "capi/conversions.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "audit/shown_estimate.h"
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

client::Selection selection_of(std::span<const driftway_setting> settings) {
  client::Settings copied;
  for_each_setting(settings, [&](std::string_view name, std::string_view value) { copied.emplace_back(name, value); });
  return {copied, client::Spelling::kSetting};
}

std::unique_ptr<client::Transport> transport_over(driftway_download download, void* user, Milliseconds patience,
                                                  std::stop_token stop) {
  return std::make_unique<client::BlockingTransport>(
      [download, user, stop = std::move(stop)](const std::string& source, const std::string& path) {
        if (stop.stop_requested()) throw client::Cancelled();
        driftway_bytes file{};
        if (download(user, source.c_str(), path.c_str(), &file) != 0) throw Error("cannot get {}", path);
        return Bytes(file.data, file.data + file.size);
      },
      patience);
}

std::int64_t seconds_of(WallTime time) { return std::chrono::floor<Seconds>(time.time_since_epoch()).count(); }

driftway_summary summary_of(const Verdict& verdict, const Statement& statement) {
  return {verdict.epoch.value, seconds_of(verdict.closed_at), seconds_of(statement.valid_until), verdict.enrolled,
          verdict.directory_size};
}

void show(const Verdict& verdict, std::size_t row, driftway_visit visit, void* user, const TorRouter* router) {
  const Audited& relay = verdict.relays.at(row);
  const Finding& finding = verdict.findings.at(row);
  const std::string addresses = to_string(relay.addresses);
  const std::string country(relay.claim.country.text());
  const std::string status(to_string(finding.status));
  const std::string reason(to_string(finding.reason));
  const std::string basis(to_string(finding.basis));
  const std::string possible =
      fmt::format("{}", fmt::join(std::views::transform(finding.countries, &Country::text), ","));
  const std::optional<Estimate> estimate = shown_estimate(finding);
  driftway_relay shown{relay.id.c_str(),
                       addresses.c_str(),
                       country.c_str(),
                       status.c_str(),
                       reason.c_str(),
                       possible.c_str(),
                       verdict.has_diagnostics ? finding.score_percent / 100.0 : NAN,
                       estimate ? estimate->position.latitude_tenths / 10.0 : NAN,
                       estimate ? estimate->position.longitude_tenths / 10.0 : NAN,
                       estimate ? static_cast<double>(estimate->radius_km) : NAN,
                       finding.since ? std::int64_t{finding.since->value} : -1,
                       finding.margin,
                       finding.within_km,
                       basis.c_str()};
  const std::string flags = router == nullptr ? "" : fmt::to_string(fmt::join(router->flags, ","));
  if (router != nullptr)
    shown.router = {router->fingerprint.c_str(), router->nickname.c_str(), flags.c_str(), router->bandwidth};
  visit(user, &shown);
}

}  // namespace driftway::capi
