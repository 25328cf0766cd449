#pragma once

#include "protocol/block_fetch.h"
#include "protocol/desk.h"

namespace driftway {

// The blocks that may close the open epoch: fetches them, checks them, and holds the valid ones on disk.
class Candidates {
 public:
  Candidates(Desk& desk, const Bitmap& valid_dealings) : desk_(desk), valid_dealings_(valid_dealings) {}

  void restore(Block block);
  Digest hold(Block valid_block);

  // Fetches these blocks, and gives up on any others. A final block was checked by a quorum, and is not checked again.
  void pursue(const std::vector<Digest>& wanted, bool is_final, View view);
  void on_message(LinkId link, const Message& message);

  std::shared_ptr<const Block> find(const Digest& hash) const;
  const std::vector<Digest>& held() const { return order_; }
  BySection<Bitmap> checked_in_pool(const Body& body) const;
  bool is_invalid(const Digest& hash) const { return invalid_.contains(hash); }

 private:
  void check(Block block);
  void remember(std::shared_ptr<const Block> block);

  Desk& desk_;
  const Bitmap& valid_dealings_;
  bool pursuing_final_ = false;
  std::map<Digest, BlockFetch> fetches_;
  std::set<Digest> checking_;
  std::set<Digest> invalid_;
  std::map<Digest, std::shared_ptr<const Block>> held_;
  std::vector<Digest> order_;
};

}  // namespace driftway
