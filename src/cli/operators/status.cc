#include "cli/common/local_node.h"
#include "cli/operators/commands.h"
#include "explain/relay_health.h"
#include "explain/restart_words.h"
#include "files/utc_time.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

std::vector<std::string> words_on_restarts(const Json& restart, const Json& open_epoch) {
  std::vector<std::string> words;
  if (const Json& last = restart.at("last"); !last.is_null()) {
    words.push_back(fmt::format("the network was restarted, and went from epoch {} to {}. This node has followed",
                                last.at("base").dump(), last.at("first_epoch").dump()));
  }
  if (const Json& endorsed = restart.at("endorsed"); !endorsed.is_null()) {
    words.push_back(
        fmt::format("this node has endorsed a restart at epoch {}. So far {}% of the relays have, and it takes {}%",
                    endorsed.at("first_epoch").dump(), restart.at("endorsed_percent").dump(), kQuorumPercent));
  } else if (restart.at("pledges_from") > open_epoch) {
    words.push_back(fmt::format(
        "this node endorsed a restart that has not come about, so it reports but does not pledge until epoch {}",
        restart.at("pledges_from").dump()));
  } else if (restart.at("endorsed_percent") != 0) {
    words.push_back(fmt::format("so far {}% of the relays have endorsed a restart, and it takes {}%",
                                restart.at("endorsed_percent").dump(), kQuorumPercent));
  }
  for (const Json& file : restart.value("files", Json::array())) words.push_back(file.get<std::string>());
  return words;
}

std::string summary_of(const LocalNode& node) {
  const auto number = [&](const char* field) { return node.status.at(field).get<std::int64_t>(); };
  const auto words = [&](const char* field) { return node.status.at(field).get<std::string>(); };
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<9} {}\n", label, value);
  };

  line("network", fmt::format("{:?} ({})", words("name"), words("network")));
  line("epoch", fmt::format("{}, {}; its close is at {}", number("epoch"), words("stage"),
                            utc_text(WallTime{Milliseconds{number("closes_at_ms")}})));
  line("peers", fmt::format("{}; {}", number("peers"),
                            node.status.at("caught_up") == true
                                ? "caught up"
                                : fmt::format("catching up, to epoch {} or later", number("newest_heard"))));
  const std::size_t seats = node.status.at("seats").size();
  const std::string conduct = node.status.at("voting") == true ? "voting" : "not voting: " + words("abstains_because");
  const bool is_still_needed = std::any_of(node.relays.begin(), node.relays.end(), [](const Json& relay) {
    return relay.at("health") == "leaving" && !relay.value("removable", true);
  });
  line("seats", seats != 0        ? fmt::format("{}; {}", seats, conduct)
                : is_still_needed ? "0 in this epoch, but a relay that is leaving is still needed"
                                  : "none");
  if (const std::string waits = node.status.value("waits_because", ""); !waits.empty()) line("waiting", waits);
  if (node.status.contains("restart")) {
    const Json& restart = node.status.at("restart");
    if (const auto pledged = restart.at("last_pledged_percent"); !pledged.is_null() && pledged < kAmplePledgesPercent) {
      line("pledges", few_pledges_words(pledged.get<std::uint32_t>()));
    }
    for (const std::string& each : words_on_restarts(restart, node.status.at("epoch"))) line("restart", each);
  }
  if (const std::string handicaps = node.probe_handicaps(); !handicaps.empty()) line("probes", handicaps);
  line("roster", fmt::format("{} relays, {} of them on this node; {} reports so far", number("roster_size"),
                             number("enrolled_relays"), number("reports_held")));
  if (!node.status.value("expected_relays", Json()).is_null() && !node.status.at("network_relays").is_null()) {
    line("adoption",
         fmt::format("{} of the network's {} relays take part", number("expected_relays"), number("network_relays")));
  }
  if (!node.status.value("directory_published_ms", Json()).is_null()) {
    line("directory",
         fmt::format("published at {}{}", utc_text(WallTime{Milliseconds{number("directory_published_ms")}}),
                     node.status.at("directory_stale") == true ? ", and stale" : ""));
  }
  if (const Json& upgrade = node.status.at("upgrade"); !upgrade.is_null()) {
    line("upgrade", fmt::format("version {} of the rules starts at epoch {} at the earliest. It is put off while under "
                                "three quarters of the regulars report with it, so have the dead unlisted",
                                upgrade.at("rules").get<int>(), upgrade.at("starts").get<std::int64_t>()));
  }
  if (node.status.at("verdict_age_ms").is_null()) {
    line("verdict", "none yet");
  } else {
    line("verdict", fmt::format("epoch {}, closed {} s ago", number("last_complete"), number("verdict_age_ms") / 1000));
  }
  if (node.status.at("last_epoch_incomplete") == true) {
    const std::string cause = node.status.value("incomplete_because", "");
    line("", "the last epoch measured too little for one" + (cause.empty() ? "" : ": " + cause));
  }
  return text;
}

// What the node has put aside. The history that took its place may lack epochs.
std::string damaged_history_lines(const std::filesystem::path& data) {
  std::string text;
  std::error_code unreadable;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(data, unreadable)) {
    const std::string name = file.filename();
    if (!name.starts_with("history-") || !name.contains(".damaged") || name.ends_with("-wal")) continue;
    text += fmt::format("history   was made again, and may lack epochs. The old file is {}\n", file.string());
  }
  return text;
}

// One line for all the relays that are in the same condition, the failing last.
std::string relay_lines(const Json& relays) {
  std::map<std::pair<bool, std::string>, std::vector<const Json*>> groups;
  for (const Json& relay : relays) {
    groups[{relay.at("failing").get<bool>(), condition_of(relay)}].push_back(&relay);
  }
  std::string text;
  for (const auto& [condition, members] : groups) {
    std::vector<std::string> ids(members.size());
    std::ranges::transform(members, ids.begin(), [](const Json* relay) { return relay->at("id").get<std::string>(); });
    text += members.size() == 1 ? fmt::format("relay     {}: {}\n", short_list(ids), describe(*members.front()))
                                : fmt::format("relays    {} {}: {}\n", ids.size(), condition.second, short_list(ids));
  }
  return text;
}

}  // namespace

void run_status(const HealthOptions& options) {
  if (!options.fleet.empty() || options.format == "csv") return run_fleet_status(options);
  const auto config = options.node.empty() ? std::optional(read_config(options.config)) : std::nullopt;
  const LocalNode node =
      LocalNode::at(Egress::of_environment({options.node}), config ? local_url(*config) : options.node);
  const std::string damage = config ? damaged_history_lines(config->data) : "";
  write_output(options.format == "json" ? node.status.dump(2) + "\n"
                                        : summary_of(node) + damage + relay_lines(node.relays));
  if (config) node.require_relays_of(*config);
  node.require_health(config);
  const auto failing = std::count_if(node.relays.begin(), node.relays.end(),
                                     [](const Json& relay) { return relay.at("failing") == true; });
  if (failing != 0) {
    throw Error("relays that are not verified: {} of {}. Run `driftway-audit doctor`", failing, node.relays.size());
  }
}

}  // namespace driftway
