#include "protocol/peers/handshake.h"

#include <ranges>

#include "log/batch.h"

namespace driftway {

void Handshake::enter() {
  met_ = {};
  for (auto& [link, peer] : peers_) {
    peer.drawn_place = peer.key ? overlay_.place_here(*peer.key) : std::nullopt;
    if (!check_keys(peer)) peer.proof->proofs.clear();
    recognise(peer);
    prove_keys(link, peer);
  }
}

void Handshake::greet(LinkId link, Peer& peer) {
  peer.challenge = outbox_.random.digest();
  std::ranges::copy(Hello::kChallengeStart, peer.challenge.bytes.begin());
  Hello hello{.network = overlay_.context().network->id, .challenge = peer.challenge, .session = session_};
  if (const SecretKey* key = overlay_.roles().identity()) hello.identity = key->public_key();
  outbox_.send(link, hello);
}

bool Handshake::on_hello(LinkId link, Peer& peer, const Hello& hello) {
  const Context& context = overlay_.context();
  require(hello.format == kFormatVersion && hello.network == context.network->id, "the peer is on another network");
  if (hello.session == session_) return false;
  peer.session = hello.session;
  peer.their_challenge = hello.challenge;
  if (!peer.dialled) return true;
  answers_[*peer.via] = {hello.session, hello.identity};
  for (auto& [other_link, other] : peers_) {
    if (other.session == peer.session) recognise(other);
  }
  identify(link, peer);
  prove_keys(link, peer);
  return true;
}

void Handshake::identify(LinkId link, const Peer& peer) {
  const SecretKey* key = overlay_.roles().identity();
  if (key == nullptr && !settings_.relays.empty()) key = &settings_.relays.front().key;  // It has yet to join.
  if (key == nullptr) return;
  const Context& context = overlay_.context();
  const LinkProof proof{peer.their_challenge, *peer.via};
  outbox_.send(link, Identify{key->public_key(), context.epoch(),
                              Signed<LinkProof>::by(*key, context.scope(Purpose::kLink), proof)});
}

void Handshake::prove_keys(LinkId link, Peer& peer) {
  if (!peer.session || !peer.via) return;
  const Roles& roles = overlay_.roles();
  std::vector<const SecretKey*> keys;
  std::ranges::copy(std::views::values(roles.seats), std::back_inserter(keys));
  if (keys.empty() && roles.identity() != nullptr) keys.push_back(roles.identity());
  if (peer.told_keys == keys) return;
  const Context& context = overlay_.context();
  const Bytes statement = encode(KeyStatement{{peer.their_challenge, *peer.via}, peer.dialled});
  ProveKeys message{context.epoch(), *peer.via};
  for (const SecretKey* key : keys) {
    message.proofs.push_back({key->public_key(), key->sign(context.scope(Purpose::kLink), statement)});
  }
  outbox_.send(link, message);
  peer.told_keys = std::move(keys);
  peer.told.reset();  // A peer acts on what a link has become when progress comes over it.
}

std::vector<LinkId> Handshake::on_identify(Peer& peer, const Identify& identify) {
  require(!peer.dialled && !peer.via && !peer.progress, "a proof of identity came out of turn");
  require(identify.proof.body.challenge == peer.challenge &&
              identify.proof.is_by(identify.key, {overlay_.context().network->id, Purpose::kLink, identify.epoch}),
          "the proof of identity is wrong");
  if (!overlay_.known_at().contains(identify.proof.body.dialled)) return {};
  peer.via = identify.proof.body.dialled;
  // A node may dial several of this one's addresses before it can tell that they are one node's.
  std::vector<LinkId> replaced;
  for (auto& [other_link, other] : peers_) {
    if (other.key != identify.key) continue;
    peer.allowance = other.allowance;
    if (other.session != peer.session) {
      other.give_up_place();  // If it is a twin's, the two must be able to find each other (roll_call.h).
    } else if (other.via == peer.via) {
      replaced.push_back(other_link);
    }
  }
  peer.key = identify.key;
  peer.keys.insert(identify.key);
  peer.is_relay = overlay_.knows(identify.key) || is_listed(identify.key);
  peer.drawn_place = overlay_.place_here(identify.key);
  recognise(peer);
  return replaced;
}

bool Handshake::is_listed(const PublicKey& key) {
  const std::shared_ptr<const Directory>& directory = overlay_.directory();
  if (std::exchange(sorted_from_, directory).lock() != directory) {
    listed_keys_.clear();
    for (const auto& [id, listing] : directory->by_id) listed_keys_.push_back(listing.key);
    std::ranges::sort(listed_keys_);
  }
  return std::ranges::binary_search(listed_keys_, key);
}

void Handshake::on_keys(LinkId link, Peer& peer, const ProveKeys& message) {
  const std::size_t most_seats = std::max(overlay_.context().genesis().seats, kRestartSeats);
  require(message.proofs.size() <= most_seats && peer.via.value_or(message.dialled) == message.dialled,
          "the proof of keys is not for this link");
  if (!peer.via && !overlay_.known_at().contains(message.dialled)) return;
  peer.via = message.dialled;
  peer.proof = message;
  require(check_keys(peer), "the proof of keys is wrong");
  recognise(peer);
  prove_keys(link, peer);
}

// Keys are free to make, so only those that matter now are checked. A node that is ahead proves the others in advance.
bool Handshake::check_keys(Peer& peer) const {
  if (!peer.proof) return true;
  const ProveKeys& message = *peer.proof;
  const Scope scope{overlay_.context().network->id, Purpose::kLink, message.epoch};
  const Bytes statement = encode(KeyStatement{{peer.challenge, message.dialled}, !peer.dialled});
  std::vector<SignedBytes> fresh;
  for (const KeyProof& proof : message.proofs) {
    const bool matters = &proof == message.proofs.data() ? overlay_.knows(proof.key) : overlay_.has_seat(proof.key);
    const bool is_known = peer.keys.contains(proof.key) || std::ranges::count(fresh, proof.key, &SignedBytes::key) != 0;
    if (matters && !is_known) fresh.push_back({proof.key, statement, proof.signature});
  }
  // Batches grow with the keys that have held, so that false proofs cost little more than true ones. Nodes need not
  // agree on a proof that only a batch takes, which only the key's holder can make.
  constexpr std::size_t kLeastBatch = 12;
  const auto holds = [&](const SignedBytes& each) { return verify(each.key, scope, each.payload, each.signature); };
  for (std::size_t held = 0; held < fresh.size();) {
    const auto some = std::span(fresh).subspan(held, std::clamp<std::size_t>(3 * held, 1, fresh.size() - held));
    if (!(some.size() < kLeastBatch ? std::ranges::all_of(some, holds) : all_hold_cofactored(scope, some)))
      return false;
    for (const SignedBytes& each : some) peer.keys.insert(each.key);
    held += some.size();
  }
  return true;
}

// It speaks for an endpoint if it holds the key that the node there named, and is the same process.
void Handshake::recognise(Peer& peer) {
  for (const auto& [endpoint, answer] : answers_) {
    if (answer.session == peer.session && answer.identity && peer.keys.contains(*answer.identity)) {
      peer.endpoints.insert(endpoint);
    }
  }
  const CommitteeKeys& committee = overlay_.context().keys;
  peer.seats = {};
  for (std::uint32_t seat = 0; seat < committee.size(); ++seat) {
    if (peer.keys.contains(committee[seat])) peer.seats.add(seat);
  }
  met_ |= peer.seats;
}

// A node gives up a link that it dialled if another tells both ends as much. Of two that it dialled it keeps the older,
// and when two nodes dial each other, the one with the higher session gives way.
std::vector<LinkId> Handshake::duplicates() const {
  std::multimap<std::optional<std::uint64_t>, LinkId> sound;  // By session.
  for (const auto& [link, peer] : peers_) {
    if (peer.knows_us() && (peer.dialled || peer.session <= session_)) sound.emplace(peer.session, link);
  }
  std::vector<LinkId> needless;
  for (const auto& [link, peer] : peers_) {
    if (!peer.dialled) continue;
    const auto replaces = [&](const auto& entry) {
      const Peer& other = peers_.at(entry.second);
      const bool is_as_good = other.dialled && peer.knows_us() && peer.endpoints.contains(*other.via);
      return entry.second != link && other.endpoints.contains(*peer.via) && (!is_as_good || entry.second < link);
    };
    const auto [first, last] = sound.equal_range(peer.session);
    if (std::any_of(first, last, replaces)) needless.push_back(link);
  }
  return needless;
}

void Handshake::forget_the_gone() {
  std::set<std::optional<std::uint64_t>> sessions;
  for (const auto& [link, peer] : peers_) sessions.insert(peer.session);
  std::erase_if(answers_, [&](const auto& answer) { return !sessions.contains(answer.second.session); });
}

Handshake::PeerNode Handshake::node_at(const Endpoint& endpoint) const {
  const auto found = answers_.find(endpoint);
  return found == answers_.end() ? PeerNode(endpoint) : found->second.session;
}

}  // namespace driftway
