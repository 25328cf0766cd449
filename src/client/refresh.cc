#include "client/refresh.h"

#include "client/renewal.h"

namespace driftway::client {
namespace {

constexpr int kWaitsForADaysChanges = 2;
constexpr int kWaitsForLargeFile = 4;
constexpr int kMostEpochsOfADay = 26;
constexpr int kMostUselessAnswers = 2;  // One may be from a liar, or from a mirror that lags.
constexpr int kPausesAnEpoch = 60;
constexpr int kPausesAfterLag = 5;
constexpr std::size_t kMostProblemsTold = 6;
constexpr std::size_t kMirrorsBeforePinned = 6;  // Pinned ones are few, and must not get every client.

// One round of the sources, and what they have shown so far.
class Search {
 public:
  Search(Client& client, Transport& transport, WallTime now) : client_(client), transport_(transport), began_(now) {}

  // A brief one ends once a few sources were busy or had nothing.
  Errand errand(bool is_brief) {
    return {.run =
                [this, plan = std::optional<Plan>()](const Source& source) mutable {
                  if (!plan) plan = {next_approach(), now()};
                  ask(source, *plan);
                },
            .waits = waits_for_file(),
            .further_bytes = client_.further_room_bytes(),
            .takes_held = true,
            .expects_stall = is_brief,
            .deadline = transport_.deadline(),
            .has_fallback =
                [this] {
                  return (has_answer_ && client_.statement()->epoch >= latest_proven_) || client_.has_slow_clock(now());
                },
            .has_asked_enough =
                [this, is_brief](int busy_replies) {
                  busy_ = busy_replies;
                  return is_brief && busy_ + useless_answers_ >= kMostUselessAnswers;
                }};
  }

  void end() { client_.note_refresh(now(), busy_ > useless_answers_); }

 private:
  // It is fixed for each try of a source, which must ask for the same files each time that it is run.
  struct Plan {
    Approach approach;
    WallTime asked_at;
  };

  WallTime now() const { return began_ + (transport_.now() - began_at_); }

  // By the client's own clock, so that no source can buy itself time.
  int waits_for_file() const {
    const auto is_behind_by_over = [&](int epochs) {
      return client_.statement() == nullptr ||
             began_ - epochs * client_.checkpoint().epoch_length > client_.successor_due();
    };
    return is_behind_by_over(kMostEpochsOfADay) ? kWaitsForLargeFile : is_behind_by_over(1) ? kWaitsForADaysChanges : 1;
  }

  Approach next_approach() const {
    return client_.is_retrying() || useless_answers_ >= kMostUselessAnswers ? Approach::kStatementFirst
                                                                            : Approach::kDirect;
  }

  void ask(const Source& source, const Plan& plan) {
    bool has_answered = false;
    const auto noting_answers = [&](const std::string& path) {
      Bytes file = source(path);
      has_answered = true;
      return file;
    };
    try {
      client_.refresh(noting_answers, plan.asked_at, plan.approach, [&](const Statement& sealed) {
        latest_proven_ = std::max(latest_proven_, sealed.epoch);
        client_.note_sealed(sealed, now());
      });
      has_answer_ = true;
      if (client_.is_current(now()) && client_.statement()->epoch >= latest_proven_) return;
      throw Error("it has nothing newer than epoch {}", client_.statement()->epoch.value);
    } catch (const Error&) {
      useless_answers_ += has_answered ? 1 : 0;
      throw;
    }
  }

