// Prints digests of the schedules, verdicts and standings of RULE_VERSION, 5 or later, which must be that version's
// file on every machine. The argument is the number of threads. The weights are random, so that a refit leaves this
// alone.
#include "base/parallel.h"
#include "geo/places.h"
#include "tests/rule/toy.h"

namespace driftway::TOY_RULE {
namespace {

// Towns all over the world, with slow lines, liars, lost probes and both address families.
Digest digest_of_a_rough_world(const Weights& weights) {
  Random random(hash_of("world", 1), "all");
  Toy toy(weights);
  toy.tamper = [&](std::uint32_t, std::uint32_t, RoundTrip time) {
    if (!time.answered()) return time;
    if (random.below(30) == 0) return RoundTrip{RoundTrip::kNoAnswer};
    return RoundTrip{static_cast<std::uint16_t>(time.units + random.below(60))};
  };
  Writer writer;
  for (int epoch = 0; epoch < 5; ++epoch) {
    for (int town = 0; town < (epoch == 0 ? 80 : 5); ++town) {
      const Place& place = places(Spacing::k480Km)[random.below(150)];
      const Claim claim{place.country, place.position};
      const Milliseconds line{random.below(8)};
      toy.add(1 + random.below(12), claim, {.hosts = {place.position}, .delay = line});
      toy.subjects.back().families = kIpv4 | kIpv6;
      toy.add_liars(random.below(3), claim, kFrankfurt);
    }
    toy.relays[random.below(toy.relays.size())].is_down = true;
    toy.play();
    writer.put_all(toy.drawn.schedule.partners, toy.judgement.findings, toy.judgement.vouched, toy.judgement.standings);
  }
  return hash_bytes("rough world", writer.take());
}

}  // namespace
}  // namespace driftway::TOY_RULE

int main(int count, char** arguments) {
  using namespace driftway;
  loop_threads = count > 1 ? std::stoul(arguments[1]) : 1;
  for (const auto& weights : TOY_RULE::hostile_weights() | std::views::drop(1))
    fmt::print("{}\n", to_hex(TOY_RULE::digest_of_a_rough_world(*weights)));
}
