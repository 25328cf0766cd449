#include "lab/cluster/launcher.h"

#include <csignal>
#include <deque>

#include "files/whole_file.h"
#include "lab/cluster/calibration.h"
#include "lab/cluster/findings_text.h"
#include "lab/cluster/loopback_block.h"
#include "lab/cluster/summary_output.h"
#include "lab/cluster/supervisor.h"
#include "store/sqlite_store.h"

namespace driftway::lab {
namespace {

constexpr long kLookNanoseconds = 100'000'000;
constexpr Seconds kBetweenProgressLines{10};

using Crew = std::deque<Supervisor>;

// Takes SIGINT and SIGTERM away from this thread and from those that it starts.
class Interruption {
 public:
  Interruption() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool comes_in_a_moment() const {
    const timespec moment{.tv_nsec = kLookNanoseconds};
    return sigtimedwait(&signals_, nullptr, &moment) > 0;
  }

 private:
  sigset_t signals_{};
};

// Shows what the supervisors see.
class Progress {
 public:
  Progress(const Layout& layout, const Crew& crew, std::filesystem::path nodes_file)
      : layout_(layout), crew_(crew), nodes_file_(std::move(nodes_file)) {}

  // Returns whether every supervisor is done.
  bool show() {
    std::vector<Sighting> sightings(crew_.size());
    std::ranges::transform(crew_, sightings.begin(), &Supervisor::sighting);
    list_nodes(sightings);
    show_faults(sightings);
    show_epoch(sightings);
    if (now() >= next_line_) show_stages(sightings);
    return std::ranges::all_of(sightings, &Sighting::done) && shown_ >= most_epochs(sightings);
  }

 private:
  static std::size_t most_epochs(const std::vector<Sighting>& sightings) {
    std::size_t most = 0;
    for (const Sighting& seen : sightings) most = std::max(most, seen.record.epochs.size());
    return most;
  }

  std::string url(NodeIndex node) const { return "http://" + to_string(layout_.local_http(node)); }

  // From when every node has answered.
  void list_nodes(const std::vector<Sighting>& sightings) {
    const auto has_been_up = [](const Sighting& seen) { return seen.status || seen.record.restarts > 0 || seen.done; };
    if (listed_.empty() && !std::ranges::all_of(sightings, has_been_up)) return;
    std::vector<RunningNode> nodes;
    nodes.reserve(crew_.size());
    for (std::size_t place = 0; place < crew_.size(); ++place) {
      nodes.push_back({crew_[place].node(), sightings[place].process, crew_[place].paths().store});
    }
    std::string text = nodes_csv(layout_, nodes);
    if (text == listed_) return;
    write_file_atomically(nodes_file_, text);
    if (listed_.empty()) {
      write_output(fmt::format("Up, and listed in {0}. While it runs, its page is at {1}/\n", nodes_file_.string(),
                               url(crew_[0].node())));
    }
    listed_ = std::move(text);
  }

  void show_faults(const std::vector<Sighting>& sightings) {
    for (const Sighting& seen : sightings) {
      for (std::size_t& shown = faults_shown_[seen.record.node]; shown < seen.record.faults.size(); ++shown) {
        write_output(fmt::format("Node {}: {}\n", seen.record.node, seen.record.faults[shown]));
      }
    }
  }

  void show_epoch(const std::vector<Sighting>& sightings) {
    const auto is_past = [&](const Sighting& seen) { return seen.done || seen.record.epochs.size() > shown_; };
    if (shown_ >= most_epochs(sightings) || !std::ranges::all_of(sightings, is_past)) return;
    std::vector<NodeRecord> records(sightings.size());
    std::ranges::transform(sightings, records.begin(), &Sighting::record);
    write_output(shown_ == 0 ? "Epoch 0 has opened the first beacon\n"
                             : epoch_text(summarize_epoch(layout_.plan(), shown_, records)));
    ++shown_;
  }

  void show_stages(const std::vector<Sighting>& sightings) {
    std::map<std::string, std::size_t> stages;
    std::size_t reports = 0;
    for (const Sighting& seen : sightings) {
      ++stages[seen.status ? fmt::format("in epoch {} ({})", seen.status->epoch.value, seen.status->stage) : "down"];
      if (seen.status) reports = std::max(reports, seen.status->reports_held);
    }
    std::string line = fmt::format("[{:4} s]", std::chrono::round<Seconds>(now() - began_).count());
    for (const auto& [stage, nodes] : stages) line += fmt::format(" {} {},", nodes, stage);
    write_output(fmt::format("{} {} reports in\n", line, reports));
    next_line_ = now() + kBetweenProgressLines;
  }

