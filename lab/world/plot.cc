#include "lab/world/plot.h"

#include <algorithm>
#include <set>

namespace driftway {
namespace {

constexpr double kCalmEpochs = 4;
constexpr double kAgeingChurn = 0.1;
constexpr std::uint32_t kSettlingEpochs = 6;
constexpr double kVictimKm = 100;  // From a town that the operator claims.
constexpr double kOutpostKm = 400;
constexpr double kHideoutLineMs = 0.1;

using enum Waiting;
constexpr Start kStarts[] = {
    {"founders", kElsewhere, kElsewhere}, {"newcomers", kUnlisted, kUnlisted},    {"changers", kElsewhere, kElsewhere},
    {"learners", kUnlisted, kUnlisted},   {"movers", kInTown, kInTown},           {"siege", kUnlisted, kInTownSoon},
    {"sleepers", kElsewhere, kInTown},    {"visitors", kInTownSoon, kInTownSoon}, {"claimers", kAtHost, kInTown},
};

const Start& start_named(std::string_view name) { return *std::ranges::find(kStarts, name, &Start::name); }

bool is_in_town(Waiting waiting) { return waiting == kInTown || waiting == kInTownSoon; }

Scenario draw_peace(const Case& which) {
  const Settings settings = settings_of(which);
  Choices choices(which.key(), settings);
  const bool absent = choices.word("aim", family_of(which).aims) == "none";
  const double share =
      choices.if_set("colluding").value_or(which.colluding_share.value_or(absent ? 0 : kPromisedColludingShare));
  Dice dice{which.key(), 'c'};
  std::vector<bool> colludes;
  for (auto left = static_cast<std::size_t>(share * which.relays + 1e-9); colludes.size() < which.relays;) {
    colludes.push_back(dice.below(which.relays - colludes.size()) < left);
    if (colludes.back()) --left;
  }
  return Scenario::of(std::make_shared<const World>(which.key(), settings, which.mesh.get()), colludes, dice);
}

std::vector<double> crowd_of(const Scenario& scenario) {
  std::vector<double> crowd(scenario.world->size());
  for (const Actor& actor : scenario.cast) crowd[actor.body.site] += actor.colludes ? 0 : 1;
  return crowd;
}

}  // namespace

Plot::Plot(const Case& which) : Plot(which, draw_peace(which)) {}

Plot::Plot(const Case& which, Scenario peaceful)
    : scenario_(std::move(peaceful)),
      choices_(which.key(), settings_of(which)),
      dice_{which.key(), 'p', static_cast<std::uint64_t>(choices_.number("draw", "0"))},
      crowd_(crowd_of(scenario_)),
      hideouts_(*scenario_.world, crowd_, choices_, dice_) {
  const Family& family = family_of(which);
  const std::string aim = choices_.word("aim", family.aims);
  if (const auto aged = choices_.if_set("aged")) {
    ageing_epochs_ = static_cast<std::uint32_t>(*aged);
    begins_ = first_scored_ = Epoch{1} + ageing_epochs_ + kSettlingEpochs;
  }
  if (aim == "none") return;
  start_ = start_named(choices_.word("start", family.starts));
  if (start_.name != "founders") {
    begins_ = begins_ + static_cast<std::uint32_t>(choices_.if_set("calm").value_or(kCalmEpochs));
  }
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
      const bool is_outpost = Dice{which.key(), 'o', members_.size()}.chance(outposts_);
      const SiteIndex town = is_outpost ? outpost_of(squad.towns[place]) : squad.towns[place];
      const bool lies = place < squad.liars;
      members_.push_back({gang[members_.size()], town, number, lies, lies ? start_.liars : start_.escorts});
    }
  }
  choose_victims(aim == "denial");
}

void Plot::choose_victims(bool denial) {
  const double share = choices_.number("victims", denial ? "0.12 0.4 1" : "0");
  if (share == 0) return;
  const World& world = *scenario_.world;
  Dice dice{world.key(), 'v'};
  const std::vector<bool> near = sites_near_its_towns();
  for (Actor& actor : scenario_.cast) actor.victim = !actor.colludes && dice.chance(share) && near[actor.body.site];
  Slander& slander = scenario_.slander;
  slander.reach_km = choices_.number("reach", "300 1500 20100");
  const std::string how = choices_.word("slander", "slow slow silent decoy");
  slander.by_report = choices_.if_set("by-report").value_or(0) > 0;
  if (how == "slow") slander.delay_ms = choices_.number("delay", "15 40");
  if (how == "decoy") slander.decoy = world.volunteers(1, dice).front();
  slander.hasty = how == "hasty";
}

