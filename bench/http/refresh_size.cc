// Plays one of the lab's cases against the rule, and prints what each epoch's refresh costs a client, without the HTTP
// headers. Every update is unpacked and checked. Ids are 40 hex digits, like fingerprints.
#include <numeric>

#include "client/bundle.h"
#include "lab/world/case_options.h"
#include "lab/world/play.h"
#include "log/table.h"

namespace driftway {
namespace {

constexpr std::uint32_t kSeats = 256;

SecretKey key_of(const std::string& name) { return SecretKey(KeySeed{hash_of("key", name).bytes}); }

class Publisher {
 public:
  Publisher() {
    for (std::uint32_t seat = 0; seat < kSeats; ++seat) {
      committee_.push_back(seats_.emplace_back(key_of(std::to_string(seat))).public_key());
    }
  }

  void publish(const Round& round) {
    const Verdict table = table_for(round);
    const Seal seal = sealed({.epoch = round.epoch, .table = verdict_hash(encode(table))});
    const AggregateSeal aggregate = AggregateSeal::of(seal, committee_);
    const client::Bundle update = client::Bundle::pack(aggregate, table, held_);
    const Bytes base = held_ ? encode(*held_) : Bytes{};
    const auto microseconds_of = [](auto work) {
      const std::clock_t started = std::clock();
      work();
      return std::clock() - started;
    };
    fmt::print("{},{},{},{},{},{},{},{}\n", round.epoch.value, encode(update).size(), update.packed.size(),
               encode(client::Bundle::pack(aggregate, table)).size(), microseconds_of([&] { update.unpack(base); }),
               microseconds_of([&] { aggregate.check({}, committee_); }),
               microseconds_of([&] { seal.check({}, committee_); }),
               microseconds_of([&] { client::Bundle::pack(aggregate, table, held_); }));
    held_ = table;
  }

 private:
  Verdict table_for(const Round& round) {
    const std::vector<std::uint32_t> listed = round.scenario.listed();
    std::map<Digest, std::size_t> rows;
    for (std::size_t row = 0; row < listed.size(); ++row) rows[hash_of("id", round.roster.ids[row])] = row;
    Verdict verdict{.epoch = round.epoch, .complete = true};
    Roster roster;
    for (const auto& [name, row] : rows) {
      Ipv4 address;
      std::copy_n(name.bytes.rbegin(), address.bytes.size(), address.bytes.begin());
      Relay& relay = roster.emplace_back();
      relay.entry.description.id = to_hex(name).substr(0, 40);
      relay.entry.key.bytes = hash_of("key", name).bytes;
      if (const auto known = find_relay(roster_, relay.id())) relay.stated = roster_[known->value].stated;
      verdict.relays.push_back({relay.id(), {address}, round.roster.claims[row]});
      verdict.findings.push_back(round.findings[listed[row]]);
    }
    roster_ = roster;
    remember_findings(roster_, verdict, kNewestRules);
    return table_of(std::move(verdict), roster, kNewestRules);
  }

  Seal sealed(const Statement& statement) const {
    std::vector<std::uint32_t> order(kSeats);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](std::uint32_t seat) { return hash_of("arrival", statement.epoch, seat); });
    Seal seal{statement};
    for (const std::uint32_t seat : std::span(order).first(Thresholds{kSeats}.quorum()))
      seal.certificate.seats.add(seat);
    for (const std::uint32_t seat : seal.certificate.seats.members()) {
      seal.certificate.signatures.push_back(
          seats_[seat].sign({{}, Purpose::kStatement, statement.epoch}, encode(statement.hash())));
    }
    return seal;
  }

  std::vector<SecretKey> seats_;
  CommitteeKeys committee_;
  Roster roster_;
  std::optional<Verdict> held_;
};

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Case which;
  driftway::MeshFiles mesh;
  driftway::Epoch last{40};
  CLI::App program("The bytes and a client's CPU for each hourly refresh");
  program.add_option("--relays", which.relays)->check(CLI::Range(std::size_t{100}, driftway::kMostRelays));
  program.add_option("--seed", which.seed);
  program.add_option("--family", which.family)->check(driftway::is_family());
  program.add_option("--epochs", last.value)->check(CLI::PositiveNumber);
  driftway::add_world_options(program, which.settings, mesh);
  CLI11_PARSE(program, count, arguments);
  which.mesh = mesh.read();
  driftway::Plot plot(which);
  driftway::BuiltInRule rule;
  driftway::Publisher publisher;
  fmt::print("epoch,update_bytes,delta_bytes,bundle_bytes,unpack_us,check_aggregate_us,check_plain_us,pack_us\n");
  play(plot, rule, last, [&](const driftway::Round& round) { publisher.publish(round); });
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
