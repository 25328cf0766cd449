#include "client/diagnostics.h"

#include "client/held.h"

namespace driftway::client {
namespace {

constexpr int kWaitsForFullVerdict = 5;

}  // namespace

Verdict download_diagnostics(const Client& client, std::vector<std::string> sources, Transport& transport) {
  if (sources.empty()) {
    Random random(system_entropy(), "diagnostics");
    sources = draw_mirrors(client.checkpoint().mirrors, random, client.former_mirrors());
  }
  std::optional<Verdict> verdict;
  const Errand errand{.run = [&](const Source& source) { verdict = client.full_verdict(source); },
                      .waits = kWaitsForFullVerdict};
  std::vector<Problem> problems = ask_in_turn(sources, transport, errand);
  if (!verdict) ask_for_held(problems, transport, errand);
  if (verdict) return std::move(*verdict);
  if (problems.empty()) throw Failure(Cause::kNoVerdict, "no source gave the diagnostics; there is none");
  throw Failure(Cause::kNoVerdict, "no source gave the diagnostics; {}: {}", problems.back().source,
                problems.back().cause);
}

}  // namespace driftway::client
