// Who takes part. The directory may list a relay for years after its node has stopped, so version 5 of the rules draws
// committees from the *regulars*, and judges completeness by them.
//
// A relay qualifies by days of saved reports. The network has a number of *places*: as many as the qualified relays
// that ever took part at once. The regulars are the qualified relays that reported last, one for each place.
//
// Safety. The log cannot tell a dead relay from one that is cut off, so silence here only lets another qualified relay
// have that place. Places go with relays that leave the roster or the directory, and slowly by lapse.h.
// So colluders who are 15% of the qualified relays that run, heard or not, are 15% of the regulars. They
// are 15 of 85 if they all qualify while the others have been cut off for over a week. Like any rule, this one cannot
// count honest relays that are cut off before they qualify.
// journal/attendance.md has the price of that, and the designs that lost.
#pragma once

#include <span>

#include "roster/entry.h"

namespace driftway {

// A saved report earns one credit, and a close without one costs two.
inline constexpr std::uint16_t kCreditToQualify = 72;
inline constexpr std::uint16_t kMostCredit = 336;  // It outlasts a week of hourly closes.

struct Attendance {
  std::uint16_t credit = 0;
  bool is_qualified = false;  // For as long as its id is enrolled.

  static Attendance of_founder() { return {kCreditToQualify, true}; }
  bool operator==(const Attendance&) const = default;
};

// What these functions read of a state.
struct Attendees {
  const Roster& roster;
  std::span<const Attendance> attendance;  // By relay.
};

// Of those with enough credit, only a few qualify at each close, by lot: about 5% of the places a day. So a crowd
// that soon dies adds few places, and an outage among newcomers lets few colluders in ahead of them.
std::vector<Attendance> attendance_after_close(std::vector<Attendance> attendance, const Bitmap& reported,
                                               std::uint32_t places, const Digest& beacon);

// `roll` is as the close and its block's changes left it. A network begins with a place for each founder.
std::uint32_t places_after_close(std::uint32_t places, const Attendees& roll);

// Newcomers that report fill any places that the qualified are too few for. The beacon breaks ties.
Bitmap regulars(const Attendees& roll, std::uint32_t places, const Digest& beacon);

// An epoch is complete if over half of these measured. Beside the regulars they are the newcomers who still have
// credit, since those may be witnesses, and colluders must not be left with a third of them by an outage.
Bitmap expected_to_report(const Attendees& roll, const Bitmap& regulars);

// Those without credit, but for the newest, who have had no time to earn any. One saved report wakes a relay.
Bitmap dormant_relays(const Attendees& roll);

// What a state keeps of all this.
struct Participation {
  std::vector<Attendance> attendance;  // By relay.
  Bitmap regulars;                     // One for each place.
  Bitmap former_regulars;              // The last epoch's, by where their keys now are in the roster.
  std::vector<PublicKey> departed;     // The keys of the rest of those, ascending.

  static Participation of_founders(const Roster& founders);
  // For the first state of version 5. Each relay that was steady and has ever reported counts as a founder, so that
  // neither an outage nor a bad directory at the switch takes a place away.
  static Participation at_switch(const Roster& roster, Epoch epoch, const Digest& beacon);

  std::uint32_t places() const { return static_cast<std::uint32_t>(regulars.count()); }
  // `before` is this one's roster. The block of `closed` has made `after` of it, and has opened `beacon`.
  Participation after_block(const Roster& before, const Roster& after, Epoch closed, const Digest& beacon,
                            bool places_lapse) const;
  bool operator==(const Participation&) const = default;
};

}  // namespace driftway
