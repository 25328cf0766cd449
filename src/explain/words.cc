#include "explain/words.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "audit/shown_estimate.h"
#include "explain/narration.h"
#include "explain/past_words.h"
#include "explain/proving_words.h"

namespace driftway {
namespace narration {
namespace {

// Those with a town nearest to the position come first.
std::vector<Country> likeliest_first(std::vector<Country> countries, Position position) {
  const Point point = point_at(position);
  std::map<Country, std::int64_t> nearest;
  for (const Country country : countries) nearest[country] = std::numeric_limits<std::int64_t>::max();
  for (const Place& town : places(Spacing::k60Km)) {
    const auto found = nearest.find(town.country);
    if (found != nearest.end()) found->second = std::min(found->second, chord_squared(point, point_at(town.position)));
  }
  std::ranges::sort(countries, {}, [&](Country country) { return std::pair(nearest[country], country); });
  return countries;
}

class Narrator : Teller {
 public:
  using Teller::Teller;

  void tell_place() {
    say("It has no claim to verify, so the study only locates it.");
    give_estimate();
    if (words_.summary.size() == 1) say("No witness was quick enough to say where it is.");
    say("The witnesses' distances and votes are for the place of the quickest.");
  }

  void tell() {
    tell_answer(account_, words_);
    if (account_.proving) tell_location(account_, words_);
    tell_offer();
    say_since_when();
    describe_proof();
    account_.proving ? tell_of_proving(account_, words_) : tell_of_vote();
    give_estimate();
  }

  void tell_operator() {
    tell();
    tell_of_probation(account_, words_);
    if (!account_.reported) {
      say("The log holds no report from it. It is judged by what others measured, but it was a witness for nobody.");
      advise(
          "Its report did not arrive before the close. Run `driftway-audit doctor`: the node must be running, have a "
          "right clock, and reach its peers.");
    }
    if (words_.advice.empty()) advise("Nothing needs doing.");
  }

 private:
  // Up to version 4.
  void tell_of_vote() {
    tell_of_changes(account_, words_);
    describe_group();
    if (!account_.objectors.empty())
      say("Witnesses who find some relays of its town far too slow: {}.", some_ids(account_.objectors));
    count_witnesses();
    name_objectors("fast", finds_too_fast);
    name_objectors("slow", finds_too_slow);
    quote_chief_witness();
    list_rivals();
  }

  static std::string evidence_text(Basis basis, std::uint16_t within_km) {
    if (basis == Basis::kNone) return "no proof of its own";
    return fmt::format("the basis `{}`, within {} km", to_string(basis), within_km);
  }

  void tell_offer() {
    if (!account_.offer || finding_.status != Status::kVerified) return;
    const Offer& offer = *account_.offer;
    const std::string_view code = claim_.country.text();
    if (offer.is_made)
      return say("`fetch --country {}` offers it. Relays that it offers in all: {}.", code, offer.relays);
    say("`fetch --country {}` does not offer it, so clients that choose by country do not use it unless they ask for "
        "any evidence. Relays with stronger evidence, which they get instead: {}. The weakest of those has {}, and "
        "this "
        "one has {}{}.",
        code, offer.relays, evidence_text(offer.basis, offer.within_km),
        evidence_text(finding_.basis, finding_.within_km),
        finding_.basis >= offer.basis && finding_.within_km <= offer.within_km ? ", but may be across a border" : "");
    advise(
        "To be offered, it must answer witnesses in other towns quickly enough to match that evidence. Each "
        "millisecond "
        "that its line or a tunnel adds counts as about 100 km, and `driftway-audit preview --line MS` shows whether a "
        "quicker line would do. The choice is made anew in each epoch.");
  }

