#include "frozen/rule4/changes.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule4 {
namespace {

// By band, the middle relay's median of what is added to its kept pairs.
Changes::Noise added_to_most(const Evidence& evidence, bool abroad_too) {
  std::array<std::vector<Ticks>, Changes::Noise{}.size()> added;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    std::array<boost::container::small_vector<Ticks, kSlots>, added.size()> own;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (timing.has_past() && timing.said != kSilence && (abroad_too || !timing.abroad))
        own[Changes::band_of(timing)].push_back(timing.said - timing.best);
    }
    for (std::size_t band = 0; band < own.size(); ++band) {
      if (const auto middle = scoring::quantile(std::move(own[band]), 2)) added[band].push_back(*middle);
    }
  }
  Changes::Noise middles{};
  std::ranges::transform(added, middles.begin(),
                         [](const std::vector<Ticks>& band) { return scoring::quantile(band, 2).value_or(0); });
  return middles;
}

// Well over what is added to most kept pairs, which long routes may have more of. Both the pairs within countries and
// all pairs must show it. The fault of one large country can slow most pairs abroad, and colluders can be most of the
// few relays that have long pairs at home.
Changes::Noise noise_of(const Evidence& evidence) {
  Changes::Noise noise{};
  std::ranges::transform(added_to_most(evidence, false), added_to_most(evidence, true), noise.begin(),
                         [](Ticks at_home, Ticks anywhere) { return 2 * std::max(std::min(at_home, anywhere), 0); });
  // A long route crosses the same lines as a short one.
  for (std::size_t band = 1; band < noise.size(); ++band) noise[band] = std::max(noise[band], noise[band - 1]);
  return noise;
}

// What a witness reports of everybody is no news of a neighbour. Its own line or load adds to all of its kept pairs.
// Slander shows as what it reports beyond most other ends, since a fault of routes slows both. Its partners in its
// region could all be boasting, so most of those beyond must show that too.
Ticks queue_of(const Evidence& evidence, std::uint32_t relay) {
  Ticks least = kSilence;
  std::int32_t far = 0;
  boost::container::small_vector<Ticks, kMostPartners> in_region;
  boost::container::small_vector<Ticks, kMostPartners> beyond;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.has_past() || timing.told == kSilence) continue;
    least = std::min(least, timing.told - timing.best);
    far += timing.km >= kFalseKm ? 1 : 0;
    if (timing.km >= kNextKm && (timing.km < kFarKm || !timing.imposed))
      (timing.km < kFarKm ? in_region : beyond).push_back(timing.told - std::max(timing.said, timing.best));
  }
  const Ticks afar = beyond.size() < kChance ? 0 : scoring::quantile(std::move(beyond), 2).value();
  const Ticks mostly = std::min(afar, scoring::quantile(std::move(in_region), 2).value_or(afar));
  return far < kChance ? 0 : std::max({least, mostly, 0});
}

// Lateness is judged by the network itself, so a model that is too quick raises no alarm.
Share pace_of(const Evidence& evidence) {
  std::vector<Share> paces;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.stranger || timing.km < kNearKm || timing.km >= kRegionKm) continue;
      paces.push_back(share_of(evidence.testimony(timing) + kSteadying, evidence.typical(timing.km) + kSteadying));
    }
  }
  return std::clamp(scoring::quantile(paces, 2).value_or(kWhole), kWhole, 2 * kWhole);
}

struct Census {
  std::int64_t all = 0;
  std::int64_t slow_abroad = 0;
  std::int64_t same_abroad = 0;
  std::int64_t offline = 0;
  std::int64_t unheard = 0;  // Offline, or without a report.

  void add(const Census& other) {
    all += other.all;
    slow_abroad += other.slow_abroad;
    same_abroad += other.same_abroad;
    offline += other.offline;
    unheard += other.unheard;
  }

