#include "node/inherit.h"

#include <spdlog/spdlog.h>

#include "cli/common/command.h"
#include "cli/common/local_node.h"
#include "cli/maintainers/commands.h"
#include "config/config.h"
#include "config/node_files.h"
#include "node/data_folder.h"
#include "node/logging.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

struct InheritOptions {
  std::filesystem::path config = kDefaultConfig;
  std::filesystem::path genesis;
  std::filesystem::path data;
  std::filesystem::path ending;
};

// Takes a damaged value for a missing one. No node may start on this folder again, so --recover is no advice here.
class InheritedStore final : public Archive {
 public:
  explicit InheritedStore(const std::filesystem::path& folder) try
      : folder_(folder.string()), store_(open_archive(folder)) {
    store_->get({Table::kHead});
  } catch (const Damaged&) {
    throw Error("{} is too damaged to be read", folder.string());
  }

  std::optional<Bytes> get(const Key& key) const override try { return store_->get(key); } catch (const Damaged&) {
    if (damaged_.insert(key).second) {
      spdlog::warn("table {}, epoch {} of {} is damaged, and is left out: other folders must supply it",
                   static_cast<int>(key.table), own_number_of(key.epoch).value, folder_);
    }
    return std::nullopt;
  }

 private:
  std::string folder_;
  std::unique_ptr<Archive> store_;
  mutable std::set<Key> damaged_;
};

void run_inherit(const InheritOptions& options) {
  log_to_standard_error();
  const std::shared_ptr<const Network> old_network = read_genesis_file(options.genesis);
  const NodeConfig config = read_config(options.config);
  const std::shared_ptr<const Network> network = read_genesis_file(config.genesis);
  const InheritedStore old(options.data);
  check_network_of(old, options.data, *old_network);
  const std::unique_ptr<Store> store = open_data_folder(config, *network, std::nullopt);
  if (!options.ending.empty()) {
    parse_option("--ending", [&] { inherit_ending(*store, *network, bytes_of(read_file(options.ending))); });
  }
  write_output(
      fmt::format("copied {} epochs into {}\n", inherit(*store, *network, old, *old_network), config.data.string()));
  check_nothing_is_left_behind(*store, *network, old, *old_network);
}

}  // namespace

void add_inherit_command(CLI::App& program) {
  const auto options = std::make_shared<InheritOptions>();
  CLI::App& command =
      *program.add_subcommand("inherit", "After a relaunch, copy the old epochs into a stopped node's new store");
  command.group(program.get_subcommand("node")->get_group());
  command.add_option("--config", options->config, "The node's settings")->capture_default_str()->type_name("FILE");
  command.add_option("--genesis", options->genesis, "The old network's genesis file")->required()->type_name("FILE");
  command.add_option("--data", options->data, "The old data folder")->required()->type_name("DIR");
  command.add_option("--ending", options->ending, "What relaunch wrote beside the new genesis: the old last block")
      ->type_name("FILE");
  command.callback([options] { run_inherit(*options); });
}

}  // namespace driftway
