#include "protocol/sync/checked_pages.h"

namespace driftway {

static_assert(kPageBytes % StateIndex::kLeafBytes == 0);

StatePages::Result CheckedPages::add(ByteView page) try {
  if (bytes_.empty()) {
    index_ = Reader(page).get<StateIndex>();
    require(index_.hash() == hash_, "it is the index of another state");
    page = page.subspan(encode(index_).size());
    bytes_.reserve(index_.leaves.size() * StateIndex::kLeafBytes);
  }
  const bool is_last = page.size() < kPageBytes;
  std::vector<Digest> leaves = StateIndex::of(page).leaves;
  auto expected = std::span(index_.leaves).subspan(bytes_.size() / StateIndex::kLeafBytes);
  if (!is_last) {
    leaves.pop_back();
    expected = expected.first(std::min(expected.size(), leaves.size()));
  }
  require(page.size() <= kPageBytes && std::ranges::equal(leaves, expected), "it is a page of another state");
  bytes_.insert(bytes_.end(), page.begin(), page.end());
  return is_last ? StatePages::Result::kWhole : StatePages::Result::kMore;
} catch (const Invalid&) {
  return StatePages::Result::kWrong;
}

}  // namespace driftway
