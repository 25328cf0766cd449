#pragma once

#include <map>

#include "protocol/common/messages.h"

namespace driftway {

// An upper bound, so that a peer cannot feed a node more pages than its network's state can have.
inline std::size_t largest_state_bytes(std::size_t relays) {
  constexpr std::size_t kRelayBytes = 1100 + kMostMemoryBytes;  // Most of it is for a list of every country.
  constexpr std::size_t kFormerRelayBytes = 192 + kMostMemoryBytes;
  return (relays + kMostSeats) * kRelayBytes + kMostFormerRelays * kFormerRelayBytes;
}

// Puts together, from pages, the state that a checked header names. Only the whole can be checked, so each peer's pages
// are kept apart: a liar's cannot spoil another's, and a slow peer goes on where it left off.
class StatePages {
 public:
  enum class Result : std::uint8_t { kMore, kWhole, kWrong };

  void expect(const Header& header) {
    epoch_ = header.epoch;
    most_bytes_ = largest_state_bytes(header.relays);
    hash_ = header.state;
  }
  GetState request(LinkId of) const {
    const auto found = parts_.find({of, hash_});
    return {epoch_, found == parts_.end() ? 0 : static_cast<std::uint32_t>(found->second.size() / kPageBytes)};
  }
  bool is_next(LinkId from, const StatePage& page) const {
    return most_bytes_ != 0 && page.epoch == epoch_ && page.page == request(from).page;
  }
  bool is_furthest(LinkId link) const {  // With more pages than any other peer.
    return std::ranges::all_of(parts_, [&](const auto& part) {
      return part.first.first == link || part.first.second != hash_ ||
             request(part.first.first).page < request(link).page;
    });
  }

  Result add(LinkId from, const StatePage& next) {
    Bytes bytes = std::move(parts_[{from, hash_}]);
    parts_.erase({from, hash_});
    bytes.insert(bytes.end(), next.bytes.begin(), next.bytes.end());
    if (next.bytes.size() == kPageBytes && bytes.size() <= most_bytes_) {
      make_room();
      parts_[{from, hash_}] = std::move(bytes);
      return Result::kMore;
    }
    if (hash_bytes(State::kDomain, bytes) != hash_) return Result::kWrong;
    whole_ = std::move(bytes);
    parts_.clear();
    return Result::kWhole;
  }
  const Bytes& bytes() const { return whole_; }

 private:
  // True states are far under the bound, so the longest is the likeliest to be false.
  void make_room() {
    const auto size = [](const auto& part) { return part.second.size(); };
    std::size_t held = 0;
    for (const auto& part : parts_) held += size(part);
    while (held > most_bytes_) {
      const auto longest = std::ranges::max_element(parts_, {}, size);
      held -= size(*longest);
      parts_.erase(longest);
    }
  }

  Epoch epoch_;
  std::size_t most_bytes_ = 0;
  Digest hash_;
  std::map<std::pair<LinkId, Digest>, Bytes> parts_;
  Bytes whole_;
};

}  // namespace driftway
