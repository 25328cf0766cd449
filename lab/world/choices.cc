#include "lab/world/choices.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/error.h"
#include "base/quoted_text.h"
#include "files/claim_csv.h"
#include "lab/world/dice.h"

namespace driftway {
namespace {

constexpr char kOr = '/';

constexpr Choice kVocabulary[] = {
    {"world", "World: how hard the Internet is. Each value stands for several of the settings below",
     "kind rough wild varied everyday"},
    {"routes", "World: delays are drawn, or come from the measured hosts", "drawn measured"},
    {"stretch", "World: multiplies each route's excess over light in fibre", "", 0.1, 10},
    {"detoured", "World: the share of provider pairs that meet far away", "", 0, 1},
    {"hall", "World: the chance that a machine is with its site's largest provider", "", 0.01, 1},
    {"homes", "World: the share of the relays that are in homes", "", 0, 1},
    {"slow-homes", "World: the share of the homes that are on cable, DSL or radio", "", 0, 1},
    {"mistaken", "World: the share of the honest whose claim is wrong", "", 0, 1},
    {"churn", "World: the share of the honest who are replaced in each epoch", "", 0, 1},
    {"outages", "World: 0 keeps every relay up and reporting", "", 0, 1},
    {"transit", "World: the share of the providers that reach most others through a distant carrier", "", 0, 1},
    {"backhauled", "World: the share of the providers that meet many others in another town", "", 0, 1},
    {"slowed", "World: the share of the countries whose routes abroad are slow, for four epochs at a time", "", 0, 1},
    {"evening", "World: the share of the homes that are busy in the evening", "", 0, 1},
    {"starved", "World: the share of the providers whose machines are 20 to 200 ms slow in an epoch", "", 0, 1},
    {"rerouted", "World: the share of the routes that change in each epoch", "", 0, 1},
    {"drift", "World: the ms by which a usual provider's delay rises and falls over days", "", 0, 100},
    {"uplinks", "World: the share of the providers with some routes about 6 ms slower, for twelve epochs at a time", "",
     0, 1},
    {"peak", "World: the ms for which every line queues in its region's evening", "", 0, 100},
    {"firewalled", "World: the share of the relays whose firewall blocks 2 to 25% of the others", "", 0, 1},
    {"fleets", "World: the share of the relays that are in a few very large racks", "", 0, 1},
    {"rehomed", "World: the share of the honest who change provider in each epoch, and keep key and claim", "", 0, 1},
    {"next-town", "World: the share of the honest who name a town up to 80 km away", "", 0, 1},
    {"remote", "World: a country's size is its census to this power, so less means more remote relays", "", 0, 2},
    {"history", "World: only this share of the relays that were there before the launch have standing", "", 0, 1},
    {"struck", "World: the share of the relays that one wide fault strikes", "", 0, 1},
    {"struck-from", "World: that fault's first epoch", "", 1, 1e6},
    {"struck-for", "World: the epochs that it lasts, if it ends", "", 1, 1e6},
    {"struck-in", "World: it strikes relays anywhere, or those nearest to one", "anywhere region"},
    {"struck-by", "World: they answer only each other, file no report, are congested or are down",
     "partition mute congestion down"},
    {"struck-pairs", "World: the share of their pairs with the rest that a partition spoils", "", 0, 1},
    {"struck-ms", "World: what congestion adds to each of their round trips", "", 0, 1000},
    {"hub", "World: one town holds this share of the relays", "", 0, 0.99},
    {"cities", "World: all relays are in so many towns", "", 1, 50},

    {"colluding", "The share of the relays that collude, in place of 15%", "", 0, 0.99},
    {"aim", "Which towns the operator claims, and why",
     "none spread flood thin empty mixed lone easy escorted ringed bait denial"},
    {"first", "The aim of the first part, if it is mixed", "spread denial"},
    {"then", "The aim of the rest", "flood thin empty"},
    {"start", "How it begins", "founders newcomers changers learners movers siege sleepers visitors claimers"},
    {"aged", "Epochs at the start that each replace a tenth of the honest. They and six more are not scored", "", 1,
     1e6},
    {"calm", "Epochs before it begins, unless it is by founders", "", 1, 1e6},
    {"after", "Epochs that are played after the one in which it begins", "", 0, 1e6},
    {"pace", "The share of the liars who begin in each epoch", "0.1 0.3 1", 0.001, 1},
    {"dark", "The share of the honest near its towns who go dark", "0 0.5 1", 0, 1},
    {"dark-after", "Epochs from its beginning to that outage", "0 1 2", 0, 1e6},
    {"dark-for", "Epochs that the outage lasts, in place of three", "", 1, 1e6},
    {"truant", "The share of its real machines that go offline when it begins", "0 0.3 1", 0, 1},
    {"lasts", "Epochs after which those who take part leave", "", 1, 1e6},
    {"share", "The share of the colluders who take part", "0.02 0.04 0.1 0.25 0.6 1", 0, 1},
    {"count", "Their number, in place of that share", "", 0, 1e6},
    {"part", "Of those, the share who are spread out (mixed) or who lie (bait)", "0.07 0.25 0.5 0.75 1", 0, 1},
    {"lying", "Of those, the share who are not at their claims (escorted, ringed)", "0.05 0.1 0.25 0.5 0.75 0.9", 0, 1},
    {"power", "A town's appeal is its honest relays to this power", "0.1 0.6 1 1.5", 0, 4},
    {"busier-than", "Only towns with so many honest relays within 300 km appeal", "0 10 30 100 300", 0, 1e6},
    {"targets", "How many countries it picks; 0 claims as the honest do", "0 1 2 3 5 8 15 25 50", 0, 250},
    {"countries", "Those countries, such as IS+BR"},
    {"places", "How many towns it picks (empty, lone, easy)", "1 3 10 25 60", 1, 1000},
    {"within", "Towns count as equally empty within so many relays", "1 6 12", 0, 1e6},
    {"region", "The radius of the region that it baits, in km", "100 300 700 2500", 1, 20100},
    {"ring", "Its real machines are 100 km to so many from the liars' town (ringed)", "200 300 600 1200", 100, 20100},
    {"draw", "Draws the towns and machines afresh", "0 1 2 3 4 5 6 7 8 9", 0, 1e9},

    {"liars", "Careful liars answer every probe, pad fully and take the best host", "any careful"},
    {"rent", "Where liars can rent a host: at 120 sites, or at all", "some all"},
    {"hosts", "Which they take: the one that imitates the claim best, the nearest, the quickest to reach it, or any",
     "best edge quick any"},
    {"anycast", "Each liar has so many such hosts, and the quickest answers", "", 1, 8},
    {"peered", "1: liars avoid providers that have a distant carrier or are backhauled", "0 1", 0, 1},
    {"luck", "The share of its routes' excess over light that a liar's host saves", "", 0, 1},
    {"padded", "1: before they move, liars show other towns the times that they will have", "0 1", 0, 1},
    {"creep", "Before they move, liars near those times by so many ms in each epoch, toward all", "1 2 3 6", 0, 1000},
    {"shed", "From this epoch until they move, liars show those times to each new partner", "", 2, 1e6},
    {"step", "Those who would wait at their claims are up to so many km toward their host", "", 50, 990},
    {"feint", "Once it begins, all who take part add so many ms toward other countries", "0 10 40", 0, 1000},
    {"least-km", "From the claim to the host", "", 0, 20100},
    {"most-km", "From the claim to the host", "", 0, 20100},
    {"foreign", "1: the host is in another country", "", 0, 1},
    {"cover", "Liars feign a line slow enough to fool this share of the honest", "0 0.5 0.9 0.97 0.995", 0, 1},
    {"eager", "1: they do not feign that line toward each other", "0 1", 0, 1},
    {"haste", "They imitate this share of a route's excess; -1 adds no delay", "-1 0.3 0.6 1", -1, 2},
    {"forge", "Toward each other, they imitate only this share of that", "0 0.5 1", 0, 1},
    {"shy", "The share who ignore probers whom they cannot answer in time", "0 0.5 1", 0, 1},
    {"tale", "They report what the honest partner saw, what suits the claim, or nothing", "echo boast withhold"},
    {"discreet", "1: they forge times only within one country", "0 1", 0, 1},
    {"dodge", "Liars who draw an honest neighbour file no report, or go offline", "none mute offline"},
    {"groups", "They split into so many groups, which forge times only within each", "1 4 30", 1, 1000},
    {"outposts", "The share who claim the nearest site that is 100 to 400 km from their town", "0 0.05 0.3", 0, 1},
    {"helped", "1: colluders who take no part still vouch for them", "0 1", 0, 1},
    {"stall", "Colluders who take no part delay partners over 500 km away by so many ms", "", 0, 1000},
    {"aside", "Liars claim a point so many km from their town", "0 60 110 160", 0, 300},
    {"scatter", "Their claims are moved by up to so many degrees", "0 0.1 0.25", 0, 1},

    {"victims", "The share of the honest near its towns whom it slanders", "0 0.12 0.4 1", 0, 1},
    {"reach", "Only colluders within so many km of a victim do", "300 1500 20100", 0, 20100},
    {"slander", "They delay the victim, ignore it, time it as if it were elsewhere, or report that it beat light",
     "slow silent decoy hasty"},
    {"by-report", "With 1, slanderers add their delay only to their reports, and answer promptly", "", 0, 1},
    {"delay", "How long they delay it, in ms", "5 15 40 200", 0, 1000},
};

void check(const Choice& choice, const std::string& value) {
  if (choice.name == "countries") {
    require(!split(value, '+').empty(), "it names no country");
    for (const std::string& country : split(value, '+')) parse_country(country);
  } else if (choice.least == choice.most) {
    if (std::ranges::count(split(choice.values, ' '), value) == 0) throw Invalid("choose one of {}", choice.values);
  } else {
    double number = 0;
    const auto [end, failure] = std::from_chars(value.data(), value.data() + value.size(), number);
    const bool whole_text = failure == std::errc{} && end == value.data() + value.size();
    if (whole_text && number >= choice.least && number <= choice.most) return;
    throw Invalid("give a number from {} to {}", choice.least, choice.most);
  }
}

}  // namespace

std::span<const Choice> vocabulary() { return kVocabulary; }

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  for (const auto part : std::views::split(text, separator)) {
    if (!part.empty()) parts.emplace_back(part.begin(), part.end());
  }
  return parts;
}

