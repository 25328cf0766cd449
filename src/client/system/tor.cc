#include "client/system/tor.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <ranges>
#include <set>

#include "base/quoted_text.h"
#include "base/random.h"
#include "client/failure.h"
#include "client/system/tor_exclusions.h"
#include "files/utc_time.h"

namespace driftway::client {
namespace {

constexpr std::size_t kFingerprintDigits = 40;
constexpr std::chrono::hours kReasonablyLive{24};  // For so long after its end, Tor still uses a consensus.
constexpr std::size_t kVanguards = 4;              // This and the next are as in Tor.
constexpr std::chrono::days kLongestAsVanguard{12};

using Weights = std::map<std::string, std::uint32_t>;  // By a router's name in Tor's options.

std::optional<std::string> fingerprint_in(std::string_view id) {
  if (id.starts_with('$')) id.remove_prefix(1);
  if (id.size() != kFingerprintDigits || id.find_first_not_of("0123456789ABCDEFabcdef") != id.npos) return std::nullopt;
  return boost::to_upper_copy(std::string(id), std::locale::classic());
}

bool has_flag(const std::vector<std::string>& flags, std::string_view flag) {
  return std::ranges::any_of(
      flags, [&](const std::string& each) { return each.size() == flag.size() && boost::iequals(each, flag); });
}

bool suits(const TorRouter& router, Hop hop) {
  if (hop == Hop::kEntry) return has_flag(router.flags, "Guard");
  return hop == Hop::kMiddle || (has_flag(router.flags, "Exit") && !has_flag(router.flags, "BadExit"));
}

void check_usable(const TorConsensus& consensus, const TorFilter& filter, WallTime now) {
  if (now > usable_until(consensus)) {
    throw Failure(Cause::kBadFile, "the consensus expired at {}: get a new one", utc_text(consensus.valid_until));
  }
  for (const std::string& flag : filter.flags) {
    if (has_flag(consensus.known_flags, flag)) continue;
    throw Failure(Cause::kBadArgument, "the consensus has no flag {}; it has {}", quoted_text(flag),
                  fmt::join(consensus.known_flags, ", "));
  }
}

// By row, for the rows of the choice, with the fastest first.
std::map<std::size_t, std::vector<const TorRouter*>> candidates_of(const Choice& choice, const Verdict& verdict,
                                                                   const TorConsensus& consensus) {
  std::set<std::string> audited;  // These have a verdict of their own, and must not pass on a neighbour's.
  std::map<std::optional<Ipv4>, std::vector<const TorRouter*>> by_address;
  for (const TorRouter& router : consensus.routers) by_address[router.addresses.ipv4].push_back(&router);

  std::map<std::size_t, std::vector<const TorRouter*>> candidates;
  for (const std::size_t row : choice.rows()) {
    const std::optional<std::string> own = fingerprint_in(verdict.relays[row].id);
    if (!own && audited.empty()) {
      for (const Audited& relay : verdict.relays) audited.insert(fingerprint_in(relay.id).value_or(""));
    }
    for (const TorRouter* router : by_address[verdict.relays[row].addresses.ipv4]) {
      if (own ? router->fingerprint == own : !audited.contains(router->fingerprint)) candidates[row].push_back(router);
    }
    std::ranges::sort(candidates[row], std::greater{},
                      [](const TorRouter* each) { return std::pair(each->bandwidth, each); });
  }
  return candidates;
}

void keep_fastest(Choice& choice, std::vector<const TorRouter*>& routers, std::size_t most) {
  if (routers.size() <= most) return;
  std::vector<const TorRouter*> by_speed = routers;
  std::ranges::stable_sort(by_speed, std::greater{}, &TorRouter::bandwidth);
  const std::set<const TorRouter*> slow(by_speed.begin() + std::ptrdiff_t(most), by_speed.end());
  choice.keep_if("hop", fmt::format(" as Tor takes only the fastest {}", most),
                 [&, next = routers.begin()](std::size_t /*row*/) mutable { return !slow.contains(*next++); });
  std::erase_if(routers, [&](const TorRouter* router) { return slow.contains(router); });
}

// Each relay has a lot that lasts, so a change of the list replaces only the vanguards that it must.
std::set<std::string> vanguards_among(const Weights& names, const VanguardDraw& draw) {
  constexpr std::uint64_t kLots = std::uint64_t{1} << 53;
  std::set<std::pair<double, std::string>> by_lot;
  for (const auto& [name, weight] : names) {
    const Seconds offset{Random(draw.secret, name).below(Seconds{kLongestAsVanguard}.count())};
    Random random(draw.secret,
                  fmt::format("{} {}", name, (draw.time.time_since_epoch() + offset) / kLongestAsVanguard));
    by_lot.emplace(-std::log(static_cast<double>(random.below(kLots) + 1) / kLots) / std::max(weight, 1U), name);
  }
  std::set<std::string> vanguards;
  for (const auto& [lot, name] : std::views::take(by_lot, kVanguards)) vanguards.insert(name);
  return vanguards;
}

std::string with_commas(const auto& names) { return fmt::to_string(fmt::join(names, ",")); }

}  // namespace

std::optional<Hop> hop_named(std::string_view name) {
  if (name == "entry") return Hop::kEntry;
  if (name == "middle") return Hop::kMiddle;
  return name == "exit" ? std::optional(Hop::kExit) : std::nullopt;
}

WallTime usable_until(const TorConsensus& consensus) { return consensus.valid_until + kReasonablyLive; }

std::vector<const TorRouter*> join_consensus(Choice& choice, const Verdict& verdict, const TorConsensus& consensus,
                                             const TorFilter& filter, WallTime now) {
  check_usable(consensus, filter, now);
  auto candidates = candidates_of(choice, verdict, consensus);
  const auto keep_if = [&](std::string_view setting, std::string_view how, auto passes) {
    choice.keep_if(setting, how, [&](std::size_t row) {
      std::erase_if(candidates.at(row), [&](const TorRouter* router) { return !passes(*router); });
      return !candidates.at(row).empty();
    });
  };
  keep_if("consensus", " as not running at the address that was timed",
          [](const TorRouter& router) { return has_flag(router.flags, "Running"); });
  choice.keep_if("hop", " as Tor would dial an IPv6 address that was not timed", [&](std::size_t row) {
    std::erase_if(candidates.at(row), [&](const TorRouter* router) {
      const std::optional<Ipv6>& dialled = router->addresses.ipv6;
      return filter.is_dialled_over_ipv6 && dialled && dialled != verdict.relays[row].addresses.ipv6;
    });
    return !candidates.at(row).empty();
  });
  keep_if("hop", " for their flags",
          [&](const TorRouter& router) { return !filter.hop || suits(router, *filter.hop); });
  keep_if("flags", "", [&](const TorRouter& router) {
    return std::ranges::all_of(filter.flags, [&](const std::string& flag) { return has_flag(router.flags, flag); });
  });
  keep_if("least_bandwidth", "", [&](const TorRouter& router) { return router.bandwidth >= filter.least_bandwidth; });
  for (const auto& [option, unused] : filter.unused) {
    keep_if("hop", fmt::format(" as Tor's {} leaves them out", option),
            [&](const TorRouter& router) { return !unused.contains(router.fingerprint); });
  }

  std::vector<const TorRouter*> routers;
  std::set<const TorRouter*> taken;
  choice.keep_if("consensus", " as another relay has their router", [&](std::size_t row) {
    for (const TorRouter* router : candidates.at(row)) {
      if (!taken.insert(router).second) continue;
      routers.push_back(router);
      return true;
    }
    return false;
  });
  keep_fastest(choice, routers, filter.most_routers);
  return routers;
}

TorSettings tor_settings(Hop hop, std::span<const TorRouter* const> routers, const VanguardDraw& draw) {
  Weights names;
  for (const TorRouter* router : routers) names["$" + router->fingerprint] = router->bandwidth;
  // Tor takes no names for no limit. It also exits at a lone entry beside an onion service, which once betrayed its
  // guard by refusing to meet clients there. Since 0.4.7 it meets them there too.
  if (names.empty() || (hop == Hop::kEntry && names.size() == 1)) {
    for (const Verdict none = nobody(); const Audited& absent : none.relays) names.try_emplace("$" + absent.id);
  }
  const std::string all = with_commas(std::views::keys(names));
  if (hop == Hop::kEntry) return {{"EntryNodes", all}};
  if (hop == Hop::kExit) return {{"ExitNodes", all}};
  // In onion circuits, the two layers of vanguards override MiddleNodes.
  return {{"HSLayer3Nodes", ""}, {"HSLayer2Nodes", with_commas(vanguards_among(names, draw))}, {"MiddleNodes", all}};
}

std::string torrc_of(const TorSettings& settings) {
  std::string lines;
  for (const auto& [option, value] : settings) {
    lines += option == kExcludedExits ? "+" : fmt::format("/{}\n", option);
    if (!value.empty()) lines += fmt::format("{} {}\n", option, value);
  }
  return lines;
}

Verdict nobody() {
  Verdict verdict{.has_diagnostics = false};
  // The addresses are kept for documentation (RFC 5737), so no host has them.
  for (const auto& [digit, address] : {std::pair('0', "192.0.2.0"), {'F', "192.0.2.255"}}) {
    verdict.relays.push_back(
        {.id = std::string(kFingerprintDigits, digit), .addresses = parse_addresses(address), .claim = {{'Z', 'Z'}}});
    verdict.findings.push_back({.reason = Reason::kUnlisted});
  }
  return verdict;
}

}  // namespace driftway::client
