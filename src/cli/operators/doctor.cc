// Each check returns what it found, or throws an Error that says what to do. One that fails does not stop the others.
#include <sys/timex.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "api/memory_limit.h"
#include "base/clock.h"
#include "base/random.h"
#include "cli/operators/commands.h"
#include "cli/operators/doctor_relays.h"
#include "cli/operators/free_ports.h"
#include "config/node_files.h"
#include "directory/majority.h"
#include "files/utc_time.h"
#include "http/client/client.h"
#include "net/reach.h"
#include "node/data_folder.h"
#include "protocol/sync/checkpoint.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

constexpr Seconds kLargestClockError{3};
constexpr Seconds kLongestRead{10};
constexpr std::uintmax_t kLeastFreeBytes = 1'000'000'000;
constexpr std::uintmax_t kSlowStoreBytes = 100'000'000;
constexpr std::size_t kPeersToTry = 8;
constexpr std::uint64_t kSentPerSkipped = 20;  // Each pair is timed a dozen times, so a few losses do no harm.

// Becomes a warning.
struct Doubt : Error {
  using Error::Error;
};

void require_writable(const std::filesystem::path& path) {
  if (access(path.c_str(), W_OK) == 0 || errno == ENOENT) return;  // A running node has short-lived files.
  throw Error("this user cannot write {}: {}. Run `doctor` as the node's user, who must own the folder and its files",
              path.string(), std::generic_category().message(errno));
}

DirectoryWatch read_once(DirectoryFeed feed, Now now) {
  feed.writes_spare = false;
  std::packaged_task<DirectoryWatch()> read([feed, now] {
    DirectoryWatch watch(feed, now);
    watch.poll(now);
    return watch;
  });
  std::future<DirectoryWatch> result = read.get_future();
  std::thread(std::move(read)).detach();
  if (feed.url.empty() && result.wait_for(kLongestRead) != std::future_status::ready) {
    throw Error("a read of {} does not return", feed.file.string());
  }
  return result.get();
}

class Doctor {
 public:
  explicit Doctor(const HealthOptions& options) : options_(options), config_(read_config(options.config)) {}

  int examine() {
    check("genesis", [&] { return genesis(); });
    check("directory", [&] { return directory(); });
    if (config_.relays.size() > 1) check("keys", [&] { return keys(); });
    if (network_) check("store", [&] { return store(); });
    check("clock", [&] { return clock(); });
    check("node", [&] { return node(); });
    if (!config_.local_http.empty() && !running_) check("ports", [&] { return free_ports(); });
    if (running_) check("ports", [&] { return open_ports(); });
    if (running_ && !config_.relays.empty()) check("probes", [&] { return probes(); });
    if (running_ && !running_->probe_handicaps().empty())
      print_check(Mark::kWarn, "timing", running_->probe_handicaps());
    if (running_ && network_) check("queue", [&] { return queue(); });
    if (network_) check("peers", [&] { return peers(); });
    return failures_ + check_relays({config_, directory_, state_.roster, running_});
  }

 private:
  void check(const std::string& subject, const std::function<std::string()>& run) {
    try {
      print_check(Mark::kOk, subject, run());
    } catch (const Doubt& doubt) {
      print_check(Mark::kWarn, subject, doubt.what());
    } catch (const std::runtime_error& failure) {
      ++failures_;
      print_check(Mark::kFail, subject, failure.what());
    }
  }

  std::string genesis() {
    network_ = read_genesis_file(config_.genesis);
    state_ = first_state(network_->genesis);
    return fmt::format("network {:?} ({})", network_->genesis.name, to_hex(network_->id));
  }

  // A maintainer's trouble is a failure only if it leaves no majority.
  std::string directory() {
    if (config_.directories.empty()) return "none is needed without relays";
    std::vector<std::shared_ptr<const Directory>> copies;
    std::vector<std::string> problems;
    std::string published;
    const Now now = SystemClock().now();
    for (const DirectoryFeed& feed : directory_feeds(config_, network_.get())) {
      std::shared_ptr<const Directory>& copy = copies.emplace_back();
      try {
        const DirectoryWatch watch = read_once(feed, now);
        copy = watch.directory();
        if (!watch.problem().empty()) throw Error("{}", watch.problem());
        const std::optional<Edition>& edition = watch.edition();
        if (!edition) continue;
        if (now.wall > edition->valid_until) {
          throw Error("{}: {}", feed.url.empty() ? feed.file.string() : feed.url.shown(),
                      stale_directory_words(edition->published_at));
        }
        published +=
            fmt::format("{} {}", published.empty() ? ", published at" : " and", utc_text(edition->published_at));
      } catch (const Error& cause) {
        problems.emplace_back(cause.what());
      }
    }
    if (copies.size() - problems.size() < majority_of(copies.size())) throw Error("{}", fmt::join(problems, "; "));
    const Directory& held = directory_.emplace(listed_by_most(copies));
    if (!problems.empty()) throw Doubt("most of its maintainers are sound, but {}", fmt::join(problems, "; "));
    return fmt::format("{} relays{}{}", held.by_id.size(),
                       held.network_size == 0 ? "" : fmt::format(" of the network's {}", held.network_size), published);
  }

