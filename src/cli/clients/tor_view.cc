#include "cli/clients/tor_view.h"

#include <boost/algorithm/string.hpp>

#include "client/system/tor_exclusions.h"

namespace driftway {
namespace {

constexpr std::size_t kAddressesInOneQuestion = 1000;

std::vector<std::string> countries_in_tors_map(TorControl& tor, const std::vector<TorRouter>& routers) {
  std::vector<std::string> countries;
  for (std::size_t first = 0; first < routers.size(); first += kAddressesInOneQuestion) {
    std::string question = "GETINFO";
    for (std::size_t place = first; place < std::min(routers.size(), first + kAddressesInOneQuestion); ++place) {
      question += " ip-to-country/" + to_string(routers[place].addresses.only(kIpv4));
    }
    const std::optional<std::string> answer = tor.attempt(question);
    if (!answer) return {};
    std::vector<std::string> lines;
    boost::split(lines, *answer, boost::is_any_of("\n"));
    lines.pop_back();  // "OK"
    for (const std::string& line : lines) countries.push_back(boost::to_lower_copy(line.substr(line.find('=') + 1)));
  }
  return countries;
}

}  // namespace

TorLimits::TorLimits(TorControl& tor, client::Hop hop)
    : dials_ipv6(tor.option("ClientUseIPv4") == "0" || tor.option("ClientPreferIPv6ORPort") == "1" ||
                 tor.option("ClientPreferIPv6DirPort") == "1"),
      excluded(tor.option(client::kExcludedRouters)) {
  if (hop == client::Hop::kExit) {
    excluded = client::users_exit_exclusions(excluded);
    excluded_exits = client::users_exit_exclusions(tor.option(client::kExcludedExits));
  }
  if (hop != client::Hop::kEntry) return;
  reachable = tor.option("ReachableORAddresses");  // FascistFirewall sets this too.
  if (reachable.empty()) reachable = tor.option("ReachableAddresses");
}

std::optional<TorView> TorView::of(TorControl& tor, client::Hop hop) {
  const bool is_full = tor.option("UseMicrodescriptors") == "0";
  const auto text = tor.info(fmt::format("dir/status-vote/current/consensus{}", is_full ? "" : "-microdesc"));
  if (!text) return std::nullopt;
  TorView view{{tor, hop}, parse_unchecked_tor_consensus(*text, "Tor's consensus")};  // Tor has checked it.
  const auto named_in = [&](const std::string& value) {
    return client::routers_named_in(value, view.consensus,
                                    [&] { return countries_in_tors_map(tor, view.consensus.routers); });
  };
  const auto note = [&](const char* option, const auto& routers) {
    try {
      view.unused[option] = routers();
    } catch (const Invalid& cause) {
      throw Error("in its {}, {}", option, cause.what());
    }
  };
  note(client::kExcludedRouters, [&] { return named_in(view.limits.excluded); });
  note(client::kExcludedExits, [&] { return named_in(view.limits.excluded_exits); });
  note("ReachableAddresses",
       [&] { return client::routers_out_of_reach(view.limits.reachable, view.consensus, view.limits.dials_ipv6); });
  return view;
}

}  // namespace driftway
