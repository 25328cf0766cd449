// A network whose honest times are plain, and weights that no fit would give.
#pragma once

#include <functional>

#include "base/random.h"

// tests/vectors also plays it under a released rule.
#if RULE_VERSION == 5
#include "frozen/rule5/rule5.h"
#define TOY_RULE rule5
#else
#include "rule/rule6.h"
#define TOY_RULE rule6
#endif

namespace driftway::TOY_RULE {

inline constexpr Claim kNewYork{{'U', 'S'}, {407, -740}};
inline constexpr Claim kAshburn{{'U', 'S'}, {390, -775}};
inline constexpr Claim kDenver{{'U', 'S'}, {397, -1050}};
inline constexpr Claim kDallas{{'U', 'S'}, {328, -968}};
inline constexpr Claim kFrankfurt{{'D', 'E'}, {501, 87}};

// All numbers are drawn from -largest to largest.
inline std::unique_ptr<const Weights> random_weights(std::uint32_t seed, int largest) {
  Random random(hash_of("weights", seed), "numbers");
  Writer writer;
  for (std::size_t k = 0; k < sizeof(Weights) / 2; ++k)
    writer.put(static_cast<std::int16_t>(static_cast<int>(random.below(2 * largest + 1)) - largest));
  return Weights::from_file(writer.take());
}

inline std::unique_ptr<Weights> credulous_weights() {
  auto weights = std::make_unique<Weights>();
  for (Weights::Network& network : weights->networks) network.last.bias[0] = 1000;
  return weights;
}

// They believe whoever finds most of its town near, and nobody else. So they side with a town's larger party.
inline std::unique_ptr<const Weights> partisan_weights() {
  constexpr std::size_t kDissents = 10;
  auto weights = std::make_unique<Weights>();
  for (Weights::Network& network : weights->networks) {
    network.first.rows[0][kDissents] = -2048;
    network.first.bias[0] = 256;
    network.last.rows[0][0] = 1024;
  }
  return weights;
}

// The first believe everybody.
inline const std::vector<std::unique_ptr<const Weights>>& hostile_weights() {
  static const auto kAll = [] {
    std::vector<std::unique_ptr<const Weights>> all;
    all.push_back(credulous_weights());
    all.push_back(partisan_weights());
    all.push_back(random_weights(1, 150));
    all.push_back(random_weights(2, Weights::kLargest));
    return all;
  }();
  return kAll;
}

struct ToyRelay {
  std::vector<Position> hosts;  // The nearest answers.
  bool colludes = false;
  bool is_down = false;
  Microseconds delay{};
};

// Colluders report the least time there is of each other. Other times are a little over the fastest curve.
class Toy {
 public:
  using Relays = std::ranges::iota_view<std::uint32_t, std::uint32_t>;

  explicit Toy(const Weights& weights, std::uint32_t seed = 0) : weights_(weights), seed_(seed) {}

  // They are founders until the first epoch is played.
  Relays add(std::uint32_t count, const Claim& claim, const ToyRelay& relay) {
    const auto first = static_cast<std::uint32_t>(relays.size());
    relays.resize(first + count, relay);
    subjects.resize(first + count,
                    {claim, kIpv4, epoch.value == 0 ? Standing::of_founder(claim.position) : Standing{}});
    return Relays(first, first + count);
  }
  Relays add_honest(std::uint32_t count, const Claim& claim) { return add(count, claim, {{claim.position}}); }
  Relays add_liars(std::uint32_t count, const Claim& claim, const Claim& host) {
    return add(count, claim, {{host.position}, true});
  }

  void play(int epochs = 1) {
    for (; epochs > 0; --epochs) {
      epoch = epoch + 1;
      drawn = draw(subjects, hash_of("beacon", seed_, epoch));
      reports.clear();
      for (std::uint32_t from = 0; from < relays.size(); ++from) {
        for (const RelayIndex to : drawn.schedule.partners_of({from}))
          reports.push_back(tamper(from, to.value, time_of(relays[from], relays[to.value])));
      }
      judgement = judge(model, weights_, subjects, drawn, reports, epoch);
      for (std::size_t relay = 0; relay < subjects.size(); ++relay)
        subjects[relay].standing = judgement.standings[relay];
    }
  }

  bool is_verified(std::uint32_t relay) const { return judgement.findings.at(relay).status == Status::kVerified; }
  std::int64_t verified(Relays some) const {
    return std::ranges::count_if(some, [this](std::uint32_t relay) { return is_verified(relay); });
  }

  const LatencyModel model = LatencyModel::built_in();
  std::function<RoundTrip(std::uint32_t from, std::uint32_t to, RoundTrip)> tamper =
      [](std::uint32_t, std::uint32_t, RoundTrip time) { return time; };
  std::vector<ToyRelay> relays;
  std::vector<Subject> subjects;
  Epoch epoch;
  Draw drawn;
  Measurements reports;
  Judgement judgement;

 private:
  RoundTrip time_of(const ToyRelay& from, const ToyRelay& to) const {
    if (from.is_down || to.is_down) return {from.is_down ? RoundTrip::kNotAsked : RoundTrip::kNoAnswer};
    if (from.colludes && to.colludes) return {1};
    Kilometres nearest = kFarthest;
    for (const Position a : from.hosts) {
      for (const Position b : to.hosts) nearest = std::min(nearest, distance(a, b));
    }
    return RoundTrip::of(model.at(nearest).fastest + Microseconds{100} + from.delay + to.delay);
  }

  const Weights& weights_;
  std::uint32_t seed_;
};

}  // namespace driftway::TOY_RULE