  const Layout& layout_;
  const Crew& crew_;
  const std::filesystem::path nodes_file_;
  const WallTime began_ = now();
  WallTime next_line_ = began_ + kBetweenProgressLines;
  std::string listed_;
  std::map<NodeIndex, std::size_t> faults_shown_;
  std::size_t shown_ = 0;  // The place of the next epoch to show.
};

// Until `linger` after all are done, or until interrupted.
std::vector<NodeRecord> see_through(Crew& crew, Progress progress, const Interruption& interruption, Seconds linger) {
  std::optional<WallTime> ends;
  while ((!ends || now() < *ends) && !interruption.comes_in_a_moment()) {
    if (progress.show() && !ends) ends = now() + linger;
  }
  std::ranges::for_each(crew, &Supervisor::stop);
  write_output(ends ? "Stopping, and recomputing the verdicts from each disk\n" : "Interrupted: stopping\n");
  std::vector<NodeRecord> records(crew.size());
  std::ranges::transform(crew, records.begin(), &Supervisor::finish);
  return records;
}

std::string last_findings(const Layout& layout, const Summary& summary, const NodePaths& paths) {
  if (summary.epochs.empty() || !summary.epochs.back().complete || !store_exists(paths.store)) return "";
  const Epoch epoch{summary.epochs.back().epoch};
  const std::optional<Verdict> verdict = open_archive(paths.store)->load<Verdict>(Table::kVerdict, epoch);
  return verdict && verdict->enrolled == layout.plan().relays ? findings_text(layout.scenario(epoch), *verdict) : "";
}

void conclude(const Plan& plan, const Summary& summary, const std::filesystem::path& folder,
              std::string_view findings = "") {
  const std::filesystem::path file = folder / "summary.json";
  write_summary(file, summary);
  write_output(
      fmt::format("{}{}{}{}", closing_text(summary), findings, attack_text(plan), outcome_text(plan, summary)));
  if (!summary.broken.empty()) throw Error("the run failed: see {}", file.string());
}

}  // namespace

void run_cluster(Plan plan, std::uint32_t nodes, std::uint32_t addresses_a_node, const std::filesystem::path& out) {
  if (std::filesystem::exists(out / "plan.json"))
    throw Error("{} holds an earlier run: give a new --out", out.string());
  const LoopbackBlock block;
  const std::vector<std::string> addresses =
      block.addresses(std::min(std::size_t{nodes} * addresses_a_node, LoopbackBlock::kMostAddresses));
  plan.addresses.assign(addresses.begin(), addresses.begin() + nodes);
  plan.more_addresses.assign(addresses.begin() + nodes, addresses.end());
  plan.first_close_ms = (now() + Seconds{plan.warm_up_seconds}).time_since_epoch().count();
  const Layout layout(plan);
  const std::shared_ptr<const Network> network = found_network(layout);
  write_output(fmt::format("{} relays on {} nodes, {:.0f}% colluding ({}), {} seats, {} epochs of {} s, seed {}\n",
                           plan.relays, nodes, 100 * plan.colluders, plan.family, std::min(plan.seats, plan.relays),
                           plan.epochs, plan.epoch_seconds, plan.seed));
  std::filesystem::create_directories(out);
  write_plan(out / "plan.json", plan);

  const auto paths = [&](NodeIndex node) { return NodePaths(out, out / "records", node); };
  std::vector<std::future<void>> set_ups(nodes);  // Side by side, since each waits for its disk.
  for (NodeIndex node = 0; node < nodes; ++node) {
    set_ups[node] = std::async(std::launch::async, [&, node] { set_up_node(layout, *network, node, paths(node)); });
  }
  for (std::future<void>& set_up : set_ups) set_up.get();

  const Interruption interruption;
  Crew crew;
  for (NodeIndex node = 0; node < nodes; ++node) crew.emplace_back(layout, *network, node, paths(node));
  const Summary summary = summarize(layout, see_through(crew, {layout, crew, out / "nodes.csv"}, interruption, {}));
  conclude(plan, summary, out, last_findings(layout, summary, paths(0)));
}

void run_machine(const Plan& plan, const MachineOptions& options) {
  const Layout layout(plan);
  const std::shared_ptr<const Network> network = found_network(layout);
  const NodePaths paths(options.data, options.records, options.node);
  set_up_node(layout, *network, options.node, paths);
  calibrate(layout, options.node, paths);

  const Interruption interruption;
  Crew crew;
  crew.emplace_back(layout, *network, options.node, paths, options.recovered, options.patience);
  const Progress progress(layout, crew, std::filesystem::path(paths.record).replace_extension("csv"));
  const NodeRecord record = see_through(crew, progress, interruption, options.linger).front();
  if (!record.faults.empty()) throw Error("node {}: {}", options.node, fmt::join(record.faults, "; "));
  if (!record.finished) throw Error("node {} did not finish", options.node);
}

void merge_records(const Plan& plan, const std::filesystem::path& records, const Excuses& excuses) {
  const Layout layout(plan);
  const std::string network = to_hex(found_network(layout)->id);
  std::vector<NodeRecord> found;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(records)) {
    const std::filesystem::path& file = entry.path();
    if (!file.filename().string().starts_with("node-") || file.extension() != ".json") continue;
    found.push_back(read_record(file));
    if (found.back().network != network) throw Error("{} is of another run", file.string());
  }
  std::ranges::sort(found, {}, &NodeRecord::node);
  if (const auto twice = std::ranges::adjacent_find(found, {}, &NodeRecord::node); twice != found.end()) {
    throw Error("{} holds two records of node {}", records.string(), twice->node);
  }
  const Summary summary = summarize(layout, found, excuses);
  for (const EpochSummary& epoch : summary.epochs) write_output(epoch_text(epoch));
  conclude(plan, summary, records);
}

}  // namespace driftway::lab
