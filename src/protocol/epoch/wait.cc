#include "protocol/epoch/wait.h"

#include "files/utc_time.h"
#include "roster/electorate.h"

namespace driftway {
namespace {

constexpr const char* kOldDisks =
    "their old disks return, or their operators vouch for sound folders (--never-restored) or for destroyed ones "
    "(--lost-before-close)";

std::string words_on_a_pause(const Wait& wait) {
  const std::string cause =
      fmt::format("{} of the {} seats lack their tickets, too many to go on without risking a fork: the log is paused",
                  wait.without_tickets, wait.thresholds.seats);
  if (!wait.allows_restart) {
    return fmt::format("{} until {}. No restart is possible in this epoch, so otherwise it takes a new launch", cause,
                       kOldDisks);
  }
  std::string words = fmt::format("{} until a restart, unless {}", cause, kOldDisks);
  if (!wait.too_few_pledged) return words;
  return fmt::format(
      "{}. But only {}% of the regulars have pledged, and a restart needs {}% with their tickets. If neither those "
      "disks nor that word can be had, it takes a new launch",
      words, *wait.too_few_pledged, kQuorumPercent);
}

std::string words_on_silent_seats(const Wait& wait) {
  std::string words = fmt::format("this node has heard from {} of the {} seats, and it takes {}", wait.heard.value(),
                                  wait.thresholds.seats, wait.thresholds.quorum());
  if (wait.without_tickets == 0) return words;
  return fmt::format(
      "{}. {} more lack their tickets{}. Start the silent seats' nodes, bring back old disks, or start sound folders "
      "that were taken for copies with --never-restored",
      words, wait.without_tickets, wait.has_some_of_those ? ", its own among them" : "");
}

std::string words_on_the_cause(const Wait& wait) {
  switch (wait.cause()) {
    case Wait::Cause::kLostTickets:
      return words_on_a_pause(wait);
    case Wait::Cause::kTooFewPledges:
      return fmt::format(
          "{}% of the regulars have pledged to this committee, and it takes {}%. The others are down or cut off, lack "
          "their tickets, or have endorsed a restart. The network may have gone on without this node",
          wait.too_few_pledged.value(), kQuorumPercent);
    case Wait::Cause::kSilentSeats:
      return words_on_silent_seats(wait);
    case Wait::Cause::kUnknown:
      break;
  }
  return {};
}

}  // namespace

Wait::Cause Wait::cause() const {
  if (thresholds.seats - without_tickets < thresholds.quorum()) return Cause::kLostTickets;
  if (too_few_pledged) return Cause::kTooFewPledges;
  return heard && *heard < thresholds.quorum() ? Cause::kSilentSeats : Cause::kUnknown;
}

std::string Wait::words() const {
  if (!word) return words_on_the_cause(*this);
  return fmt::format(
      "{}. This node lacks tickets. If its old disks were destroyed before {}, and no restart had just been tried "
      "then, "
      "stop it and give it `--lost-before-close {}`. A disk that is only out of reach is not destroyed",
      cause() == Cause::kUnknown ? "too few seats vote, or this node is cut off from them" : words_on_the_cause(*this),
      utc_text(word->lost_before), word->stalled.value);
}

}  // namespace driftway
