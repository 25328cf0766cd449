// What the parts that put an account into words have in common.
#pragma once

#include <fmt/format.h>

#include "explain/words.h"
#include "geo/zone_map.h"

namespace driftway::narration {

inline constexpr std::size_t kMostNamed = 6;
inline constexpr const char* kNewClaimCost = "A new claim starts again without standing.";

inline double in_ms(Microseconds time) { return std::chrono::duration<double, std::milli>(time).count(); }

inline std::string some_of(std::vector<std::string> names) {
  const std::size_t left_out = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - left_out);
  if (left_out > 0) names.push_back(fmt::format("{} more", left_out));
  const std::string last = std::move(names.back());
  names.pop_back();
  return names.empty() ? last : fmt::format("{} and {}", fmt::join(names, ", "), last);
}

inline std::string some_ids(std::vector<std::string> ids) {
  for (std::string& id : ids) id = fmt::format("{:?}", id);
  return some_of(std::move(ids));
}

inline std::string name_of(Country country) {
  return std::string(is_country(country) ? country_name(country) : country.text());
}

inline std::string text_of(Position position) {
  return fmt::format("{:.1f}, {:.1f}", position.latitude_tenths / 10.0, position.longitude_tenths / 10.0);
}

inline Country nearest_country(Position position) { return nearest_town(point_at(position)).country; }

// Only these say what they measured. Others with weight count against the claim, whatever their times.
inline bool votes(const Testimony& each) { return each.weight > 0 && each.believed && each.heard.asked(); }
inline bool objects(const Testimony& each) { return votes(each) && !each.supports; }

// Version 3 says so itself. Before it, a pair counts at its slower report, with a millisecond for the claims' rounding.
inline bool beats_light(const Testimony& each) {
  if (each.ballot.beats_light) return true;
  const RoundTrip slower{each.told.asked() ? std::max(each.heard.units, each.told.units) : each.heard.units};
  return slower.answered() && slower.time() + Milliseconds{1} < fibre_time(each.distance);
}
// Whatever its weight: that is only on one rival, which it may be unable to tell from the claim.
inline bool finds_too_fast(const Testimony& each) {
  return each.ballot.beats_light || (each.believed && beats_light(each));
}
inline bool finds_too_slow(const Testimony& each) { return objects(each) && !beats_light(each); }

// Adds sentences to `words`.
class Teller {
 public:
  Teller(const Account& account, Words& words)
      : account_(account), finding_(account.finding), claim_(account.relay.claim), words_(words) {}

 protected:
  template <typename... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    words_.summary.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  template <typename... Arguments>
  void advise(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    words_.advice.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  std::ptrdiff_t count(auto holds) const { return std::ranges::count_if(account_.testimonies, holds); }
  std::ptrdiff_t asked() const {
    return count([](const Testimony& each) { return each.heard.asked(); });
  }

  std::ptrdiff_t answered() const {
    return count([](const Testimony& each) { return each.heard.answered(); });
  }

  std::ptrdiff_t jurors() const {
    return count([](const Testimony& each) { return each.ballot.juror && each.heard.asked(); });
  }

  std::string claim_text() const { return fmt::format("{} ({})", name_of(claim_.country), text_of(claim_.position)); }

  void advise_on_claim() {
    advise("Check `lat` and `lon` in node.toml against where the machine really is. {}", kNewClaimCost);
  }

  void advise_on_slowness() {
    advise_on_claim();
    advise(
        "If they are right, look for what delays its packets: a tunnel or VPN, a traffic scrubber, a full or slow "
        "line, or a provider that hands traffic over in a far city. Try traceroute to the nearest witnesses.");
  }

  bool is_vetoed() const { return finding_.reason == Reason::kContested && account_.group && !account_.group->refused; }

  const Account& account_;
  const Finding& finding_;
  const Claim& claim_;
  Words& words_;
};

void tell_answer(const Account& account, Words& words);  // The finding, its cause, and what to do about it.

}  // namespace driftway::narration
