// What a faulty relay could say: the truth about the history, and about a block that it has made up.
#pragma once

#include "protocol/common/pieces.h"
#include "protocol/peers/catalogue.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/mutator.h"

namespace driftway::fuzz {

class Script {
 public:
  explicit Script(std::uint32_t relay) : key_(testing::key_of(relay)) {}

  void follow(Epoch epoch);  // The node's. In a new one the script makes up another block.
  const Context& context() const { return *context_; }
  const SecretKey& key() const { return key_; }
  const Digest& block() const { return block_hash_; }

  // The epoch's true block with a few changes, and mostly with a header that fits them. With `bloats` it is huge.
  void make_up_block(Random& random, bool bloats = false);

  Items proposal(View view) const;
  Items vote(VoteKind kind, View view) const;
  PackedLists packed_lists(std::size_t choice) const;           // One of the block's lists, as its own.
  Items item(std::size_t choice) const;                         // Anybody's, of this epoch.
  Message unasked(std::size_t kind, std::size_t choice) const;  // `kind` is an index of Message.
  std::optional<Message> answer(const Message& request) const;  // Empty unless it is a request.

  void twist(Message& message, Mutator& mutator) const;  // Changes one field, and signs again as the relay.

 private:
  std::uint32_t seat() const;
  Part signed_part(Purpose purpose, std::uint32_t slot, const auto& value) const;
  void sign_again(Topic topic, Part& part) const;
  Outline toggled_by_own_list(const Outline& outline) const;
  void make_up_catalogue(Random& random);
  std::shared_ptr<const Block> find_block(Epoch epoch, const Digest& hash) const;
  const PiecedBlock* find_pieced(Epoch epoch, const Digest& hash) const;

  std::optional<Message> answer_to(const Want& want) const;
  std::optional<Message> answer_to(const CallSeats& call) const;
  std::optional<Message> answer_to(const GetOutline& request) const;
  std::optional<Message> answer_to(const GetPieceTags& request) const;
  std::optional<Message> answer_to(const GetPieces& request) const;
  std::optional<Message> answer_to(const GetHandovers& request) const;
  std::optional<Message> answer_to(const GetDecision& request) const;
  std::optional<Message> answer_to(const GetSeal& request) const;
  std::optional<Message> answer_to(const GetState& request) const;
  std::optional<Message> answer_to(const GetRestart& request) const;
  std::optional<Message> answer_to(const GetHoldings& request) const;
  std::optional<Message> answer_to(const GetCatalogue& request) const;

  const History& history_ = History::get();
  SecretKey key_;
  const Context* context_ = nullptr;
  std::shared_ptr<const Block> block_;
  Digest block_hash_;
  std::optional<Catalogue> catalogue_;
  mutable std::map<Digest, PiecedBlock> pieced_;
};

}  // namespace driftway::fuzz
