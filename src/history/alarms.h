// Alarms: what a person should look into, whatever the rule made of it. docs/history.md defines each sign.
//
// They are a pure function of sealed epochs, in integers, so everyone who runs this release gets the same. They read
// only claims, findings and reported times, and nothing of how the rule works. No verdict depends on them.
#pragma once

#include "audit/schedule.h"
#include "history/roll.h"

namespace driftway::history {

enum class Sign : std::uint8_t { kBeatsLight, kShifted, kMassJoin, kWentDark, kDoubted, kTurnover, kLast = kTurnover };
std::string_view to_string(Sign sign);

struct Signs {
  std::uint8_t bits = 0;

  bool operator==(const Signs&) const = default;
  void add(Sign sign) { bits |= 1U << static_cast<unsigned>(sign); }
  bool has(Sign sign) const { return (bits >> static_cast<unsigned>(sign) & 1U) != 0; }
  std::string text() const;  // Their names, with spaces between them.
};

// One epoch raises at most one alarm for each country, however many signs it shows.
struct Alarm {
  struct Listed {
    std::string id;
    Position claimed;
    Signs signs;
    bool operator==(const Listed&) const = default;
  };

  Country country;
  std::vector<Listed> relays;  // Sorted by id.

  bool operator==(const Alarm&) const = default;
  Signs signs() const;
};

// Who timed whom in one epoch, and what each reported. No time is marked as being over IPv4 only.
struct Timings {
  Schedule schedule;
  Measurements measurements;
  std::vector<Epoch> entered;  // By relay: since when the roster has had it at its present claim, at the latest.
};

// A country may go dark, or a crowd arrive, over several epochs.
inline constexpr std::size_t kAlarmEpochs = 6;

// Complete epochs, the one in question first and then those before it. There are fewer only at the start of a log.
struct AlarmWindow {
  std::vector<const Roll*> rolls;       // Of kAlarmEpochs.
  std::vector<const Timings*> timings;  // Of two.
};

std::vector<Alarm> alarms_of(const AlarmWindow& window);  // By country.

// It goes up with any change to the signs that are read from rolls, so that nodes examine their past again.
inline constexpr std::uint32_t kSignsVersion = 1;

// The same as alarms_of, for an epoch in which an earlier version found `earlier`. Its timings may be long gone.
std::vector<Alarm> revised_alarms(std::span<const Roll* const> rolls, const std::vector<Alarm>& earlier);

}  // namespace driftway::history
