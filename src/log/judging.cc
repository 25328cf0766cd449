#include "log/judging.h"

#include "base/parallel.h"
#include "log/rule_failure.h"

namespace driftway {

Measurements measurements_of(const Context& context, const Body& body) {
  Measurements measurements(context.schedule.partners.size());
  for_each_index(body[Section::kReports].size(), [&](std::uint32_t index) {
    const Part& report = body[Section::kReports][index];
    auto read = body_of<Report>(report.bytes);
    // A program that knows only version 1 means a slow answer by these, which must not be taken for a quick one.
    if (read.signal_under(context.state.rules) == RuleVersion{1} && context.state.rules != RuleVersion{1}) {
      std::ranges::replace_if(read.round_trips, &RoundTrip::is_ipv4_only, RoundTrip{RoundTrip::kSlowest});
    }
    // In two bytes, odd values too mean that only IPv4 answered.
    if (!read.is_short && context.takes_ipv6_alone()) {
      for (RoundTrip& time : read.round_trips) time.units += time.is_ipv6_only() ? 1 : 0;
    }
    std::ranges::copy(read.round_trips, measurements.begin() + context.schedule.first[report.slot]);
  });
  return measurements;
}

Judged judgement_of(const Context& context, const Measurements& measurements, const JudgeAgain& again) {
  if (!context.takes_reports() || context.schedule_failure) return {.failure = context.schedule_failure};
  Judged judged;
  judged.failure = rule_failure_of([&] {
    judged.judgement = again ? again(measurements)
                             : context.rules->judge(context.genesis().audit, context.subjects(), context.draw,
                                                    measurements, context.epoch());
  });
  return judged;
}

}  // namespace driftway
