// What release 0.1.0 left on a disk.
#include "frozen/format1/upgrade.h"
#include "frozen/format1_tools/salvage.h"
#include "tests/format1/fixtures.h"
#include "tests/fuzz/mutator.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

using format1::fixture;

const format1::Network& network() {
  static const format1::Network network(fixture("genesis.bin"));
  return network;
}

// Cut off where its journal is longest.
const MemoryArchive& store() {
  static const MemoryArchive longest = [] {
    MemoryArchive best;
    const auto records = [](const MemoryArchive& store) {
      return std::ranges::count(store.values, Table::kJournal, [](const auto& value) { return value.first.table; });
    };
    for (MemoryArchive& cut : format1::stores_after_power_cuts("ada")) {
      if (!cut.get({Table::kDecision, format1::last_sealed(cut) + 1}) && records(cut) > records(best)) best = cut;
    }
    return best;
  }();
  return longest;
}

void run_old_genesis(ByteView input) {
  const format1::Network old(input);
  old.first_committee();
  relaunched(format1::upgraded(old.genesis), {.roster = format1::upgraded(old.genesis.founders)}, {}, {});
}

void run_old_export(ByteView input) {
  const format1::Export exported = format1::Export::from_file(input);
  const std::optional<Bytes> verdict = format1::check_export(network(), exported).stored.verdict;
  expect(!verdict || verdict == store().get({Table::kVerdict, exported.epoch}), "an export gave another verdict");
}

void run_old_table(ByteView input) {
  static const MemoryArchive other = format1::store_of("ben", 0);
  MemoryArchive altered = store();
  const auto key = take_head<Key>(input);
  altered.values[key].assign(input.begin(), input.end());
  format1::salvage(network(), std::array{OldFolder{"altered", &altered}, OldFolder{"other", &other}},
                   {.accept_loss_from = format1::last_sealed(store()) + 1});
}

std::vector<Bytes> old_table_seeds() {
  std::vector<Bytes> seeds;
  for (const auto& [key, value] : store().values) {
    if (key.table == Table::kHead || key.epoch >= format1::last_sealed(store())) seeds.push_back(with_head(key, value));
  }
  return seeds;
}

std::vector<Bytes> old_export_seeds() {
  return {fixture("exported.epoch"), encode(format1::export_of(network(), store(), format1::last_sealed(store())))};
}

void run_old_verdict(ByteView input) {
  for (const std::string_view format : {"csv", "json", "geojson"}) format1::verdict_as(format, input);
}

}  // namespace

void add_format1_targets(Targets& targets) {
  const auto file = [](const char* name) { return [=] { return std::vector<Bytes>{fixture(name)}; }; };
  targets.push_back({"format1_genesis", file("genesis.bin"), run_old_genesis, Mutator::mutated<format1::Genesis>});
  targets.push_back({"format1_export", old_export_seeds, run_old_export, Mutator::mutated<format1::Export>});
  targets.push_back({"format1_table", old_table_seeds, run_old_table});
  targets.push_back({"format1_verdict", file("verdict.bytes"), run_old_verdict, Mutator::mutated<format1::Verdict>});
}

}  // namespace driftway::fuzz
