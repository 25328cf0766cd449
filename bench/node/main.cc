// Writes the store of a node whose network is years old, for catch_up.sh. It holds every handover, which is all that a
// new node reads of the distant past, and the last epochs in full, with the lab's world behind their reports.
#include "bench/node/world_chain.h"
#include "files/whole_file.h"
#include "roster/trusted_committee.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRelays = 9'000;
constexpr std::uint32_t kTermsAYear = 365;

void hand_over(testing::Chain& chain, std::uint32_t terms) {
  const Genesis& genesis = chain.network->genesis;
  State state = chain.context->state;
  for (std::uint32_t term = 0; term < terms; ++term) {
    const Epoch last = state.epoch + (genesis.term_epochs - 1);
    const Committee next = draw_committee(state.roster, last, genesis.seats, hash_of("beacon", term));
    Seal seal{{.network = chain.network->id, .epoch = last, .next_committee = committee_hash(keys_of(next))},
              {testing::first_slots(chain.context->thresholds.quorum())}};
    for (const std::uint32_t seat : seal.certificate.seats.members()) {
      const SecretKey key = testing::key_of(find_relay(state.roster, state.committee[seat].description.id)->value);
      seal.certificate.signatures.push_back(
          key.sign({chain.network->id, Purpose::kStatement, last}, encode(seal.statement.hash())));
    }
    chain.archive.commit(
        std::array{write_of(Table::kSeal, last, seal), write_of(Table::kCommittee, last + 1, keys_of(next))});
    state.epoch = last + 1;
    state.closes_at += genesis.term_epochs * genesis.epoch_length;
    state.committee = next;
  }
  chain.archive.commit(std::array{write_of(Table::kState, state.epoch, state),
                                  write_of(Table::kHead, {}, Head{chain.network->id, state.epoch})});
  chain.context = std::make_shared<const Context>(chain.network, std::move(state));
}

void save(const testing::Chain& chain, const std::filesystem::path& folder) {
  std::vector<Write> writes;
  writes.reserve(chain.archive.values.size());
  for (const auto& [key, value] : chain.archive.values) writes.push_back({key, value});
  create_store(folder, writes);
}

void write_long_log(const std::filesystem::path& out, std::uint32_t years, std::uint32_t epochs) {
  const Scenario truth = first_scenario({.family = "calm", .relays = kRelays, .fixed_roster = true});
  Genesis genesis = genesis_of(truth);
  const std::uint32_t terms = years * kTermsAYear;
  const Seconds age = (terms * genesis.term_epochs + epochs - 1) * genesis.epoch_length;
  genesis.first_close = std::chrono::floor<Seconds>(std::chrono::system_clock::now()) - age;
  testing::Chain chain(genesis);
  hand_over(chain, terms);
  const TrustedCommittee checkpoint{chain.context->epoch(), committee_hash(chain.context->keys)};
  save(chain, out / "behind");
  for (std::uint32_t epoch = 0; epoch < epochs; ++epoch) chain.close(measured_body(chain, truth));
  save(chain, out / "current");
  write_file_atomically(out / "checkpoint", to_string(checkpoint));
  write_file_atomically(out / "last-epoch", std::to_string(chain.context->epoch().value - 1));
  write_file_atomically(out / "genesis.bin", text_of(encode(chain.network->genesis)));
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  if (count != 4) throw driftway::Error("usage: long_log OUT YEARS EPOCHS");
  driftway::write_long_log(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]));
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
