// How the places (attendance.h) follow a network whose volunteers drift away, from version 6 of the rules on.
//
// The log cannot tell a dead relay from one that is cut off, and each honest place that lapses raises the colluders'
// share. So a place lapses only if all of these hold:
//
//   silence  Its regular has not reported for fifty days.
//   turnout  Four fifths of the regulars have reported in the last day.
//   rate     The beacon allows it, which it does for 0.6% of the places a day.
//
// Safety. By the turnout, no place lapses while those who are heard fill under four fifths of them. So one outage,
// however long, leaves colluders who were 15% under 19% of the regulars. Seats may be drawn from three quarters of
// those, so a second outage on top of it leaves them up to 25% of that draw, where version 5 has 20%.
// More takes outages that each add to the last and never end. By the silence and the rate, 15% then stay under 20% for
// three months. A relay stays qualified, so its first report after the outage restores its place.
//
// Two electorates in a row need not be alike (electorate.h), so a lapse does not bear on restarts.
// journal/lapsing-places.md has the figures.
#pragma once

#include "roster/attendance.h"
#include "roster/upgrade.h"

namespace driftway {

inline constexpr RuleVersion kFirstRulesWithLapses{6};

// `roll` and `places` are as the close of `closed` left them. The regulars are ranked, so the longest silent go first.
std::uint32_t places_after_lapses(std::uint32_t places, const Attendees& roll, Epoch closed, const Digest& beacon);

}  // namespace driftway
