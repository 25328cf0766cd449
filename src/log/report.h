#pragma once

#include "audit/round_trip.h"
#include "base/codec.h"
#include "roster/upgrade.h"

namespace driftway {

// Its slot is its relay.
struct Report {
  Epoch epoch;
  RelayIndex relay;
  RuleVersion newest_rules;            // That its node knows.
  std::vector<RoundTrip> round_trips;  // In the order of its scheduled partners.
  // Each round trip is encoded in one byte, and not two. Versions 1 and 2 of the rules refuse that.
  bool is_short = false;
  bool pledges = false;  // Its relay still follows this committee (journal/restart.md).

  // `newest_rules`, as these rules read it. Before version 5 the bit of a pledge is part of that number.
  RuleVersion signal_under(RuleVersion rules) const;
  static Report head_of(ByteView encoded);  // All but the round trips, which take longer to read.
  void write(Writer& writer) const;
  static Report read(Reader& reader);
};

// What a short report makes of it. Up to 327 ms, it is off by at most 0.16 ms or 1.6%.
RoundTrip in_one_byte(RoundTrip exact);

}  // namespace driftway
