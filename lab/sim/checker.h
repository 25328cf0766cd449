// Watches all that honest nodes store and send, and holds each seat to the rules that safety rests on.
// Every method throws Violation.
#pragma once

#include <set>

#include "lab/sim/population.h"
#include "lab/sim/reference_log.h"
#include "log/tickets.h"
#include "protocol/common/pool.h"

namespace driftway::sim {

// Whether the log must pause: the other seats are no quorum.
bool are_too_many_without_tickets(std::size_t seats, const Context& context);

class Checker {
 public:
  Checker(Timeline& timeline, const Fabric& fabric, const Population& population, const ReferenceLog& reference)
      : timeline_(timeline), fabric_(fabric), population_(population), reference_(reference) {}

  void on_outcome(const Machine& honest, std::span<const Write> writes, const std::deque<Machine>& everyone);
  void on_commit(const Machine& honest, std::span<const Write> writes);
  void on_send(const Machine& honest, const Bytes& message);

  void on_recovery(const Machine& machine);  // Its keys have lost their tickets.
  void on_doubt(const Machine& machine);     // Likewise, until it is vouched for. Before its store is prepared.
  void on_move(const PublicKey& key, const Machine& giver, const Machine& taker);  // Likewise, on the taker.
  void on_revival(const Machine& machine);      // It has the tickets back that were only in doubt.
  void on_inheritance(const Machine& machine);  // Its operator has vouched for the loss of its earlier disks.
  void on_clone(const Machine& original, const Machine& clone);  // Both count against f, as after a rollback.
  void on_rollback(const Machine& machine);  // It cannot know what it signed so far, and counts against f instead.

  std::vector<Part> inbox(Host member, Epoch epoch) const;  // The reports that it held at its cutoff.
  // In the open epoch, by a fault, and whatever the nodes believe.
  bool has_lost_vote(const PublicKey& key, const std::deque<Machine>& everyone);
  // Whether over 40% of those who must pledge for it have likewise lost their tickets, and are not among `pledged`.
  bool has_lost_the_pledges(const Bitmap& pledged, const std::deque<Machine>& everyone);
  // Whether its operator could truly give --lost-before-close in the open epoch, if nobody has tried a restart.
  bool lost_its_disk_before_the_close(const Machine& machine);

 private:
  struct Signatures {
    std::map<std::pair<Topic, std::uint32_t>, Bytes> synced;
    std::map<Host, std::set<Digest>> blocks_synced;
    std::map<Host, Pool> items_synced;
    std::map<Host, Bitmap> listed;
    std::map<Vote, Bitmap> voters;
    Bitmap ever_listed;
    std::optional<Bitmap> nonces_in_every_list;
    std::optional<Time> first_vote_at;
    std::optional<Time> first_signed_at;
    bool block_checked = false;
  };
  struct Amnesia {
    bool has_forgotten = false;
    std::optional<Epoch> lost_in;
    std::optional<Epoch> excused_through;
  };
  struct TicketsOfAHost {
    std::set<Ticket> drawn;  // Since it last lost its disk.
    std::set<Ticket> lost;
    Time lost_at{};
    std::optional<Epoch> inherited_in;
    bool has_lost_the_blank = false;
    std::map<PublicKey, bool> had_the_blank;  // Of keys that have moved. It stays with the store that had it first.
    std::set<Ticket> in_doubt;                // Lost, but on its disk. The blank one may be among them.
  };

  void note_amnesia(const PublicKey& key);
  void note_tickets(const Machine& machine, std::span<const Write> writes);
  bool holds_ticket(const Machine& machine, const PublicKey& key, Ticket named);
  void check_ticket_is_held(const Machine& machine, const PublicKey& key, Epoch epoch);
  void check_sent_nonce(const Machine& honest, const Items& items, const Part& part);
  bool is_own_promise(const Machine& machine, const Items& items, std::uint32_t slot) const;
  void on_signed(const Machine& machine, const Items& items, const Part& part);
  void check_lock(const Machine& machine, Epoch epoch, const Vote& vote);
  const PublicKey& signer_of(const Items& items, std::uint32_t slot) const;
  void check_keys(const Machine& machine);
  void check_side(const Machine& machine, Epoch epoch, const std::deque<Machine>& everyone);
  void check_final_block(Epoch epoch);

  Timeline& timeline_;
  const Fabric& fabric_;
  const Population& population_;
  const ReferenceLog& reference_;
  std::map<Epoch, Signatures> epochs_;
  std::map<PublicKey, Amnesia> amnesia_;
  std::map<Host, std::vector<PublicKey>> free_keys_;
  std::map<Host, TicketsOfAHost> tickets_;
  std::map<Host, Epoch> last_attended_;  // Of which it has synced a report.
  std::set<Host> have_skipped_;
  std::set<Ticket> every_ticket_;
};

}  // namespace driftway::sim
