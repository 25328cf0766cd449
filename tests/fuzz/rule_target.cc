// The rules and their switch, on any small roster and any reports. A verdict that crashes would stop every node at
// once.
#include "geo/places.h"
#include "log/rules.h"
#include "tests/fuzz/mutator.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

constexpr std::size_t kMostCrowds = 8;
constexpr std::size_t kLargestCrowd = 48;
constexpr std::size_t kMostHours = 6;

// Relays that are alike.
struct Crowd {
  std::uint8_t size = 0;
  Claim claim;
  Position host;
  bool has_ipv4 = true;
  bool has_ipv6 = false;
  bool founders = true;
};

// What the crowds in one set report about those in another.
struct Twist {
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  std::uint8_t one_in = 0;
  bool replaces = false;  // Otherwise `units` is added.
  std::uint16_t units = 0;
};

struct Hour {
  std::uint8_t away = 0;  // A set of crowds, as are the next four. They come back with the standing that they had.
  std::uint8_t readdressed = 0;
  std::uint8_t unlisted = 0;
  std::uint8_t dormant = 0;
  std::uint8_t unexpected = 0;
  std::vector<Twist> twists;
};

struct Play {
  std::vector<Crowd> crowds;
  std::vector<Hour> hours;
  std::uint8_t hours_of_oldest_rules = 0;  // The newest judge the rest.
};

bool is_in(std::uint8_t set, std::size_t crowd) { return (set >> crowd & 1) != 0; }

void check_row(const Finding& row, const Claim& claim) {
  const bool verified = row.status == Status::kVerified;
  expect(row.status == status_of(row.reason) && row.score_percent <= 100, "a row has a wrong status or score");
  expect(row.since.has_value() == verified && (row.within_km > 0) == verified, "a row is verified only in part");
  expect((row.basis != Basis::kNone) == (verified && row.within_km <= 1000), "a basis does not suit its distance");
  expect(row.margin == 0 || row.basis != Basis::kNone, "a margin has no basis");
  expect(std::ranges::is_sorted(row.countries), "the countries are not sorted");
  if (!row.estimate) return;
  expect(row.estimate->position.on_earth(), "an estimate is not on Earth");
  if (!verified) return;
  const std::int32_t apart = distance(row.estimate->position, claim.position).value;
  expect(apart <= row.within_km && apart <= row.estimate->radius_km, "an estimate rules out a verified claim");
  expect(row.estimate->radius_km <= apart + row.within_km, "an estimate reaches beyond `within_km`");
  expect(row.countries.empty() || std::ranges::count(row.countries, claim.country) == 1,
         "a verified country is ruled out");
}

class Stage {
 public:
  explicit Stage(const std::vector<Crowd>& crowds) : crowds_(crowds) {
    for (std::size_t number = 0; number < crowds.size(); ++number) {
      const Crowd& crowd = crowds[number];
      require(crowd.claim.position.on_earth() && crowd.host.on_earth(), "no roster has such a claim");
      const Families families = crowd.has_ipv6 ? (crowd.has_ipv4 ? kIpv4 | kIpv6 : kIpv6) : kIpv4;
      cast_.resize(cast_.size() + crowd.size % kLargestCrowd,
                   {number, {crowd.claim, families, crowd.founders ? KeptStanding::of_founder() : KeptStanding{}}});
    }
  }