  bool lacks_many(const Census& network, std::int64_t Census::* missing, Share allowance = kWhole) const {
    return is_unusual(this->*missing, times(share_of(network.*missing * all, network.all), allowance));
  }
  bool lacks_many(const Census& network) const {
    return lacks_many(network, &Census::offline) || lacks_many(network, &Census::unheard);
  }
};

// The whole network, but with no more missing than in the middle town, so that outages elsewhere cannot hide one here.
Census usual_census(std::span<const Census> by_town) {
  Census network;
  for (const Census& own : by_town) network.add(own);
  for (const auto missing : {&Census::offline, &Census::unheard}) {
    std::vector<Share> rates;
    for (const Census& own : by_town)
      rates.insert(rates.end(), std::min<std::int64_t>(own.all, kLargeTown), share_of(own.*missing, own.all));
    const Share usual = std::max(scoring::quantile(rates, 2).value_or(0), kLeastRate);
    network.*missing = std::min(network.*missing, times(network.all, usual));
  }
  return network;
}

// One machine or room that fails is one accident, however many seats it has. The missing show that by how quickly they
// used to answer each other, in which nobody else had a say.
bool lacks_several_sites(const Evidence& evidence, std::uint32_t town, bool offline_only) {
  boost::container::flat_map<std::uint32_t, std::uint32_t> missing;  // By tag.
  for (const std::uint32_t relay : evidence.towns.relays[town]) {
    if (evidence.is_missed(relay) && !(offline_only && evidence.relays[relay].up))
      missing.emplace(evidence.relays[relay].tag, relay);
  }
  std::int64_t one_room_lead = 0;
  for (const auto& [tag, relay] : missing) {
    for (const Slot slot : evidence.standing(relay).panel) {
      if (missing.contains(slot.tag()) && slot.steps() != Slot::kUntimed)
        one_room_lead += slot.steps() * Slot::kStep < kOneRoom ? 1 : -1;
    }
  }
  return missing.size() > kChance && one_room_lead < 0;
}

// Whoever claims a town from a few hundred kilometres away has never had so short a pair there.
bool has_been_in_town(const Evidence& evidence, std::uint32_t relay) {
  return std::ranges::any_of(evidence.timings_of(relay), [&](const Timing& timing) {
    return timing.km < kTownKm && std::min(timing.best, timing.told) < evidence.relays[relay].line + kShift;
  });
}

// Toward its region abroad, it beats the fastest curve several times as often as true claims do.
bool is_hasty_abroad(const Evidence& evidence, std::uint32_t relay) {
  Mean hasty;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.abroad && timing.km >= kNextKm && timing.km < kRegionKm)
      hasty.add(timing.raw < evidence.fastest(timing.km) ? kWhole : 0, kVoice);
  }
  return hasty.share() > kColluders / 2;
}

}  // namespace

// Each round hardly hears those whom the last suspects more, so a relay is not blamed for its partners' moves.
Changes::Changes(const Evidence& evidence)
    : kinds(evidence.size()),
      has_left(evidence.size()),
      shifted(evidence.size()),
      in_fault(evidence.size()),
      is_spared(evidence.size()),
      evidence_(evidence),
      queues_(map_indices(evidence.size(), [&](std::uint32_t relay) { return queue_of(evidence, relay); })),
      noise_(noise_of(evidence)),
      pace_(pace_of(evidence)) {
  std::vector<Shift> shifts(evidence.size());
  const auto weigh = [&](Share least_shifted) {
    for_each_index(evidence.size(), [&](std::uint32_t relay) {
      if (shifted[relay] >= least_shifted) shifts[relay] = shift_of(relay);
    });
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (evidence.standing(relay).seated) kinds[relay] = shifts[relay].moved ? Kind::kMoved : Kind::kSteady;
      has_left[relay] = shifts[relay].moved && shifts[relay].deep;
      denies_[relay] = shifts[relay].denies;
      shifted[relay] = shifts[relay].shifted;
    }
  };
  weigh(0);
  weigh(kShifted / kFew);
  for (const bool of_seats : {true, false}) find_faults(shifts, of_seats);
  if (std::ranges::count(in_fault, true) > 0) weigh(kShifted / kFew);
  delays_ = map_indices(evidence.size(), [&](std::uint32_t relay) {
    const Standing& standing = evidence.standing(relay);
    return in_fault[relay] && (standing.seated || standing.misses == 0) ? delay_abroad(relay) : 0;
  });
  estranged_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return count_estranged(relay); });
}

