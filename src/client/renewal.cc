#include "client/renewal.h"

#include <fmt/ranges.h>

namespace driftway::client {
namespace {

constexpr std::chrono::days kMostBackdating{1};  // It comes off the time for which the checkpoint is trusted.
constexpr Seconds kLongestBusy{60};
constexpr int kWaitsForCheckpoint = 4;

// It goes on from where it had got to, so that no handover is checked again after each download.
void follow_source(Shown& shown, const Source& source, WallTime now) {
  Checkpoint& checkpoint = shown.current;
  const auto bundle = bundle_at(source, "/v1/epochs/latest/bundle");
  const Statement& latest = bundle.seal.statement;
  require(latest.network == checkpoint.network, "it is of another network");
  follow_to(checkpoint, latest.epoch, source, [&](const Checkpoint& left, const Statement& last) {
    shown.succession.push_back(left.committee_id());
    // The latest may turn out to be an orphan, whose restart only the committee before can prove.
    const bool is_needed = (is_valid(last, now) && last.closed_at >= now - kMostBackdating) ||
                           (last.epoch + 1 == latest.epoch && last.closed_at >= now - kLongestTrust / 2);
    if (shown.outgoing) return;
    (is_needed ? shown.outgoing : shown.passed).emplace(left).in_office_at = std::min(last.closed_at, now);
  });
  checkpoint.renew(bundle.seal, now);
  check_clock(latest, now);
  require(!checkpoint.is_too_old(now), "its latest verdict is too old to trust");
  checkpoint.learn_mirrors(decode<Verdict>(bundle.unpack({})));
  shown.succession.push_back(checkpoint.committee_id());
}

struct Inquiry {
  Shown shown;
  WallTime now;
  SteadyTime deadline;
  std::function<void(Shown)> then;
  bool takes_held = false;
  bool may_be_behind = false;  // By its last reply, as is the next.
  bool is_busy = false;
  bool is_done = false;
};

// A node that has not caught up after a minute is in a stall. Its held files serve, since a checkpoint has its seal's
// own date. One that is busy gets another minute for as long as it makes headway.
void ask_on(Errands& errands, const std::shared_ptr<Inquiry>& asked) {
  const auto run = [asked](const Source& source) {
    const Source files = [&](const std::string& path) { return source(asked->takes_held ? held_path(path) : path); };
    follow_source(asked->shown, files, asked->now);
    asked->is_done = true;
  };
  const auto note = [asked](const Reply& reply) {
    if (reply.file) asked->shown.senders.push_back(reply.sender);
    asked->may_be_behind = reply.failure.contains(kNotCaughtUp) || reply.cause_is_lost;
    asked->is_busy = reply.retry_after.has_value();
  };
  const auto end = [&errands, asked, from = asked->shown.current.term_start](const std::vector<Problem>& problems) {
    Shown& shown = asked->shown;
    if (!asked->is_done) {
      if (asked->is_busy && shown.current.term_start > from) return ask_on(errands, asked);
      if (asked->may_be_behind && !std::exchange(asked->takes_held, true)) return ask_on(errands, asked);
      shown.failure = fmt::format("{} gives no checkpoint: {}", shown.node,
                                  problems.empty() ? "it is slow" : problems.back().cause);
    }
    asked->then(std::move(shown));
  };
  errands.add({asked->shown.node.with_secret()},
              {.run = run,
               .waits = kWaitsForCheckpoint,
               .retries_for = kLongestBusy,
               .deadline = asked->deadline,
               .on_reply = note},
              end);
}

[[noreturn]] void fail_to_renew(std::string_view cause) {
  throw Failure(Cause::kCheckpointTooOld, "the checkpoint is over {} days old, and could not be renewed: {}",
                kLongestTrust.count(), cause);
}

void renew_by_keys(Errands& errands, Client& client, WallTime now, std::function<void(const std::string&)> then) {
  const auto take = [&client, now](const Source& source) {
    client.renew(SignedCheckpoint::open(source(""), client.pins().renew_keys), now);
  };
  errands.add(client.pins().renew_from,
              {.run = take, .waits = kWaitsForCheckpoint, .deadline = errands.transport().deadline()},
              [&client, now, then = std::move(then)](const std::vector<Problem>& problems) {
                if (client.checkpoint().is_too_old(now)) fail_to_renew(told(problems));
                then("a pinned key");
              });
}

// Over years some hosts will be gone, so not all need answer. But any that shows another signed history stops it.
struct Poll {
  Errands& errands;
  Client& client;
  WallTime now;
  std::function<void(const std::string&)> then;
  std::vector<std::string> alive;
  std::vector<std::string> failures;
  std::vector<Shown> shown;
};

void ask_next_host(const std::shared_ptr<Poll>& poll) {
  auto& [errands, client, now, then, alive, failures, shown] = *poll;
  if (const std::size_t hosts = client.pins().renew_from.size(); 2 * failures.size() >= hosts) {
    fail_to_renew(fmt::format("over half of its {} pinned hosts must answer; {}", hosts, fmt::join(failures, "; ")));
  }
  if (!alive.empty()) {
    const Url host = alive.front();
    alive.erase(alive.begin());
    return ask_for_checkpoint(errands, host, client.checkpoint(), shown, now,
                              errands.transport().now() + kLongestDownloadTime, [poll](Shown answer) {
                                answer.failure.empty() ? poll->shown.push_back(std::move(answer))
                                                       : poll->failures.push_back(answer.failure);
                                ask_next_host(poll);
                              });
  }
  try {
    client.renew(agreed_by(shown), now);
  } catch (const Error& cause) {
    fail_to_renew(cause.what());
  }
  std::string vouchers;
  for (const Shown& each : shown) vouchers += (vouchers.empty() ? "" : " and ") + each.node.shown();
  then(vouchers);
}

// A client tries again every few minutes. So it downloads years of handovers only once enough hosts seem to be there.
void renew_by_hosts(const std::shared_ptr<Poll>& poll) {
  const std::vector<std::string>& hosts = poll->client.pins().renew_from;
  for (const std::string& host : hosts) {
    const auto greet = [poll, host](const Source& source) {
      const Statement latest = statement_at(source, "/v1/epochs/latest/statement");
      require(latest.network == poll->client.checkpoint().network, "it is of another network");
      require(latest.closed_at >= poll->now - kLongestTrust, "its latest verdict is too old to trust");
      poll->alive.push_back(host);
    };
    poll->errands.add({host}, {.run = greet, .takes_held = true},
                      [poll, host, is_last = &host == &hosts.back()](const std::vector<Problem>& problems) {
                        if (std::ranges::count(poll->alive, host) == 0) poll->failures.push_back(told(problems));
                        if (is_last) ask_next_host(poll);
                      });
  }
}

}  // namespace

void ask_for_checkpoint(Errands& errands, const Url& node, const Checkpoint& start, std::span<const Shown> earlier,
                        WallTime now, SteadyTime deadline, std::function<void(Shown)> then) {
  const auto whole =
      std::make_shared<Inquiry>(Inquiry{{.node = node, .current = start}, now, deadline, std::move(then)});
  const auto guide =
      std::ranges::find_if(earlier, [](const Shown& each) { return each.failure.empty() && each.passed; });
  if (guide == earlier.end()) return ask_on(errands, whole);
  // If it answers and cannot go on from there, the other's history may be the forged one.
  const auto end = [&errands, whole](Shown shown) {
    shown.failure.empty() || shown.senders.empty() ? whole->then(std::move(shown)) : ask_on(errands, whole);
  };
  ask_on(errands,
         std::make_shared<Inquiry>(Inquiry{{.node = node, .current = guide->passed.value()}, now, deadline, end}));
}

Checkpoint agreed_by(std::span<const Shown> all) {
  Checkpoint first = all.front().current;
  std::optional<Checkpoint> outgoing = all.front().outgoing;
  for (const Shown& other : all.subspan(1)) {
    if (other.current.committee_id() != first.committee_id()) {
      throw Error(
          "{} and {} show different committees, from epochs {} and {}. Unless one has just taken over, one of the two "
          "lags or lies",
          all.front().node, other.node, first.term_start.value, other.current.term_start.value);
    }
    first.in_office_at = std::min(first.in_office_at, other.current.in_office_at);
    // A forged succession can end in the true committee, so all must show the same one before that too.
    if (encode(outgoing) != encode(other.outgoing)) outgoing.reset();
  }
  if (outgoing) {
    outgoing->mirrors = std::move(first.mirrors);
    first = std::move(*outgoing);
  }
  first.trail = {};
  return first;
}

void renew_by_pins(Errands& errands, Client& client, WallTime now, std::function<void(const std::string&)> then) {
  if (client.pins().renew_from.empty()) client.checkpoint().check_age(now);
  if (!client.pins().renew_keys.empty()) return renew_by_keys(errands, client, now, std::move(then));
  renew_by_hosts(std::make_shared<Poll>(Poll{errands, client, now, std::move(then)}));
}

}  // namespace driftway::client
