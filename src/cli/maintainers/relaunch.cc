#include "protocol/relaunch.h"

#include <list>

#include "cli/common/command.h"
#include "cli/common/doubts.h"
#include "cli/maintainers/commands.h"
#include "cli/maintainers/survey.h"
#include "config/node_files.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "node/data_folder.h"
#include "node/descriptors.h"
#include "node/folder_owners.h"
#include "node/inherit.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

struct RelaunchOptions {
  std::filesystem::path genesis;
  std::vector<std::string> data;
  std::filesystem::path directory;
  std::string seed;
  std::string first_close;
  std::filesystem::path out;
  std::optional<std::uint32_t> accept_loss_from;
  std::optional<std::uint32_t> accept_loss_through;
  SurveyOptions survey;
  bool force = false;
};

// Puts damage in other words, since no node may start on these folders again, with --recover or without.
class OldStore final : public Archive {
 public:
  explicit OldStore(const std::string& folder) try : folder_(folder), store_(open_stopped_archive(folder)) {
  } catch (const Damaged&) {
    throw Error("{} is too damaged to be read: leave it out", folder);
  }

  std::optional<Bytes> get(const Key& key) const override try { return store_->get(key); } catch (const Damaged&) {
    throw Error("table {}, epoch {} of {} is damaged", static_cast<int>(key.table), key.epoch.value, folder_);
  }

 private:
  std::string folder_;
  std::unique_ptr<Archive> store_;
};

bool has_lost_commits(const std::string& folder) try {
  check_commits(folder);
  return has_note_of_doubt(folder) || was_rolled_back(folder);
} catch (const Damaged&) {
  return true;
}

struct SalvagedNetwork {
  Genesis settings;
  Salvage found;
  std::optional<Predecessor> ending;
};

// A network that decided nothing passes on the ending of the one before it.
SalvagedNetwork with_ending(Genesis settings, Salvage found, const std::list<OldStore>& stores,
                            const Network& network) {
  std::optional<Predecessor> ending;
  for (const OldStore& store : stores) {
    if (ending || !found.last_block) break;
    try {
      const bool is_inherited = found.epoch == Epoch{0} && !found.kept;
      ending = is_inherited ? load_predecessor(store, 1) : predecessor_in(store, network, *found.last_block);
      if (ending && ending->last_block != found.last_block) ending.reset();
    } catch (const Error& cause) {
      tell("{}", cause.what());
    }
  }
  return {std::move(settings), std::move(found), std::move(ending)};
}

SalvagedNetwork salvage_folders(const RelaunchOptions& options, const Directory& directory) {
  const std::shared_ptr<const Network> network = read_genesis_file(options.genesis);
  allow_many_descriptors();
  std::list<OldStore> stores;
  std::vector<OldFolder> folders;
  for (const std::string& folder : options.data) {
    check_network_of(stores.emplace_back(folder), folder, network->id);
    folders.push_back({folder, &stores.back(), has_lost_commits(folder)});
    folders.back().owners = owners_of_folder(folder, network->id);
  }
  SalvageOptions terms{.directory = &directory, .tell = [](const std::string& line) { tell("{}", line); }};
  if (options.accept_loss_from) terms.accept_loss_from = Epoch{*options.accept_loss_from};
  if (options.accept_loss_through) terms.accept_loss_through = Epoch{*options.accept_loss_through};
  terms.survey = std::bind_front(survey_network, options.survey, std::cref(directory));
  return with_ending(network->genesis, salvage(network, folders, terms), stores, *network);
}

std::string last_block_text(const Salvage& found) {
  if (!found.last_block) return "none";
  const char* origin = found.epoch == Epoch{0} ? "of the network before: this one has none" : "of the epoch before";
  return fmt::format("{} ({})", to_hex(*found.last_block),
                     found.kept ? "of that epoch: it may have been finalized" : origin);
}

void run_relaunch(const RelaunchOptions& options) {
  if (std::filesystem::exists(options.out)) throw Error("{} exists already", options.out.string());
  const Directory directory = read_directory_file(options.directory);
  auto [settings, found, ending] = salvage_folders(options, directory);
  if (found.last_block && !ending) {
    tell("no folder holds the last block. Add one that does, or the new network can inherit no old epoch without it");
  }
  const std::map<std::string, std::string> left_out = remove_unfit(found, directory);
  for (const auto& [id, cause] : left_out) tell("leaving out {:?}: {}", id, cause);
  const auto witnesses = std::ranges::count_if(found.roster, [](const Relay& each) { return each.standing.witness; });
  std::string summary = fmt::format(
      "stopped in   epoch {}, with {} seats heard from\ndue to close {}\nlast block   {}\nfounders     {}, leaving out "
      "{}\nwitnesses    {}\n",
      found.epoch.value, found.seats_heard, utc_text(found.closes_at), last_block_text(found), found.roster.size(),
      left_out.size(), witnesses);
  if (found.lost_from)
    summary += fmt::format("may be lost  whatever was sealed from epoch {} on\n", found.lost_from->value);
  if (!options.out.empty()) {
    const Genesis genesis =
        relaunched(settings, found, parse_option("--seed", [&] { return from_hex<Digest>(options.seed); }),
                   parse_option("--first-close", [&] { return parse_utc(options.first_close); }));
    Doubts doubts;
    doubts.check_first_close(genesis.first_close);
    doubts.settle(options.force);
    if (found.kept) write_file_atomically(options.out.string() + ".kept-block", text_of(*found.kept));
    if (ending) write_file_atomically(options.out.string() + ".ending", text_of(ending->encoded()));
    write_file_atomically(options.out, text_of(encode(genesis)));
    summary += fmt::format("network      {}\n", to_hex(genesis.network()));
  }
  write_summary_of(options.out, summary);
}

}  // namespace

void add_relaunch_command(CLI::App& program) {
  const auto options = std::make_shared<RelaunchOptions>();
  CLI::App& command = *program.add_subcommand("relaunch", "Make a new genesis from a network that is stopped for good");
  command.group(program.get_subcommand("genesis")->get_group());
  command.add_option("--genesis", options->genesis, "The old network's genesis file")->required()->type_name("FILE");
  command.add_option("--data", options->data, "The data folders of stopped members")->required()->type_name("DIR");
  command.add_option("--directory", options->directory, "The relays that are still there")
      ->required()
      ->type_name("FILE");
  CLI::Option* out =
      command.add_option("--out", options->out, "The new genesis. Without it, only show what would be kept")
          ->type_name("FILE");
  out->needs(command.add_option("--seed", options->seed, "Public randomness from after the files were published")
                 ->type_name("HEX64"));
  out->needs(command.add_option("--first-close", options->first_close, "When the new epoch 0 closes, in UTC")
                 ->type_name("TIME"));
  command.add_option("--from", options->survey.mirrors, "Mirrors to ask for a later seal, besides the relays' nodes")
      ->type_name("URL");
  command.add_option("--checkpoint", options->survey.checkpoints, "Checkpoints or clients' states that may show one")
      ->type_name("FILE");
  command
      .add_option("--accept-loss-from", options->accept_loss_from,
                  "With too few folders: give up whatever may have been sealed from this epoch on")
      ->transform(in_decimal)
      ->type_name("EPOCH");
  command
      .add_option("--accept-loss-through", options->accept_loss_through,
                  "Even give up epochs that others show to be final, up to this one")
      ->transform(in_decimal)
      ->needs("--accept-loss-from")
      ->type_name("EPOCH");
  command.add_flag("--force", options->force, kForceHelp);
  command.callback([options] { run_relaunch(*options); });
}

}  // namespace driftway
