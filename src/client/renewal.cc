#include "client/renewal.h"

#include <fmt/ranges.h>

#include <map>

namespace driftway::client {
namespace {

constexpr std::chrono::days kMostBackdating{1};  // It comes off the time for which the checkpoint is trusted.
constexpr Seconds kLongestBusy{60};
constexpr int kWaitsForCheckpoint = 4;

Milliseconds turn_of(const Transport& transport) { return kStallsARefresh * transport.patience(); }

// The time that one node has. To cut an honest one short would silence it, so each has a whole refresh's. That is
// enough for one large file on a slow line. It earns as much again by its bundle and by each page of checked handovers.
class Turn {
 public:
  Turn(const Transport& transport, Need need)
      : need_(need),
        length_(turn_of(transport)),
        deadline_(need == Need::kThisNode ? SteadyTime::max() : transport.now() + length_) {}

  Need need() const { return need_; }
  SteadyTime deadline() const { return deadline_; }
  Milliseconds earned() const {
    return std::min(length_ * handovers_ / std::int64_t{kHandoversAPage},
                    length_ * kMostStallsGivenBack / kStallsARefresh);
  }
  void earn(std::size_t handovers) { handovers_ += static_cast<std::int64_t>(handovers); }

 private:
  Need need_;
  Milliseconds length_;
  SteadyTime deadline_;
  std::int64_t handovers_ = 0;
};

// It goes on from where it had got to, so that no handover is checked again after each download.
void follow_source(Shown& shown, const Source& source, WallTime now, Turn& turn) {
  Checkpoint& checkpoint = shown.current;
  const auto bundle = bundle_at(source, "/v1/epochs/latest/bundle");
  const Statement& latest = bundle.seal.statement;
  require(latest.network == checkpoint.network, "it is of another network");
  follow_to(checkpoint, latest.epoch, source, [&](const Checkpoint& left, const Statement& last) {
    shown.succession.push_back({left.committee_id(), last.closed_at});
    turn.earn(last.epoch + 1 == left.term_start + left.term_epochs ? 1 : kHandoversAPage);  // Or a restart's proof.
    // The latest may turn out to be an orphan, whose restart only the committee before can prove.
    const bool is_needed = (is_valid(last, now) && last.closed_at >= now - kMostBackdating) ||
                           (last.epoch + 1 == latest.epoch && last.closed_at >= now - kLongestTrust / 2);
    if (shown.outgoing) return;
    (is_needed ? shown.outgoing : shown.passed).emplace(left).in_office_at = std::min(last.closed_at, now);
  });
  checkpoint.renew(bundle.seal, now);
  shown.blames_clock = is_in_future(latest, now);
  check_clock(latest, now);
  require(!checkpoint.is_too_old(now), "its latest verdict is too old to trust");
  checkpoint.learn_mirrors(decode<Verdict>(bundle.unpack({})));
  shown.latest = latest.epoch;
  shown.succession.push_back({checkpoint.committee_id(), checkpoint.in_office_at});
}

struct Inquiry {
  Shown shown;
  WallTime now;
  std::shared_ptr<Turn> turn;
  std::function<void(Shown)> then;
  bool takes_held = false;
  bool may_be_behind = false;  // By its last reply, as is the next.
  bool is_busy = false;
  bool is_done = false;
  bool is_static = false;
  std::string last_query;
};

// A static mirror answers every query with its last page, so one download of that serves for all.
Bytes file_for(Inquiry& asked, const Source& source, const std::string& path) {
  if (path.starts_with("/v1/handovers?")) {
    if (!asked.is_static) asked.last_query = path;
    return source(asked.last_query);
  }
  Bytes file = source(asked.takes_held ? held_path(path) : path);
  asked.is_static = asked.is_static || path.starts_with("/v1/handovers-from/");
  return file;
}

// A node that has not caught up after a minute is in a stall. Its held files serve, since a checkpoint has its seal's
// own date. For as long as it makes headway, one that is busy gets another minute, and one whose pages have filled the
// errand's room gets another errand.
void ask_on(Errands& errands, const std::shared_ptr<Inquiry>& asked) {
  const auto run = [asked](const Source& source) {
    const Source files = [&](const std::string& path) { return file_for(*asked, source, path); };
    follow_source(asked->shown, files, asked->now, *asked->turn);
    asked->is_done = true;
  };
  const auto note = [asked](const Reply& reply) {
    if (reply.file && asked->shown.senders.empty()) asked->turn->earn(kHandoversAPage);
    if (reply.file) asked->shown.senders.push_back(reply.sender);
    asked->may_be_behind = reply.failure.contains(kNotCaughtUp) || reply.cause_is_lost;
    asked->is_busy = reply.retry_after.has_value();
  };
  const auto end = [&errands, asked, from = asked->shown.current.term_start](const std::vector<Problem>& problems) {
    Shown& shown = asked->shown;
    if (!asked->is_done) {
      const bool lacked_room = !problems.empty() && problems.back().cause.contains(kOutOfRoom);
      if ((asked->is_busy || lacked_room) && shown.current.term_start > from) return ask_on(errands, asked);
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
               .deadline = asked->turn->deadline(),
               .earned = [asked] { return asked->turn->earned(); },
               .has_asked_enough =
                   [asked](int /*busy_replies*/) {
                     return asked->turn->need() == Need::kMostNodes && asked->may_be_behind && !asked->takes_held;
                   },
               .on_reply = note},
              end);
}

[[noreturn]] void fail_to_renew(std::string_view cause, bool blames_clock) {
  throw Failure(blames_clock ? Cause::kWrongClock : Cause::kCheckpointTooOld,
                "the checkpoint is over {} days old, and could not be renewed: {}", kLongestTrust.count(), cause);
}

void renew_by_keys(Errands& errands, Client& client, WallTime now, std::function<void(const std::string&)> then) {
  const auto blames_clock = std::make_shared<bool>();
  const auto take = [&client, now, blames_clock](const Source& source) {
    try {
      client.renew(SignedCheckpoint::open(source(""), client.pins().renew_keys), now);
    } catch (const Failure& failure) {
      *blames_clock = *blames_clock || failure.cause == Cause::kWrongClock;
      throw;
    }
  };
  errands.add(client.pins().renew_from,
              {.run = take, .waits = kWaitsForCheckpoint, .deadline = errands.transport().deadline()},
              [&client, now, blames_clock, then = std::move(then)](const std::vector<Problem>& problems) {
                if (client.checkpoint().is_too_old(now)) fail_to_renew(told(problems), *blames_clock);
                then("a pinned key");
              });
}

[[noreturn]] void fail_to_agree(const Shown& one, const Shown& other) {
  throw Error(
      "{} and {} show different committees, from epochs {} and {}. Unless one has just taken over, one of the two "
      "lags or lies",
      one.node, other.node, one.current.term_start.value, other.current.term_start.value);
}

// Whether `host` has only not seen all of `later`'s history. Naming a true committee takes no key, so that history
// must have a seal of the host's committee. If a restart has passed that over, it must rest on the one just before, or
// be a later attempt from the very seal on which the host's own restart rests.
bool lags_behind(const Shown& host, const Shown& later) {
  const Checkpoint& own = host.current;
  if (own.term_start >= later.current.term_start) return false;
  if (later.tenure_of(own.committee_id()) != nullptr) return true;
  const auto makes_orphan = [&](const Skip& skip) {
    if (own.trail.former) return skip.base + 1 == host.latest && later.tenure_of(*own.trail.former) != nullptr;
    return !own.trail.restarts.empty() && skip.base_hash == own.trail.restarts.back().base_hash &&
           skip.first_epoch > host.latest;
  };
  return host.latest == own.term_start && std::ranges::any_of(later.current.trail.restarts, makes_orphan);
}

// The latest committee that `needed` of them have reached. Throws Error unless all show parts of one history.
// Every host can thus refuse a forged committee, or a true one that leaked keys keep in office.
Checkpoint reached_by(std::size_t needed, std::vector<Shown> all) {
  std::ranges::stable_sort(all, std::greater(), [](const Shown& each) { return each.current.term_start; });
  Shown& pivot = all.at(needed - 1);
  const Digest id = pivot.current.committee_id();
  const auto passes_it_over = [&](const Shown& later) {
    return lags_behind(pivot, later) && later.tenure_of(id) == nullptr;
  };
  if (pivot.outgoing && std::ranges::any_of(all, passes_it_over)) {  // They have only an earlier one in common.
    pivot.outgoing->mirrors = std::move(pivot.current.mirrors);
    pivot.current = *std::exchange(pivot.outgoing, {});
    return reached_by(needed, std::move(all));
  }
  std::vector<Shown> alike;
  WallTime until = WallTime::max();
  for (const Shown& host : all) {
    const bool is_first = host.current.committee_id() == all.front().current.committee_id();
    if (!is_first && std::ranges::none_of(all, std::bind_front(lags_behind, std::cref(host)))) {
      fail_to_agree(all.front(), host);
    }
    if (host.current.term_start < pivot.current.term_start) continue;
    const Tenure* const tenure = host.tenure_of(id);
    if (tenure == nullptr) fail_to_agree(host, pivot);
    until = std::min(until, tenure->until);
    if (host.current.committee_id() == id) alike.push_back(host);
  }
  // A committee before it may be a forged one, unless each of the others has stopped at that one or earlier.
  Shown& first = alike.front();
  const auto is_past_outgoing = [&](const Shown& host) {
    return first.outgoing && host.current.term_start > first.outgoing->term_start && host.current.committee_id() != id;
  };
  if (std::ranges::any_of(all, is_past_outgoing)) first.outgoing.reset();
  first.current.in_office_at = until;
  return agreed_by(alike);
}

// Over years some hosts will be gone, so not all need answer. But any that shows another signed history stops it.
struct Poll {
  Errands& errands;
  Client& client;
  WallTime now;
  std::function<void(const std::string&)> then;
  std::multimap<Epoch, std::string> alive;  // Those that lag come first, so that the others go on from there.
  std::vector<std::string> failures;
  std::vector<Shown> shown;
  bool blames_clock = false;

