// One close of a network of any size, on the real protocol and in simulated time. Each node has a core and a line, and
// pays for its work with the processor time that it took here. docs/performance.md says what is left out.
#include <CLI/CLI.hpp>
#include <barrier>
#include <numeric>
#include <ranges>
#include <thread>

#include "base/parallel.h"
#include "bench/close/host.h"
#include "bench/close/shared_work.h"
#include "lab/cluster/wait_profile.h"
#include "lab/world/accuracy.h"

namespace driftway::bench {
namespace {

struct Options {
  Plan plan;
  std::uint32_t threads = std::thread::hardware_concurrency();
  std::uint32_t deadline_seconds = 120;
  bool until_served = false;
};

bool counts(const Host& host) { return host.site.fate == Fate::kHonest; }

// Whether all finished by the deadline.
bool run(std::deque<Host>& hosts, const Options& options) {
  FineTime end = kClose - options.plan.warm_up;
  std::vector<Host*> due;
  std::atomic<std::size_t> next = 0;
  bool has_finished = false;
  std::atomic<bool> is_over = false;
  std::barrier turn(options.threads, [&]() noexcept {
    end += kLeastDelay;
    next = 0;
    due.clear();
    has_finished = true;
    for (Host& host : hosts) {
      if (host.next_due() < end) due.push_back(&host);
      has_finished =
          has_finished && (!counts(host) || (options.until_served ? host.reading.serves_at : host.reading.sealed_at));
    }
    std::ranges::partition(due, [](const Host* host) { return host->site.is_member; });  // Theirs take longest.
    is_over = has_finished || end > kClose + Seconds{options.deadline_seconds};
  });
  const auto work = [&] {
    for (turn.arrive_and_wait(); !is_over; turn.arrive_and_wait()) {
      for (std::size_t index = next++; index < due.size(); index = next++) due[index]->run_before(end);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < options.threads) threads.emplace_back(work);
  threads.clear();
  return has_finished;
}

void print_row(std::string_view label, std::vector<double> sample) {
  const std::size_t nodes = sample.size();
  const double mean = std::reduce(sample.begin(), sample.end()) / static_cast<double>(nodes);
  const Spread spread = Spread::of(std::move(sample));
  fmt::print("{:44}{:6}{:9.2f}{:9.2f}{:9.2f}{:9.2f}\n", label, nodes, mean, spread.median, spread.percentile_99,
             spread.worst);
}

double seconds_to(std::optional<FineTime> time) {
  return time ? std::chrono::duration<double>(*time - kClose).count() : std::numeric_limits<double>::infinity();
}

void print_traffic(const std::deque<Host>& hosts, bool of_members) {
  std::map<std::string, Traffic> sums;
  std::map<std::string, double> most_out;
  double nodes = 0;
  for (const Host& host : hosts) {
    if (!counts(host) || host.site.is_member != of_members) continue;
    nodes += 1;
    for (const auto& [kind, traffic] : host.reading.traffic) {
      Traffic& sum = sums[kind];
      sum = {sum.messages_out + traffic.messages_out, sum.bytes_out + traffic.bytes_out,
             sum.messages_in + traffic.messages_in, sum.bytes_in + traffic.bytes_in};
      most_out[kind] = std::max(most_out[kind], traffic.bytes_out);
    }
  }
  fmt::print("{:28}{:>10}{:>10}{:>10}{:>10}{:>14}\n", of_members ? "a mean member" : "a mean node without a seat",
             "sends", "KB", "receives", "KB", "most KB sent");
  for (const auto& [kind, sum] : sums) {
    fmt::print("  {:26}{:10.1f}{:10.1f}{:10.1f}{:10.1f}{:14.1f}\n", kind, sum.messages_out / nodes,
               sum.bytes_out / nodes / std::kilo::num, sum.messages_in / nodes, sum.bytes_in / nodes / std::kilo::num,
               most_out[kind] / std::kilo::num);
  }
}

void print_block(const Host& keeper, Epoch epoch) {
  const auto block = keeper.site.store.load<Block>(Table::kBlock, epoch);
  if (!block) return;
  const Body& body = block->body;
  fmt::print("the block has {} KB, with {} reports, {} changes and {} KB of lists\n",
             encode(*block).size() / std::kilo::num, body[Section::kReports].size(), body[Section::kChanges].size(),
             encode(body[Section::kLists]).size() / std::kilo::num);
}

void report(const std::deque<Host>& hosts, const Eve& eve, const Options& options) {
  const Epoch epoch = eve.context->epoch();
  std::map<std::string, std::vector<double>> samples;
  std::map<std::string, std::vector<lab::StepsMs>> steps;
  std::set<std::uint32_t> views;
  for (const Host& host : hosts | std::views::filter(counts)) {
    const std::string kind = host.site.is_member ? "seated" : "no seat";
    for (const std::string& among : {std::string("all"), kind}) {
      samples[among + ": seconds until it serves"].push_back(seconds_to(host.reading.serves_at));
      if (!options.until_served)
        samples[among + ": seconds until it has sealed"].push_back(seconds_to(host.reading.sealed_at));
    }
    for (const auto& [name, amount] : host.reading.amounts)
      samples[fmt::format("{}: {}", kind, name)].push_back(amount);
    for (const auto& [name, count] : host.view().counters) {
      if (name.ends_with("turned_away") || name == "invalid_messages")
        samples["all: " + name].push_back(static_cast<double>(count));
    }
    if (const auto found = lab::steps_in(host.reading.log, epoch)) steps[kind].push_back(*found);
    if (const auto decision = host.site.store.load<Decision>(Table::kDecision, epoch))
      views.insert(decision->view.value);
  }
  fmt::print("version {}, with {} members\n", options.plan.rules.value,
             std::ranges::count(eve.sites, true, &Site::is_member));
  print_block(hosts.front(), epoch);
  fmt::print("decided in view {}, and the first live leader's is {}\n", fmt::join(views, " and "),
             eve.first_view_of_a_live_leader().value);
  fmt::print("{:44}{:>6}{:>9}{:>9}{:>9}{:>9}\n", "honest and running", "nodes", "mean", "median", "99%", "worst");
  for (const auto& [label, sample] : samples) print_row(label, sample);
  for (const auto& [kind, nodes] : steps) fmt::print("{}", lab::profile_text(kind + ": ms to each step", nodes));
  for (const bool of_members : {true, false}) print_traffic(hosts, of_members);
}

[[noreturn]] void measure(const Options& options) {
  const Span& late = options.plan.late_span;
  if (late.before_seconds + late.after_seconds < 0) throw Error("the time for late reports ends before it begins");
  loop_threads = options.threads;
  Eve eve(options.plan);
  share_work(eve, options.plan);
  std::deque<Host> hosts;
  for (std::uint32_t number = 0; number < options.plan.nodes; ++number)
    hosts.emplace_back(number, eve, options.plan, hosts);
  const bool has_finished = run(hosts, options);
  report(hosts, eve, options);
  if (!has_finished) fmt::print("not every node had finished after {} s\n", options.deadline_seconds);
  std::fflush(stdout);
  std::quick_exit(has_finished ? 0 : 1);  // Freeing every node would take minutes.
}

}  // namespace
}  // namespace driftway::bench

int main(int count, char** arguments) try {
  driftway::bench::Options options;
  driftway::bench::Plan& plan = options.plan;
  CLI::App program("The wait from a close to its verdict, on every node of a simulated network");
  program.option_defaults()->always_capture_default();
  program.add_option("--relays", plan.relays)->check(CLI::Range(std::size_t{1000}, driftway::kMostRelays));
  program.add_option("--nodes", plan.nodes)->check(CLI::Range(16, 200'000));
  program.add_option("--seats", plan.seats)->check(CLI::Range(4, 256));
  program.add_option("--seed", plan.seed);
  program.add_flag("--spoiled", plan.spoiled,
                   "15% sign two reports and deliver nothing, 3% are down, and the leader and 5% die at the close");
  program.add_flag("--colluders-list", plan.colluders_list, "They send their lists, and so are counted on");
  using driftway::bench::Doubles;
  const std::map<std::string, Doubles> doubles{
      {"early", Doubles::kEarly}, {"second-late", Doubles::kSecondLate}, {"both-late", Doubles::kBothLate}};
  program.add_option("--doubles", plan.doubles, "Whether their two reports come minutes before the close, or at it")
      ->transform(CLI::CheckedTransformer(doubles));
  const CLI::Range in_the_warm_up(-20.0, 20.0);
  program.add_option("--doubles-before-seconds", plan.doubles_span.before_seconds)->check(CLI::Range(0.0, 20.0));
  program.add_option("--absent-share", plan.absent_share, "Of the reports, which never come")
      ->check(CLI::Range(0.0, 0.3));
  program.add_option("--late-reports", plan.late_reports, "They are handed to their nodes around the cutoff");
  program.add_option("--late-before-seconds", plan.late_span.before_seconds, "Late reports and changes come from then")
      ->check(in_the_warm_up);
  program.add_option("--late-after-seconds", plan.late_span.after_seconds, "and until then")->check(in_the_warm_up);
  program.add_option("--joins", plan.joins)->check(CLI::Range(0, 100'000));
  program.add_option("--other-changes", plan.other_changes, "The quota is 1/32 of the relays");
  program.add_option("--late-share-of-changes", plan.late_share_of_changes)->check(CLI::Range(0.0, 1.0));
  program.add_option("--phantom-share", plan.phantom_share, "Of the members, which name changes that nobody can get")
      ->check(CLI::Range(0.0, 0.25));
  program.add_option("--rules", plan.rules.value)->check(CLI::Range(5, int{driftway::kNewestRules.value}));
  program.add_option("--collectors", plan.collectors, "Of a round of votes. As many as the seats turn them off")
      ->check(CLI::Range(1, 256));
  program.add_option("--line-mbit", plan.line_mbit)->check(CLI::Range(0.1, 1e4));
  program.add_option("--judging-seconds", plan.judging_seconds, "Of a core")->check(CLI::Range(0.0, 100.0));
  program.add_option("--message-us", plan.message_us, "Of a core, for each message sent or received")
      ->check(CLI::Range(0.0, 1e4));
  program.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  program.add_option("--deadline-seconds", options.deadline_seconds);
  program.add_flag("--until-served", options.until_served, "Stop once every node serves the verdict");
  CLI11_PARSE(program, count, arguments);
  driftway::bench::measure(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
