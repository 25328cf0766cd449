// An epoch's table with its certificate, whole or as its difference from earlier ones.
#include <fmt/ranges.h>

#include <ranges>

#include "api/route.h"
#include "client/bundle.h"

namespace driftway {
namespace {

constexpr std::uint32_t kMostEpochsToBase = 24;

// The one whose table an hourly client holds: it passes over incomplete epochs.
std::optional<Epoch> complete_before(const Archive& archive, Epoch epoch) {
  const Gaps gaps = Gaps::of(archive);
  for (std::uint32_t back = 0; back < kMostEpochsToBase && epoch != Epoch{0}; ++back) {
    epoch = gaps.before(epoch);
    const std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, epoch);
    if (seal && seal->statement.complete) return epoch;
  }
  return std::nullopt;
}

HttpResponse refused_tersely(HttpResponse response) {
  response.is_refused_tersely = true;
  return response;
}

HttpResponse refresh_file(const Call& call) {
  const auto* const step = std::ranges::find(client::kSteps, call.text("step"), &client::Step::name);
  if (step == client::kSteps.end()) {
    throw HttpError(HttpStatus::kNotFound, "step", "the steps are {}",
                    fmt::join(client::kSteps | std::views::transform(&client::Step::name), ", "));
  }
  if (call.epoch() != call.view.newest_table()) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "only the last complete epoch has refresh files");
  }
  const auto render = [&](Epoch epoch) {
    try {
      const std::optional<client::RefreshFile> file = call.sources.refresh_files->make(call.sources, epoch, *step);
      if (!file) throw NotReady(call.sources.refresh_files->order_catching_up(call.sources, call.request.wake), false);
      return refused_tersely(binary_response(encode(*file)));
    } catch (const client::TableNotKept&) {
      call.missing(epoch, "verdict");
    }
  };
  return call.sealed_resource(fmt::format("refresh/{}", step->name), render,
                              step->is_whole ? 0 : call.sources.refresh_files->revision());
}

HttpResponse sealed_statement(const Call& call) {
  return call.sealed_resource("statement", [&](Epoch epoch) {
    return refused_tersely(binary_response(encode(call.statement(epoch, "seal"))));
  });
}

HttpResponse bundle(const Call& call, std::string_view name) {
  return call.sealed_resource(name, [&](Epoch epoch) {
    const Archive& archive = call.sources.archive;
    const std::optional<Epoch> base = name == "update" ? complete_before(archive, epoch) : std::nullopt;
    const client::SealedTable* table = call.table_at_hand(epoch);
    const std::optional<client::Bundle> made =
        table == nullptr ? client::Bundle::load(archive, epoch, base)
                         : client::Bundle::pack(table->seal, decode<Verdict>(table->update->table),
                                                base ? client::load_table(archive, *base) : std::nullopt);
    if (!made) call.missing(epoch, "verdict");
    return binary_response(encode(*made));
  });
}

}  // namespace

void add_bundle_routes(Routes& routes) {
  const auto add = [&](const std::string& name, std::function<HttpResponse(const Call&)> handle) {
    routes.push_back({"GET", "/v1/epochs/{epoch}/" + name, Audience::kPublic, std::move(handle), {}, true});
  };
  add("refresh/{step}", refresh_file);
  add("statement", sealed_statement);
  for (const char* name : {"update", "bundle"}) add(name, [name](const Call& call) { return bundle(call, name); });
}

}  // namespace driftway
