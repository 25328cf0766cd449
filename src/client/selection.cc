#include "client/selection.h"

#include <ranges>

#include "base/quoted_text.h"
#include "client/failure.h"

namespace driftway::client {

Selection::Selection(const Settings& settings, Spelling its_spelling) : spelling(its_spelling) {
  Groups groups;
  for (const auto& [name, text] : settings) {
    if (name == "groups") failing_as(Cause::kBadFile, [&] { groups.read(text); });
    if (name == "consensus") consensus = text;
  }
  for (const auto& [name, text] : settings) {
    try {
      const bool is_of_routers = name == "hop" || name == "flags" || name == "least_bandwidth";
      require(!is_of_routers || !consensus.empty(), "it needs a consensus");
      if (name == "hop") {
        require(!std::exchange(tor.hop, hop_named(text)), "it is given twice");
        require(tor.hop.has_value(), "expected entry, middle or exit");
      } else if (name == "flags") {
        for (const auto flag : std::views::split(text, ',')) tor.flags.emplace_back(flag.begin(), flag.end());
      } else if (name == "least_bandwidth") {
        tor.least_bandwidth = std::max(tor.least_bandwidth, number_value(text, 0, UINT32_MAX));
      } else if (name == "consensus") {
        require(text == consensus, "it is given twice");
      } else if (name != "groups") {
        filter.set(name, text, groups);
      }
    } catch (const Invalid& cause) {
      throw Failure(Cause::kBadArgument, "{}: {}",
                    spelling == Spelling::kOption ? spelled(name, spelling) : quoted_text(name), cause.what());
    }
  }
}

Selected::Selected(const Verdict& verdict, const Selection& selection, WallTime now)
    : choice(verdict, selection.filter, selection.spelling) {
  if (selection.consensus.empty()) return;
  consensus = std::make_unique<const TorConsensus>(
      failing_as(Cause::kBadFile, [&] { return read_tor_consensus(selection.consensus); }));
  routers = join_consensus(choice, verdict, *consensus, selection.tor, now);
}

}  // namespace driftway::client
