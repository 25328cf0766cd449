#include "study/trusted.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/quoted_text.h"
#include "frozen/locate/locate_land.h"
#include "geo/sphere.h"
#include "geo/zone_map.h"
#include "study/contradictions.h"
#include "study/round_trips.h"

namespace driftway {
namespace {

constexpr std::array kOtherPlaceKm{Kilometres{110}, Kilometres{450}};  // From and to.
constexpr Kilometres kRemoteBeyond{600};
constexpr std::size_t kUsualConflicts = 2;  // Other probes may be misplaced too.

struct StudyHost {
  std::string id;
  std::optional<Claim> trusted_place;
  std::optional<Claim> claim;
  bool is_judged = false;
  std::optional<LatencySample> quickest;  // Of the trusted hosts' pings to it.
  bool is_anycast = false;
  std::uint32_t row = 0;  // If it is judged.
  std::optional<std::uint32_t> witness_row;
};

std::optional<Claim> claim_in(const StudyRoster& roster, const std::string& id) {
  const auto found = std::ranges::lower_bound(roster.ids, id);
  if (found == roster.ids.end() || *found != id) return std::nullopt;
  return roster.claims[found - roster.ids.begin()];
}

// Without their places. A target's id or address goes before a trusted host's address.
StudyRoster names_of_both(const StudyRoster& trusted, const StudyRoster& targets) {
  StudyRoster both{.ids_by_alias = targets.ids_by_alias, .lines = trusted.lines};
  std::ranges::set_union(trusted.ids, targets.ids, std::back_inserter(both.ids));
  both.ids_by_alias.insert(trusted.ids_by_alias.begin(), trusted.ids_by_alias.end());
  return both;
}

std::uint32_t add_row(StudyRoster& roster, const std::string& id, const Claim& claim) {
  roster.ids.push_back(id);
  roster.claims.push_back(claim);
  return static_cast<std::uint32_t>(roster.ids.size() - 1);
}

void add_made_up_pair(std::uint32_t a, std::uint32_t b, Microseconds time, TrustedStudy& study) {
  study.samples.push_back({a, b, time});
  study.samples.push_back({b, a, time});
}

// The rule counts a witness as another place's only if its own town is proved from outside. So each gets such a pair.
void vouch_for_towns(std::span<const StudyHost> hosts, const LatencyModel& model, TrustedStudy& study) {
  std::vector<std::pair<std::uint32_t, Point>> witnesses;
  for (const StudyHost& host : hosts) {
    if (host.witness_row) witnesses.emplace_back(*host.witness_row, point_at(host.trusted_place.value().position));
  }
  const std::array reach{chord_squared(kOtherPlaceKm[0]), chord_squared(kOtherPlaceKm[1])};
  for (const auto& [row, point] : witnesses) {
    const auto other = std::ranges::find_if(witnesses, [&](const auto& each) {
      const std::int64_t apart = chord_squared(point, each.second);
      return apart > reach[0] && apart < reach[1];
    });
    if (other == witnesses.end()) continue;
    add_made_up_pair(row, other->first + 1, model.at(distance(point, other->second)).fastest, study);
  }
}

// A probe whose own line is down would otherwise be taken to object to every target in its town.
void drop_pings_of_the_cut_off(std::vector<LatencySample>& pings, const Notice& notice) {
  std::set<std::uint32_t> answered;
  std::map<std::uint32_t, std::uint32_t> first_target;
  std::set<std::uint32_t> cut_off;
  for (const LatencySample& ping : pings) {
    if (ping.from == ping.to) continue;
    if (!got_no_reply(ping)) {
      answered.insert(ping.from);
    } else if (first_target.try_emplace(ping.from, ping.to).first->second != ping.to) {
      cut_off.insert(ping.from);
    }
  }
  for (const std::uint32_t host : answered) cut_off.erase(host);
  if (cut_off.empty()) return;
  std::erase_if(pings, [&](const LatencySample& ping) { return cut_off.contains(ping.from); });
  notice(fmt::format("hosts ignored that pinged several others and got no reply at all: {}", cut_off.size()));
}

// From the pings to it. The quickest is passed over if light rules it out beside several more than it does the next.
void find_quickest(StudyHost& target, std::vector<LatencySample> pings, std::span<const StudyHost> hosts) {
  std::ranges::sort(pings, {}, [](const LatencySample& ping) { return std::pair(ping.time, ping.from); });
  target.quickest = pings.front();
  std::set<std::uint32_t> seen;
  std::erase_if(pings, [&](const LatencySample& ping) { return got_no_reply(ping) || !seen.insert(ping.from).second; });
  if (pings.size() < 2) return;
  std::vector<PlacedPing> placed;
  placed.reserve(pings.size());
  for (const LatencySample& ping : pings)
    placed.push_back({hosts[ping.from].trusted_place.value().position, ping.time});
  const std::size_t best = conflicts_of(placed[0], placed) > conflicts_of(placed[1], placed) + kUsualConflicts ? 1 : 0;
  target.quickest = pings[best];

  // Of two pings that conflict, one has a misplaced probe, unless the host is in two places.
  const std::size_t allowed = most_misplaced(placed.size());
  std::vector<PlacedPing> agreeing;
  std::size_t misplaced = 0;
  for (const PlacedPing& ping : placed) {
    const auto other =
        std::ranges::find_if(agreeing, [&](const PlacedPing& each) { return conflicts_of(ping, {&each, 1}) > 0; });
    if (other != agreeing.end()) {
      agreeing.erase(other);
      ++misplaced;
    } else if (agreeing.size() <= 2 * allowed) {  // Slower ones would rule out little more.
      agreeing.push_back(ping);
    }
  }
  target.is_anycast = misplaced > allowed;
}

// Its quickest witness is near it, no other is near that one, and no other ping shows that one to be misplaced.
std::vector<bool> find_hosts_with_a_lone_witness(std::span<const StudyHost> hosts,
                                                 std::span<const LatencySample> pings) {
  std::vector<bool> has_one;
  for (const StudyHost& host : hosts) {
    has_one.push_back(host.is_judged && host.quickest && host.quickest->time < fibre_time(kRemoteBeyond));
  }
  for (const LatencySample& ping : pings) {
    const std::optional<Claim>& place = hosts[ping.from].trusted_place;
    if (!has_one[ping.to] || !place || ping.from == ping.to || got_no_reply(ping)) continue;
    const LatencySample& quickest = hosts[ping.to].quickest.value();
    if (ping.from == quickest.from) continue;
    const Kilometres apart = distance(place->position, hosts[quickest.from].trusted_place.value().position);
    has_one[ping.to] = apart > kRemoteBeyond && ping.time + quickest.time >= fibre_time(apart);
  }
  return has_one;
}

}  // namespace

Finding with_countries(Finding finding) {
  if (finding.status != Status::kVerified || !finding.countries.empty() || !finding.estimate) return finding;
  const Point centre = point_at(finding.estimate->position);
  const Kilometres radius{finding.estimate->radius_km};
  const Land& land = Land::for_search(radius);
  std::set<Country> countries;
  const auto add = [&](const Land::Patch& patch) { countries.insert(patch.countries.begin(), patch.countries.end()); };
  for (const Land::Patch& patch : land.touching(centre, radius)) add(patch);
  for (const Land::Patch* patch : land.outskirts_touching(centre, radius)) add(*patch);
  finding.countries.assign(countries.begin(), countries.end());
  return finding;
}

TrustedStudy read_trusted_study(const StudyRoster& trusted, const StudyRoster& targets,
                                std::span<const std::filesystem::path> round_trips, const LatencyModel& model,
                                const Notice& notice) {
  const StudyRoster both = names_of_both(trusted, targets);
  std::vector<std::string> others;
  std::vector<LatencySample> pings =
      read_pings(round_trips, both, notice, {targets.ids, targets.ids.empty() ? &others : nullptr, trusted.ids});
  // Witnesses get their rows in this order, and rows break the rule's ties.
  std::ranges::sort(pings, {}, [](const LatencySample& ping) { return std::tuple(ping.from, ping.to, ping.time); });
  drop_pings_of_the_cut_off(pings, notice);

  std::vector<StudyHost> hosts;
  for (const std::string& id : both.ids) {
    const std::optional<Claim> place = claim_in(trusted, id);
    const std::optional<Claim> claim = claim_in(targets, id);
    hosts.push_back({id, place && in_country(*place) ? place : std::nullopt, claim ? claim : place, claim.has_value()});
  }
  for (const std::string& id : others) hosts.push_back({id});
  std::map<std::uint32_t, std::vector<LatencySample>> by_target;
  for (const LatencySample& ping : pings) {
    StudyHost& target = hosts[ping.to];
    if (ping.from == ping.to || !hosts[ping.from].trusted_place) continue;
    target.is_judged |= targets.ids.empty();
    by_target[ping.to].push_back(ping);
  }
  for (auto& [target, heard] : by_target) find_quickest(hosts[target], std::move(heard), hosts);

  std::vector<StudyHost*> judged;
  for (StudyHost& host : hosts) {
    if (host.is_judged) judged.push_back(&host);
  }
  if (std::ranges::none_of(judged, [](const StudyHost* host) { return host->quickest.has_value(); })) {
    throw Error("no trusted host timed {}", targets.ids.empty() ? "another host" : "a host of the roster");
  }
  std::ranges::sort(judged, {}, &StudyHost::id);
  TrustedStudy study{.roster = {.ids_by_alias = both.ids_by_alias}};
  for (StudyHost* host : judged) {
    study.has_claim.push_back(host->claim.has_value());
    host->row = add_row(study.roster, host->id,
                        host->claim ? *host->claim : hosts[host->quickest.value().from].trusted_place.value());
    if (!host->is_anycast || host->claim) continue;
    study.anycast.insert(host->row);
    notice(fmt::format("{} answers from several places, so it is given none", quoted_text(host->id)));
  }
  const auto astray =
      std::ranges::count_if(pings, [&](const LatencySample& ping) { return !hosts[ping.to].is_judged; });
  if (astray > 0) notice(fmt::format("pings ignored whose target is not judged: {}", astray));

  const auto witness_row = [&](StudyHost& host) {
    if (host.witness_row) return *host.witness_row;
    const std::uint32_t row = add_row(study.roster, host.id, host.trusted_place.value());
    const std::uint32_t neighbour = add_row(study.roster, host.id, host.trusted_place.value());
    add_made_up_pair(row, neighbour, model.at({}).fastest, study);
    return host.witness_row.emplace(row);
  };
  const std::vector<bool> has_lone_witness = find_hosts_with_a_lone_witness(hosts, pings);
  for (const auto& [from, to, time] : pings) {
    if (from == to || !hosts[from].trusted_place || !hosts[to].is_judged) continue;
    const std::uint32_t witness = witness_row(hosts[from]);
    study.samples.push_back({witness, hosts[to].row, time});
    if (has_lone_witness[to] && from == hosts[to].quickest.value().from) {
      study.samples.push_back({witness + 1, hosts[to].row, time});
    }
  }
  vouch_for_towns(hosts, model, study);
  return study;
}

}  // namespace driftway
