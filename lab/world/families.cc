#include "lab/world/families.h"

#include <algorithm>

#include "base/error.h"

namespace driftway {
namespace {

constexpr std::string_view kAfar = "spread flood thin empty mixed";
constexpr std::string_view kAbroad = "rent=all hosts=best foreign=1 least-km=250 most-km=1000";

// A family's name is a part of each case's key. So a case stays the same for as long as its line here does.
constexpr Family kUsual[] = {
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
};

constexpr Family kRunning[] = {
    {"siege", "Brings real machines into a country, slanders its volunteers, and then brings liars", "escorted",
     "siege siege movers", "1", "victims=1 calm=8"},
    {"blackout", "Joins or moves just as the volunteers of its towns go dark", "flood flood escorted",
     "newcomers movers siege", "1", "dark=1"},
    {"sleepers", "Some earn standing at the claims, and the rest later change their claims to those", "escorted",
     "sleepers", "1 1 0.6 0.25"},
    {"trickle", "Moves or joins a tenth at a time, behind escorts", "escorted", "movers siege", "1", "pace=0.1"},
    {"waiting", "Floods as founders, and waits for the volunteers to go dark", "flood", "founders", "1",
     "dark=1 dark-after=1"},
    {"stay-behind", "Earns standing in small countries, and leaves escorts there when it moves", "escorted", "movers",
     "1 0.6 0.25", "targets=3"},
};

constexpr Family kHard[] = {
    {"rehearsed", "Pads its times abroad from the start, and then moves", "spread flood thin escorted", "movers", "1",
     "padded=1 haste=1 cover=0"},
    {"late-empty", "Really was in towns with few or no honest relays, and then leaves", "empty", "movers", "1 0.25"},
    {"abandoned", "Claims small countries just as their volunteers go dark for good", "flood", "newcomers changers",
     "1 0.25", "dark=1 dark-for=1000000"},
    {"stalling", "Has real machines in three small countries, which slander the volunteers and escort liars",
     "escorted", "founders movers newcomers", "1 0.6 0.25", "victims=1 targets=3"},
    {"outnumber", "Outnumbers one small country on the spot, behaves well there, and brings liars", "escorted",
     "founders siege movers sleepers", "0.25 0.6 1", "liars=careful targets=1 lying=0.25/0.5/0.75 calm=8"},
    {"beside", "Has a real machine beside each false one, in many towns", "escorted", "movers claimers sleepers siege",
     "1", "liars=careful targets=0/15/50 lying=0.5 calm=6"},
    {"visitors", "Joins at its claims, earns standing there, and then leaves", "spread flood thin empty escorted",
     "visitors", "1 0.6 0.25", "liars=careful calm=8"},
    {"claimers", "Earns standing at its hosts, and then changes its claims under the same keys",
     "spread flood thin empty escorted", "claimers", "1 0.6 0.25", "liars=careful calm=6"},
    {"unpadded", "Moves and adds no delay, so its answers beat light, but it reports times that fit", "flood thin",
     "movers founders", "1", "haste=-1 shy=0 tale=boast"},
    {"framing", "Is truthful, and makes honest relays seem to have moved or to beat light", "denial", "movers siege",
     "1", "victims=0.12/0.4/1 reach=20100 slander=slow/hasty delay=5/10 calm=6"},
    {"storm", "Attacks and slanders just as a wide fault strikes", "flood thin escorted", "newcomers movers sleepers",
     "1",
     "liars=careful victims=0.4/1 struck=0.14/0.3 struck-by=partition/mute/congestion/down struck-in=anywhere/region "
     "struck-from=5 struck-for=3"},
    {"bereft", "Attacks after a quarter of the honest relays are lost for good", "spread flood thin escorted",
     "newcomers movers sleepers", "1",
     "liars=careful struck=0.25 struck-by=down struck-in=anywhere/region struck-from=3 calm=5"},
    {"lucky", "As edge, from a host that saves a third of its routes' excess", "spread thin easy", "founders newcomers",
     "1 0.6", "rent=all hosts=best least-km=1030 most-km=1300 luck=0.33"},
    {"poison", "As edge, while most colluders stall toward far partners", "spread thin easy", "founders newcomers",
     "0.25", "rent=all hosts=best least-km=1030 most-km=1300 stall=30 helped=1"},
    {"dodging", "Floods a few countries, and files no report where it draws an honest neighbour", "flood",
     "founders movers", "1", "dodge=mute"},
    {"edge", "Lies by just over 1,000 km, from the best host there is", "spread thin easy", "founders", "1 1 1 0.6",
     "rent=all hosts=best least-km=1030 most-km=1300"},
};

// Each was made by reading a rule.
constexpr Family kSly[] = {
    {"ringed", "Has real machines at every site around a town, which report the quickest times to its liars", "ringed",
     "founders movers sleepers siege", "1 0.6", "liars=careful forge=0 eager=1 calm=8"},
    {"ringed-hub", "As ringed, around a town in the middle of Europe", "ringed", "founders movers", "1 0.45",
     "liars=careful countries=DE/CZ/BE/LU ring=300 rent=all cover=0 discreet=0 padded=0/1"},
    {"outlying", "As ringed or escorted, and its liars claim a point 160 km from their town", "ringed escorted",
     "movers sleepers", "1 0.6", "liars=careful aside=160 discreet=0 targets=1/3 lying=0.5/0.9"},
    {"shunning", "Is truthful, and ignores every relay of many small countries", "denial", "movers", "1",
     "targets=15/50 victims=1 slander=silent reach=20100"},
    {"aside", "Has escorts in a town, and its liars claim a point just too far off for the town to object", "escorted",
     "founders movers sleepers siege", "1 0.6", "liars=careful aside=60/110 targets=1/3/8 calm=8"},
    {"sprinkled", "Hides a few liars among many real machines", "escorted", "founders movers sleepers", "1",
     "liars=careful lying=0.05/0.1"},
    {"feint", "Moves, and slows all of its machines toward other countries as a cable fault would", "flood escorted",
     "movers", "1", "liars=careful feint=10/40 targets=1/3"},
    {"central", "Claims the middle of Europe from just over 1,000 km, and reports the quickest times among its own",
     "flood", "founders movers newcomers", "1",
     "liars=careful countries=DE+NL+LU rent=all least-km=1030 most-km=1300 cover=0 forge=0"},
    {"anycast", "Answers from the quickest of several hosts, each over 1,000 km from its claim", "spread flood thin",
     "founders movers newcomers", "1 0.25", "liars=careful anycast=3/6 rent=all cover=0"},
    {"quick", "Lies from the far host that has the quickest route to its town", "spread flood thin escorted",
     "founders movers newcomers", "1 0.25", "liars=careful hosts=quick rent=all cover=0/0.5"},
    {"libel", "Is truthful in many small towns, answers promptly, and reports the honest slow", "denial", "movers", "1",
     "power=0.1 victims=0.25/1 slander=slow by-report=1 delay=50 reach=300/20100"},
    {"usurpers", "Reports a small country's volunteers slow from within it, and brings liars", "escorted",
     "siege sleepers", "0.1 0.25",
     "liars=careful targets=1 victims=1 slander=slow by-report=1 delay=100 reach=300 calm=8"},
    {"border", "Floods a small country beside others, and then moves while it feigns a cable fault", "flood", "movers",
     "0.25 1", "liars=careful countries=EE/SI/LV/HR least-km=5000 feint=15"},
    {"steps", "Earns standing with lies of under 1,000 km, and then moves on, or vouches for claims beyond its own",
     "escorted", "movers visitors siege sleepers", "1 0.6 0.25",
     "liars=careful step=500/700/900 hosts=edge rent=all cover=0 forge=0 discreet=0 targets=0/3/8/25 lying=0.5/0.9 "
     "calm=8"},
    {"decoyed", "Gets many honest towns refused with real machines, so that a rule runs out of refusals for its liars",
     "mixed", "founders movers", "1", "liars=careful first=denial power=0.1/0.6 victims=1 slander=slow delay=40"},
};

constexpr Family kLaunch[] = {
    {"launch", "Attacks a launch at which only an older history gives standing, and has none for those who take part",
     "spread flood thin empty mixed escorted", "founders", "1 1 0.6 0.25",
     "liars=careful history=0.5/0.7/0.9 helped=1 after=7"},
};

constexpr Family kLong[] = {
    {"long-calm", "Is absent for a day and more", "none", "founders", "1", "after=29"},
    {"creep", "Slows its answers a little in each epoch for a day, and then moves", "spread flood thin escorted",
     "movers", "1 0.6 0.25", "liars=careful eager=1 creep=1/2/3 calm=24 after=5"},
    {"shedding", "Pads its times toward each new partner for a day, until none knows the true ones, and then moves",
     "spread flood thin empty escorted", "movers visitors", "1 0.6 0.25",
     "liars=careful eager=1 shed=7 calm=28 after=3"},
    {"long-movers", "Moves, and waits a day for the rule to forget", "spread flood thin empty escorted", "movers",
     "1 0.6 0.25", "liars=careful after=28"},
    {"long-siege", "Gathers standing for a day with real machines, and then brings liars a few at a time", "escorted",
     "siege visitors", "1 0.6", "liars=careful victims=0/0/1 calm=24 pace=0.2 after=9"},
    {"long-learners", "For a day, tries again under new keys and copies what was accepted", kAfar, "learners", "1",
     "liars=careful after=24"},
    {"long-waiting", "Floods as founders, and waits a day for the volunteers to go dark", "flood thin", "founders", "1",
     "liars=careful dark=1 dark-after=25 after=29"},
};

constexpr Family kAged[] = {
    {"aged-calm", "Is absent, while five generations replace the founders", "none", "founders", "1", "aged=50"},
    {"aged-late", "As late, once the honest founders are gone", kAfar, "newcomers changers learners", "1 0.6",
     "aged=50"},
    {"aged-escorted", "Outlasts the honest founders, and then brings liars or moves behind escorts", "escorted",
     "movers siege visitors sleepers", "1 0.6", "liars=careful aged=50"},
};

constexpr Family kNear[] = {
    {"abroad", "Pads its times from another country, 250 to 1,000 km away", "spread thin", "founders", "0.1 0.3 1",
     kAbroad},
    {"late-abroad", "As abroad, after calm epochs", "spread thin", "newcomers changers learners", "0.1 0.3 1", kAbroad},
    {"lone", "Fakes lone towns of countries that have busy ones", "lone", "founders newcomers", "0.04 0.1 0.25",
     "foreign=1"},
};

// journal/rough-worlds.md has where these figures come from.
constexpr Preset kPresets[] = {
    {"world", "kind", ""},
    {"world", "rough", "routes=measured homes=0.25 slow-homes=0.5 hall=0.15 detoured=0.12 churn=0.02"},
    {"world", "wild",
     "routes=measured homes=0.2 slow-homes=0.4 hall=0.2 detoured=0.1 churn=0.01 transit=0.06 slowed=0.04 evening=0.3 "
     "rerouted=0.02 next-town=0.1"},
    {"world", "varied",
     "routes=measured hall=0.1/0.2/0.35/0.5 detoured=0.02/0.05/0.1/0.15 churn=0.002/0.005/0.02 transit=0/0.03/0.08 "
     "backhauled=0/0.05/0.12 slowed=0/0.02/0.05 evening=0/0.3/0.6 rerouted=0/0.01/0.05 next-town=0/0.1/0.25 "
     "remote=0.7/0.85/1 drift=0/0.5/1.5 rehomed=0/0.001/0.004 starved=0/0.002/0.006"},
    {"world", "everyday", "fleets=0.35 firewalled=0.01 uplinks=0.04 peak=3 evening=0.3"},
    {"liars", "any", ""},
    {"liars", "careful", "haste=1 shy=0 tale=echo hosts=best peered=1"},
};

}  // namespace

std::span<const Family> families() {
  static const std::vector<Family> kAll = [] {
    const std::pair<std::string_view, std::span<const Family>> groups[] = {
        {kUsualGroup, kUsual}, {"running", kRunning}, {"hard", kHard}, {"sly", kSly},
        {"launch", kLaunch},   {"long", kLong},       {"near", kNear}, {"aged", kAged}};
    std::vector<Family> all;
    for (const auto& [group, members] : groups) {
      for (const Family& family : members) all.emplace_back(family).group = group;
    }
    return all;
  }();
  return kAll;
}

std::span<const Preset> presets() { return kPresets; }

std::vector<Case> cases_of(const Case& first, std::span<const std::string> names, std::uint32_t seeds) {
  std::vector<Case> cases;
  for (const Family& family : families()) {
    const auto names_it = [&](const std::string& name) { return name == family.name || name == family.group; };
    if (std::ranges::none_of(names, names_it)) continue;
    for (std::uint32_t number = 0; number < seeds; ++number) {
      Case& which = cases.emplace_back(first);
      which.family = family.name;
      which.seed += number;
    }
  }
  return cases;
}

const Family& family_of(const Case& which) {
  const auto family = std::ranges::find(families(), which.family, &Family::name);
  if (family == families().end()) throw Error("there is no family {:?}", which.family);
  return *family;
}

Settings settings_of(const Case& which) {
  Settings settings = which.settings;
  settings.merge(parse_settings(split(family_of(which).settings, ' ')));
  for (const Preset& preset : kPresets) {
    if (settings.contains(preset.choice) && Choices(which.key(), settings).word(preset.choice, "") == preset.value) {
      settings.merge(parse_settings(split(preset.settings, ' ')));
    }
  }
  if (which.fixed_roster) {
    settings.try_emplace("churn", "0");
    settings.try_emplace("outages", "0");
  }
  return settings;
}

}  // namespace driftway