// The relays for which its far slower pairs stand. Its own partners are drawn evenly within a town, so colluders cannot
// make that more than they are by choosing their towns. Pairs that others impose cannot outvote its own.
// Against chance, a town counts only if most of its pairs are slower, and no one pair or town counts for much.
std::int64_t Changes::count_estranged(std::uint32_t seat) const {
  struct Count {
    std::int64_t slower = 0;
    std::int64_t pairs = 0;
    std::int64_t own_lead = 0;
  };
  boost::container::small_flat_map<std::uint32_t, Count, kSlots> by_town;
  for (const Timing& timing : evidence_.timings_of(seat)) {
    if (!timing.heard || !timing.has_past() || is_set_aside(seat, timing)) continue;
    auto& [slower, pairs, own_lead] = by_town[evidence_.towns.town_of[timing.partner]];
    const bool has_gone = is_far_slower(timing.slower(), timing);
    slower += has_gone ? 1 : 0;
    ++pairs;
    if (!timing.imposed && timing.km >= kNextKm) own_lead += has_gone ? 1 : -1;
  }
  std::int64_t estranged = 0;
  std::int64_t lead = 0;
  for (const auto& [town, count] : by_town) {
    const auto [slower, pairs, own_lead] = count;
    if (2 * slower <= pairs) continue;
    lead += own_lead;
    if (own_lead < 0) continue;
    estranged += std::min(slower * evidence_.turnouts[town] / pairs,
                          times(evidence_.size(), std::min(slower * kCrowd, kColluders / 2)));
  }
  return lead < 0 ? 0 : estranged;
}

// It has moved if many of its pairs with other towns are slower, or twice as many of those that told against any one
// rival. It is back only when little more than the colluders' share are, and not for lack of such pairs. Whoever calls
// many of its partners much slower has left by its own word, so slander falls on its author. Far partners must be
// among them, since a crowd nearby may really have left. But far pairs alone show no move, where its own country and
// the next find it as quick as ever.
Changes::Shift Changes::shift_of(std::uint32_t relay) const {
  const Standing& standing = evidence_.standing(relay);
  if (!standing.seated) return borders_of(relay);
  Mean outside;
  Mean abroad;
  Mean deep;
  Mean deep_by_own_word;
  Mean deep_afar;
  Mean in_region;
  Mean next_door;  // Those of them that its own country cannot stack.
  for_kept_pairs(relay, [&](const Timing& timing, bool slower, std::int32_t voice) {
    outside.add(slower ? kWhole : 0, voice);
    deep.add(is_far_slower(without_queue(timing.said, timing), timing) ? kWhole : 0, voice);
    deep_by_own_word.add(is_far_slower(without_queue(timing.told, timing), timing) ? kWhole : 0, voice);
    if (timing.km < kRegionKm) in_region.add(slower ? kWhole : 0, kVoice);
    if (timing.km >= kFarKm) deep_afar.add(is_far_slower(timing.told, timing) ? kWhole : 0, kVoice);
    if (timing.km < kRegionKm && (timing.abroad || evidence_.relays[relay].in_large_country))
      next_door.add(slower ? kWhole : 0, kVoice);
    if (timing.abroad) abroad.add(slower && timing.said != kSilence ? kWhole : 0, voice);
  });
  Shift shift = abroad.voices == 0
                    ? borders_of(relay)
                    : Shift{.slow_abroad = abroad.sum > (kWhole - kShifted) * abroad.voices,
                            .same_abroad = abroad.voices >= 2 * kVoice && 2 * abroad.sum < kShifted * abroad.voices};
  const auto is_kept = [](const Timing& timing) { return timing.has_past() && timing.km >= kNextKm; };
  const auto is_timed = [](Slot slot) { return slot.tag() != 0 && slot.steps() != Slot::kUntimed; };
  const auto timings = evidence_.timings_of(relay);
  const bool is_untested =
      standing.moved && std::ranges::none_of(timings, is_kept) &&
      std::ranges::count_if(standing.panel, is_timed) > 2 * std::ranges::count_if(timings, &Timing::has_past);
  if (in_region.voices >= kFew * kVoice && 2 * in_region.sum < kColluders * in_region.voices &&
      next_door.sum < kBar * next_door.voices) {
    shift.shifted = in_region.share();
    return shift;
  }
  const bool says_so = std::min(deep_by_own_word.share(), deep_afar.share()) > kShifted;
  shift.shifted = std::max(outside.share(), says_so ? deep_by_own_word.share() : 0);
  shift.denies = kFew * deep_by_own_word.sum < deep.sum * kChance;
  shift.deep = deep.sum > times(outside.sum, kDeepShare) || is_untested || says_so;
  shift.moved = shift.shifted > (standing.moved ? kBar : kShifted) || is_untested ||
                (outside.sum > 2 * kWhole * kVoice && shift_toward_a_rival(relay) > 2 * kShifted);
  return shift;
}

