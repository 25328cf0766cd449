#include "protocol/epoch/vote_guard.h"

namespace driftway {

void VoteGuard::sort_seats() {
  free_ = held_back_ = {};
  for (const auto& [seat, key] : roles_.seats) {
    (local_.may_vote_for(key->public_key()) ? free_ : held_back_).add(seat.value);
  }
}

Bitmap VoteGuard::acting_seats() const { return context_.rules != nullptr && local_.caught_up_at ? free_ : Bitmap{}; }

std::string VoteGuard::reason_to_abstain() const {
  if (context_.rules == nullptr) return "the network has moved to rules that this program does not know: upgrade it";
  if (!held_back_.empty()) {
    return fmt::format("{} of its {} seats may have lost votes, and {}", held_back_.count(), roles_.seats.size(),
                       why_seats_are_held_back());
  }
  return local_.caught_up_at ? "" : "it has not yet caught up with its peers";
}

void VoteGuard::on_forgotten_signature(std::string_view what) {
  hold_every_key_back();
  outbox_.count("forgotten_signatures");
  outbox_.warn(
      fmt::format("epoch {}: one of this node's keys signed {} that the node has no record of. Its disk was rolled "
                  "back, or the key is in use elsewhere. It has stopped voting.",
                  context_.epoch().value, what));
}

void VoteGuard::check_new_item(Topic topic, std::uint32_t slot) {
  const bool is_own_promise = topic.kind == Kind::kProposal
                                  ? free_.has(context_.leader({slot}).value)
                                  : (topic.holds_votes() || topic.kind == Kind::kList) && free_.has(slot);
  if (is_own_promise) on_forgotten_signature("a list, proposal or vote");
}

void VoteGuard::check_certificate(const CertifiedVote& certified, const Consensus& own) {
  if (!(free_ & certified.certificate.seats).empty() && !own.has_cast(certified.vote.kind, certified.vote.view)) {
    on_forgotten_signature("a vote");
  }
}

void VoteGuard::check_final_parts(const Body& body, const BySection<Bitmap>& pooled) {
  const Bitmap unknown = slots_of(body[Section::kLists]) - pooled[Section::kLists];
  if (!(free_ & unknown).empty()) on_forgotten_signature("a list");
}

}  // namespace driftway
