#include "explain/proving_words.h"

#include <map>

#include "audit/quantile.h"
#include "explain/narration.h"

namespace driftway::narration {
namespace {

using Mute = Explanation::Mute;
using Step = Explanation::Proving::Step;

constexpr std::size_t kMostQuoted = 3;
constexpr Milliseconds kNotableDelay{5};

bool could_prove(const Testimony& each) { return each.ballot.needed && each.heard.asked(); }
bool was_quick(const Testimony& each) { return could_prove(each) && each.supports; }
bool was_slow(const Testimony& each) { return could_prove(each) && !each.supports; }
bool proves(const Testimony& each) { return was_quick(each) && each.ballot.mute == Mute::kNone; }
bool is_distrusted(const Testimony& each) { return was_quick(each) && each.ballot.mute == Mute::kDistrusted; }
bool is_in_doubt(const Testimony& each) { return each.supports && each.ballot.mute == Mute::kInDoubt; }
bool is_too_fast(const Testimony& each) { return each.ballot.beats_light; }

// By how much its answer was too slow. A quick one's is negative.
Microseconds shortfall_of(const Testimony& each) {
  return each.heard.answered() ? each.heard.time() - each.ballot.needed.value_or(Microseconds{}) : Microseconds::max();
}

std::string quoted(const Testimony& each) {
  std::string text = fmt::format("{:?} at {} km got ", each.partner.id, each.distance.value);
  text += each.heard.answered() ? fmt::format("{:.1f} ms", in_ms(each.heard.time())) : "no answer";
  if (is_too_fast(each)) return text + fmt::format(" (light takes {:.1f})", in_ms(fibre_time(each.distance)));
  return each.ballot.needed ? text + fmt::format(" (up to {:.1f} will do)", in_ms(*each.ballot.needed)) : text;
}

class ProvingTeller : Teller {
 public:
  ProvingTeller(const Account& account, Words& words) : Teller(account, words), proving_(account.proving.value()) {}

  void answer() {
    const std::string claim = claim_text();
    const char* proved = proving_.is_proved_now ? "proves" : "lately proved";
    // Slow answers to witnesses who count for nothing are not the cause.
    if (finding_.reason == Reason::kTooFewWitnesses && count(could_prove) > 0 && proving_.step > Step::kResting)
      return answer_no_believed_witness(claim);
    switch (proving_.step) {
      case Step::kProved:
        return say("Verified: it answered its witnesses too fast to be far from its claim, {}.", claim);
      case Step::kEarlierProof:
        return answer_earlier_proof(claim);
      case Step::kRefused:
        say("Unverified: timing {} its claim, {}, but the rule's fitted part does not believe it. That part weighs all "
            "pairs of the relay, its town and its country, and gives no reasons. It sometimes refuses honest relays.",
            proved, claim);
        return advise_on_fitted_part();
      case Step::kProversRefused:
        say("Unverified: timing {} its claim, {}, but not by the witnesses whom the rule's fitted part believes. It "
            "believes none that is new, that it refuses, or that it refused for long.",
            proved, claim);
        return advise(
            "Keep it running. It is verified once believed witnesses prove it, which asks nothing of this relay "
            "unless they find it too slow.");
      case Step::kNoAddress:
        say("Unverified: timing proves its claim, {}, but too few of those witnesses timed it at any one address.",
            claim);
        return advise(
            "Check that its UDP `probe_port` is open at each of its addresses, or list only those that work.");
      case Step::kLostWitnesses:
        say("Unverified: witnesses near its claim, {}, who once found it quick now find it slow or silent. A relay "
            "that "
            "has moved away looks like that, and other towns cannot tell that it has not.",
            claim);
        return advise_on_speed();
      case Step::kJurors:
        say("Unverified: some witnesses at its claim, {}, find it or much of its town far away, and other towns cannot "
            "tell who is right. They may be the only ones who are really there, so no majority outvotes them.",
            claim);
        advise_on_claim();
        return advise("If they are right, keep it running. The doubt ends when those witnesses find the town near.");
      case Step::kElders:
        say("Unverified: it is newer than the oldest witnesses at its claim, {}, and too few of those found it quick. "
            "Newer ones could be its friends, so their word alone will not do.",
            claim);
        if (count(was_slow) > 0) return advise_on_speed();
        return advise("Keep it running. It is proved once those witnesses have timed it.");
      case Step::kOutvoted:
        say("Unverified: {} of the {} witnesses near its claim, {}, got an answer that was quick enough, but too few "
            "of "
            "the others agree. Friends could vouch for a far relay, so their word alone will not do.",
            count(was_quick), count(could_prove), claim);
        return advise_on_speed();
      case Step::kTooSlow:
        say("Unverified: its answers were too slow to prove its claim, {}. {}", claim,
            count(could_prove) == 1 ? "The one witness who could have proved it got none in time."
                                    : fmt::format("None of the {} witnesses who could have proved it got one in time.",
                                                  count(could_prove)));
        return advise_on_speed();
      case Step::kWitnessesInDoubt:
        say("Unverified: the witnesses near its claim, {}, are in doubt themselves, and no other is near enough to "
            "prove it.",
            claim);
        advise_on_claim();
        return advise(
            "If they are right, keep it running. The doubt ends when the town's witnesses agree, or when "
            "another town proves them.");
      case Step::kResting:
        say("Unverified: it is back after a long absence, and had only enough partners to show that. It claims {}.",
            claim);
        return advise("Keep it running. It is judged from the next epoch on.");
      case Step::kNoWitness:
      case Step::kBarred:
        return answer_no_witness(claim);
    }
  }

