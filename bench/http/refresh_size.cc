// Plays one of the lab's cases against the rule for nine days, and prints what a refresh costs after each gap.
//
// Real clients ask the real routes over loopback in each epoch of the last term, and each must end with that epoch's
// table. Bytes are all of HTTP's, both ways. Ids are 40 hex digits, like fingerprints. New clients' checkpoints are
// spread over 30 days. The floor is one aggregate seal, the handovers, and 24 bytes for each id and address that is
// new.
#include <thread>

#include "api/api.h"
#include "bench/client/gaps.h"
#include "client/refresh.h"
#include "client/system/http_transport.h"
#include "http/server/server.h"
#include "lab/world/case_options.h"
#include "lab/world/play.h"
#include "log/memory_archive.h"
#include "tests/roster/founders.h"

namespace driftway {
namespace {

constexpr std::uint32_t kSeats = 256;
constexpr std::uint32_t kTermEpochs = 24;
constexpr std::uint32_t kEpochsBefore = 30 * kTermEpochs;  // They have only their handovers.
constexpr std::uint32_t kEpochsPlayed = 9 * kTermEpochs;
constexpr double kSealBytes = 171 * 32 + 250;
constexpr double kCommitteeBytes = kSeats * 32;
constexpr double kRelayBytes = 24;
constexpr std::string_view kRequest = "GET  HTTP/1.1\r\nHost: \r\nAccept: */*\r\nAccept-Encoding: gzip\r\n\r\n";

double cpu_ms_of(const auto& work) {
  const auto now_ms = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e3 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e6;
  };
  const double started_ms = now_ms();
  work();
  return now_ms() - started_ms;
}

// A log with only what the clients' routes read.
class Publisher {
 public:
  Publisher() {
    begin_term({});
    for (Epoch last{kTermEpochs - 1}; last.value < kEpochsBefore; last = last + kTermEpochs) seal(last, {});
    view.caught_up = true;
  }

  WallTime close_of(Epoch epoch) const { return network->genesis.first_close + std::chrono::hours{epoch.value}; }

  Verdict publish(const Round& round) {
    const Epoch epoch = round.epoch + kEpochsBefore;
    const std::vector<std::uint32_t> listed = round.scenario.listed();
    std::map<Digest, std::size_t> rows;
    for (std::size_t row = 0; row < listed.size(); ++row) rows[hash_of("id", round.roster.ids[row])] = row;
    Verdict verdict{.network = network->id, .epoch = epoch, .complete = true, .closed_at = close_of(epoch)};
    State state{.epoch = epoch, .rules = kNewestRules};
    for (const auto& [name, row] : rows) {
      Ipv4 address;
      std::copy_n(name.bytes.rbegin(), address.bytes.size(), address.bytes.begin());
      Relay& relay = state.roster.emplace_back();
      relay.entry.description.id = to_hex(name).substr(0, 40);
      relay.entry.key.bytes = hash_of("key", name).bytes;
      if (const auto known = find_relay(roster_, relay.id())) relay.stated = roster_[known->value].stated;
      verdict.relays.push_back({relay.id(), {address}, round.roster.claims[row]});
      if (address.bytes[3] % 32 == 0) verdict.relays.back().mirror_port = 7401;
      verdict.findings.push_back(round.findings[listed[row]]);
    }
    for (const SecretKey& seat : seats_) state.committee.push_back({.key = seat.public_key()});
    state.tickets.resize(kSeats + rows.size());
    archive.commit(std::array{write_of(Table::kState, epoch, state), write_of(Table::kVerdict, epoch, verdict),
                              Write{{Table::kState, epoch - 2}}, Write{{Table::kVerdict, epoch - 2}}});
    Verdict table = table_of(verdict, state.roster, kNewestRules);
    roster_ = std::move(state.roster);
    remember_findings(roster_, verdict, kNewestRules);
    seal(epoch, verdict_hash(encode(table)));
    view.last_complete = epoch;
    view.epoch = epoch + 1;
    return table;
  }

