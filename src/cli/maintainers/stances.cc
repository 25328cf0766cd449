#include "cli/maintainers/stances.h"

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
constexpr Milliseconds kLongestRedialPause{500};
// One operator may have endorsed an earlier record, and be needed. Colluders can use up no more numbers than this.
constexpr std::uint32_t kMostTermsSpared = 2;

template <typename Reply>
Reply reply_to(BlockingLink& link, const Message& request) {
  link.send(encode(request));
  for (;;) {
    auto message = decode<Message>(link.receive());
    if (auto* reply = std::get_if<Reply>(&message)) return std::move(*reply);
    if (std::holds_alternative<Unavailable>(message)) throw Error("it is busy");
  }
}

// A node hangs up on a source that has many links to it, and is asked at all of its addresses at once.
std::optional<Stance> stance_at(const Endpoint& peer, const NetworkId& network) {
  const auto last_try = std::chrono::steady_clock::now() + kStancePatience;
  for (Random random(system_entropy(), "stances");;) {
    bool is_listening = false;
    try {
      BlockingLink link(peer, kStancePatience, 2 * kStancePatience);
      is_listening = true;
      if (reply_to<Hello>(link, Hello{.network = network, .session = random.next()}).network != network) break;
      link.send(encode(Message(Progress{.catching_up = true})));
      return reply_to<Stance>(link, GetStance{});
    } catch (const Error&) {
      if (!is_listening || std::chrono::steady_clock::now() >= last_try) break;
    }
    std::this_thread::sleep_for(Milliseconds{random.below(kLongestRedialPause.count())});
  }
  return std::nullopt;
}

}  // namespace

std::optional<Epoch> Survivors::floor_to_clear(const Electorate& electorate, std::uint32_t term_epochs) const {
  Bitmap cleared;
  for (const auto& [floor, relays] : by_floor) {
    cleared |= relays;
    if (!electorate.is_quorum(absence.signers_among(cleared))) continue;
    return std::prev(by_floor.upper_bound(std::max(floor, stalled) + kMostTermsSpared * term_epochs))->first;
  }
  return std::nullopt;
}

Survivors ask_for_stances(const NetworkId& network, const State& stalled, const Electorate& electorate) {
  const std::vector<PublicKey> seated = keys_of(stalled.committee);
  const std::set<PublicKey> seat_keys(seated.begin(), seated.end());
  Bitmap seats;
  std::map<Endpoint, std::vector<std::uint32_t>> hosted;  // A node is heard only on these.
  for (std::uint32_t relay = 0; relay < stalled.roster.size(); ++relay) {
    if (!electorate.has(relay)) continue;
    const auto& [description, key, sharing_key] = stalled.roster[relay].entry;
    if (seat_keys.contains(key)) seats.add(relay);
    for (const IpAddress& ip : description.addresses.all()) hosted[{ip, description.peer_port}].push_back(relay);
  }
  const std::vector<std::pair<Endpoint, std::vector<std::uint32_t>>> nodes(hosted.begin(), hosted.end());
  const Egress egress = Egress::of_environment();
  for (const auto& [peer, relays] : nodes) egress.require_direct(to_string(peer), "finding out which relays are up");

  tell("asking {} addresses which relays are still there", nodes.size());
  allow_many_descriptors();
  std::vector<std::optional<Stance>> stances(nodes.size());
  in_parallel(nodes.size(), kMostNodesAskedAtOnce,
              [&](std::size_t node) { stances[node] = stance_at(nodes[node].first, network); });

  Survivors found{.stalled = stalled.epoch, .absence = Absence::among(electorate.current, stalled.roster)};
  Bitmap listed;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    const std::optional<Stance>& stance = stances[node];
    if (!stance) continue;
    std::vector<std::uint32_t> relays = nodes[node].second;
    // The keys that the last block took out of the roster still count, and have no address in it.
    for (auto left = static_cast<std::uint32_t>(stalled.roster.size()); left < electorate.keys.size(); ++left) {
      if (stance->speakers.has(left)) relays.push_back(left);
    }
    for (const std::uint32_t relay : relays) {
      if (stance->epoch > stalled.epoch) found.ahead.add(relay);
      if (stance->epoch != stalled.epoch || !stance->speakers.has(relay)) continue;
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
