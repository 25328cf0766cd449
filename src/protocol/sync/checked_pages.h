#pragma once

#include "protocol/sync/state_pages.h"

namespace driftway {

// Puts together a state that is hashed through an index. Each page is checked as it comes, so a liar is known by its
// first false one, and any peer can go on where another stopped.
class CheckedPages {
 public:
  explicit CheckedPages(const Digest& state_hash) : hash_(state_hash) {}

  std::uint32_t next_page() const { return std::ranges::find(held_, false) - held_.begin(); }  // The first it lacks.
  const std::vector<bool>& held() const { return held_; }  // By page, once the first has come.
  StatePages::Result add(ByteView page) { return add(next_page(), page); }
  StatePages::Result add(std::uint32_t number, ByteView page);  // The first comes first, and begins with the index.
  std::size_t least_bytes() const { return (index_.leaves.size() - 1) * StateIndex::kLeafBytes; }  // After a page.
  const Bytes& bytes() const { return bytes_; }

 private:
  Digest hash_;
  StateIndex index_;
  std::vector<bool> held_;
  Bytes bytes_;
};

}  // namespace driftway
