#include "explain/words.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "explain/past_words.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

constexpr std::size_t kMostNamed = 6;
constexpr Kilometres kWidestEstimate{10'000};  // A hemisphere. The centre of a wider circle means nothing.
constexpr const char* kNewClaimCost = "A new claim starts again without standing.";

std::string name_of(Country country) {
  return std::string(is_country(country) ? country_name(country) : country.text());
}

std::string text_of(Position position) {
  return fmt::format("{:.1f}, {:.1f}", position.latitude_tenths / 10.0, position.longitude_tenths / 10.0);
}

Country nearest_country(Position position) { return nearest_town(point_at(position)).country; }

double in_ms(Microseconds time) { return std::chrono::duration<double, std::milli>(time).count(); }

std::string some_of(std::vector<std::string> names) {
  const std::size_t left_out = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - left_out);
  if (left_out > 0) names.push_back(fmt::format("{} more", left_out));
  const std::string last = std::move(names.back());
  names.pop_back();
  return names.empty() ? last : fmt::format("{} and {}", fmt::join(names, ", "), last);
}

std::string some_ids(std::vector<std::string> ids) {
  for (std::string& id : ids) id = fmt::format("{:?}", id);
  return some_of(std::move(ids));
}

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

// Only these say what they measured. Others with weight count against the claim, whatever their times.
bool votes(const Testimony& each) { return each.weight > 0 && each.believed && each.heard.asked(); }
bool objects(const Testimony& each) { return votes(each) && !each.supports; }

// Version 3 says so itself. Before it, a pair counts at its slower report, with a millisecond for the claims' rounding.
bool beats_light(const Testimony& each) {
  if (each.ballot.beats_light) return true;
  const RoundTrip slower{each.told.asked() ? std::max(each.heard.units, each.told.units) : each.heard.units};
  return slower.answered() && slower.time() + Milliseconds{1} < fibre_time(each.distance);
}
// Whatever its weight: that is only on one rival, which it may be unable to tell from the claim.
bool finds_too_fast(const Testimony& each) { return each.ballot.beats_light || (each.believed && beats_light(each)); }
bool finds_too_slow(const Testimony& each) { return objects(each) && !beats_light(each); }

class Narrator {
 public:
  explicit Narrator(const Account& account)
      : account_(account), finding_(account.finding), claim_(account.relay.claim) {}

  Words tell_place() && {
    say("It has no claim to verify, so the study only locates it.");
    give_estimate();
    if (words_.summary.size() == 1) say("No witness was quick enough to say where it is.");
    say("The witnesses' distances and votes are for the place of the quickest.");
    return std::move(words_);
  }

  Words tell(bool has_operator = true) && {
    answer();
    say_since_when();
    describe_proof();
    tell_of_changes(account_, words_);
    describe_group();
    if (!account_.objectors.empty())
      say("Witnesses who find some relays of its town far too slow: {}.", some_ids(account_.objectors));
    count_witnesses();
    name_objectors("fast", finds_too_fast);
    name_objectors("slow", finds_too_slow);
    quote_chief_witness();
    list_rivals();
    give_estimate();
    if (!has_operator) return {std::move(words_.summary)};
    tell_of_probation(account_, words_);
    if (!account_.reported) {
      say("The log holds no report from it. It is judged by what others measured, but it was a witness for nobody.");
      advise(
          "Its report did not arrive before the close. Run `driftway-audit doctor`: the node must be running, have a "
          "right clock, and reach its peers.");
    }
    if (words_.advice.empty()) advise("Nothing needs doing.");
    return std::move(words_);
  }

