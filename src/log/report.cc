#include "log/report.h"

#include <bit>

#include "base/bitmap.h"

namespace driftway {
namespace {

constexpr std::uint32_t kShortReport = 1U << 31;  // In `relay`, where no valid report of two-byte times has it.
// In `newest_rules`, so that programs which check a receipt by the report's `relay` need not know of it.
constexpr std::uint16_t kPledgingReport = 1U << 15;

// The units that each byte stands for: 32 even steps, then 32 to each doubling, and at last 16.
constexpr std::array<std::uint16_t, 256> kScale = [] {
  constexpr unsigned kFinestStep = 8;
  constexpr std::size_t kFirstCoarse = 224;
  std::array<std::uint16_t, 256> scale{};
  const auto special = scale.end() - 3;
  for (auto each = scale.begin(); each + 1 != special; ++each) {
    const unsigned steps = each < scale.begin() + kFirstCoarse ? 32 : 16;
    each[1] = std::min(*each + std::max(kFinestStep, std::bit_floor(*each) / steps), RoundTrip::kIpv4Only - 1U);
  }
  std::ranges::copy(std::array{RoundTrip::kSlowest, RoundTrip::kNoAnswer, RoundTrip::kNotAsked}, special);
  return scale;
}();

// To the nearest. Rounding up would make everyone look farther, which costs accuracy: see journal/version-3.md.
std::uint8_t byte_of(RoundTrip time) {
  const std::uint16_t units = time.unmarked().units;
  const std::size_t above = std::ranges::lower_bound(kScale, units) - kScale.begin();
  return above > 1 && units - kScale[above - 1] <= kScale[above] - units ? above - 1 : above;
}

RoundTrip marked_time_of(std::uint8_t byte, bool is_ipv6_only) {
  const Microseconds time = RoundTrip{kScale[byte]}.time();
  return is_ipv6_only ? RoundTrip::over_ipv6_only(time) : RoundTrip::over_ipv4_only(time);
}

RuleVersion with_pledge_bit(const Report& report) {
  return {static_cast<std::uint16_t>(report.newest_rules.value | (report.pledges ? kPledgingReport : 0))};
}

Report read_report_head(Reader& reader) {
  Report report;
  reader.get_all(report.epoch, report.relay, report.newest_rules);
  report.is_short = (report.relay.value & kShortReport) != 0;
  report.relay.value %= kShortReport;
  report.pledges = report.newest_rules.value >= kPledgingReport;
  report.newest_rules.value %= kPledgingReport;
  return report;
}

}  // namespace

RoundTrip in_one_byte(RoundTrip exact) {
  const std::uint8_t byte = byte_of(exact);
  return exact.is_ipv4_only() ? marked_time_of(byte, exact.is_ipv6_only()) : RoundTrip{kScale[byte]};
}

void Report::write(Writer& writer) const {
  writer.put_all(epoch, relay.value | (is_short ? kShortReport : 0), with_pledge_bit(*this));
  if (!is_short) return writer.put(round_trips);
  Bytes bytes;
  Bitmap marks;
  for (const RoundTrip exact : round_trips) {
    const RoundTrip rounded = in_one_byte(exact);
    if (rounded.is_ipv4_only()) marks.add(bytes.size() + (rounded.is_ipv6_only() ? round_trips.size() : 0));
    bytes.push_back(byte_of(rounded));
  }
  writer.put_all(bytes, marks);
}

RuleVersion Report::signal_under(RuleVersion rules) const {
  return rules < kFirstRulesWithAttendance ? with_pledge_bit(*this) : newest_rules;
}

Report Report::head_of(ByteView encoded) {
  Reader reader(encoded);
  return read_report_head(reader);
}

Report Report::read(Reader& reader) {
  Report report = read_report_head(reader);
  if (!report.is_short) {
    reader.get_all(report.round_trips);
    return report;
  }
  const ByteView bytes = reader.raw(reader.count());
  const auto marks = reader.get<Bitmap>();
  require(marks.bound() <= 2 * bytes.size(), "the report marks a round trip that it does not have");
  report.round_trips.reserve(bytes.size());
  for (const std::uint8_t byte : bytes) report.round_trips.push_back({kScale[byte]});
  for (const std::uint32_t mark : marks.members()) {
    const std::size_t at = mark % bytes.size();
    require(!report.round_trips[at].is_ipv4_only(), "the report marks a round trip twice");
    report.round_trips[at] = marked_time_of(bytes[at], mark != at);
    require(bytes[at] > 0 && report.round_trips[at].is_ipv4_only(), "a time over one family alone is out of range");
  }
  return report;
}

}  // namespace driftway