  std::string keys() const { return fmt::format("{} different ones", read_keys_of(config_).size()); }

  std::string store() {
    if (!store_exists(config_.data)) throw Doubt("there is none yet: start the node once with --new or --recover");
    require_writable(config_.data);
    std::uintmax_t size = 0;
    for (const auto& file : std::filesystem::directory_iterator(config_.data)) {
      std::error_code is_no_file;
      const std::uintmax_t bytes = file.file_size(is_no_file);
      if (!is_no_file) size += bytes;
      if (!is_no_file || file.path().filename() == "stamp") require_writable(file);
    }
    const std::unique_ptr<Archive> archive = open_archive(config_.data);
    check_network_of(*archive, config_.data, *network_);
    refuse_retired_folder(config_.data, *network_);
    if (size > kSlowStoreBytes) tell("reading all {} MB of the store", size / 1'000'000);
    check_store(config_.data);
    const Epoch epoch = archive->load<Head>(Table::kHead)->epoch;
    if (auto state = archive->load<State>(Table::kState, epoch)) state_ = std::move(*state);
    if (const std::optional<TrustedCommittee>& trusted = config_.checkpoint) {
      const auto stored = archive->load<CommitteeKeys>(Table::kCommittee, network_->genesis.term_start(trusted->epoch));
      if (stored) trusted->check(committee_hash(*stored));
    }
    const std::uintmax_t free_bytes = std::filesystem::space(config_.data).available;
    if (free_bytes < kFullDiskBytes) throw Error("its disk is full");
    if (free_bytes < kLeastFreeBytes) throw Doubt("only {} MB are free on its disk", free_bytes / 1'000'000);
    if (!config_.relays.empty() && (has_note_of_doubt(config_.data) || may_be_a_copy(config_.data))) {
      throw Doubt("it may be a copy or a restored backup. {}", kWhatADoubtCosts);
    }
    return fmt::format("intact, and at epoch {}", epoch.value);
  }

  std::string clock() const {
    if (options_.node.empty()) {
      timex state{};
      const int condition = ntp_adjtime(&state);
      if (condition >= 0 && condition != TIME_ERROR) return "synchronised";
      throw Doubt("the kernel does not say that it is synchronised. Run an NTP client, or compare with --node URL");
    }
    // A cache keeps the date of a stored answer, so this asks for a path that nobody has asked for. A 404 will do.
    const std::string path = "/v1/clock-" + to_hex(system_entropy());
    const WallTime before = SystemClock().now().wall;
    const std::optional<WallTime> theirs = download(egress_, options_.node, path).date;
    const WallTime after = SystemClock().now().wall;
    if (!theirs) throw Doubt("{} did not give its time", options_.node);
    if (*theirs < before - kLargestClockError || *theirs > after + kLargestClockError) {
      throw Error("it differs from that of {} by {} s, so reports may miss the cutoff. Run an NTP client",
                  options_.node, std::chrono::round<Seconds>(after - *theirs).count());
    }
    return fmt::format("within {} s of {}", kLargestClockError.count(), options_.node);
  }

  // Only a restart can put the epochs' numbers ahead of the calendar.
  std::string words_on_checkpoint() const {
    if (!network_ || !config_.checkpoint) return "";
    const Genesis& genesis = network_->genesis;
    const std::int64_t epochs = config_.checkpoint->epoch.value;
    if (genesis.first_close + (epochs - 1) * genesis.epoch_length <= SystemClock().now().wall) return "";
    return fmt::format(
        ". Its `checkpoint` names epoch {}, which has yet to come unless the network was restarted, and it "
        "does not vote until then. If that is of an earlier network, remove it",
        epochs);
  }

  std::string node() {
    try {
      running_ = LocalNode::at(egress_, local_url(config_));
    } catch (const Error& cause) {
      if (network_) refuse_old_trust(network_->genesis, state_, config_.checkpoint, SystemClock().now().wall);
      throw Doubt("it does not seem to be running: {}{}", cause.what(), words_on_checkpoint());
    }
    const Json& status = running_->status;
    if (network_) running_->require_network(network_->id);
    try {
      running_->require_health(config_);
    } catch (const Error& cause) {
      throw Error("{}{}", cause.what(), status.at("caught_up") == true ? "" : words_on_checkpoint());
    }
    return fmt::format("running and caught up, with {} peers", status.at("peers").get<int>());
  }

  std::string free_ports() const {
    require_free_ports(config_);
    return "all can be bound";
  }

  std::set<Endpoint> own_endpoints() const {
    std::set<Endpoint> own;
    for (const RelayConfig& relay : config_.relays) {
      for (const Families family : {kIpv4, kIpv6}) {
        if (const auto endpoint = relay.description.peer_endpoint(family)) own.insert(*endpoint);
      }
    }
    return own;
  }