// Calls visit(timing, whether it is slower than it was, voice) for those with seats of other towns.
void Changes::for_kept_pairs(std::uint32_t relay, const auto& visit) const {
  for (const Timing& timing : evidence_.timings_of(relay)) {
    if (!timing.heard || !timing.has_past() || timing.km < kNextKm || is_set_aside(relay, timing)) continue;
    if (!evidence_.relays[timing.partner].seated) continue;
    visit(timing, is_slower(timing.said, timing), is_likelier_mover(timing.partner, relay) ? kVoice / kFew : kVoice);
  }
}

// Of the pairs that used to tell against one rival, the share that are slower.
Share Changes::shift_toward_a_rival(std::uint32_t relay) const {
  std::array<Mean, scoring::kDirections> ways{};
  for_kept_pairs(relay, [&](const Timing& timing, bool slower, std::int32_t voice) {
    if (timing.km >= kRegionKm) return;
    const std::int16_t* floors = evidence_.rivals.from(timing.offset, scoring::kFalseCircle).floors;
    const auto past = static_cast<Ticks>(share_of(timing.best - evidence_.relays[timing.partner].sure_line, kSlack));
    for (std::size_t way = 0; way < ways.size(); ++way)
      ways[way].add(slower ? kWhole : 0, past < floors[way] ? voice : 0);
  });
  return std::ranges::max(ways, {}, [](const Mean& way) { return way.share(); }).share();
}

// By how much all but a few of its pairs abroad are slower than the fastest curve and its line. Those few may be with
// liars who are in its own country.
Ticks Changes::delay_abroad(std::uint32_t relay) const {
  std::vector<Ticks> delays;
  for (const Timing& timing : evidence_.timings_of(relay)) {
    if (timing.heard && timing.abroad && timing.raw != kSilence)
      delays.push_back(timing.raw - evidence_.fastest(timing.km));
  }
  return scoring::quantile(std::move(delays), kFew).value_or(0) - evidence_.relays[relay].line;
}

// With no past, a relay is slow abroad if even its best pair there is, though some of those are short.
Changes::Shift Changes::borders_of(std::uint32_t relay) const {
  const auto is_short = [](const Timing& timing) { return timing.heard && timing.abroad && timing.km < kReachKm; };
  if (std::ranges::none_of(evidence_.timings_of(relay), is_short)) return {};
  const Ticks delay = delay_abroad(relay);
  return {.slow_abroad = delay > kSlowestLine - kShift, .same_abroad = delay < 2 * kShift};
}

