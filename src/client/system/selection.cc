#include "client/system/selection.h"

#include <mutex>
#include <ranges>

#include "base/quoted_text.h"
#include "client/failure.h"
#include "client/system/groups_file.h"
#include "files/tor_key.h"
#include "files/whole_file.h"

namespace driftway::client {
namespace {

// Reading is most of a choice's time, so the last consensus is kept. Its bytes, unlike its dates, show any change.
class LastConsensus {
 public:
  static LastConsensus& one() {
    static LastConsensus& last = *new LastConsensus;  // Never destroyed: a caller's thread may choose during the exit.
    return last;
  }

  std::shared_ptr<const TorConsensus> at(const std::filesystem::path& path) {
    std::string text = read_file(path, kLargestConsensusBytes);
    const std::scoped_lock lock(mutex_);
    if (!parsed_ || text != text_) {
      if (is_exiting_) throw Cancelled();
      parsed_ = std::make_shared<const TorConsensus>(parse_tor_consensus(text, path));
      text_ = std::move(text);
    }
    return parsed_;
  }

 private:
  // OpenSSL frees its state at the exit, under any check of signatures. A handler that is set after its own runs first.
  LastConsensus() {
    tor_digest("sha1", {});
    std::atexit([] {
      const std::scoped_lock lock(one().mutex_);
      one().is_exiting_ = true;
    });
  }

  std::mutex mutex_;
  std::string text_;
  std::shared_ptr<const TorConsensus> parsed_;
  bool is_exiting_ = false;
};

}  // namespace

Selection::Selection(const Settings& settings, Spelling its_spelling, bool has_own_consensus) : spelling(its_spelling) {
  Groups groups = Groups::built_in();
  for (const auto& [name, text] : settings) {
    if (name == "groups") failing_as(Cause::kBadFile, [&] { read_groups(text, groups); });
    if (name == "consensus") consensus = text;
  }
  for (const auto& [name, text] : settings) {
    try {
      const bool is_of_routers = name == "hop" || name == "flags" || name == "least_bandwidth";
      require(!is_of_routers || has_own_consensus || !consensus.empty(), "it needs a consensus");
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
  consensus = failing_as(Cause::kBadFile, [&] { return LastConsensus::one().at(selection.consensus); });
  routers = join_consensus(choice, verdict, *consensus, selection.tor, now);
}

}  // namespace driftway::client
