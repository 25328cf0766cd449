// What release 0.1.0 left on a disk.
#include "frozen/program/format1_text.h"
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

const MemoryArchive& store() {
  static const MemoryArchive whole = format1::store_of("ada");
  return whole;
}

void run_old_genesis(ByteView input) {
  const format1::Network old(input);
  old.first_committee();
}

void run_old_export(ByteView input) {
  const format1::Export exported = format1::Export::from_file(input);
  const std::optional<Bytes> verdict = format1::check_export(network(), exported).stored.verdict;
  expect(!verdict || verdict == store().get({Table::kVerdict, exported.epoch}), "an export gave another verdict");
}

void run_old_table(ByteView input) {
  MemoryArchive altered = store();
  const auto key = take_head<Key>(input);
  altered.values[key].assign(input.begin(), input.end());
  format1::check_log(network(), altered, format1::last_sealed(store()));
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
