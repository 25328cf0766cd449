#include "node/node.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include "api/api.h"
#include "api/memory_limit.h"
#include "config/node_files.h"
#include "http/server/server.h"
#include "node/data_folder.h"
#include "node/descriptors.h"
#include "node/driver.h"
#include "node/health_monitor.h"
#include "node/historian.h"
#include "node/mirror.h"
#include "node/patrol.h"
#include "node/signals.h"
#include "node/sweeper.h"

namespace driftway {
namespace {

constexpr std::uint64_t kBytesPerMegabit = 125'000;

// glibc would raise this threshold after the first freed block, and then keep each thread's megabytes for good.
void give_large_buffers_back() {
  constexpr int kLargeBufferBytes = 256 << 10;
  mallopt(M_MMAP_THRESHOLD, kLargeBufferBytes);  // NOLINT(concurrency-mt-unsafe): no other thread is at work yet.
  // With one heap, what one thread has freed serves the next. On one core they cannot contend for it.
  if (cpu_set_t cores; sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_COUNT(&cores) == 1) {
    mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe)
  }
}

bool hosts_a_founder(const NodeConfig& config, const Genesis& genesis) {
  return std::ranges::any_of(config.relays, [&](const RelayConfig& relay) {
    return find_relay(genesis.founders, relay.description.id).has_value();
  });
}

}  // namespace

std::unique_ptr<Protocol> standard_protocol(const ProtocolInputs& inputs) {
  return make_protocol(inputs.network, inputs.settings, inputs.directory, inputs.archive, inputs.entropy);
}

void check_founders_keys(const Genesis& genesis, const std::filesystem::path& file) {
  for (const Relay& founder : genesis.founders) {
    if (!has_prime_order(founder.entry.key)) {
      throw Error("{}: founder {:?} has a key that Ed25519 does not make", file.string(), founder.id());
    }
    if (is_well_formed(founder.entry.sharing_key)) continue;
    throw Error("{}: founder {:?} has a sharing key that nobody can deal to", file.string(), founder.id());
  }
}

TcpOptions tcp_options(const NodeConfig& config) {
  TcpOptions options{.listen = config.peer_listen};
  const std::size_t percent = connections_percent(config);
  options.accepted.most = options.accepted.most * percent / 100;
  options.most_dialled = options.most_dialled * percent / 100;
  return options;
}

Environment system_environment(const NodeConfig& config, std::optional<Origin> origin,
                               std::shared_ptr<const Network> network) {
  if (!network) network = read_genesis_file(config.genesis);
  if (origin == Origin::kNew && hosts_a_founder(config, network->genesis)) {
    check_founders_keys(network->genesis, config.genesis);
  }
  std::unique_ptr<Links> links = make_tcp_links(tcp_options(config));  // It may refuse, before --new is used up.
  std::unique_ptr<Store> store = open_data_folder(config, *network, origin);
  return {std::move(network), std::move(store), std::make_shared<SystemClock>(), std::move(links)};
}

void run_node(const NodeConfig& config, Environment environment, const std::stop_token& stop) {
  Driver driver(config, environment);
  const WatchedStore& store = driver.store();
  require_memory_for(driver.view()->roster_size);
  const auto view = [&driver] { return driver.view(); };
  const HealthMonitor monitor(config, environment.network->genesis, store, view);
  const Historian historian(config.data, environment.network, store, view);
  CapRecord cap_record(config.data);
  const auto faults = [&] {
    std::vector<std::string> found{store.problem(), cap_record.problem()};
    std::erase(found, "");
    return found;
  };
  const ApiSources sources{environment.network,
                           store,
                           *environment.clock,
                           view,
                           [&driver](Bytes report) { return driver.submit(std::move(report)); },
                           [&monitor] { return monitor.relays(); },
                           config.file_digest,
                           historian.index(),
                           std::make_shared<AccountsShelf>(),
                           open_refresh_files(config),
                           config.data,
                           memory_limit_bytes(),
                           [&driver](RestartRecord record) { return driver.endorse(std::move(record)); },
                           faults};
  const auto ledger_keeper =
      config.public_http.empty() ? std::jthread() : std::jthread(keep_refresh_files, std::cref(sources));
  driver.before_judging([shelf = sources.accounts] { shelf->make_room(0); });
  const std::jthread patrol(patrol_handovers, std::cref(store), environment.network->genesis.term_epochs);
  const std::jthread sweeper(sweep_memory, std::cref(sources));

  HttpLimits limits{.bytes_per_second = config.http_mbit * kBytesPerMegabit};
  if (const std::size_t percent = connections_percent(config); percent < 100) {
    limits.connections.most = limits.connections.most * percent / 100;
    spdlog::warn("the limit on open files allows only {}% of the usual connections: raise it", percent);
  }

  // A thread each, so that a crowd of clients cannot keep the operator out.
  std::list<HttpServer> servers;
  const auto serve = [&](const std::vector<Endpoint>& listen, Audience audience) {
    if (listen.empty()) return;
    limits.cap = audience < Audience::kMonitor ? open_monthly_cap(config, *environment.clock, cap_record) : nullptr;
    const HttpServer& server = servers.emplace_back(
        listen,
        [api = std::make_shared<Api>(sources, audience)](const HttpRequest& request) {
          return api->try_answer(request);
        },
        limits);
    driver.add_counters([&server] { return server.counters(); });
    constexpr std::array kServed{"the public routes", "the public routes and the page", "status, metrics and the page",
                                 "all routes and the page"};
    spdlog::info("serving {} at http://{}", kServed.at(std::to_underlying(audience)), to_string(listen.front()));
  };
  spdlog::info("network {:?} ({}); relays hosted: {}", environment.network->genesis.name,
               to_hex(environment.network->id), config.relays.size());
  driver.begin();
  serve(config.public_http, config.public_page ? Audience::kPage : Audience::kPublic);
  serve(config.monitor_http, Audience::kMonitor);
  serve(config.local_http, Audience::kLocal);
  driver.run(stop);
  spdlog::info("stopping");
}

void run_node_until_signalled(const NodeConfig& config, const std::function<Environment()>& make_environment) {
  allow_many_descriptors();
  give_large_buffers_back();
  const SignalListener signals;
  run_node(config, make_environment(), signals.stop());
}

}  // namespace driftway
