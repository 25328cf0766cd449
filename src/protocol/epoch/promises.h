// Why a restart (log/restart.h) never gives an epoch two blocks.
//
// Nobody can tell a dead committee from one that is cut off and still sealing. So the old one must be stopped without
// being reached. A store's *head* is the seal or the record that opened its epoch. Heads only rise. A state's *voices*
// are the stores that hold the tickets (common/signing_rights.h) which it names for its regulars. The rules:
//
//   gate     A member signs no list until 60% of the last state's voices have *pledged* for the epoch. In a record's
//            first epoch it takes a quorum as that record did. Every block has an honest list.
//   pledge   A store pledges only for its open epoch, and for none below its *floor*.
//   endorse  It endorses only a record that continues its head, and that begins above its floor. That first epoch
//            becomes its floor. A record needs 60% of this state's voices, and 60% of the last one's. A key has one
//            signature for both, so the store must be its voice in each state in which it is a regular.
//   excuse   A state may excuse some of the regulars that are away (roster/absence.h). Once a block has followed it,
//            the gate may count those as pledged, and then counts no other that is away. They sign a record only when
//            the endorsers that are not away would be 60% with those others.
//
// The head and the floor are on the disk before a pledge or an endorsement leaves.
//
// Take a valid record that continues the head of epoch 701, and begins at 720. The pledges for 701 may be out, so the
// old committee may seal it. But 702 needs pledges from 60% of the voices of 701, and 60% of them have endorsed.
// Colluders are under 20%, so an honest voice did both. That is one store, since one store drew the ticket. Had it
// pledged first, its head was past 701, and it would not have endorsed. Had it endorsed first, its floor was 720. So
// 702 is never decided, and the old committee never reaches the new one's epochs.
//
// If the gate counted the excused, and no honest one of them has endorsed, the voice that did both is not excused, and
// so really pledged. If one has, take the two sets of 60% that the last rule names. They share nobody who is away, so
// again an honest voice really did both.
//
// Likewise, two valid records from there share such a store, so their first epochs differ. That store pledges for the
// lower one only before it endorses the higher, which must then continue the lower. So a replaced committee seals at
// most one more epoch, whose number nobody else uses. spec/restart.pml checks this.
//
// A new or restored disk has forgotten its floor, but it also lacks the ticket, and so is no voice. An image of a whole
// disk has both, and counts as a colluder.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/publisher.h"
#include "roster/absence.h"

namespace driftway {

inline constexpr Key kLastEndorsed{Table::kRestart, {}, 1};  // A RestartRecord.

// The sets hold places in the open epoch's electorate.
class Promises {
 public:
  Promises(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Peers& peers,
           const Pool& pool, Publisher& publisher, const Cutoff& cutoff);

  Bitmap speakers() const;                               // Those for which this store may endorse.
  Bitmap voiceless() const;                              // This node's, if it lacks a ticket that they need.
  Bitmap signers_beside(const Bitmap& endorsers) const;  // Of those, the ones that need wait for no more.
  Bitmap pledgers() const;                               // Their reports carry the pledge.
  const SecretKey& key_of(std::uint32_t speaker) const { return *own_.at(speaker); }

  void on_item(Topic topic, const Part& item);
  void advance(bool is_closed);  // Sends bare pledges, where reports have not been enough.
  bool has_waited(Milliseconds since_the_close) const {
    return closed_at_ && outbox_.due(*closed_at_ + since_the_close);
  }
  bool passes_gate() const { return passes_gate_; }
  bool are_enough_without(const Bitmap& relays) const;  // Of those that have pledged or reported, for a gate.
  std::uint32_t pledged_percent() const;                // As the gate counts, with the excused.
  const Bitmap& pledged() const { return pledged_; }
  const Bitmap& pledged_since_the_close() const { return pledged_since_the_close_; }  // By bare pledges.
  std::uint32_t signed_percent() const { return percent_of(pledged_); }

  Admission endorse(const RestartRecord& record);
  const RestartRecord* endorsed() const;  // Null unless it continues the open epoch's head.
  // That one, or else one that it was asked for and has no voice to endorse. It may be all that links two who have.
  const RestartRecord* passed_on() const;

 private:
  bool is_head() const;
  std::uint32_t percent_of(const Bitmap& places) const;
  Bitmap voices_in(Epoch state) const;
  Bitmap voices_in_both_states() const;
  Absence absence_in_the_last_state() const;
  Bitmap early_pledgers();
  void check_endorsable(const RestartRecord& record, const RestartRecord& head) const;
  void send_bare_pledges(const Bitmap& places);

  const Context& context_;
  LocalState& local_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Publisher& publisher_;
  const Cutoff& cutoff_;
  std::map<std::uint32_t, const SecretKey*> own_;
  const bool follows_a_record_;
  Bitmap pledged_;
  Bitmap pledged_since_the_close_;
  std::optional<RestartRecord> asked_for_;
  mutable std::optional<Absence> absence_;  // Looked up once the node endorses.
  Absence last_absence_;                    // Looked up only if the reports have not been enough.
  bool has_new_pledges_ = false;
  bool passes_gate_;
  std::optional<SteadyTime> closed_at_;
  bool has_pledged_early_ = false;
  bool has_pledged_the_rest_ = false;
  bool has_pledged_again_ = false;
};

}  // namespace driftway
