// What stands behind a driftway_client.
#pragma once

#include "capi/core/conversions.h"
#include "client/refresh.h"
#include "client/stepped_transport.h"

namespace driftway::capi {

struct ClientSettings {  // As driftway_configure takes them.
  client::RefreshOptions refresh;
  bool is_proxied = false;
  Milliseconds patience = kDefaultSourcePatience;
  Milliseconds grace{};

  // Takes the settings that a follower has too, and throws Invalid at any other.
  void set(std::string_view name, std::string_view value);
};

// A refresh that the caller drives.
struct Steps {
  Steps(client::Client present, const Random& its_random, std::uint32_t& last_download, Milliseconds usual_wait,
        Milliseconds patience)
      : before(std::move(present)), random(its_random), transport(last_download, usual_wait, patience) {}

  client::Client before;  // Choices meanwhile come from this, since the caller saves a new verdict only afterwards.
  Random random;
  client::SteppedTransport transport;
  WallTime now;
  std::int64_t first_steady_ms = 0;
  std::optional<client::Refresh> refresh;  // From the first step, which brings the time.
};

}  // namespace driftway::capi

struct driftway_client {               // NOLINT(readability-identifier-naming): named by the C interface.
  driftway::client::Client& loaded();  // Throws a Failure if none is.
  // Of the verdict held. Throws a Failure unless that may be used.
  std::shared_ptr<const driftway::client::Snapshot> snapshot(driftway::WallTime now);

  // These two go around any refresh. The second throws a Failure, with those problems, unless it left a verdict to use.
  const driftway::client::RefreshOptions& begin_refresh();
  void end_refresh(std::span<const driftway::client::Problem> problems, driftway::WallTime now);

  int guarded(auto work) { return driftway::capi::code_of(work, error); }

  std::optional<driftway::client::Client> client;
  driftway::capi::ClientSettings settings;
  driftway::EgressOptions egress;
  std::shared_ptr<const driftway::client::Snapshot> decoded;  // With any diagnostics, until the next load or refresh.
  std::uint32_t last_download = 0;
  std::unique_ptr<driftway::capi::Steps> steps;
  bool needs_more_time = false;                                  // The last steps ran out of it.
  std::optional<driftway::client::PlannedRefresh> next_refresh;  // Until a refresh begins.

  // What the caller has been lent.
  std::string error;
  std::string notices;
  driftway::Bytes saved;
  std::string state_suffix;
  std::string url;
  driftway_action action{};
};
