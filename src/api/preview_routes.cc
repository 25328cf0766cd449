// What the audit would make of a new relay. An epoch's first answer reads its whole block, so each is a job that
// gives way to the node's own threads.
#include <sys/resource.h>

#include <ranges>

#include "api/accounts.h"
#include "api/route.h"
#include "api/verdict_text.h"
#include "base/quoted_text.h"
#include "geo/zone_map.h"
#include "http/client/url_text.h"
#include "log/judging.h"
#include "log/table.h"
#include "preview/preview_words.h"

#include "base/number_text.h"

namespace driftway {
namespace {

constexpr int kPreviewNiceness = 10;

double decimal_of(std::string_view text, const char* name) {
  if (const auto value = parse_number<double>(text)) return *value;
  throw HttpError(HttpStatus::kBadRequest, name, "{} is not a number such as 12.5", quoted_text(text));
}

double decimal_in(const Call& call, const char* name) { return decimal_of(url_unescaped(call.text(name)), name); }

Prospect prospect_in(const Call& call) {
  const char* field = "place";
  try {
    const double latitude = decimal_in(call, "lat");
    const std::string country = call.parameters.contains("country") ? url_unescaped(call.text("country")) : "";
    const Claim claim = prospective_claim(country, latitude, decimal_in(call, "lon"));
    field = "line";
    const bool has_line = call.parameters.contains("line");
    return {claim, prospective_line(has_line ? decimal_in(call, "line") : Prospect::kDataCentreLineMs)};
  } catch (const Invalid& error) {
    throw HttpError(HttpStatus::kBadRequest, field, "{}", error.what());
  }
}

using PingsByAddress = std::map<IpAddress, Microseconds>;

PingsByAddress pings_in(const Call& call) try {
  constexpr std::size_t kMostPings = 30;
  constexpr double kSlowestPingMs = 1000;
  PingsByAddress pings;
  const std::string list = call.parameters.contains("ping") ? url_unescaped(call.text("ping")) : "";
  for (const auto letters : std::views::split(list, ',')) {
    const std::string_view item(letters.begin(), letters.end());
    const double ms = item.contains('=') ? decimal_of(item.substr(item.find('=') + 1), "ping") : 0;
    if (std::isnan(ms) || ms <= 0 || ms > kSlowestPingMs) {
      throw HttpError(HttpStatus::kBadRequest, "ping", "{} is not an address and up to {} ms, such as 192.0.2.1=3.5",
                      quoted_text(item), kSlowestPingMs);
    }
    const Microseconds time{std::llround(1000 * ms)};
    Microseconds& least = pings.emplace(parse_ip(item.substr(0, item.find('='))), time).first->second;
    least = std::min(least, time);
  }
  if (pings.size() > kMostPings) throw HttpError(HttpStatus::kBadRequest, "ping", "give at most {}", kMostPings);
  return pings;
} catch (const Invalid& error) {
  throw HttpError(HttpStatus::kBadRequest, "ping", "{}", error.what());
}

// A trial has IPv4, so that ping counts if a witness has two.
Pings pings_to(const Survey& survey, const PingsByAddress& by_address) {
  Pings pings;
  PingsByAddress unknown = by_address;
  for (std::uint32_t relay = 0; relay < survey.verdict.relays.size() && !by_address.empty(); ++relay) {
    for (const IpAddress& ip : survey.verdict.relays[relay].addresses.all()) {
      if (by_address.contains(ip)) pings.emplace(relay, by_address.at(ip));
      unknown.erase(ip);
    }
  }
  if (unknown.empty()) return pings;
  throw Error("a preview of epoch {} lists no witness at {}: ask about the epoch that listed it",
              survey.verdict.epoch.value, to_string(unknown.begin()->first));
}

double in_tenths_of_ms(Microseconds time) { return std::round(static_cast<double>(time.count()) / 100) / 10; }

Json preview_json(const Prospect& prospect, const Preview& preview, const Verdict& verdict) {
  Json counts = Json::array();
  for (const auto& [km, count] : preview.witnesses_within) counts.push_back({{"km", km}, {"witnesses", count}});
  Json witnesses = Json::array();
  for (const Preview::Witness& witness : preview.nearest) {
    const Audited& relay = verdict.relays[witness.relay.value];
    witnesses.push_back({{"id", relay.id},
                         {"address", to_string(relay.addresses)},
                         {"country", relay.claim.country.text()},
                         {"lat", degrees(relay.claim.position.latitude_tenths)},
                         {"lon", degrees(relay.claim.position.longitude_tenths)},
                         {"distance_km", witness.distance},
                         {"likely_ms", in_tenths_of_ms(witness.likely_time)}});
  }
  const Finding& likely = preview.likeliest();
  return {{"network", verdict.network},
          {"epoch", verdict.epoch},
          {"closed_at_ms", unix_ms(verdict.closed_at)},
          {"claimed_country", prospect.claim.country.text()},
          {"claimed_lat", degrees(prospect.claim.position.latitude_tenths)},
          {"claimed_lon", degrees(prospect.claim.position.longitude_tenths)},
          {"line_ms", in_tenths_of_ms(prospect.line)},
          {"status", to_string(likely.status)},
          {"reason", to_string(likely.reason)},
          {"basis", basis_or_null(likely.basis)},
          {"within_km", likely.basis == Basis::kNone ? Json() : Json(likely.within_km)},
          {"offered", preview.is_likely_offered()},
          {"spare_ms", likely.status == Status::kVerified ? Json(preview.spare.count()) : Json()},
          {"trials", preview.trials.size()},
          {"trials_verified", preview.verified_trials()},
          {"trials_offered", preview.offered_trials()},
          {"summary", summary_of(prospect, preview)},
          {"witnesses_within", std::move(counts)},
          {"witnesses", std::move(witnesses)}};
}

// Each part is read when it is needed, and dropped once it is not, since all of them at once are large.
std::shared_ptr<const Survey> survey_of(const EpochAtHand& at_hand) {
  at_hand.keep_clear_of_the_close();
  auto context = std::make_unique<Context>(at_hand.network, at_hand.read<State>(Table::kState, "state"));
  if (!context->takes_reports()) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program does not know the epoch's rules");
  }
  const Measurements measurements = measurements_of(*context, at_hand.read<Block>(Table::kBlock, "block").body);
  const Rules& rules = *context->rules;
  const std::vector<Auditee> subjects = context->subjects();
  const Draw draw = std::move(context->draw);
  // Clients choose by the table.
  const Verdict verdict =
      table_of(at_hand.read<Verdict>(Table::kVerdict, "verdict"), context->state.roster, context->state.rules);
  context.reset();
  require(verdict.relays.size() == subjects.size(), "the stored verdict is not that of the stored roster");
  return std::make_shared<const Survey>(
      JudgedEpoch{rules, at_hand.network->genesis.audit, subjects, draw, measurements, verdict});
}

Worker::Work preview_work(const Call& call, Epoch epoch, const Prospect& prospect, const PingsByAddress& pings) {
  if (!decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement.complete) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is incomplete", epoch.value);
  }
  return [at_hand = EpochAtHand(call, epoch), prospect, pings] {
    const std::shared_ptr<const Survey> survey = at_hand.shelved(survey_of);  // Other chores wait for this.
    setpriority(PRIO_PROCESS, 0, kPreviewNiceness);                           // On Linux, of this thread alone.
    try {
      const Preview preview = preview_of(*survey, prospect, pings_to(*survey, pings));
      return std::make_shared<const HttpResponse>(json_response(preview_json(prospect, preview, survey->verdict)));
    } catch (const Error& error) {
      throw HttpError(HttpStatus::kNotFound, "epoch", "{}", error.what());
    }
  };
}

HttpResponse preview_route(const Call& call) {
  const Prospect prospect = prospect_in(call);
  const PingsByAddress pings = pings_in(call);
  const Epoch epoch = call.epoch();
  const std::string name = fmt::format("preview {} {}", to_hex(encode(epoch, prospect.claim, prospect.line.count())),
                                       pings.empty() ? "" : to_hex(hash_of("pings", std::string(call.text("ping")))));
  return call.brief_if_numbered(call.cached(name, false, [&] {
    return *call.worked_out<HttpResponse>(name, [&] { return preview_work(call, epoch, prospect, pings); });
  }));
}

}  // namespace

void add_preview_routes(Routes& routes) {
  routes.push_back({"GET",
                    "/v1/epochs/{epoch}/preview",
                    Audience::kPublic,
                    preview_route,
                    {"lat", "lon", "country", "line", "ping"}});
}

}  // namespace driftway
