// A verdict with its certificate, whole or as its difference from the one before.
#include "api/route.h"
#include "client/bundle.h"

namespace driftway {

void add_bundle_routes(Routes& routes) {
  for (const std::string name : {"bundle", "update"}) {
    const auto handle = [name](const Call& call) {
      return call.sealed_resource(name, [&](Epoch epoch) {
        const Archive& archive = call.sources.archive;
        const std::optional<Seal> before =
            name == "update" ? archive.load<Seal>(Table::kSeal, epoch - 1) : std::nullopt;
        const std::optional<Bytes> base =
            before && before->statement.complete ? archive.get({Table::kVerdict, epoch - 1}) : std::nullopt;
        return binary_response(
            encode(client::Bundle::pack(decode<Seal>(call.stored(Table::kSeal, epoch, "seal")),
                                        call.stored(Table::kVerdict, epoch, "verdict"), base.value_or(Bytes{}))));
      });
    };
    routes.push_back({"GET", "/v1/epochs/{epoch}/" + name, Audience::kPublic, handle});
  }
}

}  // namespace driftway
