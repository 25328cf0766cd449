// Usage: audit_vectors RULE_VERSION THREADS
// Prints the digests of made-up networks' inputs, schedules and verdicts, which must be the same on every
// machine. The nth thread computes all of them with loops on n threads, beside the others, and they must agree.
//
// Each versionN.txt is what the release of that version printed, and never changes.
#include <fmt/format.h>

#include <future>

#include "base/parallel.h"
#include "base/random.h"
#include "frozen/rule1/rule1.h"
#include "frozen/rule2/audit.h"
#include "frozen/rule3/rule3.h"
#include "frozen/rule4/rule4.h"
#include "geo/places.h"

namespace driftway {
namespace {

struct Case {
  const char* name;
  std::size_t relays;
  std::size_t towns;
  std::uint64_t colluding_percent;
  bool flood;  // The colluders sit in one town and all claim another. Otherwise each claims any town.
  std::uint64_t present_percent = 0;  // Of a flood, those who really are at its claim.
};

constexpr std::array<Case, 8> kCases = {{
    {"empty", 0, 1, 0, false},
    {"alone", 1, 1, 0, false},
    {"tiny", 12, 3, 0, false},
    {"honest", 400, 150, 0, false},
    {"blend", 600, 60, 15, false},
    {"flood", 600, 60, 15, true},
    {"capture", 600, 12, 15, true, 67},
    {"countries", 1200, 150, 15, false},
}};
constexpr std::uint32_t kIncompleteEpoch = 3;
constexpr std::uint32_t kEpochOfMoves = 7;
constexpr std::size_t kMostPrintedWhole = 12;

// Versions 1 and 2 share a schedule.
template <decltype(&rule2::judge) kJudge>
struct PastRule {
  using Subject = rule2::Subject;
  static constexpr std::uint32_t kEpochs = 6;
  struct Draw {
    Schedule schedule;
  };

  static Draw draw(const AuditParameters& parameters, std::span<const Subject> subjects, const Digest& beacon) {
    return {draw_schedule(parameters, subjects, beacon)};
  }
  static rule2::Judgement judge(const AuditParameters& parameters, std::span<const Subject> subjects, const Draw& drawn,
                                const Measurements& measurements, Epoch epoch) {
    return kJudge(parameters, subjects, drawn.schedule, measurements, epoch);
  }
  static Digest digest_of(const rule2::Judgement& judgement) {
    return hash_of("vector", judgement.findings, judgement.vouched);
  }
};

// From version 3 on.
template <typename RuleSubject, auto kDraw, auto kJudge>
struct RuleWithPanels {
  using Subject = RuleSubject;
  static constexpr std::uint32_t kEpochs = 9;

  static rule4::Draw draw(const AuditParameters& /*parameters*/, std::span<const Subject> subjects,
                          const Digest& beacon) {
    return kDraw(subjects, beacon);
  }
  static auto judge(const AuditParameters& parameters, std::span<const Subject> subjects, const rule4::Draw& drawn,
                    const Measurements& measurements, Epoch epoch) {
    return kJudge(parameters.model, subjects, drawn, measurements, epoch);
  }
  static Digest digest_of(const auto& judgement) {
    return hash_of("vector", judgement.findings, judgement.vouched,
                   Bytes(judgement.proven.begin(), judgement.proven.end()));
  }
};

// Each statement draws at most once, since compilers differ on the order of a call's arguments.
template <typename Rule>
class Play {
  using Subject = Rule::Subject;
  using Standing = decltype(Subject::standing);

