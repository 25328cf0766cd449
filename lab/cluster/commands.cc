#include "lab/commands.h"

#include "files/whole_file.h"
#include "lab/cluster/failed_epoch.h"
#include "lab/cluster/lab_node.h"
#include "lab/cluster/launcher.h"
#include "lab/cluster/loopback_block.h"
#include "lab/cluster/process.h"
#include "lab/cluster/resume.h"
#include "lab/world/case_options.h"

namespace driftway::lab {
namespace {

constexpr std::uint32_t kMostEpochs = 10'000;
constexpr std::uint32_t kCalibrationSeconds = 20;
constexpr std::uint32_t kSecondsInDay = 86'400;

void add_network_options(CLI::App& command, Plan& plan) {
  command.add_option("--relays", plan.relays)->required()->check(CLI::Range(std::size_t{2}, kMostRelays));
  command.add_option("--epochs", plan.epochs, "Measured epochs, after the one that only makes a beacon")
      ->required()
      ->check(CLI::Range(1U, kMostEpochs));
  command.add_option("--epoch-seconds", plan.epoch_seconds)->required()->check(CLI::Range(2U, kSecondsInDay));
  command.option_defaults()->always_capture_default();
  command.add_option("--family", plan.family, "What colluders do. Unless it is calm, it implies --colluders 0.15")
      ->check(is_family())
      ->each([&plan](const std::string& family) {
        plan.colluders = family_of({family}).aims == "none" ? 0 : kPromisedColludingShare;
      });
  add_world_options(command, plan.settings, plan.mesh);
  command.add_option("--colluders", plan.colluders, "Their share of the relays")->check(between(0, 0.99));
  command.add_option("--least-verified", plan.least_verified, "Of the honest relays")->check(between(0, 1));
  command.add_option("--most-accepted", plan.most_accepted, "Of the false claims")->check(between(0, 1));
  command.add_option("--seed", plan.seed, "Decides the world, the keys and the faults");
  command.add_option("--seats", plan.seats)->check(CLI::Range(1U, kMostSeats));
  command.add_option("--term-epochs", plan.term_epochs, "How long a committee serves");
  command.add_option("--switch-at", plan.switch_at, "Start on the last rules, and switch to the newest in this epoch");
  command.add_option("--most-changes", plan.most_changes, "Of the roster, in one block");
  command.add_option("--warm-up-seconds", plan.warm_up_seconds, "From the nodes' start until epoch 0 closes");
  command.add_option("--deadline-seconds", plan.deadline_seconds, "The longest wait from close to verdict");
}

void add_machine_options(CLI::App& command, Plan& plan) {
  const CLI::Validator share = between(0, 1);
  const CLI::Validator rate = between(0.01, 1e6);
  command.add_flag("--uneven", plan.uneven, "A few nodes host hundreds of relays, and most a handful");
  command.add_option("--lone-seats", plan.lone_seats, "Nodes with one relay, which is in the first committee");
  command.add_option("--lone-relays", plan.lone_relays, "Nodes with one relay, which is not");
  command.add_option("--members", plan.members, "Deal the first committee evenly to about this many nodes")
      ->excludes("--lone-seats");
  command.add_option("--first-port", plan.first_port)->check(CLI::Range(1024, 65'000));
  command.add_option("--worker-threads", plan.worker_threads, "Of each node")->check(CLI::Range(1, 64));
  command.add_option("--line-mbit", plan.lines.mbit, "A node's line, each way")->check(rate);
  command.add_option("--slow-line-mbit", plan.lines.slow_mbit)->check(rate);
  command.add_option("--slow-line-share", plan.lines.slow_share, "Of the nodes")->check(share);
  command.add_option("--busy-share", plan.lines.busy_share, "Of each line, taken by other traffic")
      ->check(between(0, 0.99));
  command.add_option("--relays-per-line", plan.lines.relays_per_line, "A node with more has a faster line")
      ->check(CLI::PositiveNumber);
  command.add_option("--downloads", plan.downloads, "By each node's clients after each close, mostly from nodes 0-2");
  command.add_flag("--time-sheets", plan.time_sheets, "Nodes record where their time goes, for bench/cluster/table.py");
  command.add_option("--kill-at", plan.faults.kill_at, "Kill nodes at these shares of each epoch: 1 is the close")
      ->delimiter(',')
      ->check(between(0, 2));
  command.add_option("--kill-share", plan.faults.kill_share, "Of the nodes, besides the leader")->check(share);
  command.add_option("--down-seconds", plan.faults.down_seconds, "How long a killed node stays down")
      ->check(between(0, kSecondsInDay));
  command.add_option("--faults-from", plan.faults.from_epoch,
                     "The epoch in which --kill-at, --stall and --two-reports begin");
  command.add_option("--faults-until", plan.faults.last_epoch, "The last epoch that has them");
  command.add_flag("--stall", plan.faults.stall, "The colluders' seats do nothing");
  command.add_flag("--lying-seats", plan.faults.lying_seats, "Colluders lie as leaders, voters, dealers and openers");
  command.add_flag("--mute", plan.faults.mute, "Colluders file no reports");
  command.add_flag("--two-reports", plan.faults.two_reports, "Colluders give half their links another signed report");
  command.add_flag("--stalling-third", plan.faults.stalling_third, "Nodes with f seats of the first committee stall")
      ->excludes("--stall");
  command.add_option("--wrong-clocks", plan.faults.wrong_clocks, "The share of nodes that is 90 s fast or slow")
      ->check(share);
  command.add_flag_callback(
      "--evade", [&plan] { plan.faults.evade = plan.faults.two_reports = true; },
      "Colluders attack the probes with keys, addresses, packets and reports. It implies --two-reports");
}

void add_arrival_options(CLI::App& command, ArrivalPlan& arrivals) {
  CLI::Option* flag = command.add_flag("--without-probes", arrivals.without_probes,
                                       "Nodes report the world's times, which leaves their cores to the close");
  const auto add = [&](const std::string& name, auto& value, const std::string& help) {
    return command.add_option(name, value, help)->needs(flag);
  };
  add("--absent-share", arrivals.absent_share, "Of the honest relays, which never report")->check(between(0, 1));
  add("--late-in", arrivals.late_in, "Epochs in which reports and changes come around the cutoff")->delimiter(',');
  add("--late-share", arrivals.late_share, "Of the reports and changes")->check(between(0, 1));
  add("--late-before-seconds", arrivals.late_before_seconds, "They come from then")->check(between(0, kSecondsInDay));
  add("--late-after-seconds", arrivals.late_after_seconds, "and until then")->check(between(0, kSecondsInDay));
  add("--joins-in", arrivals.joins_in, "Epochs with joins, and a full quota of other changes")->delimiter(',');
  add("--joins", arrivals.joins, "In each of them")->check(CLI::Range(std::size_t{0}, kMostRelays));
}

void add_loss_options(CLI::App& command, LossPlan& loss) {
  CLI::Option* lose =
      command.add_option("--lose", loss.share, "Kill honest nodes with this share of all relays, for good")
          ->check(between(0, 0.99));
  command.add_option("--lose-at", loss.at, "In epochs from the first close: 1.5 is the middle of epoch 2")
      ->check(between(0.1, kMostEpochs))
      ->needs(lose);
  command.add_flag("--lose-region", loss.one_region, "The lost are the relays nearest to one place")->needs(lose);
  command.add_option("--back-after-seconds", loss.back_after_seconds, "The lost return after this long")->needs(lose);
}

// NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet.
void slow_down_disks_of_children(std::uint32_t iops) {
  // The loader would only warn of a missing library.
  setenv("LD_PRELOAD", std::filesystem::canonical(this_program().parent_path() / "libdriftway_slow_disk.so").c_str(),
         1);
  setenv("SLOW_DISK_IOPS", std::to_string(iops).c_str(), 1);
}
// NOLINTEND(concurrency-mt-unsafe)

void add_run(CLI::App& program) {
  struct Options {
    Plan plan;
    std::uint32_t nodes = 0;
    std::uint32_t addresses_a_node = 6;
    std::uint32_t disk_iops = 0;
    std::filesystem::path out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("run", "Run a cluster on this machine, and check its promises");
  command.add_option("--nodes", options->nodes, "Processes")
      ->required()
      ->check(CLI::Range(std::size_t{1}, LoopbackBlock::kMostAddresses));
  command.add_option("--addresses-a-node", options->addresses_a_node, "For its relays, as far as 1,023 in all allow")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  command.add_option("--out", options->out, "A folder for the nodes' files and the results")->required();
  add_network_options(command, options->plan);
  add_machine_options(command, options->plan);
  add_arrival_options(command, options->plan.arrivals);
  add_loss_options(command, options->plan.loss);
  command
      .add_option("--disk-iops", options->disk_iops, "Operations a second of each node's disk. A sync takes 9 or more")
      ->check(CLI::PositiveNumber);
  command.callback([options] {
    if (options->disk_iops != 0) slow_down_disks_of_children(options->disk_iops);
    run_cluster(options->plan, options->nodes, options->addresses_a_node, options->out);
  });
}

void add_resume(CLI::App& program) {
  const auto folder = std::make_shared<std::filesystem::path>();
  CLI::App& command = *program.add_subcommand("resume", "Start a finished run's nodes again, for the page and clients");
  command.add_option("folder", *folder, "The run's --out")->required();
  command.callback([folder] { resume_cluster(*folder); });
}

void add_plan(CLI::App& program) {
  struct Options {
    Plan plan;
    std::filesystem::path addresses;
    std::uint32_t first_close_seconds = 0;
    std::filesystem::path out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("plan", "Plan a run on many machines");
  command.add_option("--addresses", options->addresses, "A file with each machine's IP address on a line")->required();
  command.add_option("--spare-addresses", options->plan.spare_addresses, "A second one for each machine")
      ->delimiter(',');
  command.add_option("--first-close", options->first_close_seconds, "When epoch 0 closes, in Unix seconds")->required();
  command.add_option("--out", options->out, "The plan's file")->required();
  add_network_options(command, options->plan);
  add_machine_options(command, options->plan);
  add_arrival_options(command, options->plan.arrivals);
  add_loss_options(command, options->plan.loss);
  command
      .add_option("--restart-at", options->plan.loss.restart_at,
                  "When bench/cluster/maintainer.py restarts the stalled log. It counts like --lose-at")
      ->needs("--lose")
      ->excludes("--back-after-seconds");
  command
      .add_option("--calibration-seconds", options->plan.calibration_seconds,
                  "To measure the real paths in, before the warm-up")
      ->default_val(kCalibrationSeconds);
  command.callback([options] {
    options->plan.addresses = read_addresses(options->addresses);
    options->plan.first_close_ms = Milliseconds{Seconds{options->first_close_seconds}}.count();
    found_network(Layout(options->plan));  // So that a bad plan fails here, and not on every machine.
    write_plan(options->out, options->plan);
  });
}

void add_node_place(CLI::App& command, MachineOptions& options) {
  command.add_option("--index", options.node, "The machine's place among the addresses, from 0")->required();
  command.add_option("--data", options.data, "A folder for the node's files and store")->required();
  command.add_option("--records", options.records, "A folder for its record and log")->required();
  command.add_flag("--recovered", options.recovered, "Its disk was lost or restored");
}

void add_machine(CLI::App& program) {
  struct Options {
    std::filesystem::path plan;
    MachineOptions machine;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("machine", "Run one machine's share of a plan, or resume it");
  command.add_option("--plan", options->plan)->required();
  add_node_place(command, options->machine);
  command.add_option_function<std::uint32_t>(
      "--linger-seconds", [options](std::uint32_t seconds) { options->machine.linger = Seconds{seconds}; },
      fmt::format("How long to serve the others after the last epoch [{}]", options->machine.linger.count()));
  command.add_option_function<std::uint32_t>(
      "--patience-seconds", [options](std::uint32_t seconds) { options->machine.patience = Seconds{seconds}; },
      "How long to wait for an overdue epoch: the longest partition that you will make [0]");
  command.callback([options] { run_machine(read_plan(options->plan), options->machine); });
}

void add_merge(CLI::App& program) {
  struct Options {
    std::filesystem::path plan;
    std::filesystem::path records;
    Excuses excuses;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("merge", "Merge the machines' records, and check the promises");
  command.add_option("--plan", options->plan)->required();
  command.add_option("--records", options->records, "A folder that holds them, at any depth")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--partitioned-epochs", options->excuses.partitioned_epochs, "These may be late or incomplete")
      ->delimiter(',');
  command.add_option("--lost-nodes", options->excuses.lost_nodes, "These machines were destroyed")->delimiter(',');
  command.callback([options] { merge_records(read_plan(options->plan), options->records, options->excuses); });
}

void add_replay(CLI::App& program) {
  const auto folder = std::make_shared<std::filesystem::path>();
  CLI::App& command = *program.add_subcommand("replay", "Judge again an epoch that broke a promise in a run");
  command.add_option("folder", *folder, "A failed-epoch-N among the run's records")->required();
  command.callback([folder] { write_output(replay_failed_epoch(*folder)); });
}

void add_node(CLI::App& program) {
  const auto options = std::make_shared<MachineOptions>();
  CLI::App& command = *program.add_subcommand("node", "One node's process, as run and machine start it");
  add_node_place(command, *options);
  const CLI::Option* is_new = command.add_flag("--new")->description("Make its store")->excludes("--recovered");
  const CLI::Option* moved = command.add_flag("--moved")->description("Take a copy of its store for the newest");
  command.callback([options, is_new, moved] {
    std::optional<Origin> origin;
    if (*moved) origin = Origin::kMoved;
    if (*is_new || options->recovered) origin = options->recovered ? Origin::kRecovered : Origin::kNew;
    run_lab_node(NodePaths(options->data, options->records, options->node), options->node, origin);
  });
}

}  // namespace
}  // namespace driftway::lab

void driftway::add_cluster_commands(CLI::App& program) {
  lab::add_run(program);
  lab::add_resume(program);
  lab::add_plan(program);
  lab::add_machine(program);
  lab::add_merge(program);
  lab::add_replay(program);
  lab::add_node(program);
}
