// Which seats are in quarantine, and which of the others have said so of them.
//
// A seat declares a quarantine by its nonce, or if its relay has left the roster, by an answer that names itself. Any
// other answer says: "I remember my votes, and have seen these seats declare". A seat that has declared never gives
// one.
//
// Answers travel between members as Items on a topic that gossip does not take.
#pragma once

#include "protocol/epoch/publisher.h"

namespace driftway {

class Census {
 public:
  static constexpr Topic kAnswers{Kind::kNonce, View{1}};  // Signed<Bitmap>, by seat.

  Census(const Context& context, const Roles& roles, Outbox& outbox, const Pool& pool, const Gossip& gossip,
         const Publisher& publisher);

  void on_answers(std::span<const Part> parts);  // Throws Invalid.

  Bitmap declared() const;
  Bitmap that_remember_and_name(const Bitmap& seats) const;

  void declare(const Bitmap& own_seats);     // Those that have no slot for a nonce.
  void answer(const Bitmap& in_quarantine);  // From the node's other seats.
  void spread(bool declarations_only);

 private:
  struct Answer {
    Bitmap named;
    Part part;
  };

  bool is_news(std::uint32_t seat, const Bitmap& named) const;
  void keep(Answer answer);
  void sign(Seat seat, const Bitmap& named);

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Pool& pool_;
  const Gossip& gossip_;
  const Publisher& publisher_;
  std::vector<std::optional<RelayIndex>> relays_;  // By seat.
  std::map<std::uint32_t, Answer> answers_;        // Each seat's fullest.
  Bitmap answered_;
  Bitmap declared_by_answer_;
  std::map<LinkId, Bitmap> told_;
  SteadyTime spread_at_;
};

}  // namespace driftway
