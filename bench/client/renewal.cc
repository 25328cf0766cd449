// What it costs to renew a checkpoint from its pins, with 256 seats. It leaves out the line's time and the table.
#include <ctime>

#include "client/renewal.h"
#include "client/system/blocking_transport.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kSeats = 256;
constexpr std::uint32_t kTermEpochs = 24;

// The same committee hands over to itself each day, which costs a client as much as any other.
struct Years {
  explicit Years(std::uint32_t days) : now(WallTime{500'000h} + std::chrono::days{days} + 1h) {
    for (std::uint32_t seat = 0; seat < kSeats; ++seat)
      start.committee.push_back(keys.emplace_back(key_of(seat)).public_key());
    for (std::uint32_t day = 1; day <= days; ++day)
      handovers.push_back({seal_of({day * kTermEpochs - 1}, {}), start.committee});
    const Verdict table{.network = start.network, .epoch = {days * kTermEpochs + 1}, .complete = true};
    bundle = client::Bundle::pack(AggregateSeal::of(seal_of(table.epoch, verdict_hash(encode(table))), start.committee),
                                  table);
  }

  Seal seal_of(Epoch epoch, const Digest& table) const {
    const WallTime closed_at = start.in_office_at + epoch.value * 1h;
    Seal seal{{.network = start.network,
               .epoch = epoch,
               .complete = true,
               .closed_at = closed_at,
               .valid_until = closed_at + 6h,
               .next_committee = committee_hash(start.committee),
               .table = table},
              {first_slots(Thresholds{kSeats}.quorum())}};
    for (const std::uint32_t seat : seal.certificate.seats.members()) {
      seal.certificate.signatures.push_back(
          keys[seat].sign({start.network, Purpose::kStatement, epoch}, encode(seal.statement.hash())));
    }
    return seal;
  }

  Bytes file(const std::string& path) const {
    if (path.ends_with("/bundle")) return encode(bundle);
    if (path.ends_with("/statement")) return encode(bundle.seal.statement);
    if (path.empty()) {
      client::Checkpoint fresh = start;
      fresh.in_office_at = now;
      return encode(client::SignedCheckpoint::of(fresh, keys[0]));
    }
    const auto first = handovers.begin() + std::stol(path.substr(path.find('=') + 1)) / kTermEpochs;
    return encode(std::vector(first, std::ranges::next(first, kHandoversAPage, handovers.end())));
  }

  WallTime now;
  client::Checkpoint start{.term_epochs = kTermEpochs, .epoch_length = 1h, .in_office_at = WallTime{500'000h}};
  std::vector<SecretKey> keys;
  std::vector<Handover> handovers;
  client::Bundle bundle;
};

void measure(const Years& years, std::string_view name, const client::Pins& pins) {
  std::size_t bytes = 0;
  client::BlockingTransport transport([&](const std::string& /*source*/, const std::string& path) {
    Bytes file = years.file(path);
    bytes += file.size();
    return file;
  });
  client::Client client(years.start, pins);
  client::Errands errands(transport);
  const std::clock_t began = std::clock();
  client::renew_by_pins(errands, client, years.now, [](const std::string& /*vouchers*/) {});
  errands.finish();
  fmt::print("| {} | {} | {} | {} |\n", years.handovers.size(), name, bytes / 1000,
             (std::clock() - began) * 1000 / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace driftway::testing

int main() try {
  fmt::print("| Days old | Pinned | KB | CPU, ms |\n|---|---|---:|---:|\n");
  for (const std::uint32_t days : {60, 730}) {
    const driftway::testing::Years years(days);
    measure(years, "A key", {.renew_from = {"http://vendor"}, .renew_keys = {years.keys[0].public_key()}});
    measure(years, "One host", {.renew_from = {"https://a"}});
    measure(years, "Three hosts", {.renew_from = {"https://a", "https://b", "https://c"}});
  }
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
