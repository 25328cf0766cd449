// The part of Peers that greets a link and learns who is at its far end: which keys that node holds, and so which seats
// and endpoints are its own. Nothing else decides this.
//
// A node holds a key if it has proven so on the link. Until it has proven any seats, and for ever if it is of a release
// that cannot, a node that was dialled is taken to hold the keys whose entries list that endpoint. Any relay can list
// any endpoint, so the converse never holds: an endpoint is a node's only if whoever answers there names one of its
// keys.
#include <ranges>

#include "protocol/peers/peers.h"

namespace driftway {

void Peers::greet(LinkId link, Peer& peer) {
  peer.challenge = outbox_.random.digest();
  std::ranges::copy(Hello::kProvesKeys, peer.challenge.bytes.begin());
  Hello hello{.network = overlay_.context().network->id, .challenge = peer.challenge, .session = session_};
  if (const SecretKey* key = overlay_.roles().identity()) hello.identity = key->public_key();
  outbox_.send(link, hello);
}

void Peers::on_hello(LinkId link, Peer& peer, const Hello& hello) {
  const Context& context = overlay_.context();
  require(hello.format == kFormatVersion && hello.network == context.network->id, "the peer is on another network");
  if (hello.session == session_) return close(link);  // This node, under a name that it does not know as its own.
  peer.session = hello.session;
  peer.their_challenge = hello.challenge;
  peer.proves_keys = std::ranges::equal(Hello::kProvesKeys, hello.challenge.bytes | std::views::take(8));
  if (peer.dialled) {
    answers_[*peer.via] = {hello.session, hello.identity};
    for (auto& [other_link, other] : peers_) {
      if (other.session == peer.session) recognise(other);
    }
    identify(link, peer);
    prove_keys(link, peer);
  }
  tell(link, peer);
}

// A node that proves no keys keeps only the last link on which a key was proven to it. So of several links to it, that
// must be the one by which this node can tell who it is.
void Peers::identify(LinkId link, Peer& peer) {
  const SecretKey* key = overlay_.roles().identity();
  if (key == nullptr && !settings_.relays.empty()) key = &settings_.relays.front().key;  // It has yet to join.
  if (key == nullptr) return;
  const auto has_proof = [&](const Peer& other) { return other.session == peer.session && other.identified_as; };
  if (!peer.proves_keys && !speaks_for(peer, *peer.via) && std::ranges::any_of(std::views::values(peers_), has_proof)) {
    return;
  }
  const Context& context = overlay_.context();
  const LinkProof proof{peer.their_challenge, *peer.via};
  outbox_.send(link, Identify{key->public_key(), context.epoch(),
                              Signed<LinkProof>::by(*key, context.scope(Purpose::kLink), proof)});
  peer.identified_as = key->public_key();
}

void Peers::prove_keys(LinkId link, Peer& peer) {
  if (!peer.proves_keys || !peer.via) return;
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

void Peers::on_identify(Peer& peer, const Identify& identify) {
  require(!peer.dialled && !peer.via && !peer.progress, "a proof of identity came out of turn");
  require(identify.proof.body.challenge == peer.challenge &&
              identify.proof.is_by(identify.key, {overlay_.context().network->id, Purpose::kLink, identify.epoch}),
          "the proof of identity is wrong");
  if (!overlay_.known_at().contains(identify.proof.body.dialled)) return;
  peer.via = identify.proof.body.dialled;
  // A node may dial several of this one's addresses before it can tell that they are one node's.
  std::vector<LinkId> replaced;
  for (const auto& [other_link, other] : peers_) {
    if (other.key != identify.key) continue;
    peer.allowance = other.allowance;
    if (other.session != peer.session || other.via == peer.via) replaced.push_back(other_link);
  }
  peer.key = identify.key;
  peer.keys.insert(identify.key);
  peer.is_relay = overlay_.knows(identify.key) ||
                  std::ranges::count(std::views::values(directory_->by_id), identify.key, &Listing::key) != 0;
  peer.drawn_place = overlay_.place_here(identify.key);
  recognise(peer);
  for (const LinkId earlier : replaced) close(earlier);
  assign_places();
}

void Peers::on_keys(LinkId link, Peer& peer, const ProveKeys& message) {
  require(
      peer.proves_keys && message.proofs.size() <= kMostSeats && peer.via.value_or(message.dialled) == message.dialled,
      "the proof of keys is not for this link");
  if (!peer.via && !overlay_.known_at().contains(message.dialled)) return;
  peer.via = message.dialled;
  peer.proof = message;
  require(check_keys(peer), "the proof of keys is wrong");
  recognise(peer);
  prove_keys(link, peer);
  if (peer.progress) tell(link, peer);
}

// Keys are free to make, so only those that matter now are checked. A node that is ahead proves the others in advance.
bool Peers::check_keys(Peer& peer) const {
  if (!peer.proof) return true;
  const ProveKeys& message = *peer.proof;
  const Scope scope{overlay_.context().network->id, Purpose::kLink, message.epoch};
  const Bytes statement = encode(KeyStatement{{peer.challenge, message.dialled}, !peer.dialled});
  return std::ranges::all_of(message.proofs, [&](const KeyProof& proof) {
    const bool matters = &proof == message.proofs.data() ? overlay_.knows(proof.key) : overlay_.has_seat(proof.key);
    if (!matters || peer.keys.contains(proof.key)) return true;
    return verify(proof.key, scope, statement, proof.signature) && peer.keys.insert(proof.key).second;
  });
}

// Whether it holds the key that the node at the endpoint named, and is the same process.
bool Peers::speaks_for(const Peer& peer, const Endpoint& endpoint) const {
  const auto found = answers_.find(endpoint);
  if (found == answers_.end() || found->second.session != peer.session || !found->second.identity) return false;
  const PublicKey& named = *found->second.identity;
  return peer.keys.contains(named) || (peer.dialled && overlay_.endpoint_of(named) == peer.via);
}

void Peers::recognise(Peer& peer) {
  for (const auto& [endpoint, answer] : answers_) {
    if (answer.session == peer.session && speaks_for(peer, endpoint)) peer.endpoints.insert(endpoint);
  }
  const CommitteeKeys& committee = overlay_.context().keys;
  peer.seats = {};
  for (std::uint32_t seat = 0; seat < committee.size(); ++seat) {
    if (peer.keys.contains(committee[seat])) peer.seats.add(seat);
  }
  for (const auto& [seat, endpoint] : overlay_.seat_endpoints()) {
    if (!peer.proof && peer.endpoints.contains(endpoint)) peer.seats.add(seat.value);
  }
  ever_linked_ |= peer.seats;
  note_membership(peer);
}

// Whether the far end can tell from this link which seats this node holds.
bool Peers::knows_us(const Peer& peer) const {
  if (peer.proves_keys) return peer.proof.has_value();
  if (!overlay_.roles().is_member()) return true;
  if (peer.dialled) return peer.identified_as && overlay_.has_seat(*peer.identified_as);
  return std::ranges::any_of(overlay_.roles().seats, [&](const auto& seat) {
    return peer.via && overlay_.lists(seat.second->public_key(), *peer.via);
  });
}

std::optional<LinkId> Peers::link_to(Seat seat) const {
  for (const auto& [link, peer] : std::views::reverse(peers_)) {
    if (peer.progress && peer.seats.has(seat.value)) return link;
  }
  return std::nullopt;
}

Bitmap Peers::others_that_say(const std::function<bool(const Progress&)>& holds, SteadyTime since) const {
  Bitmap seats = roll_call_.seats_that(holds, since);
  for (const auto& [link, peer] : peers_) {
    if (peer.progress && peer.progress_at >= since && holds(*peer.progress)) seats |= peer.seats;
  }
  for (const auto& [seat, key] : overlay_.roles().seats) seats.remove(seat.value);
  return seats;
}

bool Peers::quorum_says(const std::function<bool(const Progress&)>& holds, SteadyTime since) const {
  return others_that_say(holds, since).count() + overlay_.roles().seats.size() >=
         overlay_.context().thresholds.quorum();
}

}  // namespace driftway
