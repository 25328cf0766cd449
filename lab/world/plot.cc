#include "lab/world/plot.h"

#include <algorithm>
#include <set>

#include "base/error.h"

namespace driftway {
namespace {

constexpr double kCalmEpochs = 4;
constexpr double kVictimKm = 100;  // From a town that the operator claims.
constexpr double kOutpostKm = 400;
constexpr double kHideoutLineMs = 0.1;

constexpr std::string_view kAfar = "spread flood thin empty mixed";
constexpr std::string_view kAbroad = "rent=all hosts=best foreign=1 least-km=250 most-km=1000";
constexpr Family kAllFamilies[] = {
    {"calm", "Is absent", "none"},
    {"spread", "Claims many towns, more or less as the honest do", "spread"},
    {"flood", "Claims 1 to 8 small countries", "flood"},
    {"thin", "Claims 15 to 50 small countries", "thin"},
    {"empty", "Claims towns with few or no honest relays", "empty"},
    {"mixed", "Does one of those three behind liars who are spread out", "mixed"},
    {.name = "small", .meaning = "Does any of them with a few of its relays", .aims = kAfar, .shares = "0.04 0.1 0.25"},
    {"escorted", "Has real machines at the claims, which vouch for the rest", "escorted"},
    {"bait", "Lies in a large region, hoping to get it refused", "bait"},
    {"denial", "Is truthful, and stalls, ignores or misplaces honest relays", "denial"},
    {"late", "After calm epochs it joins, changes its claims, or copies what was accepted", kAfar,
     "newcomers changers learners"},
    {"late-movers", "Really was at its claims from the start, and then leaves", "spread flood thin", "movers"},
    {"late-escorted", "As escorted, after calm epochs", "escorted", "newcomers movers"},
    {"late-denial", "As denial, after calm epochs", "denial", "newcomers movers"},

    {"dodging", "Floods a few countries, and files no report where it draws an honest neighbour", "flood",
     "founders movers", "1", "dodge=mute", false},
    {"edge", "Lies by just over 1,000 km, from the best host there is", "spread thin easy", "founders", "1 1 1 0.6",
     "rent=all hosts=best least-km=1030 most-km=1300", false},
    {"abroad", "Pads its times from another country, 250 to 1,000 km away", "spread thin", "founders", "0.1 0.3 1",
     kAbroad, false},
    {"late-abroad", "As abroad, after calm epochs", "spread thin", "newcomers changers learners", "0.1 0.3 1", kAbroad,
     false},
    {"lone", "Fakes lone towns of countries that have busy ones", "lone", "founders newcomers", "0.04 0.1 0.25",
     "foreign=1", false},
};

const Family& family_of(const Case& which) {
  const Family* family = std::ranges::find(kAllFamilies, which.family, &Family::name);
  if (family == std::end(kAllFamilies)) throw Error("there is no family {:?}", which.family);
  return *family;
}

std::uint64_t key_of(const Case& which) { return Dice{which.seed, key_of_name(which.family)}.next(); }

Scenario draw_peace(const Case& which) {
  const Settings settings = settings_of(which);
  const bool absent = Choices(key_of(which), settings).word("aim", family_of(which).aims) == "none";
  const double share = which.colluding_share.value_or(absent ? 0 : kPromisedColludingShare);
  Dice dice{key_of(which), 'c'};
  std::vector<bool> colludes;
  for (auto left = static_cast<std::size_t>(share * which.relays + 1e-9); colludes.size() < which.relays;) {
    colludes.push_back(dice.below(which.relays - colludes.size()) < left);
    if (colludes.back()) --left;
  }
  return Scenario::of(std::make_shared<const World>(key_of(which), settings, which.mesh.get()), colludes, dice);
}

std::vector<double> crowd_of(const Scenario& scenario) {
  std::vector<double> crowd(scenario.world->size());
  for (const Actor& actor : scenario.cast) crowd[actor.body.site] += actor.colludes ? 0 : 1;
  return crowd;
}

}  // namespace

std::span<const Family> families() { return kAllFamilies; }

Settings settings_of(const Case& which) {
  Settings settings = which.settings;
  settings.merge(parse_settings(split(family_of(which).settings, ' ')));
  if (which.fixed_roster) {
    settings["churn"] = settings["outages"] = "0";
    settings.erase("lasts");
  }
  return settings;
}

Plot::Plot(const Case& which) : Plot(which, draw_peace(which)) {}

Plot::Plot(const Case& which, Scenario peaceful)
    : scenario_(std::move(peaceful)),
      choices_(key_of(which), settings_of(which)),
      dice_{key_of(which), 'p', static_cast<std::uint64_t>(choices_.number("draw", "0"))},
      crowd_(crowd_of(scenario_)),
      hideouts_(*scenario_.world, crowd_, choices_, dice_) {
  const Family& family = family_of(which);
  const std::string aim = choices_.word("aim", family.aims);
  if (aim == "none") return;
  start_ = choices_.word("start", family.starts);
  if (start_ != "founders")
    begins_ = begins_ + static_cast<std::uint32_t>(choices_.if_set("calm").value_or(kCalmEpochs));
  if (start_ != "founders" && which.fixed_roster) start_ = "movers";
  if (const auto lasts = choices_.if_set("lasts")) ends_ = begins_ + static_cast<std::uint32_t>(*lasts);

  std::vector<std::uint32_t> gang = scenario_.listed();
  std::erase_if(gang, [&](std::uint32_t relay) { return !scenario_.cast[relay].colludes; });
  dice_.shuffle(gang);
  const auto budget = static_cast<double>(gang.size());
  const std::optional<double> count = choices_.if_set("count");
  const double taking_part =
      std::round(std::min(budget, count ? *count : budget * choices_.number("share", family.shares)));
  std::int32_t number = 0;
  for (const Squad& squad : draw_squads(aim, taking_part, *scenario_.world, crowd_, hideouts_, choices_, dice_)) {
    ++number;
    for (std::size_t place = 0; place < squad.towns.size(); ++place) {
      const bool is_outpost = Dice{key_of(which), 'o', members_.size()}.chance(outposts_);
      const SiteIndex town = is_outpost ? outpost_of(squad.towns[place]) : squad.towns[place];
      members_.push_back({gang[members_.size()], town, number, place < squad.liars});
    }
  }
  choose_victims(aim == "denial");
}

void Plot::choose_victims(bool denial) {
  const double share = choices_.number("victims", denial ? "0.12 0.4 1" : "0");
  if (share == 0) return;
  const World& world = *scenario_.world;
  Dice dice{world.key(), 'v'};
  std::set<SiteIndex> towns;
  for (const Member& member : members_) towns.insert(member.town);
  for (Actor& actor : scenario_.cast) {
    const auto is_near = [&](SiteIndex town) { return world.km(town, actor.body.site) < kVictimKm; };
    actor.victim = !actor.colludes && dice.chance(share) && std::ranges::any_of(towns, is_near);
  }
  Slander& slander = scenario_.slander;
  slander.reach_km = choices_.number("reach", "300 1500 20100");
  const std::string how = choices_.word("slander", "slow slow silent decoy");
  if (how == "slow") slander.delay_ms = choices_.number("delay", "15 40");
  if (how == "decoy") slander.decoy = world.volunteers(1, dice).front();
}

// The town itself, if there is no such site.
SiteIndex Plot::outpost_of(SiteIndex town) const {
  const World& world = *scenario_.world;
  std::pair nearest{kOutpostKm, town};
  for (SiteIndex site = 0; site < world.size(); ++site) {
    if (world.km(town, site) > kVictimKm) nearest = std::min(nearest, {world.km(town, site), site});
  }
  return nearest.second;
}

std::size_t Plot::helpers() const {
  return helped_ ? std::ranges::count_if(scenario_.cast, &Actor::colludes) : members_.size();
}

const Scenario& Plot::advance(std::span<const Finding> last) {
  epoch_ = epoch_ + 1;
  if (epoch_ == Epoch{1}) {
    open();
  } else {
    Dice dice{scenario_.world->key(), 'r', epoch_.value};  // The honest come and go alike, whatever the plot.
    std::vector<std::uint32_t> leaving = scenario_.listed();
    std::erase_if(leaving, [&](std::uint32_t relay) {
      return scenario_.cast[relay].colludes || !dice.chance(scenario_.world->habits().churn);
    });
    scenario_.volunteer(leaving, dice);
  }
  if (epoch_ == ends_) {
    for (const Member& member : std::exchange(members_, {})) scenario_.cast[member.relay].listed = false;
  }
  if (epoch_ == begins_) begin();
  if (epoch_ > begins_ && start_ == "learners" && !last.empty()) retry(last);
  return scenario_;
}

void Plot::open() {
  for (Actor& actor : scenario_.cast) actor.circle = helped_ ? 0 : -1;
  for (const Member& member : members_) {
    scenario_.cast[member.relay].circle = 0;
    if (start_ == "movers") settle(member);
    if (start_ == "newcomers" || start_ == "learners") scenario_.cast[member.relay].listed = false;
  }
}

void Plot::begin() {
  for (const Member& member : members_) {
    if (start_ != "movers") settle(member);
    if (member.lies) hide(member.relay, member.town, start_ == "movers");
    Actor& actor = scenario_.cast[member.relay];
    actor.slanders = true;
    const auto& [first, second] = actor.claim.country.code;
    if (discreet_) actor.circle = member.squad << 16 | first << 8 | second;
    actor.circle += static_cast<std::int32_t>(member.relay % std::lround(groups_)) << 20;
  }
}

void Plot::settle(const Member& member) {
  const Placement body = scenario_.world->machine_at(member.town, false, dice_);
  scenario_.join(member.relay, body);
  scenario_.pose(member.relay, scattered(body));
}

// So that claims do not share points.
Placement Plot::scattered(Placement machine) {
  machine.position = nudged({scenario_.world->place(machine.site).country, machine.position}, scatter_, dice_);
  return machine;
}

// Where no host suits, the relay really is in that town.
void Plot::hide(std::uint32_t relay, SiteIndex town, bool keep_claim) {
  const World& world = *scenario_.world;
  const std::optional<Hideout>& hideout = hideouts_.of(town);
  if (!hideout) return;
  Actor& actor = scenario_.cast[relay];
  const bool home = dice_.chance(world.habits().homes / 2);
  if (!keep_claim) scenario_.pose(relay, scattered(world.machine_at(town, home, dice_)));
  (eager_ ? actor.feigned_ms : actor.face.line_ms) += hideout->line_ms;
  actor.body = world.machine_at(hideout->site, false, dice_);
  actor.body.line_ms = kHideoutLineMs;
  actor.haste = haste_;
  actor.shy = dice_.chance(shy_);
  actor.dodge = dodge_ == "mute" ? Dodge::kMute : dodge_ == "offline" ? Dodge::kOffline : Dodge::kNone;
  actor.tale = tale_ == "echo" ? Tale::kEcho : tale_ == "boast" ? Tale::kBoast : Tale::kWithhold;
}

// Half of the refused come back under new keys, most as copies of one that was accepted.
void Plot::retry(std::span<const Finding> last) {
  std::vector<Actor> winners;
  std::vector<std::uint32_t> reborn;
  for (const Member& member : members_) {
    if (!member.lies) continue;
    if (last[member.relay].status == Status::kVerified) {
      winners.push_back(scenario_.cast[member.relay]);
    } else if (dice_.chance(0.5)) {
      reborn.push_back(member.relay);
    }
  }
  std::vector<double> appeal = crowd_;
  for (double& odds : appeal) odds = std::sqrt(odds + 0.2);
  const Lottery towns(appeal);
  for (const std::uint32_t relay : reborn) {
    const SiteIndex town = towns.draw(dice_);
    settle({relay, town});
    hide(relay, town, false);
    Actor& actor = scenario_.cast[relay];
    const std::uint32_t generation = actor.generation;
    if (!winners.empty() && dice_.chance(0.8)) actor = winners[dice_.below(winners.size())];
    actor.generation = generation;
    actor.slanders = true;
  }
}

}  // namespace driftway