  const std::vector<std::string>& hosts() const { return client.pins().renew_from; }
  std::size_t needed() const { return hosts().size() / 2 + 1; }
};

void conclude(Poll& poll) {
  try {
    poll.client.renew(reached_by(poll.needed(), poll.shown), poll.now);
  } catch (const Error& cause) {
    fail_to_renew(cause.what(), poll.blames_clock);
  }
  std::string vouchers;
  for (const Shown& each : poll.shown) {
    if (each.current.term_start < poll.client.checkpoint().term_start) continue;
    vouchers += (vouchers.empty() ? "" : " and ") + each.node.shown();
  }
  poll.then(vouchers);
}

// A client tries again every few minutes. So it downloads years of handovers only once enough hosts seem to be there.
void poll_on(const std::shared_ptr<Poll>& poll, std::size_t greeted) {
  const std::vector<std::string>& hosts = poll->hosts();
  if (hosts.size() - poll->failures.size() < poll->needed()) {
    fail_to_renew(
        fmt::format("over half of its {} pinned hosts must answer; {}", hosts.size(), fmt::join(poll->failures, "; ")),
        poll->blames_clock);
  }
  if (greeted < hosts.size()) {
    const auto greet = [poll, host = hosts[greeted]](const Source& source) {
      const Statement latest = statement_at(source, "/v1/epochs/latest/statement");
      require(latest.network == poll->client.checkpoint().network, "it is of another network");
      require(latest.closed_at >= poll->now - kLongestTrust, "its latest verdict is too old to trust");
      poll->alive.emplace(latest.epoch, host);
    };
    const Transport& transport = poll->errands.transport();
    return poll->errands.add({hosts[greeted]},
                             {.run = greet, .takes_held = true, .deadline = transport.now() + turn_of(transport)},
                             [poll, greeted, alive = poll->alive.size()](const std::vector<Problem>& problems) {
                               if (poll->alive.size() == alive) poll->failures.push_back(told(problems));
                               poll_on(poll, greeted + 1);
                             });
  }
  if (poll->alive.empty()) return conclude(*poll);
  const Url host = poll->alive.extract(poll->alive.begin()).mapped();
  ask_for_checkpoint(poll->errands, host, poll->client.checkpoint(), poll->shown, poll->now, Need::kMostNodes,
                     [poll, greeted](Shown answer) {
                       poll->blames_clock = poll->blames_clock || answer.blames_clock;
                       answer.failure.empty() ? poll->shown.push_back(std::move(answer))
                                              : poll->failures.push_back(answer.failure);
                       poll_on(poll, greeted);
                     });
}

}  // namespace

const Tenure* Shown::tenure_of(const Digest& committee) const {
  const auto found = std::ranges::find(succession, committee, &Tenure::committee);
  return found == succession.end() ? nullptr : &*found;
}

void ask_for_checkpoint(Errands& errands, const Url& node, const Checkpoint& start, std::span<const Shown> earlier,
                        WallTime now, Need need, std::function<void(Shown)> then) {
  const auto turn = std::make_shared<Turn>(errands.transport(), need);
  const auto whole = std::make_shared<Inquiry>(Inquiry{{.node = node, .current = start}, now, turn, std::move(then)});
  const auto guide =
      std::ranges::find_if(earlier, [](const Shown& each) { return each.failure.empty() && each.passed; });
  if (guide == earlier.end()) return ask_on(errands, whole);
  // If it answers and cannot go on from there, the other's history may be the forged one. If it stops there, the very
  // committee is the other's word.
  const Checkpoint& passed = guide->passed.value();
  const auto end = [&errands, whole, from = passed.term_start](Shown shown) {
    const bool has_gone_on = shown.failure.empty() && shown.current.term_start > from;
    if (has_gone_on || shown.senders.empty()) return whole->then(std::move(shown));
    whole->turn->earn(kHandoversAPage);  // So that a false guide cannot use up its time.
    ask_on(errands, whole);
  };
  ask_on(errands, std::make_shared<Inquiry>(Inquiry{{.node = node, .current = passed}, now, turn, end}));
}

Checkpoint agreed_by(std::span<const Shown> all) {
  Checkpoint first = all.front().current;
  std::optional<Checkpoint> outgoing = all.front().outgoing;
  for (const Shown& other : all.subspan(1)) {
    if (other.current.committee_id() != first.committee_id()) fail_to_agree(all.front(), other);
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
  poll_on(std::make_shared<Poll>(Poll{errands, client, now, std::move(then)}), 0);
}

}  // namespace driftway::client