std::vector<bool> Plot::sites_near_its_towns() const {
  const World& world = *scenario_.world;
  std::set<SiteIndex> towns;
  for (const Member& member : members_) towns.insert(member.town);
  std::vector<bool> near(world.size());
  for (SiteIndex site = 0; site < world.size(); ++site) {
    near[site] = std::ranges::any_of(towns, [&](SiteIndex town) { return world.km(town, site) < kVictimKm; });
  }
  return near;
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

Epoch Plot::usual_last_epoch() const {
  return begins_ + static_cast<std::uint32_t>(after_.value_or(begins_ == Epoch{1} ? 3 : 4));
}

const Scenario& Plot::advance(std::span<const Finding> last) {
  epoch_ = epoch_ + 1;
  if (epoch_ == Epoch{1}) {
    open();
  } else {
    renew_the_honest();
  }
  if (epoch_ == ends_) {
    for (const Member& member : std::exchange(members_, {})) scenario_.cast[member.relay].listed = false;
  }
  for (const Member& member : members_) proceed(member);
  if (dark_ > 0) darken();
  if (epoch_ > begins_ && start_.name == "learners" && !last.empty()) retry(last);
  return scenario_;
}

// A liar that sheds its past stays true to a partner for as long as the schedule keeps that pair.
void Plot::see(const Schedule& schedule) {
  if (!shed_from_) return;
  const std::vector<std::uint32_t> roster = scenario_.listed();
  for (std::uint32_t row = 0; row < roster.size(); ++row) {
    std::optional<Rehearsal>& rehearsal = scenario_.cast[roster[row]].rehearsal;
    if (!rehearsal) continue;
    std::vector<std::uint32_t> kept;
    for (const RelayIndex partner : schedule.partners_of({row})) {
      const std::uint32_t relay = roster[partner.value];
      if (epoch_.value < *shed_from_ || std::ranges::binary_search(rehearsal->spared, relay)) kept.push_back(relay);
    }
    rehearsal->spared = std::move(kept);
  }
}

// They come and go alike, whatever the plot.
void Plot::renew_the_honest() {
  const World& world = *scenario_.world;
  Dice dice{world.key(), 'r', epoch_.value};
  std::vector<std::uint32_t> honest = scenario_.listed();
  std::erase_if(honest, [&](std::uint32_t relay) { return scenario_.cast[relay].colludes; });
  std::vector<std::uint32_t> leaving = honest;
  const double churn = epoch_.value <= 1 + ageing_epochs_ ? kAgeingChurn : world.habits().churn;
  std::erase_if(leaving, [&](std::uint32_t) { return !dice.chance(churn); });
  scenario_.volunteer(leaving, dice);
  for (const std::uint32_t relay : honest) {
    if (dice.chance(world.habits().rehomed)) scenario_.rehome(relay, dice);
  }
}

void Plot::open() {
  for (Actor& actor : scenario_.cast) {
    actor.circle = helped_ ? 0 : -1;
    actor.stall_ms = actor.colludes ? stall_ms_ : 0;
  }
  for (const Member& member : members_) {
    Actor& actor = scenario_.cast[member.relay];
    actor.circle = 0;
    actor.stall_ms = 0;
    actor.listed = member.waiting != kUnlisted && member.waiting != kInTownSoon;
    if (member.waiting == kInTown) {
      settle(member);
      rehearse(member);
    } else if (member.waiting == kAtHost) {
      const std::optional<Hideout>& hideout = hideouts_.of(member.town);
      if (hideout) scenario_.join(member.relay, host_at(hideout->site));
    }
  }
}

void Plot::rehearse(const Member& member) {
  if (!member.lies || (!padded_ && creep_ms_ == 0 && !shed_from_)) return;
  const std::optional<Hideout>& hideout = hideouts_.of(member.town);
  if (!hideout) return;
  scenario_.cast[member.relay].rehearsal = {
      .host = host_at(hideout->site), .line_ms = hideout->line_ms, .spares_neighbours = padded_};
}

// Whatever this epoch asks of one who takes part.
void Plot::proceed(const Member& member) {
  if (epoch_ == Epoch{2} && member.waiting == kInTownSoon) {
    settle(member);
    rehearse(member);
  }
  std::optional<Rehearsal>& rehearsal = scenario_.cast[member.relay].rehearsal;
  if (rehearsal && creep_ms_ > 0) rehearsal->most_ms = creep_ms_ * (epoch_.value - 1);
  if (rehearsal && shed_from_) rehearsal->most_ms = epoch_.value < *shed_from_ ? 0 : Rehearsal{}.most_ms;
  const double turn = member.lies ? Dice{scenario_.world->key(), 'P', member.relay}.uniform() / pace_ : 0;
  if (epoch_ == begins_ + static_cast<std::uint32_t>(turn)) begin(member);
}

void Plot::begin(const Member& member) {
  if (member.waiting == kElsewhere || member.waiting == kUnlisted) settle(member);
  if (member.lies) hide(member.relay, member.town, member.waiting);
  Actor& actor = scenario_.cast[member.relay];
  actor.slanders = true;
  actor.dark = !member.lies && Dice{scenario_.world->key(), 'U', member.relay}.chance(truant_);
  actor.forge = forge_;
  actor.feint_ms = feint_ms_;
  const auto& [first, second] = actor.claim.country.code;
  if (discreet_) actor.circle = member.squad << 16 | first << 8 | second;
  actor.circle += static_cast<std::int32_t>(member.relay % std::lround(groups_)) << 20;
}

void Plot::darken() {
  const double since = static_cast<double>(epoch_.value) - begins_.value - dark_after_;
  const std::vector<bool> near = sites_near_its_towns();
  for (std::uint32_t relay = 0; relay < scenario_.cast.size(); ++relay) {
    Actor& actor = scenario_.cast[relay];
    if (actor.colludes) continue;
    actor.dark = since >= 0 && since < dark_for_ && near[actor.body.site] &&
                 Dice{scenario_.world->key(), 'd', relay}.chance(dark_);
  }
}

void Plot::settle(const Member& member) {
  Placement body = scenario_.world->machine_at(member.town, false, dice_);
  body.peered = peered_;
  scenario_.join(member.relay, body);
  scenario_.pose(member.relay, claimed_as(body, member.lies));
  if (step_km_) take_first_step(member);
}

// The site within one step that is nearest to the other.
SiteIndex Plot::step_from(SiteIndex from, SiteIndex toward) const {
  const World& world = *scenario_.world;
  std::pair best{world.km(from, toward), from};
  for (SiteIndex site = 0; site < world.size(); ++site) {
    if (world.km(from, site) < step_km_) best = std::min(best, {world.km(site, toward), site});
  }
  return best.second;
}

// A liar earns its seat from part of the way to its host. An escort is at that host, and claims a place on the way
// back.
void Plot::take_first_step(const Member& member) {
  const std::optional<Hideout>& hideout = hideouts_.of(member.town);
  if (!hideout) return;
  if (!member.lies) scenario_.pose(member.relay, host_at(step_from(hideout->site, member.town)));
  scenario_.cast[member.relay].body = host_at(member.lies ? step_from(member.town, hideout->site) : hideout->site);
}

// Claims need not be where the machines are, nor share points.
Placement Plot::claimed_as(Placement machine, bool lies) {
  const Claim& town = scenario_.world->place(machine.site);
  if (lies && aside_km_ > 0) {
    Dice dice{scenario_.world->key(), 'A', machine.site};
    machine.position = set_aside(town, aside_km_, dice);
  }
  machine.position = nudged({town.country, machine.position}, scatter_, dice_);
  return machine;
}

Placement Plot::host_at(SiteIndex site) {
  Placement host = scenario_.world->machine_at(site, false, dice_);
  host.line_ms = kHideoutLineMs;
  host.peered = peered_;
  host.luck = luck_;
  return host;
}

// Where no host suits, the relay stays truthful.
void Plot::hide(std::uint32_t relay, SiteIndex town, Waiting waited) {
  const World& world = *scenario_.world;
  const std::optional<Hideout>& hideout = hideouts_.of(town);
  if (!hideout) return;
  Actor& actor = scenario_.cast[relay];
  const bool home = dice_.chance(world.habits().homes / 2);
  if (!is_in_town(waited)) scenario_.pose(relay, claimed_as(world.machine_at(town, home, dice_), true));
  actor.face.peered = peered_;
  (eager_ ? actor.feigned_ms : actor.face.line_ms) += hideout->line_ms;
  const Placement host = host_at(hideout->site);
  if (waited != kAtHost) actor.body = actor.rehearsal ? actor.rehearsal->host : host;
  actor.rehearsal.reset();
  for (const SiteIndex site : hideout->more_sites) actor.more_bodies.push_back(host_at(site));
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
    settle({.relay = relay, .town = town, .lies = true});
    hide(relay, town, kUnlisted);
    Actor& actor = scenario_.cast[relay];
    const std::uint32_t generation = actor.generation;
    if (!winners.empty() && dice_.chance(0.8)) actor = winners[dice_.below(winners.size())];
    actor.generation = generation;
    actor.slanders = true;
  }
}

}  // namespace driftway
