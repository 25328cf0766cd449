// What clients download.
#include "api/route.h"
#include "api/verdict_text.h"

namespace driftway {

void add_verdict_routes(Routes& routes) {
  const auto add = [&](const std::string& name, const std::function<HttpResponse(const Bytes&)>& render) {
    routes.push_back({"GET", "/v1/epochs/{epoch}/" + name, Audience::kPublic, [name, render](const Call& call) {
                        return call.sealed_resource(
                            name, [&](Epoch epoch) { return render(call.stored(Table::kVerdict, epoch, "verdict")); });
                      }});
  };
  const auto as = [](const char* content_type, std::string (*text)(const Verdict&)) {
    return [=](const Bytes& verdict) { return response_of(content_type, text(decode<Verdict>(verdict))); };
  };
  add("verdict", binary_response);
  add("verdict.csv", as("text/csv; charset=utf-8", verdict_as_csv));
  add("verdict.json", as(kJsonType, verdict_as_json));
  add("verdict.geojson", as("application/geo+json", verdict_as_geojson));
}

}  // namespace driftway
