// Spreads the pool: nodes announce the slots that they hold, and ask one peer at a time for each that they lack. A new
// link starts from nothing, so restarts, partitions and lost messages need no other repair.
#pragma once

#include <deque>

#include "protocol/common/pool.h"
#include "protocol/peers/dealing_choice.h"
#include "protocol/peers/list_forms.h"
#include "protocol/peers/peers.h"

namespace driftway {

class Gossip {
 public:
  Gossip(Outbox& outbox, Peers& peers, const Pool& pool, Epoch epoch)
      : outbox_(outbox), peers_(peers), pool_(pool), epoch_(epoch) {}

  void on_have(LinkId link, const Have& have, const Progress& own);
  void on_want(LinkId link, const Want& want);
  void on_items(LinkId link, const Items& items);
  void on_new_item(LinkId link, Topic topic, const Part& item);  // It was checked, and the pool lacked it.
  void on_peer_progress() { announced_ = 0; }
  void advance(const Progress& own);

  // The item starts here, so neighbours are sent it unasked. They may rank this node, a guest, behind peers who offer
  // everything and never deliver.
  void originate(Topic topic, std::uint32_t slot) { originated_[topic].add(slot); }

  // The item is likely to come another way, so it is asked for only when a request for it would have run out.
  void postpone(LinkId link, Topic topic, std::uint32_t slot);

  // A leader's block waits for these. So further members that offer them are asked, whatever requests are still open.
  void insist_on(Topic topic, const Bitmap& slots);

  void ask_again(Topic topic);  // For all that peers have offered, and the pool has not taken.
  bool awaits_reports() const;
  std::size_t dealings_on_their_way() const;  // Asked for, and never overdue.
  std::vector<LinkId> members() const;        // That are in this epoch.

  // Sends items straight to every member, or to their collectors, ahead of any announcement.
  void push_to_members(Topic topic, std::vector<Part> parts);
  void push_to_members(const Outline& outline, Seat leader) const;

  void expect_to_judge_until(SteadyTime end) { judging_ends_ = end; }  // See collectors.h.

  // The round on `collected` has this result. If the node is a collector of it, it sends that to the members that it
  // serves, and returns whether there were any.
  bool pass_on(Topic collected, const Message& result);

  // More items on the topic could change nothing, so they are neither asked for nor checked.
  void want_no_more(Topic topic) { sated_.insert(topic); }
  bool wants(Topic topic) const { return !sated_.contains(topic); }

  ListForms& list_forms() { return list_forms_; }

  // Whether at least half of the neighbours have announced all of these slots.
  bool has_spread(Topic topic, const Bitmap& slots) const;

 private:
  struct Exchange {
    Bitmap told;
    Bitmap owed;  // Wanted, and held back by the peer's allowance.
    Bitmap served;
    Bitmap offered;
    Bitmap asked;
    Bitmap brought;  // Since the last announcement.
  };
  struct Request {
    std::optional<PeerName> asked_of;
    bool is_relied_on = false;
    Topic topic;
    Bitmap slots;
    SteadyTime expires;
    LinkId link;
    SteadyTime made_at;
    std::size_t gained_when_made = 0;
    std::size_t gained_by_all = 0;  // In bytes, when its time last began.
    std::size_t gained_by_link = 0;
  };

  struct Insistence {
    std::size_t lacking = 0;  // At the last look.
    Milliseconds pause{};
    SteadyTime look_at;
  };

  Exchange& exchange_with(LinkId link, Topic topic);
  bool carries_reports(const Peer& peer) const;
  bool may_serve(LinkId link) const;
  void note_list_pushed(const std::vector<LinkId>& links, std::size_t packed_bytes);
  void serve(LinkId link, Topic topic, Exchange& exchange);
  void announce(const Progress& own);
  bool announce_to(LinkId link, const Peer& peer);  // Whether there was news for it.
  void ask(LinkId link, Topic topic, Exchange& exchange, const Progress& own);
  void ask_for(LinkId link, const TopicSlots& offered, bool is_relied_on, const Progress& own);
  Bitmap seats_linked_besides(LinkId link) const;
  Bitmap postpone_pushed(LinkId link, Topic topic, const Bitmap& seats);  // Returns those that it postponed.
  void await(Request request);
  bool is_being_answered(const Request& request);
  void expire_requests();
  void go_round(const Progress& own);

  Outbox& outbox_;
  Peers& peers_;
  const Pool& pool_;
  Epoch epoch_;
  std::map<LinkId, std::map<Topic, Exchange>> links_;
  // By whether the request is relied on. One to a guest, or to a peer that has failed before, holds up only its like.
  std::map<std::pair<bool, Topic>, Bitmap> awaited_;
  std::map<Topic, Bitmap> originated_;
  std::map<Topic, Bitmap> asked_once_;
  std::map<Topic, Insistence> insistence_;
  std::deque<Request> requests_;  // Oldest first.
  std::vector<Request> lapsed_;   // Still awaited until the next round, or the quickest liar would take them over.
  // Honest nodes have little to say before the probing ends, but each new link may ask again for all that came early.
  Allowance while_probing_ = peers_.allowance_while_probing(100'000, Seconds{40});
  std::map<LinkId, std::size_t> gained_by_;  // Bytes of new items.
  std::size_t gained_ = 0;
  DealingChoice dealings_{outbox_, peers_.overlay().context()};
  std::set<Topic> sated_;
  SteadyTime judging_ends_;
  SteadyTime lists_are_pushed_until_;
  std::set<LinkId> listed_to_;
  ListForms list_forms_{outbox_, peers_, epoch_};
  View asked_in_;
  bool round_is_needed_ = false;
  SteadyTime round_at_;
  std::uint64_t announced_ = 0;  // The pool's additions at the last announcement.
  SteadyTime announce_at_;
};

}  // namespace driftway
