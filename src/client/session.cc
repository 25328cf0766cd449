#include "client/session.h"

#include "client/diagnostics.h"
#include "client/refresh.h"
#include "files/utc_time.h"

namespace driftway::client {
namespace {

constexpr std::size_t kMostProblemsTold = 6;
constexpr int kEarlyRefreshIsSoonerBy = 6;
constexpr int kEarlyPausesAnEpoch = 30;  // It leaves one of these for sealing.

}  // namespace

Session::Session(SessionOptions options, const Clock& clock)
    : options_(std::move(options)),
      clock_(&clock),
      files_(options_.checkpoint, options_.state, options_.keeps_default_state, options_.notice),
      client_(failing_as(Cause::kBadFile, [&] { return files_.open(now()); })) {}

std::shared_ptr<const Snapshot> Session::saved() {
  if (options_.diagnostics || !client_.is_valid(now())) return nullptr;
  try {
    save({});
    return snapshot_of(client_.verdict(now()));
  } catch (const Failure&) {
    return nullptr;  // A refresh either mends that or tells of it.
  }
}

std::shared_ptr<const Snapshot> Session::refresh(const std::stop_token& stop) {
  has_shown_ = false;
  if (client_.checkpoint().is_too_old(now())) replace_expired_checkpoint(stop);
  const WallTime began_at = now();
  ask_sources(stop);
  // The sources' answers may be from before a sleep of this machine.
  if (now() - began_at > client_.checkpoint().epoch_length / 2 && !client_.is_current(now())) ask_sources(stop);
  if (!client_.is_valid(now()) && options_.sources.empty() && files_.add_mirrors_of_other_states(client_)) {
    ask_sources(stop);
  }
  save(stop);
  Verdict verdict = client_.verdict(now());
  for (bool lacks_diagnostics = options_.diagnostics; lacks_diagnostics;) {
    verdict = download_diagnostics(client_, options_.sources, *options_.new_transport(stop));
    save(stop);  // Another run may have shown a later verdict meanwhile.
    lacks_diagnostics = client_.verdict(now()).epoch != verdict.epoch;
  }
  if (!client_.is_current(now())) {
    options_.notice(fmt::format("no source gave the current verdict, which was due at {}. This one is older",
                                utc_text(client_.successor_due())));
  }
  return snapshot_of(std::move(verdict));
}

WallTime Session::next_refresh() {
  WallTime time = client::next_refresh(has_shown_ ? client_ : Client(client_.checkpoint()), now(), random_);
  const Milliseconds epoch = client_.checkpoint().epoch_length;
  // Not in a long stall, in which each refresh asks every source.
  if (options_.refreshes_early && has_shown_ && now() < client_.successor_due() + 2 * epoch) {
    const WallTime from = std::max(now(), client_.successor_due());
    time = std::min(time, from + epoch / kEarlyPausesAnEpoch + (time - from) / kEarlyRefreshIsSoonerBy);
  }
  options_.notice(fmt::format("refresh next at {}", utc_text(std::chrono::ceil<Seconds>(time))));
  return time;
}

// The file may have been renewed since the start. Nothing that the client holds is still valid, so none of it is kept.
void Session::replace_expired_checkpoint(const std::stop_token& stop) {
  if (std::error_code unseen; std::filesystem::is_regular_file(options_.checkpoint, unseen)) {
    client_ = failing_as(Cause::kBadFile, [&] { return files_.open(now()); });
  }
  files_.replace_expired(client_, now(), [&](const Checkpoint& start, const Client& state) {
    const std::vector<std::string> sources =
        options_.sources.empty() ? draw_mirrors(state.checkpoint().mirrors, random_, state.former_mirrors())
                                 : options_.sources;
    return leads_to(start, state.checkpoint(), sources, *options_.new_transport(stop));
  });
}

void Session::ask_sources(const std::stop_token& stop) {
  const auto transport = options_.new_transport(stop);
  const std::vector<Problem> problems = options_.sources.empty()
                                            ? client::refresh(client_, random_, *transport, now())
                                            : client::refresh(client_, options_.sources, *transport, now());
  const std::size_t told = std::min(problems.size(), std::max(options_.sources.size(), kMostProblemsTold));
  for (const Problem& each : std::span(problems).first(told)) {
    options_.notice(fmt::format("passed over {}: {}", each.source, each.cause));
  }
  if (told < problems.size()) options_.notice(fmt::format("passed over {} more", problems.size() - told));
}

void Session::save(const std::stop_token& stop) {
  failing_as(Cause::kBadFile, [&] { files_.save(client_, now(), stop); });
}

std::shared_ptr<const Snapshot> Session::snapshot_of(Verdict verdict) {
  has_shown_ = true;
  return std::make_shared<const Snapshot>(std::move(verdict), *client_.statement(), client_.successor_due());
}

}  // namespace driftway::client
