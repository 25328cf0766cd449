// Why a restart (log/restart.h) never gives an epoch two blocks.
//
// Nobody can tell a dead committee from one that is cut off and still sealing. So the old one must be stopped without
// being reached. A store's *head* is the seal or the record that opened its epoch. Heads only rise. The rules:
//
//   gate     A member signs no list until a roster quorum has *pledged* for the epoch. Every block has an honest list.
//   pledge   A store pledges only for its open epoch, and for none below its *floor*.
//   endorse  It endorses only a record that continues its head, and that begins above its floor. That first epoch
//            becomes its floor.
//   speak    It does either for a key only if it holds the key's ticket (held_tickets.h): the open state's for a
//   current
//            regular, and the one from before the last block for a former regular.
//
// The head and the floor are on the disk before a pledge or an endorsement leaves.
//
// Take a valid record that continues the head of epoch 701, and begins at 720. The pledges for 701 may be out, so the
// old committee may seal it. But 702 needs pledges from 60% of the regulars of 701, who are its former ones, and 60% of
// them have endorsed. Colluders are under 20%, so an honest key did both. One store did, since one store drew the
// ticket that the state of 701 names. Had it pledged first, its head was past 701, and it would not have endorsed. Had
// it endorsed first, its floor was 720. So 702 is never decided, and the old committee never reaches the new one's
// epochs.
//
// Likewise, two valid records from there share such a store, so their first epochs differ. That store pledges for the
// lower one only before it endorses the higher, which must then continue the lower. So a replaced committee seals at
// most one more epoch, whose number nobody else uses. spec/restart.pml checks this.
//
// A new or restored disk has forgotten its floor, but it also lacks the ticket, and so does not speak. An image of a
// whole disk has both, and counts as a colluder.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/publisher.h"

namespace driftway {

inline constexpr Key kLastEndorsed{Table::kRestart, {}, 1};  // A RestartRecord.

// The sets hold places in the open epoch's electorate.
class Promises {
 public:
  Promises(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Peers& peers,
           const Pool& pool, Publisher& publisher, const Cutoff& cutoff);

  Bitmap speakers() const;
  Bitmap pledgers() const;  // Their reports carry the pledge.
  const SecretKey& key_of(std::uint32_t speaker) const { return *own_.at(speaker); }

  void on_item(Topic topic, const Part& item);
  void advance(bool is_closed);  // Sends bare pledges, where reports have not been enough.
  bool has_waited(Milliseconds since_the_close) const {
    return closed_at_ && outbox_.due(*closed_at_ + since_the_close);
  }
  bool passes_gate() const { return passes_gate_; }
  const Bitmap& pledged() const { return pledged_; }

  Admission endorse(const RestartRecord& record);
  const RestartRecord* endorsed() const;  // Null unless it continues the open epoch's head.

 private:
  bool is_head() const;
  void check_endorsable(const RestartRecord& record, const RestartRecord& head) const;
  void send_bare_pledges(const Bitmap& except);

  const Context& context_;
  LocalState& local_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Publisher& publisher_;
  const Cutoff& cutoff_;
  std::map<std::uint32_t, const SecretKey*> own_;
  Bitmap pledged_;
  bool has_new_pledges_ = false;
  bool passes_gate_;
  std::optional<SteadyTime> closed_at_;
  bool has_pledged_the_rest_ = false;
  bool has_pledged_again_ = false;
};

}  // namespace driftway
