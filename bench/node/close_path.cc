// The CPU time of each step between a close and the next epoch whose cost grows with the roster.
#include <ctime>

#include "bench/node/world_chain.h"
#include "log/inclusion.h"
#include "store/stored_value.h"

namespace driftway {
namespace {

constexpr int kRepeats = 3;

// Prints the least time.
template <typename Work>
auto timed(std::string_view step, Work work) {
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int repeat = 1;; ++repeat) {
    const std::clock_t began = std::clock();
    auto result = work();
    least = std::min(least, std::clock() - began);
    if (repeat < kRepeats) continue;
    fmt::print("{:24}{:9.1f} ms\n", step, 1000.0 * static_cast<double>(least) / CLOCKS_PER_SEC);
    return result;
  }
}

void time_steps(std::uint32_t relays, RuleVersion rules) {
  const Scenario truth = first_scenario({.family = "calm", .relays = relays, .fixed_roster = true});
  Genesis genesis = genesis_of(truth);
  genesis.format = genesis_format(rules);
  testing::Chain chain(genesis);
  chain.close();
  chain.close(measured_body(chain, truth));  // So that each relay has a past.
  const Context& context = *chain.context;
  const Block block = make_block(context, measured_body(chain, truth));
  BySection<Bitmap> pooled;
  for (const Section section : kSections) pooled[section] = slots_of(block.body[section]);

  timed("count the lists", [&] { return inclusion_of(context, block.body[Section::kLists]); });
  timed("copy the block", [&] { return Block(block); });
  timed("match it to its header", [&] { return block.body_matches_header(); });
  timed("check it", [&] {
    check_matched_block(context, block, pooled);
    return true;
  });
  timed("check it from scratch", [&] {
    check_matched_block(context, block, {});
    return true;
  });
  const Bytes encoded = timed("encode it", [&] { return encode(block); });
  const Bytes packed = timed("pack it", [&] { return pack_value({Table::kBlock}, encoded); });
  const Measurements measurements = timed("read the reports", [&] { return measurements_of(context, block.body); });
  const Assessment judgement = timed("judge", [&] { return judgement_of(context, measurements).judgement; });
  timed("judge again", [&] { return judgement_of(context, measurements, judgement.judge_again).judgement; });
  const Ruling ruling = timed("make verdict and state", [&] { return rule_on(context, block, judgement); });
  timed("hash the verdict", [&] { return verdict_hash(ruling.verdict); });
  const State next = timed("conclude", [&] { return conclude(context, block.header, ruling, {}).next; });
  const Bytes state = timed("encode the state", [&] { return encode(next); });
  timed("pack the state", [&] { return pack_value({Table::kState}, state); });
  timed("pack the verdict", [&] { return pack_value({Table::kVerdict}, ruling.verdict); });
  timed("open the next epoch", [&] { return std::make_unique<Context>(chain.network, next); });
  fmt::print("Bytes: block {}, packed {}, state {}, verdict {}\n", encoded.size(), packed.size(), state.size(),
             ruling.verdict.size());
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  if (count < 2 || count > 3) throw driftway::Error("usage: close_path RELAYS [RULES]");
  const driftway::RuleVersion rules{
      static_cast<std::uint16_t>(count == 3 ? std::stoul(arguments[2]) : driftway::kNewestRules.value)};
  driftway::time_steps(std::stoul(arguments[1]), rules);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