  std::set<Endpoint> reach(const std::set<Endpoint>& endpoints) const {
    try {
      for (const Endpoint& endpoint : endpoints) egress_.require_direct(to_string(endpoint), "this check");
    } catch (const Error& cause) {
      throw Doubt("{}", cause.what());
    }
    return reachable(endpoints);
  }

  std::string open_ports() const {
    const std::set<Endpoint> own = own_endpoints();
    const std::set<Endpoint> reached = reach(own);
    for (const Endpoint& endpoint : own) {
      if (reached.contains(endpoint)) continue;
      throw Doubt("TCP {} does not answer from here. Check the firewall; behind a NAT it may still answer others",
                  to_string(endpoint));
    }
    return "the node answers at each relay's address";
  }

  std::string probes() const {
    if (const std::string warning = running_->status.value("probe_warning", ""); !warning.empty()) {
      throw Doubt("{}", warning);
    }
    const auto count = [&](const char* name) { return running_->status.at("counters").value(name, std::uint64_t{}); };
    const std::uint64_t sent = count("probe_questions_sent");
    const std::uint64_t skipped = count("probe_bursts_skipped");
    if (skipped * kSentPerSkipped > sent) {
      throw Doubt(
          "since its start the node sent {}, and was too late for {} more. The machine is short of CPU, or pauses",
          sent, skipped);
    }
    const std::uint64_t answered = count("probe_questions_answered");
    if (sent != 0 && answered == 0) throw Doubt("since its start the node sent {}, and no answer came in", sent);
    return fmt::format("since its start the node sent {}, and got {} answers", sent, answered);
  }

  std::string queue() const {
    const std::size_t waiting = running_->status.value("waiting_changes", std::size_t{});
    if (waiting == 0) return "the last block left no join or other change waiting";
    const Json& relays = running_->relays;
    if (std::any_of(relays.begin(), relays.end(), [](const Json& relay) { return relay.value("refused", false); })) {
      return "recent blocks had room for more changes";
    }
    const std::uint32_t least = network_->genesis.most_changes;
    const std::size_t most = ChangeQuota::of(least, state_.roster.size()).of_joins;
    throw Doubt(
        "{} joins or other changes are waiting, and the network takes about {} an epoch. Keep the "
        "node running: `status` fails for a relay until its turn comes",
        waiting, most);
  }

  // The endpoints of a few other nodes. A node dials every address family, so all are tried.
  std::set<std::set<Endpoint>> some_peers() const {
    const std::set<Endpoint> own = own_endpoints();
    std::set<std::set<Endpoint>> likely;
    std::set<std::set<Endpoint>> all;  // With a few that share no family with the settings.
    for (const std::uint32_t index : Random(system_entropy(), "doctor").permutation(state_.roster.size())) {
      const Description& relay = state_.roster[index].entry.description;
      std::set<Endpoint> endpoints;
      for (const IpAddress& ip : relay.addresses.all()) endpoints.insert({ip, relay.peer_port});
      if (std::ranges::find_first_of(endpoints, own) != endpoints.end()) continue;
      auto& kind = (relay.addresses.families() & config_.families()) != 0 ? likely : all;
      if (kind.size() < kPeersToTry) kind.insert(endpoints);
    }
    all.merge(likely);
    for (const Endpoint& seed : config_.seeds) all.insert({seed});
    return all;
  }

  std::string peers() const {
    const std::set<std::set<Endpoint>> tried = some_peers();
    if (tried.empty()) return "the roster has no other node";
    std::set<Endpoint> endpoints;
    for (const std::set<Endpoint>& node : tried) endpoints.insert(node.begin(), node.end());
    const std::set<Endpoint> reached = reach(endpoints);
    if (reached.empty()) {
      throw Error("none of {} accepts a connection. Check the firewall, or add `seeds`", tried.size());
    }
    // Of the nodes that answer, those with an address of each family show whether that family works from here.
    std::size_t answering = 0;
    Families offered = 0;
    Families working = 0;
    for (const std::set<Endpoint>& node : tried) {
      if (std::ranges::find_first_of(node, reached) == node.end()) continue;
      ++answering;
      for (const Endpoint& endpoint : node) {
        offered |= family_of(endpoint.ip);
        if (reached.contains(endpoint)) working |= family_of(endpoint.ip);
      }
    }
    const std::string result = fmt::format("{} of {} tried accept a connection", answering, tried.size());
    if (const Families lost = config_.families() & offered & ~working; lost != 0) {
      throw Doubt("{}, but none over {}. The node links over the other family: check this machine's route and firewall",
                  result, lost == kIpv4 ? "IPv4" : "IPv6");
    }
    return result;
  }

  const HealthOptions& options_;
  Egress egress_ = Egress::of_environment({options_.node});
  NodeConfig config_;
  std::shared_ptr<const Network> network_;
  std::optional<Directory> directory_;
  State state_;  // The newest that is known here.
  std::optional<LocalNode> running_;
  int failures_ = 0;
};

}  // namespace

void run_doctor(const HealthOptions& options) {
  if (const int failures = Doctor(options).examine(); failures != 0) throw Error("checks that failed: {}", failures);
}

}  // namespace driftway
