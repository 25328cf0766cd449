#include "lab/cluster/lying_seats.h"

#include <spdlog/spdlog.h>

#include "lab/tricks/conspiracy.h"

namespace driftway::lab {
namespace {

using sim::Trick;

// Some stand in the way of others, so not all are played in every epoch.
sim::TrickMix lies_of_seats() {
  return {{Trick::kEchoVotes, Trick::kFalseLists, Trick::kEquivocate, Trick::kDropCountry, Trick::kFalseDealings,
           Trick::kFalseOpenings, Trick::kFalseNonces},
          0.7};
}

// It knows only what its own node does.
class LoneColluder final : public sim::Conspiracy {
 public:
  LoneColluder(const NodeSettings& settings, Dice& its_dice) : Conspiracy(lies_of_seats(), its_dice) {
    for (const HostedRelay& relay : settings.relays) keys_.insert(relay.key.public_key());
  }

  void learn(const std::shared_ptr<const Context>& open) { contexts_.emplace(open->epoch(), open); }

  void count(Trick trick) override {
    if (played_.insert(trick).second) spdlog::info("has played the trick {}", to_string(trick));
  }
  void note(std::string_view deed) override { spdlog::info("{}", deed); }
  const Context* context(Epoch epoch) const override {
    return contexts_.contains(epoch) ? contexts_.at(epoch).get() : nullptr;
  }
  bool colludes(const PublicKey& key) const override { return keys_.contains(key); }
  bool leads_to_an_honest_node(LinkId /*link*/) const override { return true; }
  bool in_first_half(LinkId link, Epoch epoch) const override {
    return Dice{secret_, link.value, epoch.value}.chance(0.5);
  }

 private:
  std::set<PublicKey> keys_;
  std::map<Epoch, std::shared_ptr<const Context>> contexts_;
  std::set<Trick> played_;
};

class LyingProtocol final : public Protocol {
 public:
  LyingProtocol(const ProtocolInputs& inputs, std::uint64_t seed)
      : dice_{seed},
        colluder_(inputs.settings, dice_),
        attacker_(sim::make_key_attacker(colluder_, inputs.settings, standard_protocol(inputs))) {}

  Effects step(Now now, Event event) override {
    colluder_.learn(view().context.lock());
    return attacker_->step(now, std::move(event));
  }
  NodeView view() const override { return attacker_->view(); }

 private:
  Dice dice_;
  LoneColluder colluder_;
  std::unique_ptr<Protocol> attacker_;
};

}  // namespace

std::unique_ptr<Protocol> lying_protocol(const ProtocolInputs& inputs, std::uint64_t seed) {
  return std::make_unique<LyingProtocol>(inputs, seed);
}

}  // namespace driftway::lab
