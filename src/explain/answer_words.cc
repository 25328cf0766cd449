#include "explain/narration.h"
#include "explain/proving_words.h"

namespace driftway::narration {
namespace {

class AnswerTeller : Teller {
 public:
  using Teller::Teller;

  void answer() {
    const std::string claim = claim_text();
    if (turns_on_proving()) return answer_by_proving(account_, words_);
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
        if (account_.past || account_.proving || count(finds_too_fast) > count(finds_too_slow))
          return answer_too_fast("Rejected", claim);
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

 private:
  // Otherwise the answer is the same in every version.
  bool turns_on_proving() const {
    if (!account_.proving) return false;
    if (account_.proving->step == Explanation::Proving::Step::kResting) return true;
    if (finding_.reason == Reason::kSupported || finding_.reason == Reason::kContested) return true;
    const bool is_unproved = finding_.reason == Reason::kInconclusive || finding_.reason == Reason::kTooFewWitnesses;
    return is_unproved && account_.obstacle == Explanation::Obstacle::kNone && !account_.testimonies.empty() &&
           !is_mostly_too_fast() && !was_passed_over();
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
    } else if (account_.obstacle == Explanation::Obstacle::kUntried) {
      say("Unverified: only its own town supports its claim, {}, and many of that town's founders have not yet been "
          "heard. They might dispute it.",
          claim);
      advise("Keep it running. It is judged when they are back, or after a day without them.");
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
        "to relays like it, or are missing, or it arrived with a crowd, or many of its pairs have become slow or "
        "silent. Liars look like that when real machines there vouch for them, so the town's word is not enough.",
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

  void advise_on_loneliness() {
    const auto nearest = std::ranges::find_if(
        account_.testimonies, [](const Testimony& each) { return each.believed && each.heard.asked(); });
    if (nearest != account_.testimonies.end()) say("The nearest one was {} km away.", nearest->distance.value);
    advise_on_claim();
    advise("If they are right, it takes verified relays nearer to this one, or on other sides of it.");
  }
};

}  // namespace

void tell_answer(const Account& account, Words& words) { AnswerTeller(account, words).answer(); }

}  // namespace driftway::narration
