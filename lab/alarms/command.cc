#include <fmt/format.h>

#include "files/whole_file.h"
#include "lab/alarms/watched_play.h"
#include "lab/commands.h"
#include "lab/world/case_options.h"

namespace driftway {
namespace {

constexpr std::uint32_t kEpochsAWeek = 7 * 24;

struct AlarmOptions {
  Case first{.family = "calm"};
  MeshFiles mesh;
  std::uint32_t seeds = 1;
  std::uint32_t epochs = kEpochsAWeek;
};

void run(const AlarmOptions& options) {
  Case which = options.first;
  which.mesh = options.mesh.read();
  std::size_t alarms = 0;
  write_output("seed,epoch,country,signs,relays,colluders\n");
  for (std::uint32_t played = 0; played < options.seeds; ++played, ++which.seed) {
    for (const auto& [epoch, alarm, colluders] : play_for_alarms(which, Epoch{options.epochs})) {
      write_output(fmt::format("{},{},{},{},{},{}\n", which.seed, epoch.value, alarm.country.text(),
                               alarm.signs().text(), alarm.relays.size(), colluders));
      ++alarms;
    }
  }
  write_notice(fmt::format("{} alarms in {:.1f} weeks of hourly epochs\n", alarms,
                           static_cast<double>(options.seeds) * options.epochs / kEpochsAWeek));
}

}  // namespace

void add_alarms_command(CLI::App& program) {
  const auto options = std::make_shared<AlarmOptions>();
  CLI::App* command = program.add_subcommand("alarms", "List the alarms that cases raise, played without packets");
  command->option_defaults()->always_capture_default();
  command->add_option("--family", options->first.family)->check(is_family());
  command->add_option("--relays", options->first.relays)->check(CLI::Range(2, 100'000));
  command->add_option("--first-seed", options->first.seed);
  command->add_option("--seeds", options->seeds)->check(CLI::PositiveNumber);
  command->add_option("--epochs", options->epochs)->check(CLI::Range(1, 1'000'000));
  add_world_options(*command, options->first.settings, options->mesh);
  command->callback([options] { run(*options); });
}

}  // namespace driftway