// A fault is a delay abroad that a country's whole region shows at once, with nobody missing. A few witnesses who do
// not show it are enough to refute it, unless it is shown by more than can collude. Silence is no delay, nor is a time
// that beats light. For seats only seats are counted, or founders who wake during a fault could refute it.
void Changes::find_faults(std::span<const Shift> shifts, bool of_seats) {
  const Towns& towns = evidence_.towns;
  std::vector<Census> by_town(towns.size());
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    const Standing& standing = evidence_.standing(relay);
    if (evidence_.subjects[relay].is_unlisted_witness)
      by_town[towns.town_of[relay]].add({.all = 1, .offline = 1, .unheard = 1});
    if (!(of_seats ? standing.seated : standing.witness) || standing.absences >= kMemory) continue;
    const bool is_native = evidence_.country(relay) == towns.countries[towns.town_of[relay]];
    const Census own{1, is_native && shifts[relay].slow_abroad ? 1 : 0,
                     is_native && shifts[relay].same_abroad && (of_seats || standing.misses == 0) ? 1 : 0,
                     evidence_.relays[relay].up ? 0 : 1, evidence_.relays[relay].filed ? 0 : 1};
    by_town[towns.town_of[relay]].add(own);
  }
  const Census network = usual_census(by_town);
  const std::int64_t reach = chord_squared(Kilometres{kReachKm});
  for (std::uint32_t town = 0; town < towns.size(); ++town) {
    const Census& own = by_town[town];
    if (!of_seats) {
      const bool are_offline = own.lacks_many(network, &Census::offline, kBadHour);
      in_outage.push_back(are_offline || own.lacks_many(network, &Census::unheard, kBadHour));
      is_bereft.push_back(in_outage.back() && lacks_several_sites(evidence_, town, are_offline));
    }
    if (own.slow_abroad == 0) continue;
    const Country country = towns.countries[town];
    Census region;
    for (std::uint32_t other = 0; other < towns.size(); ++other) {
      const bool is_near = chord_squared(towns.centres[town], towns.centres[other]) < reach;
      if (is_near && towns.countries[other] == country) region.add(by_town[other]);
    }
    if (2 * region.slow_abroad <= region.all - region.offline) continue;
    const bool may_be_feigned = region.slow_abroad <= times(evidence_.size(), times(kColluders, kSlack));
    if (may_be_feigned && (square(2 * region.same_abroad) > region.slow_abroad || region.lacks_many(network))) continue;
    for (const std::uint32_t relay : towns.relays[town]) {
      if (evidence_.relays[relay].seated != of_seats) continue;
      in_fault[relay] = evidence_.country(relay) == country;
      is_spared[relay] = in_fault[relay] && shifts[relay].same_abroad;
    }
    find_expatriates(town);
  }
}

// A town can keep its witnesses from ever having a short pair there, by padding. So that alone explains only a few.
void Changes::find_expatriates(std::uint32_t town) {
  std::vector<std::uint32_t> unexplained;
  for (const std::uint32_t relay : evidence_.towns.relays[town]) {
    if (!is_spared[relay] || has_been_in_town(evidence_, relay)) continue;
    is_expatriate_[relay] = is_hasty_abroad(evidence_, relay);
    if (!is_expatriate_[relay]) unexplained.push_back(relay);
  }
  for (const std::uint32_t relay : unexplained) is_expatriate_[relay] = unexplained.size() < kChance;
}

// A fault's delay is taken off. Being quick earns little, since a liar at a hub is quick toward most of the world.
Share Changes::lateness(std::uint32_t relay, const Timing& timing) const {
  const Ticks time = std::max(evidence_.testimony(timing) - (timing.abroad ? delays_[relay] : 0), 0) + kSteadying;
  const std::int64_t typical = times(evidence_.typical(timing.km) + kSteadying, pace_);
  return std::clamp(2 * share_of(time - typical, time + typical), -kLag / 2, 3 * kWhole / 2);
}

}  // namespace driftway::rule4
