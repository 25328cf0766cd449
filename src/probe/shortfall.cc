#include "probe/shortfall.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <vector>

namespace driftway {
namespace {

constexpr std::size_t kPairsPerLeftOut = 20;  // A claim is proved by many partners, so a few less do no harm.
constexpr std::size_t kSentPerLost = 3;       // Some partners are always down, and those get spare turns too.
constexpr std::string_view kCausesOfQueues =
    "Its line is full, or its machine or a tunnel on it is short of CPU, unless that holds for most other nodes";

std::string cause_of_leaving_out(const Pacing& allowed, const Pacing& needed) {
  std::vector<std::string> causes;
  if (const std::uint64_t rate = needed.machine_questions_per_second; rate > allowed.machine_questions_per_second) {
    // A quarter more, since windows and schedules vary between epochs.
    causes.push_back(fmt::format("Its limit is {} a second: set `probes_per_second = {}` and restart",
                                 allowed.machine_questions_per_second, rate + rate / 4));
  }
  if (needed.relay_questions_per_second > allowed.relay_questions_per_second) {
    causes.push_back(fmt::format("One relay asks at most {} a second, so it takes longer epochs to ask them all",
                                 allowed.relay_questions_per_second));
  }
  if (causes.empty()) return "Its limits allow them all, so the machine is short of CPU, or pauses";
  return fmt::format("{}. If it only started late in the epoch, nothing needs doing", fmt::join(causes, ". "));
}

}  // namespace

std::string Shortfall::warning() const {
  std::vector<std::string> parts;
  if (is_starved) {
    parts.emplace_back(
        "was so short of CPU that its answers were late. It reports no times, and its relays may go unverified. Give "
        "it more CPU, or allow it real-time priority, as systemd's LimitRTPRIO=1 does");
  } else if (is_spoiled) {
    parts.push_back(
        fmt::format("found that even its quickest answers had waited in a queue. It reports no times, and its relays "
                    "may go unverified. {}",
                    kCausesOfQueues));
  } else if ((left_out + hurried) * kPairsPerLeftOut > pairs) {
    parts.push_back(
        fmt::format("left {} of its relays' {} partners unasked, and timed {} in haste, in the {:.1f} s that it had, "
                    "which can leave them unverified. {}",
                    left_out, pairs, hurried, window.count(), cause_of_leaving_out(allowed, needed)));
  } else if (queues_though_slowed) {
    parts.push_back(fmt::format(
        "asked more slowly, and many answers still waited in a queue, which can leave its relays unverified. {}",
        kCausesOfQueues));
  }
  if ((sent - answered) * kSentPerLost > sent) {
    parts.push_back(
        fmt::format("got answers to only {} of {} probes. Its UDP is blocked or lost, or many of its partners are down",
                    answered, sent));
  }
  return parts.empty() ? "" : fmt::format("the node {}", fmt::join(parts, ". It also "));
}

}  // namespace driftway
