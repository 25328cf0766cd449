#include "cli/maintainers/peer_seals.h"

#include <thread>

#include "base/parallel.h"
#include "base/random.h"
#include "net/blocking_link.h"
#include "protocol/common/messages.h"

namespace driftway {
namespace {

constexpr int kTriesOfABusyPeer = 3;
constexpr Milliseconds kBetweenTriesOfAPeer{700};

class PeerSealSearch {
 public:
  PeerSealSearch(const Endpoint& peer, Term trusted, NewestSeal& found)
      : link_(peer, kSealSourcePatience, kLongestSealSearch), term_(std::move(trusted)), found_(found) {}

  void run() {
    const Progress claimed = greet();
    found_.claimed_open = claimed.epoch;
    if (claimed.epoch > term_.start) follow_handovers();
    if (claimed.epoch > term_.start) take_seal(std::min(claimed.epoch, term_.end()) - 1);
    if (claimed.stage >= Stage::kDecided && claimed.epoch >= term_.start && claimed.epoch < term_.end()) {
      take(ask<Decision>(GetDecision{claimed.epoch}));
    }
  }

 private:
  template <typename Reply>
  std::optional<Reply> await() {
    for (;;) {
      auto message = decode<Message>(link_.receive());
      if (auto* reply = std::get_if<Reply>(&message)) return std::move(*reply);
      if (std::holds_alternative<Unavailable>(message)) return std::nullopt;
    }
  }

  template <typename Reply>
  std::optional<Reply> ask(const Message& request) {
    for (int tries = 1;; ++tries) {
      link_.send(encode(request));
      if (auto reply = await<Reply>(); reply || tries == kTriesOfABusyPeer) return reply;
      std::this_thread::sleep_for(kBetweenTriesOfAPeer);
    }
  }

  Progress greet() {
    const auto hello =
        ask<Hello>(Hello{.network = term_.network, .session = Random(system_entropy(), "session").next()});
    require(hello && hello->network == term_.network, "it serves another network");
    found_.serves_network = true;
    return ask<Progress>(Progress{.catching_up = true}).value_or(Progress{});
  }

  void follow_handovers() {
    while (const auto page = ask<Handovers>(GetHandovers{term_.start})) {
      for (const Handover& handover : page->handovers) {
        const Term outgoing = term_;
        term_.hand_over(handover);
        found_.note(outgoing, handover.seal.statement);
      }
      if (page->recent || page->handovers.empty()) return take(page->recent);
    }
  }

  void take_seal(Epoch epoch) {
    const auto sealed = ask<Sealed>(GetSeal{epoch, false});
    if (!sealed) return;
    require(sealed->seal.statement.epoch < term_.end(), "its seal is of another term");
    sealed->seal.check(term_.network, term_.committee);
    found_.note(term_, sealed->seal.statement);
  }

  void take(const std::optional<Decision>& decision) {
    if (!decision) return;
    require(decision->header.epoch < term_.end(), "its decision is of another term");
    decision->check(term_.network, term_.committee);
    found_.decided = decision->header;
  }

  BlockingLink link_;
  Term term_;
  NewestSeal& found_;
};

// A node hangs up on a source that has many links to it, and is asked at all of its addresses at once.
void search_peer(const Endpoint& peer, const Term& trusted, NewestSeal& found) {
  const auto last_try = std::chrono::steady_clock::now() + kSealSourcePatience;
  for (Random random(system_entropy(), "redials");;) {
    PeerSealSearch search(peer, trusted, found);
    try {
      return search.run();
    } catch (const Invalid&) {
      throw;
    } catch (const Error&) {
      if (found.serves_network || std::chrono::steady_clock::now() >= last_try) throw;
    }
    std::this_thread::sleep_for(Milliseconds{random.below(kBetweenTriesOfAPeer.count())});
  }
}

}  // namespace

std::vector<NewestSeal> newest_seals_of_peers(std::span<const Endpoint> peers, const Term& trusted) {
  std::vector<NewestSeal> found(peers.size());
  in_parallel(peers.size(), kMostSealSearchesAtOnce, [&](std::size_t each) {
    found[each].source = to_string(peers[each]);
    try {
      search_peer(peers[each], trusted, found[each]);
    } catch (const Error& cause) {
      found[each].problem = cause.what();
    }
  });
  return found;
}

}  // namespace driftway
