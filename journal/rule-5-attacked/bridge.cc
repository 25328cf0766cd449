// Lets Python play versions 4 and 5 as the log calls them, in one process. See game.py.
#include <cmath>
#include <map>

#include "geo/zone_map.h"
#include "log/report.h"
#include "log/version5.h"

namespace {

using namespace driftway;

struct Row {
  std::int32_t id, country, latitude_tenths, longitude_tenths, families, address, is_unlisted, is_dormant;
};

// From `proof_left` on these are of version 5 only, and as the epoch leaves them.
struct Outcome {
  std::int32_t reason, score, basis, vouched, proof_left, anchor_km, estranged, dissents, witness, belief;
};

struct Known {
  Claim claim;
  std::int32_t address = 0;
  KeptStanding standing;
};

struct Game {
  std::shared_ptr<const rule5::Weights> weights;
  Epoch epoch{1};
  std::map<std::int32_t, Known> known;  // Those that have left are among the former relays.
  std::vector<Row> entries;
  std::vector<Auditee> auditees;
  Draw drawn;

  Rules rules(int version) const {
    return version == 5 ? fifth_rules(*weights) : Rules{draw_partners, assess, explain_assessment};
  }

  KeptStanding standing_of(const Row& entry, const Claim& claim) const {
    if (epoch == Epoch{1}) return KeptStanding::of_founder();
    const auto before = known.find(entry.id);
    if (before == known.end() || before->second.claim != claim) return {};
    return before->second.address == entry.address ? before->second.standing : before->second.standing.at_new_address();
  }
};

// A negative time is over IPv4, with IPv6 silent. Infinity is no answer, and NaN no report.
RoundTrip round_trip_of(double ms) {
  if (std::isnan(ms)) return {};
  if (std::isinf(ms)) return {RoundTrip::kNoAnswer};
  const Microseconds time{static_cast<std::int64_t>(std::abs(ms) * 1000)};
  return in_one_byte(ms < 0 ? RoundTrip::over_ipv4_only(time) : RoundTrip::of(time));
}

}  // namespace

extern "C" {

Game* game_new(const std::uint8_t* weights, std::size_t size) {
  return new Game{rule5::Weights::from_file({weights, size})};
}
// The first country that may be claimed at a point, or 0.
int country_at(int latitude_tenths, int longitude_tenths) {
  static const std::vector<Country> kCountries = all_countries();
  for (const Country country : kCountries) {
    if (in_country(
            {country, {static_cast<std::int16_t>(latitude_tenths), static_cast<std::int16_t>(longitude_tenths)}}))
      return country.code[0] << 8 | country.code[1];
  }
  return 0;
}

Game* game_copy(const Game* game) { return new Game(*game); }
void game_free(Game* game) { delete game; }

// Returns the number of ordered pairs. `pairs` has room for kMostPartners a relay.
std::size_t game_draw(Game* game, int version, std::uint64_t seed, std::size_t size, const Row* entries,
                      std::int32_t (*pairs)[2]) {
  game->entries.assign(entries, entries + size);
  game->auditees.clear();
  for (const Row& entry : game->entries) {
    const Claim claim{
        {{static_cast<char>(entry.country >> 8), static_cast<char>(entry.country)}},
        {static_cast<std::int16_t>(entry.latitude_tenths), static_cast<std::int16_t>(entry.longitude_tenths)}};
    Auditee auditee{claim, static_cast<Families>(entry.families), game->standing_of(entry, claim)};
    auditee.is_dormant = entry.is_dormant != 0;
    auditee.is_unlisted = entry.is_unlisted != 0;
    auditee.is_expected = !auditee.is_dormant && !auditee.is_unlisted;
    game->auditees.push_back(std::move(auditee));
  }
  game->drawn = game->rules(version).draw_schedule(AuditParameters::built_in(), game->auditees,
                                                   hash_of("attacked", seed, game->epoch));
  const Schedule& schedule = game->drawn.schedule;
  for (std::size_t row = 0; row < size; ++row) {
    for (std::uint32_t pair = schedule.first[row]; pair < schedule.first[row + 1]; ++pair) {
      pairs[pair][0] = entries[row].id;
      pairs[pair][1] = entries[schedule.partners[pair].value].id;
    }
  }
  return schedule.partners.size();
}

// Returns whether the epoch was complete.
bool game_judge(Game* game, int version, const double* ms, Outcome* outcomes) {
  Measurements measurements(game->drawn.schedule.partners.size());
  std::transform(ms, ms + measurements.size(), measurements.begin(), round_trip_of);
  const Assessment assessment =
      game->rules(version).judge(AuditParameters::built_in(), game->auditees, game->drawn, measurements, game->epoch);
  game->epoch = game->epoch + 1;
  if (!assessment.complete) return false;
  for (std::size_t row = 0; row < game->auditees.size(); ++row) {
    const Row& entry = game->entries[row];
    const Finding& finding = assessment.findings[row];
    game->auditees[row].standing = assessment.standings[row];
    game->known[entry.id] = {game->auditees[row].claim, entry.address, assessment.standings[row]};
    outcomes[entry.id] = {static_cast<int>(finding.reason), finding.score_percent, static_cast<int>(finding.basis),
                          assessment.vouched[row]};
  }
  if (version != 5) return true;
  for (std::size_t row = 0; const rule5::Subject& subject : rule5::subjects_of(game->auditees)) {
    const rule5::Record& record = subject.standing.record;
    Outcome& outcome = outcomes[game->entries[row++].id];
    outcome.proof_left = record.proof_left;
    outcome.anchor_km = -1;
    if (record.anchor) {
      outcome.anchor_km = record.anchor->radius_km + distance(record.anchor->centre, subject.claim.position).value;
    }
    outcome.estranged = record.estranged;
    outcome.dissents = record.dissents;
    outcome.witness = record.witness;
    outcome.belief = subject.standing.repute.memory[0];
  }
  return true;
}
}
