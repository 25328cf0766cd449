#include "client/selection.h"

#include <mutex>
#include <ranges>

#include "base/quoted_text.h"
#include "client/failure.h"
#include "files/content.h"
#include "files/whole_file.h"

namespace driftway::client {
namespace {

// Parsing is most of a choice's time, so the last consensus is kept. Its bytes, unlike its dates, show any change.
std::shared_ptr<const TorConsensus> consensus_at(const std::filesystem::path& path) {
  struct Last {
    std::mutex mutex;
    std::string text;
    std::shared_ptr<const TorConsensus> parsed;
  };
  static Last& last = *new Last;  // Never destroyed, since a caller's thread may still choose while the program exits.
  std::string text = read_file(path);
  const std::scoped_lock lock(last.mutex);
  if (!last.parsed || text != last.text) {
    last.parsed =
        std::make_shared<const TorConsensus>(parse_tor_consensus(as_text(text, path.string()), path.string()));
    last.text = std::move(text);
  }
  return last.parsed;
}

}  // namespace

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
  consensus = failing_as(Cause::kBadFile, [&] { return consensus_at(selection.consensus); });
  routers = join_consensus(choice, verdict, *consensus, selection.tor, now);
}

}  // namespace driftway::client
