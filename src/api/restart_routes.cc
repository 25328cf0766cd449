// The restarts that the log has had.
#include <fmt/ranges.h>

#include <set>

#include "api/route.h"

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
  if (std::ranges::count(gaps.all, first, &Gap::proven_under) == 0) {
    throw HttpError(HttpStatus::kNotFound, "first", "this node knows of no restart at epoch {}", first.value);
  }
  return call.brief(call.cached(fmt::format("restart {}", first.value), first == gaps.newest_start(),
                                [&] { return binary_response(call.stored(Table::kRestart, first, "restart")); }));
}

}  // namespace

void add_restart_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/restarts/index", Audience::kPublic, restart_index});
  routes.push_back({"GET", "/v1/restarts/{first}", Audience::kPublic, restart_proof});
}

}  // namespace driftway
