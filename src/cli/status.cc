#include "cli/local_node.h"
#include "cli/operator_commands.h"
#include "files/utc_time.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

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
  line("seats", seats == 0 ? "none" : fmt::format("{}; {}", seats, conduct));
  line("roster", fmt::format("{} relays, {} of them on this node; {} reports so far", number("roster_size"),
                             number("enrolled_relays"), number("reports_held")));
  if (const Json& upgrade = node.status.at("upgrade"); !upgrade.is_null()) {
    line("upgrade", fmt::format("version {} of the rules starts at epoch {}", upgrade.at("rules").get<int>(),
                                upgrade.at("starts").get<std::int64_t>()));
  }
  if (node.verdict) {
    line("verdict", fmt::format("epoch {}, closed {} s ago; {} of {} relays verified", node.verdict->epoch.value,
                                number("verdict_age_ms") / 1000,
                                std::ranges::count(node.verdict->findings, Status::kVerified, &Finding::status),
                                node.verdict->findings.size()));
  } else {
    line("verdict", "none yet");
  }
  return text;
}

}  // namespace

void run_status(const HealthOptions& options) {
  const NodeConfig config = options.node.empty() ? read_config(options.config) : NodeConfig{};
  const LocalNode node = LocalNode::at(options.node.empty() ? local_url(config) : options.node);
  std::string text = options.json ? node.status.dump(2) + "\n" : summary_of(node);
  if (!options.json && node.verdict) {
    for (const RelayConfig& relay : config.relays) {
      text +=
          fmt::format("relay     {:?}: {}\n", relay.description.id, describe(node.finding_of(relay.description.id)));
    }
  }
  write_output(text);
  if (node.status.at("caught_up") != true) throw Error("the node has not caught up with its peers");
}

}  // namespace driftway
