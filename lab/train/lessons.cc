#include "lab/train/lessons.h"

#include <algorithm>

#include "base/random.h"
#include "lab/world/accuracy.h"
#include "lab/world/plot.h"

namespace driftway::train {
namespace {

constexpr std::uint32_t kMostEpochs = 36;
constexpr std::uint32_t kLongestLesson = 100;  // A few small worlds go on for days, so that waiting earns nothing.

// Never trained on, so that they show how the weights fare against what they have not met.
constexpr std::array<std::string_view, 10> kHeldOut = {"bait",     "stay-behind", "outlying", "feint",   "decoyed",
                                                       "usurpers", "dodging",     "poison",   "anycast", "shedding"};

// Those of the longest lessons. An empty one is any.
constexpr std::array<std::string_view, 10> kPatientPlots = {"hamlets", "hamlets",     "anycast",
                                                            "anycast", "quick-hosts", "befriended"};

// Played beside those that the generator draws.
constexpr std::array<std::string_view, 8> kNamedPlots = {"silent-movers",  "silent-movers", "silent-movers",
                                                         "slowing-movers", "thin-towns",    "thin-towns",
                                                         "carried",        "carried"};

class WideLesson final : public Lesson {
 public:
  explicit WideLesson(const wide::Case& which) : game_(which), kind_(which.has_slow_routes ? "routes" : "wide") {}

  std::string name() const override { return fmt::format("{} {}", kind_, game_.kinds().front()); }
  std::uint32_t epochs() const override { return game_.epochs(); }
  std::span<const wide::Truth> advance() override { return game_.advance(); }
  Measurements measure(const Schedule& schedule) override { return game_.measure(schedule); }
  Measurements floors(const Schedule& schedule) const override { return game_.floors(schedule); }

 private:
  wide::Game game_;
  std::string_view kind_;
};

class ArenaLesson final : public Lesson {
 public:
  explicit ArenaLesson(const Case& which) : family_(which.family), plot_(which), dice_{which.seed, 5} {}

  std::string name() const override { return "arena " + family_; }
  std::uint32_t epochs() const override { return std::min(plot_.usual_last_epoch().value, kMostEpochs); }

  // Liars who learn from the last verdict are told that one in 20 passed.
  std::span<const wide::Truth> advance() override {
    std::vector<Finding> last(cast_.size());
    for (Finding& finding : last) finding.status = dice_.next() % 20 == 0 ? Status::kVerified : Status::kUnverified;
    scenario_ = &plot_.advance(last);
    epoch_ = epoch_ + 1;
    cast_.clear();
    for (std::uint32_t relay = 0; const Actor& actor : scenario_->cast) {
      wide::Label label = scenario_->claims_falsely(relay) ? wide::Label::kFalse : wide::Label::kUncounted;
      if (actor.listed && counts_as_honest(*scenario_, relay, epoch_)) label = wide::Label::kHonest;
      const bool founder = epoch_ == Epoch{1} && (actor.veteran || scenario_->world->habits().history >= 1);
      cast_.push_back({actor.claim, actor.generation, actor.listed, founder, actor.colludes, label,
                       static_cast<float>(actor.lie_km()), static_cast<float>(actor.body.line_ms)});
      ++relay;
    }
    return cast_;
  }

  Measurements measure(const Schedule& schedule) override {
    plot_.see(schedule);
    return scenario_->measure(schedule, epoch_);
  }

  Measurements floors(const Schedule& schedule) const override {
    const std::vector<std::uint32_t> listed = scenario_->listed();
    Measurements floors;
    for (std::uint32_t row = 0; row < listed.size(); ++row) {
      for (const RelayIndex partner : schedule.partners_of({row})) {
        std::uint32_t honest = listed[row];
        std::uint32_t colluder = listed[partner.value];
        if (cast_[honest].colludes) std::swap(honest, colluder);
        const bool is_mixed = cast_[honest].colludes != cast_[colluder].colludes;
        floors.push_back(is_mixed ? round_trip_of(scenario_->path_ms(honest, colluder, epoch_)) : RoundTrip{});
      }
    }
    return floors;
  }

 private:
  std::string family_;
  Plot plot_;
  Dice dice_;
  Epoch epoch_;
  const Scenario* scenario_ = nullptr;
  std::vector<wide::Truth> cast_;
};

Case arena_case(std::uint64_t seed, Random& random) {
  const auto one_of = [&](std::string_view words) {
    const std::vector<std::string> options = split(words, ' ');
    return options[random.below(options.size())];
  };
  const std::string group = one_of(
      "usual usual usual usual usual usual usual usual running running running hard hard "
      "hard hard hard sly sly sly sly sly launch near long");
  std::vector<std::string_view> names;
  for (const Family& family : families()) {
    if (family.group == group && std::ranges::count(kHeldOut, family.name) == 0) names.push_back(family.name);
  }
  Case which{.family = std::string(names[random.below(names.size())]), .seed = seed};
  which.settings["world"] = one_of("kind kind kind everyday rough wild varied varied");
  if (random.below(3) == 0) {
    which.settings.merge(
        parse_settings(split("homes=0.1/0.2/0.3 fleets=0/0.15/0.35 firewalled=0/0.01/0.05 uplinks=0/0.04", ' ')));
  }
  if (random.below(5) == 0) which.settings["liars"] = "careful";
  return which;
}

}  // namespace

std::unique_ptr<Lesson> lesson_of(std::uint64_t seed, const Syllabus& syllabus) {
  Random random(hash_of("lesson", seed), "kind");
  const auto smaller =
      static_cast<std::uint32_t>(syllabus.most_relays / 4 + random.below(syllabus.most_relays * 3 / 4));
  if (random.below(100) < 72) {
    wide::Case which{.seed = seed, .most_epochs = kMostEpochs, .mesh = syllabus.mesh};
    if (syllabus.most_relays < 9000)
      which.relays =
          random.below(3) == 0 ? 16 + smaller * square(static_cast<int>(random.below(100))) / 40000 : smaller;
    if (syllabus.most_relays < 9000 && random.below(14) == 0) {
      which.relays = 300 + random.below(900);
      which.least_epochs = kMostEpochs + random.below(kLongestLesson - kMostEpochs + 1);
      which.plot = kPatientPlots[random.below(kPatientPlots.size())];
    }
    if (which.plot.empty() && random.below(4) == 0) which.plot = kNamedPlots[random.below(kNamedPlots.size())];
    which.has_turnover = random.below(4) == 0;
    if (which.has_turnover) which.least_epochs = std::max<std::uint32_t>(which.least_epochs, 8 + random.below(10));
    if (which.plot.empty() && random.below(25) == 0) {
      which.plot = "calm";
      which.has_slow_routes = true;
      which.least_epochs = 10;
    }
    return std::make_unique<WideLesson>(which);
  }
  Case which = arena_case(seed, random);
  which.relays = random.below(5) < 3 ? syllabus.most_relays : smaller;
  which.mesh = syllabus.mesh;
  if (!which.mesh || random.below(4) == 0) which.settings["routes"] = "drawn";
  return std::make_unique<ArenaLesson>(which);
}

}  // namespace driftway::train
