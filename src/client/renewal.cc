#include "client/renewal.h"

#include <fmt/ranges.h>

namespace driftway::client {
namespace {

constexpr std::chrono::days kMostBackdating{1};  // It comes off the time for which the checkpoint is trusted.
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
    if (shown.outgoing || !is_needed) return;
    shown.outgoing.emplace(left).in_office_at = std::min(last.closed_at, now);
  });
  checkpoint.renew(bundle.seal, now);
  check_clock(latest, now);
  require(!checkpoint.is_too_old(now), "its latest verdict is too old to trust");
  checkpoint.learn_mirrors(decode<Verdict>(bundle.unpack({})));
  shown.succession.push_back(checkpoint.committee_id());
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
void take_word_of_most(const std::vector<Shown>& answers, Client& client, WallTime now,
                       const std::function<void(const std::string&)>& then) {
  std::vector<Shown> shown;
  std::vector<Url> vouchers;
  std::vector<std::string_view> failures;
  for (const Shown& answer : answers) {
    if (answer.failure.empty()) {
      shown.push_back(answer);
      vouchers.push_back(answer.node);
    } else {
      failures.push_back(answer.failure);
    }
  }
  try {
    if (shown.size() <= failures.size()) {
      throw Error("over half of its {} pinned hosts must answer; {}", answers.size(), fmt::join(failures, "; "));
    }
    client.renew(agreed_by(shown), now);
  } catch (const Error& cause) {
    fail_to_renew(cause.what());
  }
  then(fmt::format("{}", fmt::join(vouchers, " and ")));
}

void ask_next_host(Errands& errands, Client& client, WallTime now, std::vector<Shown> answers,
                   std::function<void(const std::string&)> then) {
  const std::vector<std::string>& hosts = client.pins().renew_from;
  if (answers.size() == hosts.size()) return take_word_of_most(answers, client, now, then);
  const Url host = hosts[answers.size()];
  ask_for_checkpoint(
      errands, host, client.checkpoint(), now, errands.transport().now() + kLongestDownloadTime,
      [&errands, &client, now, answers = std::move(answers), then = std::move(then)](Shown shown) mutable {
        answers.push_back(std::move(shown));
        ask_next_host(errands, client, now, std::move(answers), std::move(then));
      });
}

}  // namespace

// A node that has not caught up is in a stall, and its held files serve: a checkpoint has its seal's own date.
void ask_for_checkpoint(Errands& errands, const Url& node, const Checkpoint& start, WallTime now, SteadyTime deadline,
                        std::function<void(Shown)> then) {
  const auto shown = std::make_shared<Shown>(Shown{.node = node, .failure = "it did not answer", .current = start});
  const Errand errand{.run =
                          [shown, now](const Source& source) {
                            follow_source(*shown, source, now);
                            shown->failure.clear();
                          },
                      .waits = kWaitsForCheckpoint,
                      .takes_held = true,
                      .deadline = deadline,
                      .on_reply =
                          [shown](const Reply& reply) {
                            if (reply.file) shown->senders.push_back(reply.sender);
                          }};
  errands.add({node.with_secret()}, errand, [shown, then = std::move(then)](const std::vector<Problem>& problems) {
    if (!shown->failure.empty()) {
      shown->failure = fmt::format("{} gives no checkpoint: {}", shown->node,
                                   problems.empty() ? shown->failure : problems.back().cause);
    }
    then(std::move(*shown));
  });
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
  ask_next_host(errands, client, now, {}, std::move(then));
}

}  // namespace driftway::client
