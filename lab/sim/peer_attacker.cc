// The tricks that any peer can play.
#include "lab/sim/adversary.h"

namespace driftway::sim {
namespace {

constexpr std::size_t kMessagesRemembered = 64;
constexpr int kRequestsInAFlood = 40;
constexpr Seconds kBetweenVisits{10};

Bitmap first_slots(std::size_t count) {
  Bitmap slots;
  for (std::uint32_t slot = 0; slot < count; ++slot) slots.add(slot);
  return slots;
}

class PeerAttacker final : public SimulatedAttacker {
 public:
  using SimulatedAttacker::SimulatedAttacker;

 private:
  bool on_event(Event& event) override;
  bool on_incoming(LinkId link, const Message& message) override;
  bool on_outgoing(LinkId link, Message& message) override;

  bool plays(Trick trick) const { return adversary_.plays(trick, adversary_.simulation.reference.open_epoch()); }
  bool plays_now(Trick trick, double chance);
  void send_guests();
  bool ends_guest_dial(const Endpoint& endpoint);
  Progress lie(Progress progress);
  void offer_everything(LinkId link, const Progress& theirs);
  void flood(LinkId link, Epoch epoch);

  const Bitmap every_change_ = first_slots(kChangeSlots);
  std::vector<Message> heard_;
  std::multiset<Endpoint> guests_dialling_;
  std::map<LinkId, Endpoint> guests_;
  Time visit_at_{};
};

bool PeerAttacker::plays_now(Trick trick, double chance) {
  if (!plays(trick) || !dice_.chance(chance)) return false;
  adversary_.count(trick);
  return true;
}

void PeerAttacker::send_guests() {
  Simulation& simulation = adversary_.simulation;
  if (simulation.timeline.now() < visit_at_ || !plays(Trick::kGuests)) return;
  visit_at_ = simulation.timeline.now() + kBetweenVisits;
  std::map<Endpoint, std::size_t> present;
  for (const Relay& relay : simulation.reference.open().context->state.roster) {
    const auto endpoint = relay.entry.description.peer_endpoint(machine_.installation.settings.families);
    if (endpoint && !simulation.population.colludes(relay.entry.key))
      present[*endpoint] = guests_dialling_.count(*endpoint);
  }
  for (const auto& [link, endpoint] : guests_) ++present[endpoint];
  for (auto& [endpoint, guests] : present) {
    for (; guests < adversary_.mix.guests; ++guests) {
      guests_dialling_.insert(endpoint);
      dials_.push_back(endpoint);
    }
  }
}

bool PeerAttacker::ends_guest_dial(const Endpoint& endpoint) { return !guests_dialling_.extract(endpoint).empty(); }

bool PeerAttacker::on_event(Event& event) {
  send_guests();
  if (const auto* failed = std::get_if<DialFailed>(&event)) return !ends_guest_dial(failed->endpoint);
  if (const auto* closed = std::get_if<LinkClosed>(&event)) return guests_.erase(closed->link) == 0;
  if (const auto* received = std::get_if<Received>(&event)) {
    const LinkId link = received->link;
    const bool is_want = !received->message.empty() && received->message.front() == Message(Want{}).index();
    if (is_want && !guests_.contains(link) && plays_now(Trick::kReconnect, 1)) {
      closes_.push_back(link);
      event = LinkClosed{link};
    }
    return true;
  }
  const auto* opened = std::get_if<LinkOpened>(&event);
  if (opened == nullptr || !opened->dialled || !ends_guest_dial(*opened->dialled)) return true;
  adversary_.count(Trick::kGuests);
  guests_[opened->link] = *opened->dialled;
  send(opened->link, Hello{.network = machine_.installation.network->id, .session = dice_.next()});
  return false;
}

Progress PeerAttacker::lie(Progress progress) {
  constexpr std::array kLeads{0U, 0U, 0U, 1U, 2U, 1000U};
  progress.epoch = dice_.chance(0.1) ? Epoch{} : progress.epoch + kLeads.at(dice_.below(kLeads.size()));
  progress.stage = dice_.chance(0.5) ? Stage::kSealed : Stage::kClosed;
  progress.member = true;
  return progress;
}

void PeerAttacker::offer_everything(LinkId link, const Progress& theirs) {
  const Context* context = adversary_.context(theirs.epoch);
  if (context == nullptr) return;
  Have have{theirs.epoch, {{{Kind::kReport}, first_slots(context->state.roster.size())}}};
  have.topics.push_back({{Kind::kNonce}, first_slots(context->state.roster.size())});
  have.topics.push_back({{Kind::kChange}, every_change_});
  const Bitmap seats = first_slots(context->keys.size());
  for (const Kind kind : {Kind::kDealing, Kind::kList, Kind::kOpening, Kind::kEndorsement}) {
    have.topics.push_back({{kind}, seats});
  }
  for (const Kind kind : {Kind::kProposal, Kind::kNotarization, Kind::kNullification}) {
    have.topics.push_back({{kind}, first_slots(theirs.view.value + 1)});
  }
  for (const Kind kind : {Kind::kNotarizeVote, Kind::kNullifyVote, Kind::kFinalizeVote}) {
    have.topics.push_back({{kind, theirs.view}, seats});
  }
  send(link, have);
}

void PeerAttacker::flood(LinkId link, Epoch epoch) {
  for (int request = 0; request < kRequestsInAFlood; ++request) {
    const Epoch old{dice_.below(epoch.value + 2)};
    const ReferenceLog& log = adversary_.simulation.reference;
    const Digest block = log.has(old) && log[old].block ? log[old].block->header.hash() : Digest{};
    GetPieces pieces{old, block};
    while (dice_.chance(0.98)) pieces.pieces.push_back({dice_.below(4000), {1, 2, 3}});
    const std::array<Message, 7> requests{GetDecision{old},
                                          GetSeal{old},
                                          GetHandovers{old},
                                          GetState{old, dice_.below(2)},
                                          GetPieceTags{old, block},
                                          pieces,
                                          Want{epoch, {{Kind::kReport}, first_slots(64)}}};
    send(link, requests.at(dice_.below(requests.size())));
  }
}

bool PeerAttacker::on_incoming(LinkId link, const Message& message) {
  const auto* progress = std::get_if<Progress>(&message);
  if (guests_.contains(link)) {
    if (progress == nullptr) return false;
    send(link,
         link.value % 4 == 0 ? lie(*progress) : Progress{progress->epoch, progress->stage, true, true, progress->view});
    offer_everything(link, *progress);
    return false;
  }
  if (progress != nullptr && (plays_now(Trick::kNeverDeliver, 1) || plays(Trick::kReconnect)))
    offer_everything(link, *progress);
  if (progress != nullptr && plays_now(Trick::kRequestFlood, 0.1)) flood(link, progress->epoch);
  if (!plays(Trick::kReplay)) return true;
  if (heard_.size() < kMessagesRemembered) heard_.push_back(message);
  if (dice_.chance(0.1)) heard_[dice_.below(heard_.size())] = message;
  if (plays_now(Trick::kReplay, 0.2)) send(link, heard_[dice_.below(heard_.size())]);
  return true;
}

bool PeerAttacker::on_outgoing(LinkId link, Message& message) {
  if (plays_now(Trick::kGarbage, 0.1)) {
    Bytes bytes = encode(message);
    bytes[dice_.below(bytes.size())] ^= static_cast<std::uint8_t>(1 << dice_.below(8));
    if (dice_.chance(0.1)) bytes.resize(dice_.below(bytes.size()));
    send_bytes(link, std::move(bytes));
    return false;
  }
  if (auto* progress = std::get_if<Progress>(&message); progress != nullptr && plays_now(Trick::kLieAboutProgress, 1)) {
    *progress = lie(*progress);
  }
  if (!plays(Trick::kNeverDeliver)) return true;
  return std::visit(
      []<typename Sent>(const Sent& /*sent*/) {
        return !std::disjunction_v<std::is_same<Sent, Items>, std::is_same<Sent, Decision>, std::is_same<Sent, Pieces>,
                                   std::is_same<Sent, Sealed>, std::is_same<Sent, StatePage>,
                                   std::is_same<Sent, Unavailable>>;
      },
      message);
}

}  // namespace

std::unique_ptr<Protocol> make_peer_attacker(Adversary& adversary, Machine& machine, std::unique_ptr<Protocol> inner) {
  return std::make_unique<PeerAttacker>(adversary, machine, std::move(inner));
}

}  // namespace driftway::sim
