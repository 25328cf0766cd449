// What the audit would make of a new relay. Each answer costs as much as a verdict, so one is made at a time, on a
// thread that gives way to the node's own, and counts against the ration.
#include <sys/resource.h>

#include <charconv>

#include "api/accounts.h"
#include "api/route.h"
#include "api/verdict_text.h"
#include "base/quoted_text.h"
#include "geo/zone_map.h"
#include "http/client/url_text.h"
#include "log/judging.h"
#include "preview/preview_words.h"

namespace driftway {
namespace {

constexpr int kPreviewNiceness = 10;

double decimal_in(const Call& call, const char* name) {
  const std::string text = url_unescaped(call.text(name));
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) {
    throw HttpError(HttpStatus::kBadRequest, name, "{} is not a number such as 12.5", quoted_text(text));
  }
  return value;
}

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

double in_tenths_of_ms(Microseconds time) { return std::round(static_cast<double>(time.count()) / 100) / 10; }

Json preview_json(const Prospect& prospect, const Preview& preview, const Verdict& verdict) {
  Json counts = Json::array();
  for (const auto& [km, count] : preview.witnesses_within) counts.push_back({{"km", km}, {"witnesses", count}});
  Json witnesses = Json::array();
  for (const Preview::Witness& witness : preview.nearest) {
    const Audited& relay = verdict.relays[witness.relay.value];
    witnesses.push_back({{"id", relay.id},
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
          {"trials", preview.trials.size()},
          {"trials_verified", preview.verified_trials()},
          {"trials_offered", preview.offered_trials()},
          {"summary", summary_of(prospect, preview)},
          {"witnesses_within", std::move(counts)},
          {"witnesses", std::move(witnesses)}};
}

// What another thread can run.
std::function<HttpResponse()> preview_work(const Call& call, Epoch epoch, const Prospect& prospect) {
  if (!decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement.complete) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is incomplete", epoch.value);
  }
  require_room_to_judge(call, epoch);
  return [network = call.sources.network, prospect, state = call.stored(Table::kState, epoch, "state"),
          block = call.stored(Table::kBlock, epoch, "block"),
          sealed = call.stored(Table::kVerdict, epoch, "verdict")]() mutable {
    const Context context(network, decode<State>(std::exchange(state, {})));
    require(context.takes_reports(), "this program does not know the epoch's rules");
    const Measurements measurements = measurements_of(context, decode<Block>(std::exchange(block, {})).body);
    const auto verdict = decode<Verdict>(sealed);
    const std::vector<Auditee> subjects = context.subjects();
    require(verdict.relays.size() == subjects.size(), "the stored verdict is not that of the stored roster");
    const Preview preview =
        preview_of({*context.rules, network->genesis.audit, subjects, context.draw, measurements, verdict}, prospect);
    return json_response(preview_json(prospect, preview, verdict));
  };
}

// A failure costs as much as an answer, so it is charged and kept as one.
PreviewSlot::Made timed_preview(const std::function<HttpResponse()>& work) {
  setpriority(PRIO_PROCESS, 0, kPreviewNiceness);  // On Linux, of this thread alone.
  const auto begun_at = std::chrono::steady_clock::now();
  HttpResponse response;
  try {
    response = work();
  } catch (const Error& error) {
    response = response_of(HttpError(HttpStatus::kNotFound, "epoch", "{}", error.what()));
  }
  return {std::move(response), std::chrono::ceil<Milliseconds>(std::chrono::steady_clock::now() - begun_at)};
}

void keep_finished_preview(const Call& call) {
  if (!call.caches.preview.is_finished()) return;
  PreviewSlot slot = std::exchange(call.caches.preview, {});
  PreviewSlot::Made made = slot.made.get();
  call.caches.responses.old(slot.name, false, [&] { return std::move(made.response); });
  call.caches.responses.charge(made.work);
}

HttpResponse preview_route(const Call& call) {
  const Prospect prospect = prospect_in(call);
  const Epoch epoch = call.epoch();
  const std::string name = fmt::format("preview {}", to_hex(encode(epoch, prospect.claim, prospect.line.count())));
  keep_finished_preview(call);
  PreviewSlot& slot = call.caches.preview;
  if (slot.name == name) throw NotReady();
  return call.brief(call.cached(name, false, [&]() -> HttpResponse {
    if (!slot.made.valid()) {
      slot = {name, std::async(std::launch::async, timed_preview, preview_work(call, epoch, prospect))};
    } else if (call.audience != Audience::kLocal) {
      throw HttpError(HttpStatus::kTooManyRequests, "place", "this node is busy with another preview");
    }
    throw NotReady();
  }));
}

}  // namespace

void add_preview_routes(Routes& routes) {
  routes.push_back(
      {"GET", "/v1/epochs/{epoch}/preview", Audience::kPublic, preview_route, {"lat", "lon", "country", "line"}});
}

}  // namespace driftway