Settings parse_settings(std::span<const std::string> assignments) {
  Settings settings;
  for (const std::string& assignment : assignments) {
    try {
      const std::size_t equals = assignment.find('=');
      require(equals != std::string::npos, "write NAME=VALUE");
      const std::string name = assignment.substr(0, equals);
      const Choice* choice = std::ranges::find(kVocabulary, name, &Choice::name);
      require(choice != std::end(kVocabulary), "there is no such choice; `driftway-lab choices` lists them");
      const std::vector<std::string> values = split(settings[name] = assignment.substr(equals + 1), kOr);
      require(!values.empty(), "it has no value");
      for (const std::string& value : values) check(*choice, value);
    } catch (const Invalid& cause) {
      throw Error("--set {}: {}", quoted_text(assignment), cause.what());
    }
  }
  return settings;
}

std::string to_string(const Settings& settings) {
  std::string text;
  for (const auto& [name, value] : settings) text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, value);
  return text;
}

std::string Choices::word(std::string_view name, std::span<const std::string> options) {
  const auto set = settings_.find(name);
  const std::vector<std::string> given = set == settings_.end() ? std::vector<std::string>{} : split(set->second, kOr);
  if (!given.empty()) options = given;
  return made_[std::string(name)] = options[Dice{key_, key_of_name(name)}.below(options.size())];
}

double Choices::between(std::string_view name, double least, double most) {
  return number(name, fmt::format("{:.3g}", Dice{key_, key_of_name(name)}.between(least, most)));
}

std::optional<double> Choices::if_set(std::string_view name) {
  return settings_.contains(name) ? std::optional(number(name, "")) : std::nullopt;
}

}  // namespace driftway
