// The page of web/, and the two summaries that it starts from.
#include "api/page_files.h"
#include "api/route.h"
#include "api/verdict_text.h"
#include "base/quoted_text.h"

namespace driftway {
namespace {

// Nothing from elsewhere, nothing inline, and no way for a script to turn text into markup.
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; "
    "trusted-types 'none'";

HttpResponse page_file(const Call& call, std::string_view name) {
  const auto file = std::ranges::find(kPageFiles, name, &PageFile::name);
  if (file == kPageFiles.end()) throw HttpError(HttpStatus::kNotFound, "file", "there is no {}", quoted_text(name));
  HttpResponse response = call.cached(fmt::format("/page/{}", name), true,
                                      [&] { return response_of(file->content_type, std::string(file->content)); });
  response.headers.set("Cache-Control", "no-cache");  // The next release has other files under these names.
  response.headers.set("Content-Security-Policy", kPolicy);
  response.headers.set("Referrer-Policy", "no-referrer");
  return response;
}

// The part of the status that is about the network, and not about this node's seats or peers.
HttpResponse progress(const Call& call) {
  const NodeView& view = call.view;
  std::optional<Seal> seal;
  if (view.last_complete) seal = call.sources.archive.load<Seal>(Table::kSeal, *view.last_complete);
  return json_response({{"network", call.sources.network->id},
                        {"name", call.genesis().name},
                        {"time_ms", unix_ms(call.sources.clock.now().wall)},
                        {"caught_up", view.caught_up},
                        {"epoch", view.epoch},
                        {"epoch_length_ms", Milliseconds(call.genesis().epoch_length).count()},
                        {"deadline_ms", Milliseconds(call.genesis().deadline).count()},
                        {"closes_at_ms", unix_ms(view.closes_at)},
                        {"roster_size", view.roster_size},
                        {"reports_held", view.reports_held},
                        {"verdict", seal ? Json{{"epoch", seal->statement.epoch},
                                                {"closed_at_ms", unix_ms(seal->statement.closed_at)},
                                                {"valid_until_ms", unix_ms(seal->statement.valid_until)}}
                                         : Json()}});
}

HttpResponse overview(const Call& call) {
  return call.sealed_resource("overview", [&](Epoch epoch) {
    const auto verdict = decode<Verdict>(call.stored(Table::kVerdict, epoch, "verdict"));
    std::optional<Offers> offers;
    if (const client::SealedTable* table = call.table_at_hand(epoch)) {
      offers.emplace(decode<Verdict>(table->update->table));
    } else if (const auto state = call.sources.archive.load<State>(Table::kState, epoch)) {
      offers.emplace(verdict, *state);
    }
    return response_of(kJsonType, verdict_as_overview(verdict, offers));
  });
}

}  // namespace

void add_page_routes(Routes& routes) {
  routes.push_back({"GET", "/", Audience::kPage, [](const Call& call) { return page_file(call, "index.html"); }});
  routes.push_back(
      {"GET", "/page/{file}", Audience::kPage, [](const Call& call) { return page_file(call, call.text("file")); }});
  routes.push_back({"GET", "/v1/progress", Audience::kPage, progress});
  routes.push_back({"GET", "/v1/epochs/{epoch}/overview", Audience::kPage, overview});
}

}  // namespace driftway
