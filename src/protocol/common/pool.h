#pragma once

#include "protocol/common/messages.h"

namespace driftway {

struct PoolArrival {
  Topic topic;
  std::uint32_t slot = 0;
};

// The checked items of the open epoch. A slot keeps the first item that reaches it, which bounds the pool.
class Pool {
 public:
  using Page = std::array<Part, 64>;
  struct Slots {
    Bitmap held;
    std::vector<std::shared_ptr<Page>> pages;  // By slot. Null until it has a part. Copies of a pool share them.
  };

  void add(Topic topic, Part part);
  void drop_votes_before(View view);

  const std::map<Topic, Slots>& topics() const { return topics_; }
  const Bitmap& held(Topic topic) const;
  const Part* find(Topic topic, std::uint32_t slot) const;
  std::vector<Part> copy(Topic topic, const Bitmap& slots) const;  // Those of the slots that are held.
  BySection<Bitmap> slots_shared_with(const Body& body) const;     // Where both have the same bytes.

  std::vector<PoolArrival> take_arrivals() { return std::exchange(arrivals_, {}); }
  std::uint64_t additions() const { return additions_; }
  std::size_t bytes_added() const { return bytes_added_; }

 private:
  std::map<Topic, Slots> topics_;
  std::vector<PoolArrival> arrivals_;
  std::uint64_t additions_ = 0;
  std::size_t bytes_added_ = 0;
};

}  // namespace driftway
