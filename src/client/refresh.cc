#include "client/refresh.h"

namespace driftway::client {
namespace {

constexpr int kWaitsForADaysChanges = 2;
constexpr int kWaitsForLargeFile = 4;
constexpr int kMostEpochsOfADay = 26;
constexpr int kMostUselessAnswers = 2;  // One may be from a liar, or from a mirror that lags.
constexpr int kPausesAnEpoch = 60;
constexpr int kPausesAfterLag = 5;

// One refresh, and what its sources have shown so far.
class Search {
 public:
  Search(Client& client, Transport& transport, WallTime now) : client_(client), transport_(transport), began_(now) {}

  // A brief one ends once a few sources were busy or had nothing.
  std::vector<Problem> run(std::span<const std::string> sources, bool is_brief) {
    client_.checkpoint().check_age(began_);  // No source is to blame for that.
    int busy = 0;
    const Errand errand{.run =
                            [this, plan = std::optional<Plan>()](const Source& source) mutable {
                              if (!plan) plan = {next_approach(), now()};
                              ask(source, *plan);
                            },
                        .waits = waits_for_file(),
                        .takes_held = true,
                        .expects_stall = is_brief,
                        .deadline = transport_.deadline(),
                        .has_fallback =
                            [this] {
                              return (has_answer_ && client_.statement()->epoch >= latest_proven_) ||
                                     client_.has_slow_clock(now());
                            },
                        .has_asked_enough =
                            [&](int busy_replies) {
                              busy = busy_replies;
                              return is_brief && busy + useless_answers_ >= kMostUselessAnswers;
                            }};
    std::vector<Problem> problems = ask_in_turn(sources, transport_, errand);
    client_.note_refresh(now(), busy > useless_answers_);
    return problems;
  }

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
  Epoch latest_proven_;
};

}  // namespace

std::vector<Problem> refresh(Client& client, std::span<const std::string> sources, Transport& transport, WallTime now) {
  return Search(client, transport, now).run(sources, false);
}

std::vector<Problem> refresh(Client& client, Random& random, Transport& transport, WallTime now) {
  const std::vector<std::string> drawn = draw_mirrors(client.checkpoint().mirrors, random, client.former_mirrors());
  if (drawn.empty()) throw Failure(Cause::kBadArgument, "the checkpoint names no mirror, so a source must be given");
  return Search(client, transport, now).run(drawn, client.is_retrying());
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
