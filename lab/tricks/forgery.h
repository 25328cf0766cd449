// What colluders can make with their own keys and the honest items that they have seen.
#pragma once

#include "lab/tricks/conspiracy.h"
#include "protocol/common/roles.h"

namespace driftway::sim {

class Forger {
 public:
  Forger(const Context& context, const NodeSettings& settings, Dice& dice)
      : roles(context, settings), context_(context), dice_(dice) {}

  template <typename Body>
  Part sign(const SecretKey& key, Purpose purpose, std::uint32_t slot, const Body& body) const {
    return {slot, encode(Signed<Body>::by(key, context_.scope(purpose), body))};
  }

  template <typename Body>
  Items from_every_seat(Topic topic, Purpose purpose, const Body& body) const {
    Items items{context_.epoch(), topic};
    for (const auto& [seat, key] : roles.seats) items.parts.push_back(sign(*key, purpose, seat.value, body));
    return items;
  }

  const Items& votes(const Vote& vote);
  const Items& dealings(bool valid);
  const Items& reports(bool fast);
  Items idle_changes() const;  // Each relay asks for the entry that it has.
  Items nonces(const Digest& nonce) const;
  Items pledges() const;
  List falsified(List list);

  // A leader's block. `variant` makes different ones of the same parts. Empty while too few honest items are known.
  std::optional<Block> block(const Pool& honest_items, Trick trick, std::uint32_t variant);

  const Roles roles;

 private:
  Bitmap in_some_country(const Bitmap& relays);
  // The colluders' own lists name the reports of `also_listed`, whether or not an honest list does.
  std::optional<Body> valid_body(const Pool& honest_items, std::uint32_t variant, const Bitmap& also_listed);

  const Context& context_;
  Dice& dice_;
  std::map<Vote, Items> votes_;
  std::map<bool, Items> dealings_;
  std::map<bool, Items> reports_;
};

}  // namespace driftway::sim