  void tell_location() {
    switch (location_of(account_)) {
      case Location::kNear:
        return;
      case Location::kFar:
        return say("So the machine that answers is not at its claim.");
      case Location::kLikelyFar:
        return say(
            "It is likely far from its claim: the rule's fitted part puts that at {}%, from the pattern of its "
            "times and its neighbours'. That is an opinion, and no proof.",
            proving_.far_percent.value());
      case Location::kUnknown:
        if (proving_.step == Step::kProved || finding_.status == Status::kRejected)
          return;  // Its place is not the cause.
        return say("The audit cannot tell where it is. This finding does not show that its claim is false.");
    }
  }

  void tell_evidence() {
    if (proving_.step != Step::kProved) quote("Answers that beat light", is_too_fast);
    if (proving_.step <= Step::kResting) return count_partners();
    quote("Answers that were quick enough", proves);
    if (proving_.step != Step::kProved) {
      quote("Quick answers to witnesses whom the fitted part does not believe", is_distrusted);
      quote("Answers that were too slow", was_slow);
      quote("Quick answers to witnesses in doubt, which prove nothing", is_in_doubt);
      tell_of_slowing();
    }
    tell_of_town();
    count_partners();
  }

 private:
  void answer_earlier_proof(const std::string& claim) {
    say("Verified on an earlier proof: believed witnesses did not prove its claim, {}, in this epoch, but lately did. "
        "Further epochs for which that can last: {}.",
        claim, proving_.proof_left);
    advise(
        "Nothing needs doing if this passes. Otherwise it will be unverified, and sooner if its times look like a "
        "move.");
    if (count(was_slow) > count(was_quick)) advise_on_delay();
  }

  void answer_no_believed_witness(const std::string& claim) {
    say("Unverified: no believed witness that timed it could have proved its claim, {}, however quick the answer. The "
        "rule's fitted part believes none of those who are near enough.",
        claim);
    advise_on_claim();
    advise("If they are right, no change to this machine will help. It takes verified relays nearer to this one.");
  }

  void answer_no_witness(const std::string& claim) {
    const auto nearest = std::ranges::find_if(
        account_.testimonies, [](const Testimony& each) { return each.believed && each.heard.asked(); });
    say("Unverified: no witness that timed it could have proved its claim, {}, however quick the answer.{}", claim,
        nearest == account_.testimonies.end()
            ? ""
            : fmt::format(" The nearest, {:?}, is {} km away.", nearest->partner.id, nearest->distance.value));
    advise_on_claim();
    advise("If they are right, no change to this machine will help. It takes verified relays nearer to this one.");
  }

  void advise_on_speed() {
    advise_on_claim();
    if (count(is_in_doubt) > 0)
      advise(
          "If they are right, it may be enough to keep it running: witnesses who find it quick are in doubt for now.");
    advise_on_delay();
  }

