#include "client/diagnostics.h"

#include "client/hedging.h"

namespace driftway::client {
namespace {

constexpr int kWaitsForFullVerdict = 5;

Verdict with_diagnostics(Verdict table, const Verdict& full) {
  table.has_diagnostics = true;
  for (std::size_t row = 0; row < table.findings.size(); ++row) {
    table.findings[row].score_percent = full.findings.at(row).score_percent;
    table.findings[row].estimate = full.findings.at(row).estimate;
  }
  return table;
}

}  // namespace

Verdict download_diagnostics(const Client& client, std::span<const std::string> sources, Transport& transport) {
  std::optional<Verdict> verdict;
  const Errand errand{.run = [&](const Source& source) { verdict = client.full_verdict(source); },
                      .waits = kWaitsForFullVerdict,
                      .further_bytes = client.further_room_bytes(),
                      .takes_held = true,
                      .deadline = transport.deadline()};
  const std::vector<Problem> problems = ask_in_turn(sources, transport, errand);
  if (verdict) return with_diagnostics(client.table(), *verdict);
  if (problems.empty()) throw Failure(Cause::kNoVerdict, "no source gave the diagnostics; there is none");
  throw Failure(Cause::kNoVerdict, "no source gave the diagnostics; {}: {}", problems.front().source,
                problems.front().cause);
}

}  // namespace driftway::client
