#include "protocol/sync/checked_pages.h"

namespace driftway {

static_assert(kPageBytes % StateIndex::kLeafBytes == 0);

StatePages::Result CheckedPages::add(std::uint32_t number, ByteView page) try {
  constexpr std::size_t kLeavesAPage = kPageBytes / StateIndex::kLeafBytes;
  if (number == 0) {
    auto index = Reader(page).get<StateIndex>();
    require(index.hash() == hash_, "it is the index of another state");
    index_ = std::move(index);
    page = page.subspan(encode(index_).size());
    bytes_.reserve(index_.leaves.size() * StateIndex::kLeafBytes);
    held_.resize(least_bytes() / kPageBytes + 1);
  }
  require(number < held_.size() && page.size() <= kPageBytes, "the state has no such page");
  std::vector<Digest> leaves = StateIndex::of(page).leaves;
  auto expected = std::span(index_.leaves).subspan(number * kLeavesAPage);
  if (page.size() == kPageBytes) {
    leaves.pop_back();
    expected = expected.first(std::min(expected.size(), leaves.size()));
  }
  require(std::ranges::equal(leaves, expected), "it is a page of another state");
  bytes_.resize(std::max(bytes_.size(), number * kPageBytes + page.size()));
  std::ranges::copy(page, bytes_.data() + number * kPageBytes);
  held_[number] = true;
  return next_page() == held_.size() ? StatePages::Result::kWhole : StatePages::Result::kMore;
} catch (const Invalid&) {
  return StatePages::Result::kWrong;
}

}  // namespace driftway