  // Its best pair bounds what its own connection adds, and the rest is on the way.
  void advise_on_delay() {
    std::vector<Microseconds> shortfalls;
    for (const Testimony& each : account_.testimonies) {
      if (was_slow(each) && each.heard.answered()) shortfalls.push_back(shortfall_of(each));
    }
    const std::optional<Microseconds> shortfall = scoring::quantile(std::move(shortfalls), 2);
    if (!shortfall) {
      return advise(
          "The witnesses near it got no answer, though others did. Look for a firewall or a provider that "
          "drops their UDP.");
    }
    const std::string gap = fmt::format("Its slow answers are typically {:.1f} ms too slow.", in_ms(*shortfall));
    if (proving_.line >= kNotableDelay) {
      advise(
          "{} Even its best pair is {:.1f} ms over the fastest routes, so that much is likely at its own end: a tunnel "
          "or VPN, a traffic scrubber, or a full or slow line.",
          gap, in_ms(proving_.line));
    }
    if (proving_.line >= std::max<Microseconds>(kNotableDelay, *shortfall)) return;
    advise(
        "{} If it is at its claim, its provider may hand traffic over in a far city: try traceroute to those "
        "witnesses.",
        proving_.line >= kNotableDelay ? "The rest is on the way."
                                       : gap + " Some other pair is quick, so its own line is not the cause.");
  }

  void advise_on_fitted_part() {
    advise_on_claim();
    if (count(was_slow) > count(was_quick)) advise_on_delay();
    advise(
        "Keep it running at the same address and claim. The fitted part forms its opinion anew in each epoch, and "
        "remembers steady times.");
  }

  // Those that came nearest to a proof are first.
  void quote(std::string_view heading, bool (*holds)(const Testimony&)) {
    std::multimap<Microseconds, const Testimony*> best;
    for (const Testimony& each : account_.testimonies) {
      if (holds(each)) best.emplace(shortfall_of(each), &each);
    }
    if (best.empty()) return;
    std::vector<std::string> quotes;
    for (const auto& [shortfall, each] : best) {
      if (quotes.size() < kMostQuoted) quotes.push_back(quoted(*each));
    }
    if (best.size() > kMostQuoted) quotes.push_back(fmt::format("{} more", best.size() - kMostQuoted));
    say("{}: {}.", heading, some_of(std::move(quotes)));
  }

  void tell_of_slowing() {
    std::size_t kept = 0;
    std::vector<Microseconds> added;
    for (const Testimony& each : account_.testimonies) {
      if (!each.ballot.before || !each.heard.answered()) continue;
      ++kept;
      if (each.heard.time() >= *each.ballot.before + kNotableDelay)
        added.push_back(each.heard.time() - *each.ballot.before);
    }
    if (4 * added.size() <= kept) return;
    say("It has become slower: {} of the {} partners who timed it in earlier epochs find it so, typically by {:.0f} "
        "ms.",
        added.size(), kept, in_ms(scoring::quantile(added, 2).value()));
  }

  void tell_of_town() {
    if (proving_.estranged) {
      say("Most witnesses of its town do not find it quick, or lack its address family. So it can vouch for nobody "
          "until others prove it.");
    }
    if (proving_.town_is_split) {
      say("Its town is split: so many of its witnesses dissent or are missing that only other towns can prove a claim "
          "there.");
    }
    if (account_.dissenters.empty() || (!proving_.town_is_split && finding_.status == Status::kVerified)) return;
    say("Witnesses of its town who dissent, being slow with the rest for no fault of their lines: {} of {}, namely {}.",
        account_.dissenters.size(), proving_.town_witnesses, some_ids(account_.dissenters));
  }

  void count_partners() {
    if (account_.testimonies.empty()) return;
    say("Of its {} partners, {} asked it, {} got an answer, and {} of those who asked were witnesses who could prove "
        "it. "
        "The others are too far off, new, cut off or in doubt.",
        account_.testimonies.size(), asked(), answered(), count(could_prove));
  }

  const Explanation::Proving& proving_;
};

}  // namespace

void answer_by_proving(const Account& account, Words& words) { ProvingTeller(account, words).answer(); }
void tell_location(const Account& account, Words& words) { ProvingTeller(account, words).tell_location(); }
void tell_of_proving(const Account& account, Words& words) { ProvingTeller(account, words).tell_evidence(); }

}  // namespace driftway::narration
