// An epoch's table with its certificate, whole or as its difference from the one before.
#include "api/route.h"
#include "client/bundle.h"

namespace driftway {
namespace {

constexpr std::uint32_t kMostEpochsToBase = 24;

// The one whose table an hourly client holds: it passes over incomplete epochs.
std::optional<Epoch> complete_before(const Archive& archive, Epoch epoch) {
  for (std::uint32_t back = 1; back <= std::min(epoch.value, kMostEpochsToBase); ++back) {
    const std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, epoch - back);
    if (seal && seal->statement.complete) return epoch - back;
  }
  return std::nullopt;
}

}  // namespace

void add_bundle_routes(Routes& routes) {
  for (const std::string name : {"update", "bundle"}) {
    const auto handle = [name](const Call& call) {
      return call.sealed_resource(name, [&](Epoch epoch) {
        const Archive& archive = call.sources.archive;
        const std::optional<client::Bundle> bundle =
            client::Bundle::load(archive, epoch, name == "update" ? complete_before(archive, epoch) : std::nullopt);
        if (!bundle) call.missing(epoch, "verdict");
        return binary_response(encode(*bundle));
      });
    };
    routes.push_back({"GET", "/v1/epochs/{epoch}/" + name, Audience::kPublic, handle});
  }
}

}  // namespace driftway
