// Ways to change the times of a made-up network: faults of lines and routes, and what colluders do and say.
#pragma once

#include <functional>
#include <ranges>

#include "audit/round_trip.h"

namespace driftway::attacks {

using Relays = std::ranges::iota_view<std::uint32_t, std::uint32_t>;
using Tamper = std::function<void(std::uint32_t from, std::uint32_t to, RoundTrip& time)>;
using Retiming = std::function<void(RoundTrip& time)>;

inline bool among(Relays relays, std::uint32_t relay) { return relay >= *relays.begin() && relay < *relays.end(); }
inline Relays first_of(Relays relays, std::uint32_t count) { return {*relays.begin(), *relays.begin() + count}; }
inline Relays last_of(Relays relays, std::uint32_t count) { return {*relays.end() - count, *relays.end()}; }

// Any set of relays.
struct Some {
  std::function<bool(std::uint32_t)> has;

  explicit Some(std::function<bool(std::uint32_t)> test) : has(std::move(test)) {}
  explicit(false) Some(Relays relays) : has([relays](std::uint32_t relay) { return among(relays, relay); }) {}
};

inline Some anybody() {
  return Some([](std::uint32_t /*relay*/) { return true; });
}
inline Some all_but(const Some& some) { return Some(std::not_fn(some.has)); }
inline Some either(const Some& a, const Some& b) {
  return Some([a, b](std::uint32_t relay) { return a.has(relay) || b.has(relay); });
}
inline Some every(std::uint32_t nth, Relays relays) {
  return Some([=](std::uint32_t relay) { return among(relays, relay) && relay % nth == 0; });
}

inline void delay(RoundTrip& time, int ms) {
  if (time.answered()) time = RoundTrip::of(time.time() + Milliseconds{ms});
}

inline Retiming later_by(int ms) {
  return [ms](RoundTrip& time) { delay(time, ms); };
}
inline Retiming scaled_to(int percent) {
  return [percent](RoundTrip& time) { time = time.answered() ? RoundTrip::of(time.time() * percent / 100) : time; };
}
inline Retiming exactly(Microseconds taken) {
  return [taken](RoundTrip& time) { time = time.answered() ? RoundTrip::of(taken) : time; };
}
inline void unanswered(RoundTrip& time) { time = time.asked() ? RoundTrip{RoundTrip::kNoAnswer} : time; }
inline void unasked(RoundTrip& time) { time = {}; }
inline void ipv4_only(RoundTrip& time) { time = time.answered() ? RoundTrip::over_ipv4_only(time.time()) : time; }

// What the first report of the second.
inline Tamper reports(const Some& of, const Some& about, const Retiming& change) {
  return [=](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (of.has(from) && about.has(to)) change(time);
  };
}

inline Tamper between(const Some& a, const Some& b, const Retiming& change) {
  return [=](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if ((a.has(from) && b.has(to)) || (b.has(from) && a.has(to))) change(time);
  };
}
inline Tamper inside(const Some& some, const Retiming& change) { return reports(some, some, change); }
inline Tamper out_of(const Some& some, const Retiming& change) { return between(some, all_but(some), change); }

// A pair of two of them has both lines.
inline Tamper slow_lines(const Some& some, int ms) {
  return [=](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    for (const std::uint32_t end : {from, to}) delay(time, some.has(end) ? ms : 0);
  };
}

// One after the other.
inline Tamper operator+(const Tamper& first, const Tamper& second) {
  return [=](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (first) first(from, to, time);
    if (second) second(from, to, time);
  };
}

}  // namespace driftway::attacks
