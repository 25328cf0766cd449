// Lets a node serve clients as soon as an epoch is sealed, with neither the block nor a judging. From version 5 on.
//
// A node that has the seal and its table pushes the hourly refresh file to its neighbours. Each checks it as a client
// would, stores it, serves it and passes it on. The node judges the block all the same, and stops if it differs.
//
// Safety. Only a table with the sealed hash is taken, so it is the one that judging gives. It is on the disk before a
// client sees it, and is taken up again at a start, so the node never goes back to the one before.
#pragma once

#include <deque>

#include "protocol/epoch/sealer.h"

namespace driftway {

class TableFlood {
 public:
  TableFlood(LocalState& local, Outbox& outbox, Peers& peers);

  void on_message(LinkId link, const Message& message);
  void advance(const Sealer& sealer);
  void describe(NodeView& view) const;

 private:
  using Update = std::shared_ptr<const client::TableUpdate>;
  struct Pushed {
    LinkId link;
    client::RefreshFile file;
  };

  bool is_wanted(Epoch epoch) const;
  bool is_still_the_last(Epoch epoch) const;
  Update table_of(std::optional<Epoch> last);  // Null if the node lacks it.
  void prepare_own(const Sealer::RuledTable& ruled);
  void check(Pushed pushed);
  void take(client::SealedTable table);
  void consider(LinkId link);
  void push();

  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  Update loaded_;  // The last table, if it was sealed before this run.

  // Of the open epoch.
  Epoch epoch_;
  Digest own_hash_;
  std::shared_future<Update> own_;
  Update own_ready_;
  std::deque<Pushed> pushed_;  // One for each link at most.
  bool is_checking_ = false;
  std::optional<client::SealedTable> checked_;
  std::map<LinkId, Epoch> holders_;  // The last epoch whose table each has, or was sent.

  std::vector<LinkId> lacking_;
  SteadyTime push_at_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace driftway
