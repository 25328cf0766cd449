// Why a relay got its finding.
#include <cmath>

#include "api/accounts.h"
#include "api/verdict_text.h"
#include "explain/relay_lookup.h"
#include "explain/words.h"
#include "http/client/url_text.h"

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

// An explanation does not need the history, so one that cannot be read only shortens the spell.
Spell spell_in_history(const Call& call, const Account& account, Epoch epoch) try {
  return call.sources.history->spell(account.relay.id, account.finding.status, epoch);
} catch (const Error&) {
  return {account.finding.status, epoch, Spell::Before::kNotKept};
}

HttpResponse render(const Call& call, Epoch epoch, const std::string& name) {
  const Statement statement = decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement;
  const AuditParameters& parameters = call.genesis().audit;
  std::optional<Account> account;
  Words words = words_for_incomplete(epoch);
  Json sharers = Json::array();
  if (statement.complete) {
    const EpochAccounts& accounts = accounts_of(call, epoch);
    const std::vector<RelayIndex> relays = relays_called(accounts.roster(), name);
    if (relays.empty()) {
      words = words_for_stranger(epoch, !relays_called(accounts.admitted(), name).empty());
    } else if (relays.size() == 1) {
      Account& found = account.emplace(accounts.account_of(relays.front()));
      if (found.finding.status != Status::kVerified) found.spell = spell_in_history(call, found, epoch);
      words = words_for(found);
    } else {
      words = words_for_shared_address(relays.size());
      const Verdict& verdict = accounts.verdict();
      for (const RelayIndex each : relays) {
        sharers.push_back(row_of(verdict.relays[each.value], verdict.findings[each.value]));
      }
    }
  }
  const Account& known = account.value_or(Account{});
  return json_response({{"id", account ? account->relay.id : name},
                        {"network", call.sources.network->id},
                        {"epoch", epoch},
                        {"closed_at_ms", unix_ms(statement.closed_at)},
                        {"summary", words.summary},
                        {"advice", words.advice},
                        {"finding", account ? row_of(known.relay, known.finding) : Json()},
                        {"at_address", std::move(sharers)},
                        {"spell", spell_of(known)},
                        {"has_proof", has_proof(known)},
                        {"reported", known.reported},
                        {"witnesses", json_of(known.testimonies)},
                        {"rivals", json_of(known.rivals)},
                        {"group", group_of(known)},
                        {"objectors", known.objectors},
                        {"history_from", EpochAccounts::history_from(epoch)},
                        {"history", json_of(known.history)},
                        {"model", json_of(parameters.model.knots)}});
}

HttpResponse explanation(const Call& call) {
  const Epoch epoch = call.epoch();
  const std::string id = url_unescaped(call.text("relay"));
  if (id.empty() || id.size() > kLongestId) {
    throw HttpError(HttpStatus::kBadRequest, "relay", "an id or address has 1 to {} characters", kLongestId);
  }
  if (epoch == call.view.last_complete) accounts_of(call, epoch);  // Even while the ration is used up.
  // There is no end to the ids that can be asked for, so none is current. The history shrinks as epochs are dropped.
  const std::string name = fmt::format("explanation {} {} {}", epoch.value, call.sources.history->revision(), id);
  return call.brief(call.cached(name, false, [&] { return render(call, epoch, id); }));
}

}  // namespace

void add_explain_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/epochs/{epoch}/explanation", Audience::kPublic, explanation, {"relay"}});
}

}  // namespace driftway
