#include "api/account_json.h"

#include <cmath>

#include "api/verdict_text.h"
#include "explain/words.h"

namespace driftway {
namespace {

double in_ms(Microseconds time) { return static_cast<double>(time.count()) / 1000; }
Json in_ms(RoundTrip trip) { return trip.answered() ? Json(in_ms(trip.time())) : Json(); }
double rounded(double share) { return std::round(share * 1000) / 1000; }

Json json_of(const LatencyModel::Knot& knot) {
  return {{"distance_km", knot.distance},
          {"fastest_ms", in_ms(knot.fastest)},
          {"typical_ms", in_ms(knot.typical)},
          {"slow_ms", in_ms(knot.slow)}};
}

// On the first rival. A partner that is too far away to tell abstains.
std::string_view vote_of(const Testimony& testimony) {
  if (!testimony.heard.asked()) return testimony.reported ? "not asked" : "no report";
  if (!testimony.believed) return "not believed";
  if (testimony.weight == 0) return "cannot tell";
  return testimony.supports ? "for" : "against";
}

Json mute_of(const Testimony& testimony) {
  constexpr std::array kNames{"", "too-far", "no-witness", "barred", "in-doubt", "unanchored", "distrusted"};
  if (testimony.ballot.mute == Explanation::Mute::kNone) return {};
  return kNames.at(std::to_underlying(testimony.ballot.mute));
}

Json json_of(const Testimony& testimony) {
  const Claim& claim = testimony.partner.claim;
  Json json{{"id", testimony.partner.id},
            {"country", claim.country.text()},
            {"lat", degrees(claim.position.latitude_tenths)},
            {"lon", degrees(claim.position.longitude_tenths)},
            {"asked", testimony.heard.asked()},
            {"rtt_ms", in_ms(testimony.heard)},
            {"own_rtt_ms", in_ms(testimony.told)},
            {"earlier_rtt_ms", testimony.ballot.before ? Json(in_ms(*testimony.ballot.before)) : Json()},
            {"needed_ms", testimony.ballot.needed ? Json(in_ms(*testimony.ballot.needed)) : Json()},
            {"mute", mute_of(testimony)},
            {"role", testimony.ballot.juror      ? Json("juror")
                     : testimony.ballot.stranger ? Json("stranger")
                                                 : Json()},
            {"voice", testimony.believed ? 1 : 0},
            {"weight", rounded(testimony.weight)},
            {"vote", vote_of(testimony)}};
  json.update(json_of(testimony.expected));
  json["distance_km"] = testimony.distance;
  return json;
}

Json json_of(const Rival& rival) {
  return {{"place", place_of(rival)},
          {"distance_km", rival.distance},
          {"bearing", rival.bearing_tenths / 10.0},
          {"score", rival.score_percent / 100.0},
          {"ruled_out", rival.ruled_out}};
}

Json group_of(const Account& account) {
  if (!account.group) return {};
  const auto share = [&](std::optional<std::uint8_t> percent) {
    return account.group->anchor || !percent ? Json() : Json(*percent / 100.0);
  };
  return {{"members", account.group->members},
          {"members_in_town", account.group->members_in_town},
          {"dissenters", account.dissenters},
          {"absent", account.absent},
          {"late", share(account.group->late_percent)},
          {"proof", share(account.group->proof_percent)},
          {"anchor", account.group->anchor},
          {"refused", account.group->refused}};
}

Json proving_of(const Account& account) {
  constexpr std::array kSteps{"barred",         "resting", "no-witness", "witnesses-in-doubt", "too-slow",   "outvoted",
                              "lost-witnesses", "jurors",  "elders",     "provers-refused",    "no-address", "refused",
                              "earlier-proof",  "proved"};
  if (!account.proving) return {};
  const Explanation::Proving& proving = *account.proving;
  return {{"step", kSteps.at(std::to_underlying(proving.step))},
          {"proved_now", proving.is_proved_now},
          {"epochs_left", proving.proof_left},
          {"far_chance", proving.far_percent ? Json(*proving.far_percent / 100.0) : Json()},
          {"estranged", proving.estranged},
          {"town_split", proving.town_is_split},
          {"town_witnesses", proving.town_witnesses},
          {"town_dissenters", account.dissenters}};
}

Json json_of(const PastFinding& past) {
  return {{"epoch", past.epoch},
          {"status", to_string(past.status)},
          {"reason", to_string(past.reason)},
          {"score", past.score_percent / 100.0},
          {"basis", basis_or_null(past.basis)}};
}

Json spell_of(const Account& account) {
  constexpr std::array kBefore{"other-status", "not-enrolled", "no-verdict", "not-kept"};
  if (!account.spell) return {};
  return {{"since", account.spell->since}, {"before", kBefore.at(std::to_underlying(account.spell->before))}};
}

template <typename Item>
Json json_of(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

Json evidence_json(const Account& account, const LatencyModel& model) {
  return {{"spell", spell_of(account)},
          {"has_proof", has_proof(account)},
          {"reported", account.reported},
          {"witnesses", json_of(account.testimonies)},
          {"rivals", json_of(account.rivals)},
          {"group", group_of(account)},
          {"objectors", account.objectors},
          {"offered", account.offer ? Json(account.offer->is_made) : Json()},
          {"history", json_of(account.history)},
          {"model", json_of(model.knots)},
          {"location", to_string(location_of(account))},
          {"proving", proving_of(account)}};
}

}  // namespace driftway
