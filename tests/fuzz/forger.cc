#include "tests/fuzz/forger.h"

#include "log/tickets.h"
#include "protocol/common/outbox.h"
#include "protocol/peers/catalogue.h"
#include "tests/fuzz/history.h"

namespace driftway::fuzz {
namespace {

const SecretKey& secret_of(const PublicKey& key) {
  const auto found = History::get().keys.find(key);
  require(found != History::get().keys.end(), "the history has no such key");
  return found->second;
}

const SecretKey& key_at(const Context& context, Seat seat) {
  return secret_of(context.keys[seat.value % context.keys.size()]);
}

void sign_again(const SecretKey& key, const Scope& scope, Bytes& signed_bytes) {
  require(signed_bytes.size() >= sizeof(Signature), "there is no room for a signature");
  const ByteView body = ByteView(signed_bytes).first(signed_bytes.size() - sizeof(Signature));
  std::ranges::copy(key.sign(scope, body).bytes, signed_bytes.end() - sizeof(Signature));
}

void certify(Epoch epoch, Purpose purpose, ByteView payload, Certificate& certificate) {
  objection_to([&] {
    const Context& context = History::get().context(epoch);
    const std::vector<std::uint32_t> seats = certificate.seats.members();
    for (std::size_t at = 0; at < std::min(seats.size(), certificate.signatures.size()); ++at) {
      certificate.signatures[at] = key_at(context, {seats[at]}).sign(context.scope(purpose), payload);
    }
  });
}

void forge_item(const Context& context, Topic topic, Part& part) {
  const auto by = [&](const SecretKey& key, Purpose purpose) { sign_again(key, context.scope(purpose), part.bytes); };
  const SecretKey& seat = key_at(context, {part.slot});
  const Roster& roster = context.state.roster;
  switch (topic.kind) {
    case Kind::kReport:
      return by(secret_of(roster[part.slot % roster.size()].entry.key), Purpose::kReport);
    case Kind::kNonce:
      return by(secret_of(signer_of_ticket(context, part.slot % nonce_slots(context))), Purpose::kNonce);
    case Kind::kDealing:
      return by(seat, Purpose::kDealing);
    case Kind::kList:
      return by(seat, Purpose::kList);
    case Kind::kChange: {
      const auto change = body_of<Change>(part.bytes);
      part.slot = change_slot(context, change.id());
      return by(secret_of(signer_of(change, roster)), Purpose::kChange);
    }
    case Kind::kProposal:
      return by(key_at(context, context.leader({part.slot})), Purpose::kProposal);
    case Kind::kNotarizeVote:
    case Kind::kNullifyVote:
    case Kind::kFinalizeVote:
      return by(seat, Purpose::kVote);
    case Kind::kNotarization:
    case Kind::kNullification: {
      auto certified = decode<CertifiedVote>(part.bytes);
      certify(context.epoch(), Purpose::kVote, encode(certified.vote), certified.certificate);
      part.bytes = encode(certified);
      return;
    }
    case Kind::kOpening:
      return by(seat, Purpose::kOpening);
    case Kind::kEndorsement:
      return by(seat, Purpose::kStatement);
    case Kind::kPledge:
      require(context.electorate.has(part.slot), "no regular has that place");
      return by(secret_of(context.electorate.keys[part.slot]), Purpose::kPledge);
  }
}

void forge_lists(PackedLists& packed) {
  const Context& context = History::get().context(packed.epoch);
  for (const auto& directory : History::get().wave_directories) {
    const Catalogue catalogue(context, *directory);
    if (catalogue.hash() != packed.catalogue) continue;
    const Bytes list = encode(catalogue.unpacked(packed));
    for (auto& [seat, signature] : packed.signers)
      signature = key_at(context, seat).sign(context.scope(Purpose::kList), list);
  }
}

}  // namespace

void forge(Epoch epoch, Topic topic, Part& part) {
  objection_to([&] { forge_item(History::get().context(epoch), topic, part); });
}

void forge(Decision& decision) {
  const Vote vote{VoteKind::kFinalize, decision.view, decision.header.hash()};
  certify(decision.header.epoch, Purpose::kVote, encode(vote), decision.certificate);
}

void forge(Seal& seal) {
  certify(seal.statement.epoch, Purpose::kStatement, encode(seal.statement.hash()), seal.certificate);
}

void forge(Handover& handover) {
  handover.seal.statement.next_committee = committee_hash(handover.successor);
  forge(handover.seal);
}

void forge(Message& message) {
  if (auto* items = std::get_if<Items>(&message)) {
    for (Part& part : items->parts) forge(items->epoch, items->topic, part);
  } else if (auto* packed = std::get_if<PackedLists>(&message)) {
    objection_to([&] { forge_lists(*packed); });
  } else if (auto* decision = std::get_if<Decision>(&message)) {
    forge(*decision);
  } else if (auto* sealed = std::get_if<Sealed>(&message)) {
    forge(sealed->seal);
  } else if (auto* reply = std::get_if<Handovers>(&message)) {
    for (Handover& handover : reply->handovers) forge(handover);
    if (reply->recent) forge(*reply->recent);
  } else if (auto* answer = std::get_if<SeatAnswer>(&message)) {
    objection_to([&] {
      const Context& context = History::get().context(answer->epoch);
      require(answer->seat.value < context.keys.size(), "there is no such seat");
      answer->presence = Signed<Presence>::by(secret_of(context.keys[answer->seat.value]),
                                              context.scope(Purpose::kLink), answer->presence.body);
    });
  } else if (auto* identify = std::get_if<Identify>(&message)) {
    objection_to([&] {
      const Scope scope{History::get().network->id, Purpose::kLink, identify->epoch};
      identify->proof = Signed<LinkProof>::by(secret_of(identify->key), scope, identify->proof.body);
    });
  }
}

}  // namespace driftway::fuzz