 public:
  explicit Play(const Case& played) : case_(played), random_({}, played.name) {
    for (const Place& place : places(Spacing::k120Km)) {
      const bool european = distance(place.position, Position{500, 100}).value < 2500;
      if (place.population > (european ? 100'000 : 5'000'000)) towns_.push_back({place.country, place.position});
    }
    random_.shuffle(towns_);
    towns_.resize(played.towns);
    for (std::size_t relay = 0; relay < played.relays; ++relay) add(Standing::of_founder());
  }

  std::string run_epoch(Epoch epoch) {
    for (std::size_t joined = 0; epoch.value > 1 && joined < case_.relays / 50; ++joined) add({});
    for (std::size_t relay = 0; epoch.value == kEpochOfMoves && relay < machines_.size(); relay += 20)
      machines_[relay].site = any_town().position;
    const auto drawn = Rule::draw(parameters_, subjects_, random_.digest());
    const Measurements measurements = measure(drawn.schedule, epoch.value == kIncompleteEpoch ? 70 : 2);
    const Digest inputs = hash_of("vector", subjects_, measurements);
    const auto judgement = Rule::judge(parameters_, subjects_, drawn, measurements, epoch);
    for (std::size_t relay = 0; relay < subjects_.size(); ++relay)
      subjects_[relay].standing = judgement.standings[relay];

    std::string text =
        fmt::format("{} epoch {}: {} of {} verified\n", case_.name, epoch.value,
                    std::ranges::count(judgement.findings, Status::kVerified, &Finding::status), subjects_.size());
    text += fmt::format("  schedule  {}\n  inputs    {}\n  findings  {}\n  standings {}\n",
                        to_hex(hash_of("vector", drawn.schedule)), to_hex(inputs), to_hex(Rule::digest_of(judgement)),
                        to_hex(hash_of("vector", judgement.standings)));
    if (epoch.value == 1 && subjects_.size() <= kMostPrintedWhole) {
      for (const Finding& finding : judgement.findings)
        text += fmt::format("  finding   {}\n", to_hex(encode(finding)));
    }
    return text;
  }

 private:
  struct Machine {
    Position site;
    bool colludes = false;
    Microseconds access{};
  };

  bool chance(std::uint64_t percent) { return random_.below(100) < percent; }
  const Claim& any_town() { return towns_[random_.below(1 + random_.below(towns_.size()))]; }

  void add(const Standing& standing) {
    Subject subject{.claim = any_town(), .standing = standing};
    Machine machine{subject.claim.position, chance(case_.colluding_percent)};
    if (machine.colludes) subject.claim = case_.flood ? towns_.back() : any_town();
    if (machine.colludes && case_.flood) machine.site = towns_.front().position;
    if (machine.colludes && case_.present_percent > 0 && chance(case_.present_percent))
      machine.site = subject.claim.position;
    if (chance(10)) machine.access = Microseconds{random_.below(10'000)};
    if (chance(20)) subject.families = chance(20) ? kIpv6 : kIpv4 | kIpv6;
    if (chance(1)) subject.claim.position = {-900, 1800};
    subjects_.push_back(subject);
    machines_.push_back(machine);
  }

  RoundTrip timed(std::size_t from, std::size_t to) {
    if (chance(1)) return {RoundTrip::kNoAnswer};
    const Machine& a = machines_[from];
    const Machine& b = machines_[to];
    const LatencyModel::Knot real = parameters_.model.at(distance(a.site, b.site));
    const Microseconds spread{random_.below(2 * (real.typical - real.fastest).count() + 1)};
    const Microseconds time = real.fastest + spread + a.access + b.access;
    if (!a.colludes && !b.colludes) return RoundTrip::of(time);
    const Microseconds imitated =
        parameters_.model.at(distance(subjects_[from].claim.position, subjects_[to].claim.position)).typical;
    return RoundTrip::of(a.colludes && b.colludes ? imitated : std::max(time, imitated));
  }

  Measurements measure(const Schedule& schedule, std::uint64_t missing_percent) {
    Measurements measurements;
    for (std::uint32_t relay = 0; relay < subjects_.size(); ++relay) {
      const bool missing = chance(missing_percent);
      for (const RelayIndex partner : schedule.partners_of({relay})) {
        measurements.push_back(missing ? RoundTrip{} : timed(relay, partner.value));
      }
    }
    return measurements;
  }

  const AuditParameters parameters_ = AuditParameters::built_in();
  Case case_;
  Random random_;
  std::vector<Claim> towns_;
  std::vector<Subject> subjects_;
  std::vector<Machine> machines_;
};

template <typename Rule>
std::string all_vectors() {
  AuditParameters::built_in().check();
  std::string text = fmt::format("parameters {}\n", to_hex(hash_of("vector", AuditParameters::built_in())));
  for (const Case& played : kCases) {
    Play<Rule> play(played);
    const std::uint32_t epochs = played.relays > 1 ? Rule::kEpochs : 1;
    for (Epoch epoch{1}; epoch.value <= epochs; ++epoch.value) text += play.run_epoch(epoch);
  }
  return text;
}

constexpr std::array kVersions{all_vectors<PastRule<rule1::judge>>, all_vectors<PastRule<rule2::judge>>,
                               all_vectors<RuleWithPanels<rule3::Subject, rule3::draw, rule3::judge>>,
                               all_vectors<RuleWithPanels<rule4::Subject, rule4::draw, rule4::judge>>};

}  // namespace
}  // namespace driftway

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: audit_vectors RULE_VERSION THREADS\n");
    return 2;
  }
  const auto vectors = driftway::kVersions.at(std::stoul(argv[1]) - 1);
  std::vector<std::future<std::string>> threads(std::stoul(argv[2]));
  for (std::size_t number = 0; auto& thread : threads) {
    thread = std::async(std::launch::async, [vectors, loop_threads = ++number] {
      driftway::loop_threads = loop_threads;
      return vectors();
    });
  }
  std::string agreed;
  for (auto& thread : threads) {
    const std::string text = thread.get();
    if (!agreed.empty() && text != agreed) {
      fmt::print(stderr, "two threads computed different vectors\n");
      return 1;
    }
    agreed = text;
  }
  fmt::print("{}", agreed);
  return 0;
}
