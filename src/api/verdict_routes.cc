// A verdict's canonical bytes, and its rows as text.
#include "api/route.h"
#include "api/verdict_filter.h"
#include "api/verdict_text.h"

namespace driftway {
namespace {

HttpResponse canonical_verdict(const Call& call) {
  return call.sealed_resource(
      "verdict", [&](Epoch epoch) { return binary_response(call.stored(Table::kVerdict, epoch, "verdict")); });
}

}  // namespace

void add_verdict_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/epochs/{epoch}/verdict", Audience::kPublic, canonical_verdict});
  const auto add = [&](const std::string& name, const char* content_type, std::string (*text)(const Verdict&)) {
    const auto handle = [=](const Call& call) {
      const VerdictFilter filter(call);
      return call.sealed_resource(name + filter.query(), [&](Epoch epoch) {
        auto verdict = decode<Verdict>(call.stored(Table::kVerdict, epoch, "verdict"));
        return response_of(content_type, text(filter.applied_to(std::move(verdict))));
      });
    };
    routes.push_back({"GET", "/v1/epochs/{epoch}/" + name, Audience::kPublic, handle, VerdictFilter::parameters()});
  };
  add("verdict.csv", "text/csv; charset=utf-8", verdict_as_csv);
  add("verdict.json", kJsonType, verdict_as_json);
  add("verdict.geojson", "application/geo+json", verdict_as_geojson);
}

}  // namespace driftway
