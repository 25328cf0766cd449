// The evidence behind a verdict, in the canonical encoding.
#include "api/log_tables.h"
#include "api/route.h"
#include "log/replay.h"

namespace driftway {
namespace {

HttpResponse genesis(const Call& call) {
  return call.brief(call.cached("genesis", true, [&] { return binary_response(encode(call.genesis())); }));
}

// The start of the earliest term from which one page leads to `current`. Restarts leave terms out, so it goes by count.
Epoch start_of_last_page(const Gaps& gaps, Epoch current, std::uint32_t term_epochs) {
  for (std::uint32_t count = 0; count < kHandoversAPage && current != Epoch{0}; current = current - term_epochs) {
    if (gaps.opened_by(current)) ++count;
  }
  return current;
}

// Whether it has each handover that the line goes through. One from a restart's base leads only to an orphan.
bool is_whole(const std::vector<Handover>& page, const Gaps& gaps, EpochRange terms, std::uint32_t term_epochs) {
  for (Epoch start = terms.end; start > terms.first; start = start - term_epochs) {
    const std::optional<Epoch> last = gaps.opened_by(start);
    if (last && gaps.that_skips(start) == nullptr) return !page.empty() && page.back().seal.statement.epoch >= *last;
  }
  return true;
}

HttpResponse handovers(const Call& call) {
  const Genesis& genesis = call.genesis();
  const Gaps gaps = call.gaps();
  const Epoch unsealed = call.view.stage == Stage::kSealed ? call.view.epoch + 1 : call.view.epoch;
  const Epoch current = genesis.term_start(unsealed);
  const bool is_latest = !call.parameters.contains("from");
  const Epoch first =
      is_latest ? start_of_last_page(gaps, current, genesis.term_epochs) : genesis.term_start({call.number("from")});
  if (first >= current) return call.brief(binary_response(encode(std::vector<Handover>{})));

  const std::uint32_t terms_behind = (current.value - first.value) / genesis.term_epochs;
  const Epoch last = is_latest ? current : first + std::min(terms_behind, kHandoversAPage) * genesis.term_epochs;
  const bool is_current = is_latest || terms_behind == 1;
  const std::string name = fmt::format("handovers {} {} {}", first.value, last.value, gaps.newest_start().value);
  HttpResponse response = call.cached(name, is_current, [&] {
    const std::vector<Handover> page = load_handovers(genesis, call.sources.archive, first, last);
    if (!is_whole(page, gaps, {first, last}, genesis.term_epochs)) call.missing(first, "handovers from the term");
    return binary_response(encode(page));
  });
  if (last < current) {
    response.headers.set("Link", fmt::format("</v1/handovers?from={}>; rel=\"next\"", last.value));
  }
  return call.brief(std::move(response));
}

// All that a client who refreshes hourly lacks, under a name that a static mirror can serve.
HttpResponse last_handover(const Call& call) {
  return call.sealed_resource("handover", [&](Epoch epoch) {
    const Epoch term = call.genesis().term_start(epoch);
    if (!call.gaps().opened_by(term)) return binary_response(encode(std::vector<Handover>{}));
    const std::vector<Handover> one =
        load_handovers(call.genesis(), call.sources.archive, term - call.genesis().term_epochs, term);
    if (one.empty()) call.missing(epoch, "handover to the committee");
    return binary_response(encode(one));
  });
}

HttpResponse stored_table(const Call& call, const ServedTable& served) {
  const auto render = [&](Epoch epoch) { return binary_response(call.stored(served.table, epoch, served.name)); };
  // Whoever submits a report needs the open epoch's state, to draw the schedule. The last seal has its hash.
  if (served.table == Table::kState && call.epoch() == call.view.epoch && call.view.stage != Stage::kSealed) {
    const Epoch open = call.view.epoch;
    return call.brief(call.cached(fmt::format("open state {}", open.value), false, [&] { return render(open); }));
  }
  // An orphan's block is final once it is decided. Its one seal may have given receipts, and then died with its node.
  const bool is_decided = served.table == Table::kDecision || served.table == Table::kBlock;
  const Epoch epoch = call.epoch();
  const std::optional<Epoch> restart = is_decided ? call.skipped_by(epoch) : std::nullopt;
  if (!restart || call.sources.archive.get({Table::kSeal, epoch})) return call.sealed_resource(served.name, render);
  HttpResponse response = call.brief(
      call.cached(fmt::format("orphan {} {}", served.name, epoch.value), false, [&] { return render(epoch); }));
  response.headers.set("Driftway-Orphaned-By", std::to_string(restart->value));
  return response;
}

}  // namespace

void add_log_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/genesis", Audience::kPublic, genesis});
  routes.push_back({"GET", "/v1/handovers", Audience::kPublic, handovers, {"from"}});
  routes.push_back({"GET", "/v1/epochs/{epoch}/handover", Audience::kPublic, last_handover, {}, true});
  for (const ServedTable& served : kServedTables) {
    const auto handle = [served](const Call& call) { return stored_table(call, served); };
    routes.push_back({"GET", fmt::format("/v1/epochs/{{epoch}}/{}", served.name), Audience::kPublic, handle});
  }
}

}  // namespace driftway
