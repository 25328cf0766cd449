// A small made-up network, in integers, so that it is the same on every machine. `Version` is one of the rule.
#pragma once

#include "audit/finding.h"
#include "audit/schedule.h"
#include "base/address.h"
#include "base/random.h"
#include "geo/latency_model.h"
#include "geo/sphere.h"
#include "tests/attacks/places.h"
#include "tests/attacks/tamper.h"

namespace driftway::attacks {

inline constexpr int kOverADay = 27;  // In epochs.

template <typename Version>
struct NetworkOf {
  using Subject = Version::Subject;
  using Standing = Version::Standing;
  using Draw = Version::Draw;

  struct Machine {
    Position site;  // Where it really is.
    bool colludes = false;
    bool pads = true;
    bool down = false;
  };

  // A pair keeps its route. It lies evenly within these, where 0 is the model's fastest time and 100 its typical one.
  struct Routes {
    std::uint32_t least = 0;
    std::uint32_t most = 100;
  };
  static constexpr Routes kTypical{100, 100};
  static constexpr Routes kScattered{0, 200};

  LatencyModel model = LatencyModel::built_in();
  Routes routes;
  std::vector<Subject> subjects;
  std::vector<Machine> machines;
  Epoch epoch{1};
  Draw drawn;
  Version::Judgement last;

  // Honest founders, so many in each city.
  explicit NetworkOf(std::uint32_t each = 50) : NetworkOf(each, {0, 100}) {}
  NetworkOf(std::uint32_t each, Routes kind, const std::optional<Claim>& but = {}) : routes(kind) {
    for (const Claim& city : kCities) founders(city == but ? 0 : each, city);
  }

  Relays add(std::uint32_t count, const Claim& claim, const Standing& standing = {}) {
    subjects.resize(subjects.size() + count, {.claim = claim, .standing = standing});
    machines.resize(subjects.size(), {.site = claim.position});
    return {size() - count, size()};
  }
  Relays founders(std::uint32_t count, const Claim& claim) { return add(count, claim, Version::founder(claim)); }

  // They collude, and are at `host`.
  Relays hide(Relays relays, const Claim& host) {
    for (const std::uint32_t relay : relays) machines[relay] = {.site = host.position, .colludes = true};
    return relays;
  }

  void hide_at_a_far_hub(std::uint32_t relay) {
    const bool is_far = distance(subjects[relay].claim.position, kFrankfurt.position).value > 1100;
    hide({relay, relay + 1}, is_far ? kFrankfurt : kNewYork);
  }

  // Founders who collude.
  Relays liars(std::uint32_t count, const Claim& claim, const Claim& host) {
    return hide(founders(count, claim), host);
  }
  Relays escorts(std::uint32_t count, const Claim& claim) { return liars(count, claim, claim); }

  void give(const Some& some, Families families) {
    for (const std::uint32_t relay : all() | std::views::filter(some.has)) subjects[relay].families = families;
  }
  void renumber(Relays relays) {
    for (const std::uint32_t relay : relays) Version::renumber(subjects[relay]);
  }

  void unlist(Relays witnesses) {
    for (const std::uint32_t relay : witnesses) Version::unlist(subjects[relay]);
  }

  std::uint32_t size() const { return static_cast<std::uint32_t>(subjects.size()); }
  Relays all() const { return {0U, size()}; }
  Relays after(Relays relays) const { return {*relays.end(), size()}; }

  // The first relays that claim a city.
  Relays in(const Claim& city) const {
    const auto first = std::ranges::find(subjects, city, &Subject::claim);
    const auto end = std::find_if(first, subjects.end(), [&](const Subject& each) { return each.claim != city; });
    return {static_cast<std::uint32_t>(first - subjects.begin()), static_cast<std::uint32_t>(end - subjects.begin())};
  }

  // Colluders forge their times with each other, and toward the rest add the delay that suits their claims.
  RoundTrip time(std::uint32_t from, std::uint32_t to) const {
    if (machines[from].down) return {};
    if (machines[to].down) return {RoundTrip::kNoAnswer};
    const std::int64_t luck =
        routes.least + (std::min(from, to) * 7919U + std::max(from, to) * 104729U) % (routes.most - routes.least + 1);
    const auto over = [&](Position a, Position b) {
      const LatencyModel::Knot knot = model.at(distance(a, b));
      return knot.fastest + (knot.typical - knot.fastest) * luck / 100;
    };
    const Microseconds real = over(machines[from].site, machines[to].site);
    if (!machines[from].colludes && !machines[to].colludes) return RoundTrip::of(real);
    const Microseconds suitable = over(subjects[from].claim.position, subjects[to].claim.position);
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

  Draw next_draw() const { return Version::draw(subjects, hash_of("test beacon", epoch)); }

  void run(int epochs = 1, const Tamper& tamper = {}) {
    for (; epochs > 0; --epochs, epoch = epoch + 1) {
      drawn = next_draw();
      last = Version::judge(model, subjects, drawn, measure(tamper), epoch);
      for (const std::uint32_t relay : all()) subjects[relay].standing = last.standings[relay];
    }
  }

  // Each runs so many epochs, and gives the worst of them.
  std::ptrdiff_t most_verified(const Some& some, int epochs = 1, const Tamper& tamper = {}) {
    return std::ranges::max(verified_in_turn(some, epochs, tamper));
  }
  std::ptrdiff_t least_verified(const Some& some, int epochs = 1, const Tamper& tamper = {}) {
    return std::ranges::min(verified_in_turn(some, epochs, tamper));
  }
  std::vector<std::ptrdiff_t> verified_in_turn(const Some& some, int epochs, const Tamper& tamper) {
    std::vector<std::ptrdiff_t> counts(epochs);
    for (std::ptrdiff_t& each : counts) {
      run(1, tamper);
      each = verified(some);
    }
    return counts;
  }

  bool is_witness(std::uint32_t relay) const { return Version::is_witness(subjects[relay]); }

  // These tell of the last epoch.
  const Finding& finding(Relays relays) const { return last.findings.at(relays.front()); }
  std::ptrdiff_t count(const Some& some, Status status) const {
    return std::ranges::count_if(
        all(), [&](std::uint32_t relay) { return some.has(relay) && last.findings.at(relay).status == status; });
  }
  std::ptrdiff_t verified(const Some& some) const { return count(some, Status::kVerified); }
  std::ptrdiff_t proven(const Some& some) const {
    return std::ranges::count_if(
        all(), [&](std::uint32_t relay) { return some.has(relay) && Version::is_proven(last, relay); });
  }
  std::ptrdiff_t vouched(Relays relays, Families families) const {
    return std::ranges::count_if(relays, [&](std::uint32_t relay) { return last.vouched.at(relay) == families; });
  }
};

// They neither answer nor report.
inline Tamper offline(const Some& some) {
  return reports(anybody(), some, unanswered) + reports(some, anybody(), unasked);
}

}  // namespace driftway::attacks
