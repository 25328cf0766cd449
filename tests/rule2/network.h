// A small made-up network for version 2 of the rule, in integers, so that it is the same on every machine.
#pragma once

#include <array>

#include "base/random.h"
#include "frozen/rule2/audit.h"
#include "geo/sphere.h"
#include "tests/attacks/places.h"

namespace driftway::test {

struct Network {
  AuditParameters parameters = AuditParameters::built_in();
  std::vector<rule2::Subject> subjects;
  std::vector<Position> sites;  // Where each relay really is.
  Epoch epoch{1};

  // Honest founders, dealt round the cities in turn.
  explicit Network(std::size_t relays) {
    for (std::size_t relay = 0; relay < relays; ++relay) {
      const Claim& city = kCities[relay % kCities.size()];
      add(city, city.position, rule2::Standing::of_founder());
    }
  }

  std::uint32_t add(const Claim& claim, Position site, const rule2::Standing& standing = {}) {
    subjects.push_back({.claim = claim, .standing = standing});
    sites.push_back(site);
    return static_cast<std::uint32_t>(sites.size() - 1);
  }

  // Adds `count` alike, and returns the first.
  std::uint32_t add_many(int count, const Claim& claim, Position site, const rule2::Standing& standing) {
    for (int added = 0; added < count; ++added) add(claim, site, standing);
    return static_cast<std::uint32_t>(sites.size() - count);
  }

  bool lies(std::uint32_t relay) const { return sites[relay] != subjects[relay].claim.position; }

  // Liars forge times with each other, and toward the rest add the delay that suits their claim.
  void imitate(std::uint32_t from, std::uint32_t to, RoundTrip& time) const {
    if (!lies(from) && !lies(to)) return;
    const Kilometres away = distance(subjects[from].claim.position, subjects[to].claim.position);
    const RoundTrip suitable = RoundTrip::of(parameters.model.at(away).typical);
    time.units = lies(from) && lies(to) ? suitable.units : std::max(time.units, suitable.units);
  }

  Digest beacon() const { return hash_of("test beacon", epoch); }
  Schedule schedule() const { return draw_schedule(parameters, subjects, beacon()); }

  // Each round trip falls evenly around the model's typical one, and never below its fastest.
  Measurements measure(const Schedule& pairs) const {
    Random random(beacon(), "routes");
    Measurements measurements;
    for (std::uint32_t relay = 0; relay < sites.size(); ++relay) {
      for (const RelayIndex partner : pairs.partners_of({relay})) {
        const LatencyModel::Knot knot = parameters.model.at(distance(sites[relay], sites[partner.value]));
        const Microseconds spread = 2 * (knot.typical - knot.fastest);
        measurements.push_back(RoundTrip::of(knot.fastest + Microseconds{random.below(spread.count() + 1)}));
      }
    }
    return measurements;
  }

  // Runs an epoch. `tamper(from, to, round_trip)` may change each report.
  template <typename Tamper>
  rule2::Judgement run(Tamper tamper) {
    const Schedule pairs = schedule();
    Measurements measurements = measure(pairs);
    for (std::uint32_t relay = 0; relay < sites.size(); ++relay) {
      for (std::uint32_t entry = pairs.first[relay]; entry < pairs.first[relay + 1]; ++entry) {
        tamper(relay, pairs.partners[entry].value, measurements[entry]);
      }
    }
    rule2::Judgement judgement = judge(parameters, subjects, pairs, measurements, epoch);
    for (std::size_t relay = 0; relay < sites.size(); ++relay) subjects[relay].standing = judgement.standings[relay];
    epoch = epoch + 1;
    return judgement;
  }

  rule2::Judgement run_with_imitation() {
    return run([this](std::uint32_t from, std::uint32_t to, RoundTrip& time) { imitate(from, to, time); });
  }

  // The model's median for where the two are, or between liars for where they claim to be. Toward the rest, liars add
  // the delay that suits their claim.
  RoundTrip median(std::uint32_t from, std::uint32_t to) const {
    RoundTrip time = RoundTrip::of(parameters.model.at(distance(sites[from], sites[to])).typical);
    imitate(from, to, time);
    return time;
  }

  // An epoch of those times, but for what `tamper` changes.
  rule2::Judgement run_at_medians(auto tamper) {
    return run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      time = median(from, to);
      tamper(from, to, time);
    });
  }

  // Founders, `each` in every city but `town`, which has `there`.
  static Network with(const Claim& town, int there, int each = 50) {
    Network network(0);
    for (const Claim& city : kCities)
      network.add_many(city == town ? 0 : each, city, city.position, rule2::Standing::of_founder());
    network.add_many(there, town, town.position, rule2::Standing::of_founder());
    return network;
  }

  int liars_verified(const rule2::Judgement& judgement) const {
    int count = 0;
    for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
      const bool is_far = distance(sites[relay], subjects[relay].claim.position).value > 1000;
      count += is_far && judgement.findings[relay].status == Status::kVerified ? 1 : 0;
    }
    return count;
  }
};

}  // namespace driftway::test