  void say_since_when() {
    if (!account_.spell) return;
    const auto [status, since, before] = *account_.spell;
    const auto tell_with = [&](std::string_view ending) {
      say("It has been {} since epoch {}{}.", to_string(status), since.value, ending);
    };
    switch (before) {
      case Spell::Before::kOtherStatus:
        return tell_with("");
      case Spell::Before::kNotEnrolled:
        return tell_with(", and was not enrolled just before");
      case Spell::Before::kFirstVerdict:
        return tell_with(", which has this network's first verdict");
      case Spell::Before::kNotKept:
        return tell_with(" or earlier: this node does not keep the verdict before that, which an archive node does");
    }
  }

  void describe_proof() {
    if (finding_.status != Status::kVerified) return;
    const bool is_proved = has_proof(account_);
    if (is_proved) {
      say("It is held to be within {} km of the claim, {}.", finding_.within_km,
          finding_.basis >= Basis::kOtherPlaces ? "on the word of other places too" : "on its own town's word alone");
    }
    if (finding_.basis == Basis::kProven) {
      say("Its claim is proven. Of its {} jurors, who are drawn at random, more place it within 1000 km of the claim "
          "than could be colluding.",
          jurors());
    }
    if (const auto accusers = count(finds_too_fast); accusers > 0) {
      say("Witnesses who report an answer faster than light could travel between the two claims: {}. That many may be "
          "lying, or be misplaced themselves.",
          accusers);
    }
    if (is_proved && finding_.margin > 0)
      say("For it to be far off, {} of its witnesses would have to be lying.", finding_.margin);
    if (finding_.since) say("It has been verified since epoch {}.", finding_.since->value);
    if (account_.withheld.families() == 0) return;
    say("Its address {} is not offered to clients, since too few witnesses timed it there.",
        to_string(account_.withheld));
    advise(
        "Check that its UDP `probe_port` is open at {}. If it is, the network has too few witnesses with such "
        "addresses.",
        to_string(account_.withheld));
  }

  void describe_group() {
    if (!account_.group) return;
    const Explanation::Group& group = *account_.group;
    say("It belongs to a group of witnesses that are quick with each other: {} in all, and {} in its town. {}",
        group.members, group.members_in_town,
        group.refused ? "The group is refused."
        : is_vetoed() ? "The group stands, but does not speak for this relay."
                      : "The group stands.");
    name_dissenters(group);
    if (group.refused) name_charges(group);
    if (group.anchor) {
      say("The group is larger than the colluders can be, so it needs no proof from other towns.");
      return;
    }
    if (!group.proof_percent || !group.late_percent) return;
    say("From other towns, {}% of the vote proves the group's place, and {}% of the round trips are far too slow for "
        "it.",
        *group.proof_percent, *group.late_percent);
  }

  void name_charges(const Explanation::Group& group) {
    constexpr std::array kCharges{
        "witnesses who claim the same place find it slow", "its members have moved, or were refused in the last epoch",
        "far witnesses find it faster than its claims allow",
        "it has no record yet, and is late, ignores probes, is a large crowd or came with many late groups"};
    std::vector<std::string_view> charges;
    charges.reserve(group.charges.size());
    for (const auto charge : group.charges) charges.emplace_back(kCharges.at(std::to_underlying(charge)));
    if (charges.empty()) return;
    say("What counts against the group, the weightiest first: {}. Other towns do not prove its place well enough to "
        "outweigh that.",
        fmt::join(charges, "; "));
  }

  void name_dissenters(const Explanation::Group& group) {
    if (!account_.dissenters.empty()) {
      say("Witnesses who claim the same town, but have shown no time with the group that is quick enough for both to "
          "be there: {}.",
          some_ids(account_.dissenters));
    }
    if (!group.refused) return;
    if (account_.past) {
      if (account_.absent.empty()) return;
      say("Witnesses near it who have timed none of the group, or are absent now: {}. They count against a group with "
          "no record, so that it cannot get in by avoiding them.",
          some_ids(account_.absent));
      return;
    }
    if (!account_.absent.empty()) {
      say("Witnesses of its town who were in good standing or dissented when last heard, and are absent now: {}. They "
          "count against a side with no record, so that an outage does not hand it their town.",
          some_ids(account_.absent));
    } else if (account_.dissenters.empty()) {
      say("No witness of its own town dissents. {}",
          group.disputed ? "The group is disputed in another of its towns or from one nearby, or some of it is quicker "
                           "than its claims allow."
                         : "The group is refused on its round trips with other towns, and on its record.");
    }
  }

