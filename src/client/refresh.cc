#include "client/refresh.h"

#include "client/held.h"

namespace driftway::client {
namespace {

constexpr int kWaitsForWholeBundle = 4;
constexpr int kMostUselessFiles = 2;  // One may be from a liar, or from a mirror that lags.
constexpr int kPausesAnEpoch = 60;
constexpr int kPausesAfterLag = 5;

}  // namespace

std::vector<Problem> refresh(Client& client, std::span<const std::string> sources, Transport& transport, WallTime now) {
  client.checkpoint().check_age(now);  // No source is to blame for that.
  const SteadyTime began_at = transport.now();
  bool has_answer = false;
  Epoch latest_proven;
  int useless_files = client.next_approach() == Approach::kStatementFirst ? kMostUselessFiles : 0;
  const auto approach = [&] {
    return useless_files < kMostUselessFiles ? Approach::kDirect : Approach::kStatementFirst;
  };
  const auto visit = [&](const Source& source, Approach chosen) {
    const WallTime later = now + (transport.now() - began_at);
    client.refresh(source, later, chosen, [&](Epoch epoch) { latest_proven = std::max(latest_proven, epoch); });
    has_answer = true;
    if (client.is_current(later) && client.statement()->epoch >= latest_proven) return;
    throw Error("it has nothing newer than epoch {}", client.statement()->epoch.value);
  };
  const auto take_verdict = [&, chosen = std::optional<Approach>()](const Source& source) mutable {
    if (!chosen) chosen = approach();
    bool has_file = false;
    const auto noting = [&](const std::string& path) {
      Bytes file = source(path);
      has_file = true;
      return file;
    };
    try {
      visit(noting, *chosen);
    } catch (const Error&) {
      useless_files += has_file ? 1 : 0;
      throw;
    }
  };
  // By the client's own clock, so that no source can buy itself time.
  const bool needs_bundle =
      client.statement() == nullptr || now > client.successor_due() + client.checkpoint().epoch_length;
  const Errand errand{.run = take_verdict, .waits = needs_bundle ? kWaitsForWholeBundle : 1, .has_fallback = [&] {
                        return has_answer && client.statement()->epoch >= latest_proven;
                      }};
  std::vector<Problem> problems = ask_in_turn(sources, transport, errand);
  const auto is_current = [&] { return client.is_current(now + (transport.now() - began_at)); };
  if (!is_current()) ask_for_held(problems, transport, errand);
  client.set_next_approach(is_current() ? Approach::kDirect : approach());
  return problems;
}

std::vector<Problem> refresh(Client& client, Random& random, Transport& transport, WallTime now) {
  const std::vector<std::string> drawn = draw_mirrors(client.checkpoint().mirrors, random, client.former_mirrors());
  if (drawn.empty()) throw Failure(Cause::kBadArgument, "the checkpoint names no mirror, so a source must be given");
  return refresh(client, drawn, transport, now);
}

bool leads_to(const Checkpoint& start, const Checkpoint& later, std::span<const std::string> sources,
              Transport& transport) {
  bool is_shown = false;
  const auto follow = [&](const Source& source) {
    Checkpoint followed = start;
    follow_to(followed, later.term_start, source);
    require(followed.committee_id() == later.committee_id(), "its handovers lead to another committee");
    is_shown = true;
  };
  ask_in_turn(sources, transport, {.run = follow, .waits = kWaitsForWholeBundle});
  return is_shown;
}

WallTime next_refresh(const Client& client, WallTime now, Random& random) {
  const Milliseconds epoch = client.checkpoint().epoch_length;
  const Milliseconds pause = epoch / kPausesAnEpoch;  // Also the room left for sealing, and for clocks that differ.
  const auto between = [&](WallTime first, WallTime last) {
    return first + Milliseconds{random.below((last - first).count() + 1)};
  };
  const WallTime soon = now + kPausesAfterLag * pause;
  if (!client.is_valid(now)) return between(now + pause, soon);
  const WallTime due = client.successor_due();
  const WallTime last_safe = client.statement()->valid_until - pause;
  if (now < due) return between(due + pause, std::clamp(last_safe, due + kPausesAfterLag * pause, due + epoch - pause));
  // While the network is stalled, every refresh asks all its sources, so they must not come much more often.
  return last_safe <= soon ? between(now + pause, soon) : between(soon, std::min(now + epoch, last_safe));
}

}  // namespace driftway::client