  const std::shared_ptr<const Network> network = std::make_shared<const Network>(Genesis{
      .name = "gaps", .first_close = WallTime{std::chrono::hours{500'000}}, .founders = testing::founders(kSeats)});
  MemoryArchive archive;
  NodeView view;

 private:
  CommitteeKeys begin_term(Epoch start) {
    seats_.clear();
    CommitteeKeys keys;
    for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
      keys.push_back(seats_.emplace_back(testing::key_of(start.value * kSeats + seat)).public_key());
    }
    archive.commit(std::array{write_of(Table::kCommittee, start, keys)});
    return keys;
  }

  void seal(Epoch epoch, const Digest& table) {
    const std::vector<SecretKey> signers = seats_;
    const Genesis& genesis = network->genesis;
    const CommitteeKeys next = genesis.ends_term(epoch)
                                   ? begin_term(epoch + 1)
                                   : archive.load<CommitteeKeys>(Table::kCommittee, genesis.term_start(epoch)).value();
    Seal made{{.network = network->id,
               .epoch = epoch,
               .block = hash_of("block", epoch),
               .complete = true,
               .verdict = hash_of("verdict", epoch),
               .closed_at = close_of(epoch),
               .valid_until = close_of(epoch + 6),
               .beacon = hash_of("beacon", epoch),
               .next_state = hash_of("state", epoch),
               .next_committee = committee_hash(next),
               .table = table}};
    const auto order = Random(made.statement.beacon, "arrival").permutation(kSeats);
    for (const std::uint32_t seat : std::span(order).first(Thresholds{kSeats}.quorum()))
      made.certificate.seats.add(seat);
    for (const std::uint32_t seat : made.certificate.seats.members()) {
      made.certificate.signatures.push_back(
          signers[seat].sign({network->id, Purpose::kStatement, epoch}, encode(made.statement.hash())));
    }
    archive.commit(std::array{write_of(Table::kSeal, epoch, made)});
  }

  std::vector<SecretKey> seats_;
  Roster roster_;
};

class Clients {
 public:
  explicit Clients(const Endpoint& listen)
      : source_{to_string(listen)}, server_({listen}, [this](const HttpRequest& request) { return answer(request); }) {}

  void after(const Round& round) {
    table_ = publisher_.publish(round);
    is_measuring_ = round.epoch.value > kEpochsPlayed - kTermEpochs;
    client::Client hourly = held_.empty() ? new_client(0) : held_.back();
    if (!is_measuring_) refresh(hourly);
    for (std::size_t gap = 0; is_measuring_ && gap < kGaps.size(); ++gap) {
      const std::uint32_t epochs = kGaps.at(gap).epochs;
      client::Client client =
          epochs == 0 ? new_client(15 + round.epoch.value % kTermEpochs * 30) : held_.end()[-static_cast<int>(epochs)];
      costs_.at(gap).floor_bytes += floor_bytes(client);
      const auto [bytes, requests, cpu_ms] = refresh(client);
      costs_.at(gap).bytes += bytes;
      costs_.at(gap).requests += requests;
      costs_.at(gap).cpu_ms += cpu_ms;
      hourly = std::move(client);
    }
    held_.push_back(std::move(hourly));
  }

  void print() const {
    const auto row = [](const char* name, const Cost& sum) {
      fmt::print("| {} | {:.1f} | {:.1f} | {:.2f} | {:.0f} |\n", name, sum.bytes / kTermEpochs / 1000,
                 sum.floor_bytes / kTermEpochs / 1000, sum.requests / kTermEpochs, sum.cpu_ms / kTermEpochs);
    };
    fmt::print("| Absence | KB | Floor | Requests | Client's CPU, ms |\n|---|---|---|---|---|\n");
    Cost mean;
    for (std::size_t gap = 0; gap < kGaps.size(); ++gap) {
      row(kGaps.at(gap).name, costs_.at(gap));
      for (const auto part : {&Cost::bytes, &Cost::floor_bytes, &Cost::requests, &Cost::cpu_ms}) {
        mean.*part += costs_.at(gap).*part * kGaps.at(gap).percent / 100;
      }
    }
    row("The mix", mean);
    for (const auto& [path, ms] : node_ms_)
      fmt::print("The node's CPU for {}: {:.0f} ms an epoch\n", path, ms / kTermEpochs);
  }

 private:
  struct Cost {
    double bytes = 0;
    double floor_bytes = 0;
    double requests = 0;
    double cpu_ms = 0;
  };

  HttpResponse answer(const HttpRequest& request) {
    request_bytes_ += kRequest.size() + request.target.size() + request.host.size();
    HttpResponse response;
    const double ms = cpu_ms_of([&] { response = api_.answer(request); });
    if (is_measuring_) node_ms_[request.target] += ms;
    return response;
  }

  client::Client new_client(std::uint32_t epochs_old) const {
    client::Checkpoint checkpoint = client::Checkpoint::of(*publisher_.network);
    checkpoint.term_start = publisher_.network->genesis.term_start(table_.epoch - epochs_old);
    checkpoint.in_office_at = publisher_.close_of(table_.epoch - epochs_old);
    checkpoint.committee = publisher_.archive.load<CommitteeKeys>(Table::kCommittee, checkpoint.term_start).value();
    return client::Client(checkpoint);
  }

  std::array<double, 3> refresh(client::Client& client) {
    const auto totals = [&] {
      std::this_thread::sleep_for(Milliseconds{10});  // The server counts bytes after it has sent them.
      return std::pair(server_.counters().at("http_bytes_sent") + request_bytes_,
                       server_.counters().at("http_requests"));
    };
    const WallTime now = table_.closed_at + std::chrono::minutes{30};
    const auto before = totals();
    const double cpu_ms =
        cpu_ms_of([&] { client::refresh(client, source_, *make_http_transport(Egress::of_environment()), now); });
    require(encode(client.verdict(now)) == encode(table_), "a client ended with another table");
    const auto after = totals();
    return {static_cast<double>(after.first - before.first), static_cast<double>(after.second - before.second), cpu_ms};
  }

  double floor_bytes(const client::Client& client) const {
    const Statement* held = client.statement();
    const std::vector<Audited> known =
        held != nullptr ? client.verdict(held->closed_at).relays : std::vector<Audited>();
    const auto added = std::ranges::count_if(table_.relays, [&](const Audited& relay) {
      return !std::ranges::binary_search(known, relay.id, {}, &Audited::id);
    });
    const std::uint32_t terms = (table_.epoch.value - client.checkpoint().term_start.value) / kTermEpochs;
    const bool has_first_seal = held != nullptr && publisher_.network->genesis.ends_term(held->epoch);
    return kSealBytes * (terms + (has_first_seal ? 0 : 1)) + kCommitteeBytes * terms +
           kRelayBytes * static_cast<double>(added);
  }

  Publisher publisher_;
  SystemClock clock_;
  Api api_{{publisher_.network, publisher_.archive, clock_,
            [this] { return std::make_shared<const NodeView>(publisher_.view); }},
           Audience::kPublic};
  Verdict table_;
  bool is_measuring_ = false;
  std::vector<client::Client> held_;  // By epoch played.
  std::array<Cost, kGaps.size()> costs_;
  std::map<std::string, double> node_ms_;
  std::atomic<std::uint64_t> request_bytes_ = 0;
  std::vector<std::string> source_;
  HttpServer server_;
};

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Case which;
  driftway::MeshFiles mesh;
  std::string listen = "127.91.0.1:7401";
  CLI::App program("The bytes, requests and CPU of a refresh, after each gap");
  program.add_option("--relays", which.relays)->check(CLI::Range(std::size_t{100}, driftway::kMostRelays));
  program.add_option("--seed", which.seed);
  program.add_option("--family", which.family)->check(driftway::is_family());
  program.add_option("--listen", listen);
  driftway::add_world_options(program, which.settings, mesh);
  CLI11_PARSE(program, count, arguments);
  which.mesh = mesh.read();
  driftway::Plot plot(which);
  driftway::BuiltInRule rule;
  driftway::Clients clients(driftway::parse_endpoint(listen));
  play(plot, rule, {driftway::kEpochsPlayed}, [&](const driftway::Round& round) { clients.after(round); });
  clients.print();
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