 private:
  template <typename... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    words_.summary.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  template <typename... Arguments>
  void advise(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    words_.advice.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  std::ptrdiff_t count(auto holds) const { return std::ranges::count_if(account_.testimonies, holds); }
  std::ptrdiff_t asked() const {
    return count([](const Testimony& each) { return each.heard.asked(); });
  }

  std::ptrdiff_t answered() const {
    return count([](const Testimony& each) { return each.heard.answered(); });
  }

  std::ptrdiff_t jurors() const {
    return count([](const Testimony& each) { return each.ballot.juror && each.heard.asked(); });
  }

  // Most of its partners did not ask it, or those who did not weigh more than those who object.
  bool was_passed_over() const {
    double lead = 0;
    for (const Testimony& each : account_.testimonies) {
      if (!each.heard.asked()) lead += each.weight;
      if (objects(each)) lead -= each.weight;
    }
    return 2 * asked() < std::ssize(account_.testimonies) || lead > 0;
  }

  bool is_mostly_too_fast() const {
    return 2 * count(finds_too_fast) >
           count([](const Testimony& each) { return each.believed && each.heard.answered(); });
  }
  bool group_stands() const { return account_.group && !account_.group->refused; }
  bool is_vetoed() const { return finding_.reason == Reason::kContested && group_stands(); }

  void answer() {
    const std::string claim = fmt::format("{} ({})", name_of(claim_.country), text_of(claim_.position));
    switch (finding_.reason) {
      case Reason::kSupported:
        if (std::ranges::all_of(account_.rivals, &Rival::ruled_out) || !account_.group) {
          say("Verified: it answered its witnesses too fast to be far from its claim, {}.", claim);
        } else {
          say("Verified with its group, which stands. Its own witnesses do not firmly prove its claim, {}.", claim);
        }
        break;
      case Reason::kOtherCountry:
        say("Unverified: it answers witnesses abroad too fast to be in the country of its claim, {}.", claim);
        advise("Check `country`, `lat` and `lon` in node.toml against where the machine really is. {}", kNewClaimCost);
        break;
      case Reason::kCarriedOver:
        say("Verified on its record: witnesses proved its claim, {}, for many epochs, but not in this one. That is "
            "forgiven once.",
            claim);
        advise("{}. If the next epoch is the same, it will not be verified.",
               was_passed_over() ? "Too few of its partners asked it" : "Its line was probably congested");
        break;
      case Reason::kContradicted:
        if (account_.past || count(finds_too_fast) > count(finds_too_slow)) return answer_too_fast("Rejected", claim);
        say("Rejected: by the weight of the witnesses who can tell, it answers too slowly to be at its claim, {}.",
            claim);
        advise_on_slowness();
        break;
      case Reason::kInconclusive:
      case Reason::kTooFewWitnesses:
        answer_unproved(claim);
        break;
      case Reason::kOutsideCountry:
        say("Rejected: its claimed point, {}, is not in {} or at its border. The nearest town is in {}.",
            text_of(claim_.position), name_of(claim_.country), name_of(nearest_country(claim_.position)));
        advise(
            "Correct `country`, `lat` or `lon` in node.toml, and restart. North and east are positive, and `lat` "
            "and `lon` are easily swapped. {}",
            kNewClaimCost);
        break;
      case Reason::kOffline:
        answer_offline(claim);
        break;
      case Reason::kUnlisted:
        say("Unverified: the witnesses support its claim, {}, but Driftway's directory no longer lists it with this "
            "key and address.",
            claim);
        advise("Have the directory corrected. The relay keeps its standing meanwhile.");
        break;
      case Reason::kContested:
        if (is_mostly_too_fast()) return answer_too_fast("Unverified", claim);
        if (account_.obstacle == Explanation::Obstacle::kObjection) return answer_objected(claim);
        say("Unverified: its claim, {}, is contested. {}", claim,
            !account_.group ? "Some witnesses of its town support it, but many find it far too slow, and other towns' "
                              "witnesses do not place it there. Liars look like that when real machines there vouch "
                              "for them."
            : is_vetoed() ? "Its group stands, but many of it in its town are far too slow with each other, and other "
                            "towns' witnesses do not place this relay there. Liars look like that when real machines "
                            "there vouch for them."
                          : "The evidence against its group does not show who lies, so the whole group is refused.");
        advise_on_claim();
        advise(
            "If they are right, keep it running: a dispute ends when other places prove the claim, or the "
            "objections stop.");
        break;
    }
  }

  void answer_unproved(const std::string& claim) {
    if (finding_.reason == Reason::kTooFewWitnesses && account_.testimonies.empty()) {
      answer_unpaired(claim);
    } else if (account_.obstacle == Explanation::Obstacle::kRareFamily) {
      say("Unverified: too few of the witnesses around its claim, {}, share an address family with it.", claim);
      advise("Give it both an IPv4 and an IPv6 address if you can.");
    } else if (account_.obstacle == Explanation::Obstacle::kRationed) {
      say("Unverified: its answers only just support its claim, {}. A far host with a lucky route looks the same, so a "
          "town may have only a few such relays, and this one has them.",
          claim);
      advise_on_slowness();
    } else if (account_.obstacle == Explanation::Obstacle::kPastVotes) {
      say("Unverified: this epoch's witnesses support its claim, {}, but those of the last few did not. It is held to "
          "their mean, so that a liar cannot wait for a lucky draw.",
          claim);
      advise("Keep it running. If its answers stay as fast, the mean rises in each epoch.");
    } else if (account_.obstacle == Explanation::Obstacle::kJury) {
      say("Unverified: its usual witnesses support its claim, {}, but its {} jurors do not. Those are drawn afresh "
          "from "
          "all the witnesses of its region, so that friends cannot be most of them, and too few found it fast enough.",
          claim, jurors());
      advise_on_slowness();
    } else if (is_mostly_too_fast()) {
      answer_too_fast("Unverified", claim);
    } else if (was_passed_over()) {
      answer_passed_over(claim);
    } else if (finding_.reason == Reason::kInconclusive) {
      say("Unverified: its answers were not fast enough to tell its claim, {}, from every far place.", claim);
      advise_on_slowness();
      if (finding_.score_percent > 0)
        advise("Some of its witnesses change in each epoch, so a near miss may pass next time.");
    } else {
      say("Unverified: too few believed witnesses are placed to tell its claim, {}, from far places.", claim);
      advise_on_loneliness();
    }
  }

  void answer_objected(const std::string& claim) {
    say("Unverified: its claim, {}, is contested. Some witnesses of its town support it, but too many object to it or "
        "to relays like it, or are missing, or it arrived with a crowd. Liars look like that when real machines there "
        "vouch for them, so the "
        "town's word is not enough.",
        claim);
    advise_on_slowness();
    advise("Keep it running: a dispute ends when other places prove the claim, or the objections stop.");
  }

  void answer_too_fast(std::string_view status, const std::string& claim) {
    say("{}: it answers {} of its witnesses faster than light could travel between their claims and its own, {}.",
        status, count(finds_too_fast), claim);
    const auto strangers = count([](const Testimony& each) { return each.ballot.stranger && each.ballot.beats_light; });
    if (strangers > 0 && finding_.status == Status::kRejected) {
      say("{} of them were drawn at random from the whole network, which is more than colluders could expect to be. No "
          "bad route or busy machine makes an answer too fast.",
          strangers);
    }
    advise_on_claim();
    advise("If they are right, check that its address leads to that machine alone, and not to a proxy or by anycast.");
  }

  void answer_unpaired(const std::string& claim) {
    if (!account_.shares_family) {
      say("Unverified: it had no partners, since no witness shares an address family with it. It claims {}.", claim);
      advise("Give it both an IPv4 and an IPv6 address if you can.");
      return;
    }
    say("Unverified: it had no partners, since the witnesses nearest to its claim, {}, had no room. Each takes at most "
        "{}.",
        claim, kMostPartners);
    advise("Keep it running. Newcomers are paired afresh in each epoch, and room grows as they become witnesses.");
  }

  void answer_passed_over(const std::string& claim) {
    const auto skipped = count([](const Testimony& each) { return each.reported && !each.heard.asked(); });
    const auto mute = std::ssize(account_.testimonies) - asked() - skipped;
    say("Unverified: too few of its {} partners asked it to prove its claim, {}. {} say that they ran out of time or "
        "were cut off, and {} filed no report.",
        account_.testimonies.size(), claim, skipped, mute);
    advise(
        "Keep it running: no setting here makes a partner ask. Witnesses run out of time when a few of them serve "
        "many newcomers in a short epoch, and that eases as newcomers become witnesses.");
    if (count(objects) > 0) advise_on_slowness();
  }

  // A pair is silent if either end has no answer, so a relay that answers everybody can be offline.
  void answer_offline(const std::string& claim) {
    if (answered() == 0) {
      say("Unverified: it answered none of the partners that asked it. It claims {}.", claim);
      advise(
          "Check that the node runs, and that its UDP `probe_port` is open to everyone at {}. Behind a NAT, "
          "forward the port and set `probe_listen`.",
          to_string(account_.relay.addresses));
      return;
    }
    say("Unverified: it was cut off from most witnesses of other towns, one way or both. Of the {} partners that asked "
        "it, {} got an answer, and it reports no answer from {}. It claims {}.",
        asked(), answered(),
        count([](const Testimony& each) { return each.heard.asked() && each.told.asked() && !each.told.answered(); }),
        claim);
    advise(
        "Some probes do reach it. Look for an outage between its network and the rest, or a firewall that lets only "
        "some UDP in or out. Each of its addresses must work: {}. Being offline costs no standing.",
        to_string(account_.relay.addresses));
  }

  void advise_on_claim() {
    advise("Check `lat` and `lon` in node.toml against where the machine really is. {}", kNewClaimCost);
  }

  void advise_on_slowness() {
    advise_on_claim();
    advise(
        "If they are right, look for what delays its packets: a tunnel or VPN, a traffic scrubber, a full or slow "
        "line, or a provider that hands traffic over in a far city. Try traceroute to the nearest witnesses.");
  }

  void advise_on_loneliness() {
    const auto nearest = std::ranges::find_if(
        account_.testimonies, [](const Testimony& each) { return each.believed && each.heard.asked(); });
    if (nearest != account_.testimonies.end()) say("The nearest one was {} km away.", nearest->distance.value);
    advise_on_claim();
    advise("If they are right, it takes verified relays nearer to this one, or on other sides of it.");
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
    if (!finding_.estimate || finding_.estimate->radius_km > kWidestEstimate.value) return;
    const auto& [centre, radius_km] = *finding_.estimate;
    const std::int32_t off_km = distance(centre, claim_.position).value;
    say("The round trips alone put it somewhere within {} km of {} ({}).{}", radius_km, text_of(centre),
        name_of(nearest_country(centre)),
        off_km > radius_km ? fmt::format(" The claim is outside that, {} km from the centre.", off_km) : "");
    if (finding_.countries.empty()) return;
    std::vector<std::string> names(finding_.countries.size());
    std::ranges::transform(likeliest_first(finding_.countries, centre), names.begin(), name_of);
    say("Countries that remain possible, the likeliest first: {}.", some_of(std::move(names)));
  }

  const Account& account_;
  const Finding& finding_;
  const Claim& claim_;
  Words words_;
};

}  // namespace

bool has_proof(const Account& account) {
  const Finding& finding = account.finding;
  const auto backs = [](const Testimony& each) { return votes(each) && each.supports; };
  return finding.basis != Basis::kNone && finding.reason != Reason::kCarriedOver &&
         (finding.basis >= Basis::kOtherPlaces || std::ranges::any_of(account.testimonies, backs));
}

Words words_for(const Account& account) { return Narrator(account).tell(); }

Words words_for_studied(const Account& account, bool has_claim) {
  return has_claim ? Narrator(account).tell(false) : Narrator(account).tell_place();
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
                     rival.country ? name_of(*rival.country) : "no town near");
}

}  // namespace driftway
