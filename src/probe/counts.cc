#include "probe/counts.h"

namespace driftway {

std::map<std::string, std::uint64_t> ProbeCounts::named() const {
  using enum ProbeEvent;
  return {
      {"probe_questions_sent", of(kQuestionSent)},
      {"probe_questions_answered", of(kQuestionAnswered)},
      {"probe_questions_unanswered", of(kQuestionUnanswered)},
      {"probe_questions_voided", of(kQuestionVoided)},
      {"probe_bursts_skipped", of(kBurstSkipped)},
      {"probe_slowdowns", of(kSlowdown)},
      {"probe_answers_sent", of(kAnswerSent)},
      {"probe_sends_failed", of(kSendFailed)},
      {"probe_dropped_malformed", of(kMalformed)},
      {"probe_dropped_stranger", of(kStranger)},
      {"probe_dropped_forged", of(kForged)},
      {"probe_dropped_replayed", of(kReplayed)},
      {"probe_dropped_over_allowance", of(kOverAllowance)},
      {"probe_dropped_overflow", of(kOverflowed)},
      {"probe_stalls", of(kStall)},
      {"probe_clock_steps", of(kClockStep)},
      {"probe_packets_unstamped", of(kUnstamped)},
      {"probe_priority_denied", of(kPriorityDenied)},
  };
}

}  // namespace driftway
