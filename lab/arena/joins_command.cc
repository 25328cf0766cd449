#include <thread>

#include "base/parallel.h"
#include "files/whole_file.h"
#include "lab/arena/joins.h"
#include "lab/commands.h"
#include "lab/world/case_options.h"

namespace driftway::arena {
namespace {

struct JoinOptions {
  Case first{.family = "calm"};
  MeshFiles mesh;
  std::uint32_t seeds = 10;
  std::size_t joins = 40;
  bool only_usual = false;
  Asking asking;
  std::uint32_t jobs = std::thread::hardware_concurrency();
};

void print_joins(const JoinOptions& options) {
  const std::vector<Case> cases = cases_of(options.first, {&options.first.family, 1}, options.seeds);
  write_output(
      "                  % that were       % as previewed\n"
      "joiners   joins verified offered  status   basis   offer     all  refusals foreseen  verified with 6 ms spare  "
      "as a real try\n");
  for (const Joiners joiners : {Joiners::kUsual, Joiners::kAnywhere}) {
    if (options.only_usual && joiners != Joiners::kUsual) continue;
    std::vector<JoinCounts> by_case(cases.size());
    in_parallel(cases.size(), options.jobs, [&](std::size_t number) {
      by_case[number] = compare_joins(cases[number], joiners, options.joins, options.asking);
    });
    JoinCounts all;
    for (const JoinCounts& counts : by_case) all.add(counts);
    std::string row = fmt::format("{:9}{:6} ", joiners == Joiners::kUsual ? "usual" : "anywhere", all.joins);
    for (const std::size_t count :
         {all.verified, all.offered, all.same_status, all.same_basis, all.same_offer, all.same_in_all}) {
      row += fmt::format("{:8.1f}", 100.0 * static_cast<double>(count) / static_cast<double>(all.joins));
    }
    write_output(fmt::format("{}{:11} of {:4}{:18} of {:4}{:7} of {:4}\n", row, all.refusals_foreseen,
                             all.joins - all.verified, all.safe_and_verified, all.safe, all.same_as_tried, all.tried));
  }
}

}  // namespace
}  // namespace driftway::arena

void driftway::add_joins_command(CLI::App& program) {
  const auto options = std::make_shared<arena::JoinOptions>();
  CLI::App& command = *program.add_subcommand("joins", "Hold `preview` against relays that then join");
  command.option_defaults()->always_capture_default();
  command.add_option("--relays", options->first.relays)->check(CLI::Range(100, 100'000));
  command.add_option("--family", options->first.family)->check(is_family());
  add_world_options(command, options->first.settings, options->mesh);
  command.add_option("--first-seed", options->first.seed);
  command.add_option("--seeds", options->seeds)->check(CLI::Range(1, 100'000));
  command.add_option("--joins", options->joins, "Of each kind, in each world")->check(CLI::Range(1, 100'000));
  command.add_option("--sample", options->asking.sample,
                     "The relays that a preview judges, besides those of quiet places");
  command.add_flag("--only-usual", options->only_usual, "Leave out the joiners that may be anywhere");
  command.add_flag("--ping", options->asking.pings, "Joiners ping the witnesses that a preview names, and ask again");
  command.add_option("--jobs", options->jobs, "Threads")->check(CLI::Range(1, 1024));
  command.callback([options] {
    options->first.mesh = options->mesh.read();
    arena::print_joins(*options);
  });
}
