#include "node/node.h"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/operator_commands.h"
#include "node/node_files.h"

namespace driftway {

void run_node_command(const NodeOptions& options) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("node"));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %^%l%$: %v", spdlog::pattern_time_type::utc);

  const NodeConfig config = read_config(options.config);
  // A slip in a key file would otherwise show only after --new has been used up.
  for (const RelayConfig& relay : config.relays) read_key_file(relay.key_file);

  std::optional<Origin> origin;
  if (options.is_new) origin = Origin::kNew;
  if (options.recover) origin = Origin::kRecovered;
  if (options.prepare_only) {
    system_environment(config, origin);
    return spdlog::info("the store in {} is ready", config.data.string());
  }
  run_node_until_signalled(config, [&] { return system_environment(config, origin); });
}

}  // namespace driftway
