// A small made-up network for version 3 of the rule, in integers, so that it is the same on every machine.
#pragma once

#include <functional>
#include <ranges>

#include "audit/rule3.h"
#include "tests/rule2/network.h"

namespace driftway::rule3 {

using test::kCities;
using test::kFrankfurt;
using test::kMadrid;
using test::kReykjavik;

using Relays = std::ranges::iota_view<std::uint32_t, std::uint32_t>;
using Tamper = std::function<void(std::uint32_t from, std::uint32_t to, RoundTrip& time)>;

inline bool among(Relays relays, std::uint32_t relay) { return relay >= relays.front() && relay <= relays.back(); }

inline void delay(RoundTrip& time, int ms) {
  if (time.answered()) time = RoundTrip::of(time.time() + Milliseconds{ms});
}

struct Network {
  struct Machine {
    Position site;  // Where it really is.
    bool colludes = false;
    bool pads = true;
    bool down = false;
  };

  LatencyModel model = LatencyModel::built_in();
  std::vector<Subject> subjects;
  std::vector<Machine> machines;
  Epoch epoch{1};
  Draw drawn;
  Judgement last;

  // Honest founders, so many in each city.
  explicit Network(std::uint32_t each = 50) {
    for (const Claim& city : kCities) add(each, city, Standing::of_founder());
  }

  Relays add(std::uint32_t count, const Claim& claim, const Standing& standing = {}) {
    subjects.resize(subjects.size() + count, {.claim = claim, .standing = standing});
    machines.resize(subjects.size(), {.site = claim.position});
    return {size() - count, size()};
  }

  // They collude, and are at `host`.
  Relays hide(Relays relays, const Claim& host) {
    for (const std::uint32_t relay : relays) machines[relay] = {.site = host.position, .colludes = true};
    return relays;
  }

  std::uint32_t size() const { return static_cast<std::uint32_t>(subjects.size()); }
  Relays all() const { return {0U, size()}; }

  // The first relays that claim a city.
  Relays in(const Claim& city) const {
    const auto first = std::ranges::find(subjects, city, &Subject::claim);
    const auto end = std::find_if(first, subjects.end(), [&](const Subject& each) { return each.claim != city; });
    return {static_cast<std::uint32_t>(first - subjects.begin()), static_cast<std::uint32_t>(end - subjects.begin())};
  }

  // A pair keeps its route, which is between the model's fastest and its typical one. Colluders forge their times with
  // each other, and toward the rest add the delay that suits their claims.
  RoundTrip time(std::uint32_t from, std::uint32_t to) const {
    if (machines[from].down) return {};
    if (machines[to].down) return {RoundTrip::kNoAnswer};
    const std::int64_t luck = (std::min(from, to) * 7919U + std::max(from, to) * 104729U) % 101;
    const auto between = [&](Position a, Position b) {
      const LatencyModel::Knot knot = model.at(distance(a, b));
      return knot.fastest + (knot.typical - knot.fastest) * luck / 100;
    };
    const Microseconds real = between(machines[from].site, machines[to].site);
    const Microseconds suitable = between(subjects[from].claim.position, subjects[to].claim.position);
    if (machines[from].colludes && machines[to].colludes) return RoundTrip::of(suitable);
    return RoundTrip::of(machines[from].pads && machines[to].pads ? std::max(real, suitable) : real);
  }

  Measurements measure(const Tamper& tamper = {}) const {
    Measurements measurements;
    for (const std::uint32_t relay : all()) {
      for (const RelayIndex partner : drawn.schedule.partners_of({relay})) {
        measurements.push_back(time(relay, partner.value));
        if (tamper) tamper(relay, partner.value, measurements.back());
      }
    }
    return measurements;
  }

  void run(int epochs = 1, const Tamper& tamper = {}) {
    for (; epochs > 0; --epochs, epoch = epoch + 1) {
      drawn = draw(subjects, hash_of("test beacon", epoch));
      last = judge(model, subjects, drawn, measure(tamper), epoch);
      for (const std::uint32_t relay : all()) subjects[relay].standing = last.standings[relay];
    }
  }

  std::ptrdiff_t count(Relays relays, Status status) const {
    return std::ranges::count_if(relays, [&](std::uint32_t relay) { return last.findings.at(relay).status == status; });
  }
  std::ptrdiff_t verified(Relays relays) const { return count(relays, Status::kVerified); }
  std::ptrdiff_t proven(Relays relays) const {
    return std::ranges::count_if(relays, [&](std::uint32_t relay) { return last.proven.at(relay); });
  }
};

}  // namespace driftway::rule3