  Client& client_;
  Transport& transport_;
  WallTime began_;
  SteadyTime began_at_ = transport_.now();
  bool has_answer_ = false;  // One that left the client with a valid verdict.
  int useless_answers_ = 0;
  int busy_ = 0;
  Epoch latest_proven_;
};

std::vector<Problem> refresh_by(Client& client, const RefreshOptions& options, Random& random, Transport& transport,
                                WallTime now) {
  Refresh refresh(client, options, random, transport,
                  [&, began_at = transport.now()] { return now + (transport.now() - began_at); });
  refresh.errands().finish();
  return refresh.problems();
}

std::int64_t minutes_since(WallTime time, WallTime now) { return (now - time) / std::chrono::minutes{1}; }

}  // namespace

std::vector<std::string> RefreshOptions::sources_for(const Client& client, Random& random) const {
  if (!sources.empty()) return sources;
  std::vector<std::string> drawn;
  if (!is_https_only) drawn = draw_mirrors(client.checkpoint().mirrors, random, client.former_mirrors());
  std::vector<std::string> pinned = client.pins().mirrors;
  random.shuffle(pinned);
  drawn.insert(std::ranges::next(drawn.begin(), kMirrorsBeforePinned, drawn.end()), pinned.begin(), pinned.end());
  if (!drawn.empty()) return drawn;
  throw Failure(Cause::kBadArgument, "the checkpoint names no mirror{}, so a source must be given",
                is_https_only ? " with HTTPS" : "");
}

Refresh::Refresh(Client& client, const RefreshOptions& options, Random& random, Transport& transport,
                 std::function<WallTime()> now)
    : client_(client), options_(options), random_(random), now_(std::move(now)), errands_(transport) {
  if (!client.checkpoint().is_too_old(now_())) {
    search(true);
    return;
  }
  renew_by_pins(
      errands_, client, now_(),
      [this, &transport, began_at = transport.now(), deadline = transport.deadline()](const std::string& vouchers) {
        options_.notice(fmt::format("the checkpoint was too old, and has been renewed on the word of {}", vouchers));
        transport.extend_deadline(deadline - transport.deadline() + (transport.now() - began_at));
        search(true);
      });
}

void Refresh::search(bool may_repeat) {
  Transport& transport = errands_.transport();
  if (transport.now() >= transport.deadline()) return;
  const WallTime began_at = now_();
  client_.checkpoint().check_age(began_at);  // No source is to blame for that.
  const auto round = std::make_shared<Search>(client_, transport, began_at);
  const auto end = [=, this, restarted_at = client_.restarted_at()](std::vector<Problem> problems) {
    round->end();
    const std::size_t count = std::min(problems.size(), std::max(options_.sources.size(), kMostProblemsTold));
    for (const Problem& each : std::span(problems).first(count)) {
      options_.notice(fmt::format("passed over {}: {}", each.source, each.cause));
    }
    if (count < problems.size()) options_.notice(fmt::format("passed over {} more", problems.size() - count));
    std::ranges::move(problems, std::back_inserter(problems_));
    if (const std::optional<Epoch> first = client_.restarted_at(); first && first != restarted_at) {
      options_.notice(
          fmt::format("the network was restarted: most of its relays have replaced a stalled committee, from epoch {}",
                      first->value));
    }
    // The sources' answers may be from before a sleep of this machine.
    if (may_repeat && now_() - began_at > client_.checkpoint().epoch_length / 2 && !client_.is_current(now_()))
      search(false);
  };
  errands_.add(options_.sources_for(client_, random_), round->errand(options_.sources.empty() && client_.is_retrying()),
               end);
}

std::vector<Problem> refresh(Client& client, std::span<const std::string> sources, Transport& transport, WallTime now) {
  if (sources.empty()) return {};  // That must not come to mean any mirror at all.
  Random unused({}, "named sources");
  return refresh_by(client, {.sources = {sources.begin(), sources.end()}}, unused, transport, now);
}

std::vector<Problem> refresh(Client& client, Random& random, Transport& transport, WallTime now) {
  return refresh_by(client, {}, random, transport, now);
}

void tell_age(const Client& client, WallTime now, const Notice& notice) {
  const Statement& held = *client.statement();
  if (now > held.valid_until) {
    notice(fmt::format("going on with the verdict of epoch {}, which expired {} minutes ago", held.epoch.value,
                       minutes_since(held.valid_until, now)));
  } else if (!client.is_current(now)) {
    notice(fmt::format("no source gave the current verdict, which was due {} minutes ago. This one is older",
                       minutes_since(client.successor_due(), now)));
  }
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
  ask_in_turn(sources, transport, {.run = follow, .waits = kWaitsForLargeFile, .deadline = transport.deadline()});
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
  // While the network is stalled, every refresh asks all its sources, so they must not come much more often. But a
  // crowd passes in minutes.
  return last_safe <= soon || client.was_crowded_out() ? between(now + pause, soon)
                                                       : between(soon, std::min(now + epoch, last_safe));
}

}  // namespace driftway::client
