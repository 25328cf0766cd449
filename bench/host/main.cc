// One real node that hosts many relays, among the peers whose draws name it, on loopback. Each peer has the node's own
// code for dialling and greeting, and is otherwise a script: first it only keeps up its link, and then it asks.
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <boost/asio/write.hpp>
#include <csignal>

#include "config/node_files.h"
#include "files/whole_file.h"
#include "lab/world/accuracy.h"
#include "net/acceptor.h"
#include "net/framing.h"
#include "node/data_folder.h"
#include "node/descriptors.h"
#include "node/driver.h"
#include "node/logging.h"
#include "protocol/peers/peers.h"
#include "tests/roster/founders.h"

namespace driftway {
namespace {

constexpr Milliseconds kTurn{100};
constexpr int kTurnsBetweenRequests = 5;
constexpr std::uint16_t kPort = 17'410;

struct Options {
  std::uint32_t relays = 30'000;
  std::uint32_t hosted = 300;
  std::uint32_t peers = 2000;
  std::uint32_t seconds = 30;
};

struct Tally {
  std::size_t dials = 0;
  std::vector<double> answers_ms;
};

HostedRelay relay_of(const Genesis& genesis, std::uint32_t relay) {
  return {testing::key_of(relay), genesis.founders[relay].entry.description};
}

// The relays are with 250 providers, all on loopback.
Genesis genesis_of(const Options& options) {
  Genesis genesis{.name = "host", .founders = testing::founders(options.relays)};
  genesis.first_close = std::chrono::ceil<Seconds>(SystemClock().now().wall) + genesis.epoch_length;
  const Digest lot = system_entropy();  // So that two runs do not meet.
  for (std::uint32_t relay = 0; relay < options.relays; ++relay) {
    const auto byte = [](std::uint32_t value) { return static_cast<std::uint8_t>(value); };
    Description& description = genesis.founders[relay].entry.description;
    description.peer_port = kPort;
    description.addresses = {
        relay < options.hosted ? Ipv4{{127, 251, lot.bytes[0], byte(1 + lot.bytes[1] % 250)}}
                               : Ipv4{{127, byte(1 + relay % 250), byte(relay / 62'500), byte(1 + relay / 250 % 250)}}};
  }
  return genesis;
}

[[noreturn]] void run_the_node(const std::shared_ptr<const Network>& network, const NodeSettings& settings,
                               const std::filesystem::path& folder, int ready) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Directory directory;
  for (const Relay& each : network->genesis.founders) {
    directory.by_id[each.id()] = {each.entry.key, each.entry.description.addresses};
  }
  write_file_atomically(folder / "directory.csv", directory_text(directory));
  const NodeConfig config{.data = folder / "data",
                          .directories = {{folder / "directory.csv"}},
                          .peer_listen = {settings.relays.front().description.peer_endpoint(kIpv4).value()}};
  std::set<PublicKey> keys;
  for (const HostedRelay& relay : settings.relays) keys.insert(relay.key.public_key());
  Environment environment{network, open_data_folder(config.data, *network, Origin::kNew, keys),
                          std::make_shared<SystemClock>(), make_tcp_links(tcp_options(config))};
  environment.protocol = [&](ProtocolInputs inputs) {
    inputs.settings.relays = settings.relays;
    return standard_protocol(inputs);
  };
  environment.on_ready = [ready] { close(ready); };
  log_to_standard_error();
  Driver(config, environment).run({});
  std::quick_exit(1);
}

class ScriptedPeer {
 public:
  ScriptedPeer(asio::io_context& io, const std::shared_ptr<const Context>& context, HostedRelay relay,
               const Endpoint& node, Tally& tally)
      : settings_{.relays = {std::move(relay)}},
        node_(node),
        tally_(tally),
        socket_(io),
        outbox_(Timeouts(context->genesis().epoch_length), system_entropy()),
        peers_(outbox_, settings_, context),
        search_(peers_.seek({{node}})) {}

  bool is_linked() const { return !peers_.that_reached({}, Stage::kOpen).empty(); }

  void take_turn(bool asks) {
    step([&] {
      if (!asks || !is_linked() || asked_at_) return;
      asked_at_ = std::chrono::steady_clock::now();
      outbox_.send(link_, GetDecision{});
    });
  }

 private:
  void step(const std::function<void()>& event) {
    outbox_.begin(SystemClock().now());
    event();
    peers_.advance({});
    const Effects effects = outbox_.end();
    ErrorCode ignored;  // The next read fails too.
    for (const Send& send : effects.sends) {
      const Bytes header = frame_header(send.message->size());
      asio::write(socket_, std::array{asio::buffer(header), asio::buffer(*send.message)}, ignored);
    }
    if (!effects.closes.empty()) socket_.shutdown(TcpSocket::shutdown_both, ignored);
    if (std::ranges::count(effects.dials, node_) != 0) dial();
  }

  void dial() {
    ++tally_.dials;
    socket_.close();
    socket_.open(asio::ip::tcp::v4());
    socket_.set_option(asio::ip::tcp::no_delay(true));
    socket_.bind(to_asio({settings_.relays.front().description.addresses.all().front(), 0}));
    socket_.async_connect(to_asio(node_), [this](ErrorCode failure) {
      if (failure) return step([this] { peers_.on_dial_failed(node_); });
      link_ = link_ + 1;
      frames_ = {};
      asked_at_.reset();
      step([this] { peers_.on_opened({link_, node_}); });
      read();
    });
  }

  void read() {
    socket_.async_read_some(asio::buffer(buffer_), [this](ErrorCode failure, std::size_t size) {
      if (failure) return step([this] { peers_.on_closed(link_); });
      frames_.append({buffer_.data(), size});
      while (const std::optional<Bytes> bytes = frames_.next()) {
        const auto message = decode<Message>(*bytes);
        if (std::holds_alternative<Unavailable>(message) && asked_at_) {
          const Nanoseconds took = std::chrono::steady_clock::now() - *std::exchange(asked_at_, {});
          tally_.answers_ms.push_back(std::chrono::duration<double, std::milli>(took).count());
        }
        step([&] { peers_.on_message(link_, message); });
      }
      read();
    });
  }

  const NodeSettings settings_;
  const Endpoint node_;
  Tally& tally_;
  TcpSocket socket_;
  Outbox outbox_;
  Peers peers_;
  Peers::Search search_;
  LinkId link_;
  FrameReader frames_;
  std::array<std::uint8_t, 4096> buffer_{};
  std::optional<FineTime> asked_at_;
};

double cpu_seconds_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0)
    throw Error("the node has stopped");
  return static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
}

// By place, which is the number of the draw that names the node.
std::multimap<std::size_t, std::uint32_t> relays_that_draw(const Overlay& node, const Options& options) {
  std::multimap<std::size_t, std::uint32_t> by_place;
  for (std::uint32_t relay = options.hosted; relay < options.relays; ++relay) {
    if (const auto place = node.place_here(node.context().state.roster[relay].entry.key))
      by_place.emplace(*place, relay);
  }
  if (by_place.size() < options.peers) throw Error("only {} relays draw this node", by_place.size());
  by_place.erase(std::next(by_place.begin(), options.peers), by_place.end());
  return by_place;
}

void surround(pid_t node, const std::shared_ptr<const Network>& network, const NodeSettings& settings,
              const Options& options) {
  const auto context = std::make_shared<const Context>(network, first_state(network->genesis));
  const Endpoint endpoint = settings.relays.front().description.peer_endpoint(kIpv4).value();
  asio::io_context io;
  const auto keeps_running = asio::make_work_guard(io);
  Tally tally;
  std::deque<ScriptedPeer> peers;
  for (const auto& [place, relay] :
       relays_that_draw({context, settings, std::make_shared<const Directory>(), {}}, options)) {
    peers.emplace_back(io, context, relay_of(network->genesis, relay), endpoint, tally);
  }
  fmt::print("{:12}{:>8}{:>8}{:>9}{:>12}{:>12}{:>12}\n", "", "dials", "linked", "CPU, s", "answers", "median, ms",
             "99%");
  for (const std::string_view phase : {"linking", "linked", "asking"}) {
    tally = {};
    const double cpu_before = cpu_seconds_of(node);
    const FineTime end = std::chrono::steady_clock::now() + Seconds{options.seconds};
    for (std::size_t turn = 0; std::chrono::steady_clock::now() < end; ++turn) {
      for (std::size_t number = turn; ScriptedPeer & peer : peers) {
        peer.take_turn(phase == "asking" && ++number % kTurnsBetweenRequests == 0);
        io.poll();
      }
      io.run_for(kTurn);
    }
    const Spread spread = tally.answers_ms.empty() ? Spread{} : Spread::of(tally.answers_ms);
    fmt::print("{:12}{:8}{:8}{:9.2f}{:12}{:12.1f}{:12.1f}\n", phase, tally.dials,
               std::ranges::count_if(peers, &ScriptedPeer::is_linked), cpu_seconds_of(node) - cpu_before,
               tally.answers_ms.size(), spread.median, spread.percentile_99);
  }
  if (tally.answers_ms.empty()) throw Error("the node answered nobody");
}

void measure(const Options& options) {
  if (options.hosted + options.peers > options.relays) throw Error("there are too few relays for that many peers");
  allow_many_descriptors();
  const auto network = std::make_shared<const Network>(genesis_of(options));
  NodeSettings settings;
  for (std::uint32_t relay = 0; relay < options.hosted; ++relay)
    settings.relays.push_back(relay_of(network->genesis, relay));
  const auto folder = std::filesystem::temp_directory_path() / ("host-bench-" + to_hex(system_entropy()).substr(0, 16));
  std::filesystem::create_directory(folder);
  std::array<int, 2> ready{};
  const pid_t node = pipe(ready.data()) == 0 ? fork() : -1;
  if (node < 0) throw Error("cannot start the node");
  if (node == 0) run_the_node(network, settings, folder, ready[1]);
  const std::shared_ptr<void> stop(nullptr, [&](void*) {
    rusage used{};
    kill(node, SIGKILL);
    wait4(node, nullptr, 0, &used);
    std::filesystem::remove_all(folder);
    fmt::print("the node's peak memory was {} MB\n", used.ru_maxrss / 1000);
  });
  close(ready[1]);
  char nothing = 0;
  if (read(ready[0], &nothing, 1) != 0) throw Error("cannot wait for the node");
  surround(node, network, settings, options);
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Options options;
  CLI::App program("What its peers cost a node that hosts many relays");
  program.option_defaults()->always_capture_default();
  program.add_option("--relays", options.relays)->check(CLI::Range(std::size_t{300}, driftway::kMostRelays));
  program.add_option("--hosted", options.hosted, "Relays on the node")->check(CLI::Range(1, 10'000));
  program.add_option("--peers", options.peers)->check(CLI::Range(1, 20'000));
  program.add_option("--seconds", options.seconds, "Of each of the three phases")->check(CLI::Range(1, 1000));
  CLI11_PARSE(program, count, arguments);
  driftway::measure(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
