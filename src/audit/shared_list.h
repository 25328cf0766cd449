#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

namespace driftway {

// A list that never changes, so that all its copies share one block of memory.
template <typename T>
class SharedList {
 public:
  using value_type = T;

  SharedList() = default;
  explicit SharedList(std::vector<T> all) : owner_(std::make_shared<std::vector<T>>(std::move(all))), all_(*owner_) {}
  SharedList(const SharedList&) = default;  // There is no move, which would leave a view without its owner.
  SharedList& operator=(const SharedList&) = default;

  const T* begin() const { return all_.data(); }
  const T* end() const { return all_.data() + all_.size(); }
  std::size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }
  const T& operator[](std::size_t index) const { return all_[index]; }
  bool operator==(const SharedList& other) const { return std::ranges::equal(all_, other.all_); }

 private:
  std::shared_ptr<const std::vector<T>> owner_;
  std::span<const T> all_;
};

}  // namespace driftway