  void count_witnesses() {
    if (account_.testimonies.empty()) return;
    say("Of its {} partners, {} asked it, {} got an answer, and {} counted as witnesses. A partner cannot vouch for it "
        "while it is new, cut off, or in doubt itself.",
        account_.testimonies.size(), asked(), answered(),
        count([](const Testimony& each) { return each.heard.asked() && each.believed; }));
    if (const auto mute = count([](const Testimony& each) { return each.weight > 0 && !votes(each); }); mute > 0) {
      say("Partners that are in doubt or did not ask it, and so weigh against it whatever they measured: {}.", mute);
    }
  }

  void name_objectors(std::string_view speed, bool (*finds)(const Testimony&)) {
    if (finding_.status == Status::kVerified || finding_.reason == Reason::kOffline) return;
    std::map<Country, int> objectors;
    for (const Testimony& each : account_.testimonies) {
      if (finds(each)) ++objectors[each.partner.claim.country];
    }
    if (objectors.empty()) return;
    std::vector<std::pair<Country, int>> most_first(objectors.begin(), objectors.end());
    std::ranges::sort(most_first, {}, [](const auto& each) { return std::pair(-each.second, each.first); });
    std::vector<std::string> names;
    int elsewhere = 0;
    for (const auto& [country, number] : most_first) {
      if (names.size() + 1 < kMostNamed || most_first.size() == kMostNamed) {
        names.push_back(fmt::format("{} in {}", number, name_of(country)));
      } else {
        elsewhere += number;
      }
    }
    if (elsewhere > 0) {
      names.push_back(fmt::format("{} in {} other countries", elsewhere, most_first.size() - names.size()));
    }
    say("Witnesses who find it too {} for its claim: {}. Witnesses for it: {}.", speed, some_of(std::move(names)),
        count([](const Testimony& each) { return votes(each) && each.supports; }));
  }

  // The weightiest on the side that agrees with the finding.
  void quote_chief_witness() {
    const bool verified = finding_.status == Status::kVerified;
    const auto force = [&](const Testimony& each) {
      return votes(each) && each.supports == verified ? each.weight : 0;
    };
    const auto chief = std::ranges::max_element(account_.testimonies, {}, force);
    if (chief == account_.testimonies.end() || force(*chief) <= 0 || account_.rivals.empty()) return;
    say("The weightiest witness {} it, {:?}, is {} km from the claim, where {:.1f} to {:.1f} ms is usual. It {}.",
        verified ? "for" : "against", chief->partner.id, chief->distance.value, in_ms(chief->expected.fastest),
        in_ms(chief->expected.slow), measurement_of(*chief));
  }

  std::string measurement_of(const Testimony& witness) const {
    if (!witness.heard.answered()) return "got no answer, which counts as slow";
    const double time_ms = in_ms(witness.heard.time());
    if (beats_light(witness)) return fmt::format("measured {:.1f} ms, which is faster than light", time_ms);
    const bool own_is_slower = !account_.past && witness.told.answered() && witness.told.units > witness.heard.units;
    return fmt::format("measured {:.1f} ms{}, which {} {}", time_ms,
                       own_is_slower ? fmt::format(", and the relay itself {:.1f} ms", in_ms(witness.told.time())) : "",
                       witness.supports ? "is too fast to have come from" : "does not rule out",
                       place_of(account_.rivals.front()));
  }

