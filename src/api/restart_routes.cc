// The restarts that the log has had, and an operator's word that the node is to endorse one.
#include <fmt/ranges.h>

#include <set>

#include "api/route.h"
#include "directory/restart_notice.h"
#include "http/json.h"

namespace driftway {
namespace {

HttpResponse restart_index(const Call& call) {
  const Gaps gaps = call.gaps();
  HttpResponse response = binary_response(encode(gaps));
  std::set<std::uint32_t> proofs;  // For the shell script of a static mirror.
  for (const Gap& gap : gaps.all) proofs.insert(gap.proven_under.value);
  if (!proofs.empty()) response.headers.set("Driftway-Restarts", fmt::to_string(fmt::join(proofs, " ")));
  return call.brief(std::move(response));
}

// Every client comes for the newest one at about the same time.
HttpResponse restart_proof(const Call& call) {
  const Epoch first{call.number("first")};
  const Gaps gaps = call.gaps();
  auto gap = std::ranges::find(gaps.all, first, &Gap::proven_under);
  if (gap == gaps.all.end())  // A later record's proof may be all that the node has of it.
    gap = std::ranges::find(gaps.all, first, [](const Gap& each) { return each.record.first_epoch(); });
  if (gap == gaps.all.end()) {
    throw HttpError(HttpStatus::kNotFound, "first", "this node knows of no restart at epoch {}", first.value);
  }
  const Epoch key = gap->proven_under;
  return call.brief(call.cached(fmt::format("restart {}", key.value), key == gaps.newest_start(),
                                [&] { return binary_response(call.stored(Table::kRestart, key, "restart")); }));
}

// For whoever proposes a restart: what this node knows of the relays that the stalled roster does not say.
HttpResponse sightings(const Call& call) {
  const NodeView& view = call.view;
  Json listed = Json::array();
  if (view.directory) {
    for (const auto& [id, listing] : view.directory->by_id)
      listed.push_back({{"id", id}, {"address", to_string(listing.addresses)}});
  }
  return json_response({{"epoch", view.epoch},
                        {"pledged", view.restart.pledged.members()},
                        {"pledged_since_the_close", view.restart.pledged_since_the_close.members()},
                        {"directory", std::move(listed)}});
}

// Any user of the machine, and any web page that one has open, can post here. So the operator signs with a relay's key.
HttpResponse endorse(const Call& call) {
  std::optional<RestartNotice> notice;
  try {
    notice = RestartNotice::parse(call.request.body, "it", call.sources.network->id, call.genesis().term_epochs);
  } catch (const Error& cause) {
    throw HttpError(HttpStatus::kBadRequest, "body", "{}", cause.what());
  }
  const auto has_signed = [&](const RelayHealth& relay) { return notice->is_signed_by(relay.key); };
  if (std::ranges::none_of(call.sources.hosted(), has_signed)) {
    throw HttpError(HttpStatus::kBadRequest, "body", "no relay of this node has signed it");
  }
  const std::optional<Admission> answer = call.sources.endorse(notice->record());
  if (!answer) throw HttpError(HttpStatus::kUnavailable, "node", "this node is too busy: try again");
  if (answer->kind == Admission::Kind::kNotYet) throw HttpError(HttpStatus::kUnavailable, "node", "{}", answer->cause);
  if (answer->kind == Admission::Kind::kInvalid) throw HttpError(HttpStatus::kBadRequest, "body", "{}", answer->cause);
  return json_response({{"record", notice->record().hash()}});
}

}  // namespace

void add_restart_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/restarts/index", Audience::kPublic, restart_index});
  routes.push_back({"GET", "/v1/restarts/{first}", Audience::kPublic, restart_proof});
  routes.push_back({"GET", "/v1/sightings", Audience::kMonitor, sightings});
  routes.push_back({"POST", "/v1/endorsements", Audience::kLocal, endorse});
}

}  // namespace driftway