  void play(const Rules& rules, const Hour& hour, Epoch epoch) {
    std::vector<Player*> listed;
    std::vector<Auditee> subjects;
    for (Player& player : cast_) {
      KeptStanding& standing = player.subject.standing;
      if (is_in(hour.readdressed, player.crowd)) standing = standing.at_new_address();
      player.subject.is_unlisted = is_in(hour.unlisted, player.crowd);
      player.subject.is_dormant = is_in(hour.dormant, player.crowd);
      player.subject.is_expected = !is_in(hour.unexpected, player.crowd);
      if (!is_in(hour.away, player.crowd)) subjects.push_back(listed.emplace_back(&player)->subject);
    }
    if (listed.empty()) return;
    const Draw draw = rules.draw_schedule(parameters_, subjects, hash_of("fuzz beacon", epoch));
    Measurements measurements;
    for (RelayIndex relay; relay.value < listed.size(); ++relay.value) {
      expect(draw.schedule.partners_of(relay).size() <= kMostPartners, "a relay has too many partners");
      for (const RelayIndex partner : draw.schedule.partners_of(relay)) {
        measurements.push_back(
            report(hour, listed[relay.value]->crowd, listed[partner.value]->crowd, relay.value + partner.value));
      }
    }
    const Assessment judgement = rules.judge(parameters_, subjects, draw, measurements, epoch);
    if (!judgement.complete) return;
    const Explainer explainer = rules.explain(parameters_, subjects, draw, measurements, epoch);
    for (std::uint32_t relay = 0; relay < listed.size(); ++relay) {
      check_row(judgement.findings[relay], subjects[relay].claim);
      expect(explainer({relay}).finding == judgement.findings[relay], "an explanation is of another finding");
      listed[relay]->subject.standing = judgement.standings[relay];
    }
  }

 private:
  struct Player {
    std::size_t crowd = 0;
    Auditee subject;
  };

  RoundTrip report(const Hour& hour, std::size_t from, std::size_t to, std::uint32_t pair) const {
    RoundTrip time = RoundTrip::of(parameters_.model.at(distance(crowds_[from].host, crowds_[to].host)).typical);
    for (const Twist& twist : hour.twists) {
      if (!is_in(twist.from, from) || !is_in(twist.to, to) || pair % std::max<int>(twist.one_in, 1) != 0) continue;
      time.units = twist.units + (twist.replaces ? 0 : time.units);
    }
    return time;
  }

  AuditParameters parameters_;
  std::vector<Crowd> crowds_;
  std::vector<Player> cast_;
};

std::vector<Bytes> plays() {
  constexpr Claim kFrankfurt{{'D', 'E'}, {501, 87}};
  constexpr Claim kAmsterdam{{'N', 'L'}, {524, 49}};
  constexpr Claim kMadrid{{'E', 'S'}, {404, -37}};
  const std::vector<Crowd> crowds{{30, kFrankfurt, kFrankfurt.position},
                                  {20, kAmsterdam, kAmsterdam.position, true, true},
                                  {10, kMadrid, kMadrid.position},
                                  {8, kMadrid, kAmsterdam.position},
                                  {4, kAmsterdam, kAmsterdam.position, false, true, false}};
  const Twist forged{0b1000, 0b1000, 1, true, 50};
  const Twist slow{0b0011, 0b0100, 1, false, 2000};
  const std::vector<Hour> hours{{}, {.away = 0b0010}, {.readdressed = 0b0100, .twists = {forged, slow}}};
  const Hour idle{.unlisted = 0b0100, .dormant = 0b1100, .unexpected = 0b1000};
  return {encode(Play{crowds, {{.twists = {forged}}}}), encode(Play{crowds, hours}), encode(Play{crowds, hours, 2}),
          encode(Play{crowds, hours, 3}), encode(Play{crowds, {idle, idle, {}}})};
}

void run_play(ByteView input) {
  const auto play = decode<Play>(input);
  require(play.crowds.size() <= kMostCrowds && play.hours.size() <= kMostHours, "it would take too long");
  Stage stage(play.crowds);
  static const RuleBook kBook = RuleBook::released();
  for (Epoch epoch; const Hour& hour : play.hours) {
    epoch = epoch + 1;
    stage.play(*kBook.find(epoch.value <= play.hours_of_oldest_rules ? kOldestRules : kNewestRules), hour, epoch);
  }
}

}  // namespace

void add_rule_target(Targets& targets) { targets.push_back({"rule", plays, run_play, Mutator::mutated<Play>}); }

}  // namespace driftway::fuzz