  void list_rivals() {
    if (account_.rivals.empty()) return;
    std::size_t open = 0;
    std::vector<std::string> lands;
    for (const Rival& rival : account_.rivals) {
      if (rival.ruled_out) continue;
      ++open;
      if (rival.country && std::ranges::count(lands, name_of(*rival.country)) == 0)
        lands.push_back(name_of(*rival.country));
    }
    if (open == 0) {
      say("Its own witnesses ruled out all {} far places tried.", account_.rivals.size());
    } else {
      say("Of {} far places tried, its own witnesses could not firmly rule out {}, {}.", account_.rivals.size(), open,
          lands.empty() ? "with no town near" : "in or near " + some_of(std::move(lands)));
    }
    say("The hardest to rule out was {}, where the claim got {}% of the vote.", place_of(account_.rivals.front()),
        account_.rivals.front().score_percent);
  }

  // The centre of a wide circle says little, so it is set against the claim only if the claim is outside the circle.
  void give_estimate() {
    const std::optional<Estimate> estimate = shown_estimate(finding_);
    if (!estimate) return;
    const auto& [centre, radius_km] = *estimate;
    const std::int32_t off_km = distance(centre, claim_.position).value;
    say("The round trips alone put it somewhere within {} km of {} ({}).{}", radius_km, text_of(centre),
        name_of(nearest_country(centre)),
        off_km > radius_km ? fmt::format(" The claim is outside that, {} km from the centre.", off_km) : "");
    if (finding_.countries.empty()) return;
    std::vector<std::string> names(finding_.countries.size());
    std::ranges::transform(likeliest_first(finding_.countries, centre), names.begin(), name_of);
    say("Countries that remain possible, the likeliest first: {}.", some_of(std::move(names)));
  }
};

}  // namespace
}  // namespace narration

bool has_proof(const Account& account) {
  const Finding& finding = account.finding;
  const auto backs = [](const Testimony& each) { return narration::votes(each) && each.supports; };
  return finding.basis != Basis::kNone && finding.reason != Reason::kCarriedOver &&
         (finding.basis >= Basis::kOtherPlaces || std::ranges::any_of(account.testimonies, backs));
}

Words words_for(const Account& account) {
  Words words;
  narration::Narrator(account, words).tell_operator();
  return words;
}

Words words_for_studied(const Account& account, bool has_claim) {
  if (has_claim && account.testimonies.empty() && account.finding.reason == Reason::kTooFewWitnesses)
    return {{"Unverified: no other host of the study timed it."}};
  Words words;
  narration::Narrator narrator(account, words);
  has_claim ? narrator.tell() : narrator.tell_place();
  return {std::move(words.summary)};
}

Words words_for_stranger(Epoch epoch, bool admitted) {
  if (admitted) {
    return {{fmt::format("Not audited yet: it joined in epoch {}, and is first measured in the next.", epoch.value)},
            {"Keep the node running. Its first finding comes after that epoch's close."}};
  }
  return {{fmt::format("Not enrolled: the roster of epoch {} has no relay with this id or address.", epoch.value)},
          {"Check the address, or the id, in which letter case matters.",
           "A relay joins by itself while its node runs, once two thirds of the committee find its id, key and address "
           "in their copies of Driftway's directory. `driftway-audit doctor` checks your side of that."}};
}

Words words_for_shared_address(std::size_t relays) {
  return {{fmt::format("{} relays have this address, and each has a finding of its own.", relays)},
          {"Ask for one of them by its id."}};
}

Words words_for_incomplete(Epoch epoch) {
  return {{fmt::format("No finding: epoch {} had too few measurements to judge any relay.", epoch.value)},
          {"Nothing needs doing. An incomplete epoch costs no relay its standing."}};
}

std::string place_of(const Rival& rival) {
  constexpr std::array kPoints{"north", "north-north-east", "north-east", "east-north-east",
                               "east",  "east-south-east",  "south-east", "south-south-east",
                               "south", "south-south-west", "south-west", "west-south-west",
                               "west",  "west-north-west",  "north-west", "north-north-west"};
  const auto point = static_cast<std::size_t>(std::lround(rival.bearing_tenths * (kPoints.size() / 3600.0)));
  return fmt::format("{} km {} ({})", rival.distance.value, kPoints.at(point % kPoints.size()),
                     rival.country ? narration::name_of(*rival.country) : "no town near");
}

}  // namespace driftway
