#include "cli/maintainers/stances.h"

#include <atomic>
#include <thread>

#include "base/parallel.h"
#include "base/random.h"
#include "cli/common/telling.h"
#include "http/client/egress.h"
#include "net/blocking_link.h"
#include "node/descriptors.h"
#include "protocol/common/messages.h"

namespace driftway {
namespace {

constexpr std::size_t kMostNodesAskedAtOnce = 900;
constexpr Seconds kStancePatience{5};
constexpr std::chrono::minutes kLongestSurvey{10};  // For which colluders can draw it out.
constexpr Milliseconds kLongestRedialPause{500};
// One operator may have endorsed an earlier record, and be needed. Colluders can use up no more numbers than this.
constexpr std::uint32_t kMostTermsSpared = 2;

template <typename Reply>
Reply reply_to(BlockingLink& link, const Message& request) {
  link.send(encode(request));
  for (;;) {  // Hundreds of links are read at once, so no other kind is decoded.
    const Bytes message = link.receive();
    const auto kind = Reader(message).get<std::uint8_t>();
    if (kind == Message(Reply{}).index())
      return std::get<Reply>(decode_within<Message>(Budget{kLargestMessageBytes}, message));
    if (kind == Message(Unavailable{}).index()) throw Error("it is busy");
  }
}

using Places = std::set<std::uint32_t>;

struct Answer {
  std::optional<Stance> stance;
  bool is_reached = false;  // Something there has taken a link, or refused it.
};

// A node takes only so many links a second from one source, and hangs up on the rest. It is asked at all of its
// addresses, so each goes on trying for as long as any answer comes.
class Survey {
 public:
  explicit Survey(const NetworkId& network) : network_(network) {}

  Answer ask(const Endpoint& peer) {
    Answer answer;
    const Clock::time_point first_try = Clock::now();
    for (Random random(system_entropy(), "stances");;) {
      try {
        BlockingLink link(peer, kStancePatience, 2 * kStancePatience);
        answer.is_reached = true;
        if (reply_to<Hello>(link, Hello{.network = network_, .session = random.next()}).network != network_) break;
        link.send(encode(Message(Progress{.catching_up = true})));
        answer.stance = reply_to<Stance>(link, GetStance{});
        answered_at_ = std::min(Clock::now(), ends_by_);
        break;
      } catch (const LinkRefused&) {
        return {.is_reached = true};
      } catch (const Error&) {
        if (!answer.is_reached || Clock::now() >= std::max(first_try, answered_at_.load()) + kStancePatience) break;
      }
      std::this_thread::sleep_for(Milliseconds{random.below(kLongestRedialPause.count())});
    }
    return answer;
  }

 private:
  using Clock = std::chrono::steady_clock;

  NetworkId network_;
  const Clock::time_point ends_by_ = Clock::now() + kLongestSurvey;
  std::atomic<Clock::time_point> answered_at_;
};

// A node that lacks the epoch's rules answers as any other, but never closes it, and signs nothing.
bool has_halted(const Stance& stance, const State& stalled, std::uint32_t place) {
  if (stance.stage != Stage::kOpen || place >= stalled.roster.size()) return false;
  const Relay& relay = stalled.roster[place];
  return relay.last_report && relay.last_signal < stalled.rules;
}

// The electors that may be at each endpoint. A node is heard only on those.
std::map<Endpoint, Places> whereabouts_of(const Electorate& electorate, const Roster& roster,
                                          const Sightings& sightings) {
  std::map<PublicKey, std::uint32_t> places;
  for (std::uint32_t place = 0; place < electorate.keys.size(); ++place) {
    if (electorate.has(place)) places.emplace(electorate.keys[place], place);
  }
  std::map<Endpoint, Places> hosted;
  for (const Roster* relays : {&roster, &sightings.last_roster}) {
    for (const Relay& relay : *relays) {
      const auto place = places.extract(relay.entry.key);
      if (!place) continue;
      const Description& logged = relay.entry.description;
      const auto listed = sightings.listed.find(logged.id);
      for (const Addresses& at : {logged.addresses, listed == sightings.listed.end() ? Addresses{} : listed->second}) {
        for (const IpAddress& ip : at.all()) hosted[{ip, logged.peer_port}].insert(place.mapped());
      }
    }
  }
  return hosted;
}

}  // namespace

// If the able are no quorum, those who were not heard probably have the floor that most of them have.
Epoch Survivors::floor_to_clear(const Electorate& electorate, std::uint32_t term_epochs) const {
  const bool are_enough = electorate.is_quorum(absence.signers_among(able));
  Bitmap cleared;
  for (const auto& [floor, relays] : by_floor) {
    cleared |= relays;
    if (are_enough ? !electorate.is_quorum(absence.signers_among(cleared)) : 2 * cleared.count() <= able.count())
      continue;
    return std::prev(by_floor.upper_bound(std::max(floor, stalled) + kMostTermsSpared * term_epochs))->first;
  }
  return {};
}

Survivors ask_for_stances(const NetworkId& network, const State& stalled, const Electorate& electorate,
                          const Sightings& sightings) {
  const std::map<Endpoint, Places> hosted = whereabouts_of(electorate, stalled.roster, sightings);
  const std::vector<std::pair<Endpoint, Places>> nodes(hosted.begin(), hosted.end());
  const Egress egress = Egress::of_environment();
  for (const auto& [peer, relays] : nodes) egress.require_direct(to_string(peer), "finding out which relays are up");

  tell("asking {} addresses which relays are still there", nodes.size());
  allow_many_descriptors();
  Survey survey(network);
  std::vector<Answer> answers(nodes.size());
  in_parallel(nodes.size(), kMostNodesAskedAtOnce,
              [&](std::size_t node) { answers[node] = survey.ask(nodes[node].first); });

  const std::vector<PublicKey> seated = keys_of(stalled.committee);
  const std::set<PublicKey> seat_keys(seated.begin(), seated.end());
  Bitmap seats;
  Survivors found{.stalled = stalled.epoch, .absence = Absence::among(electorate.current, stalled.roster)};
  for (std::uint32_t place = 0; place < electorate.keys.size(); ++place) {
    if (seat_keys.contains(electorate.keys[place])) seats.add(place);
    if (electorate.has(place)) found.out_of_reach.add(place);
  }
  Bitmap listed;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    const auto& [stance, is_reached] = answers[node];
    for (const std::uint32_t relay : nodes[node].second) {
      if (is_reached) found.out_of_reach.remove(relay);
      if (!stance) continue;
      if (stance->epoch > stalled.epoch) found.ahead.add(relay);
      if (stance->epoch != stalled.epoch || !stance->speakers.has(relay)) continue;
      if (has_halted(*stance, stalled, relay)) continue;
      found.able.add(relay);
      found.by_floor[stance->floor].add(relay);
      if (stance->has_listed && seats.has(relay)) listed.add(relay);
    }
  }
  // If the pledges were too few, no honest seat has sent one.
  if (listed.count() >= Thresholds{seated.size()}.one_honest()) found.idle = (found.able & seats) - listed;
  return found;
}

}  // namespace driftway
