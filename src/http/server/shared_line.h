// Shares a rate among clients. It does no I/O, and reads no clock.
//
// A response joins a lane by how much its source will then have had lately, each lane has a fixed part of the line, in
// which its sources take turns, and a response whose turn would come too late is refused at once.
//
// So a crowd can keep out only those who take about as much as its members, and whoever keeps downloading moves on to
// lanes where clients are not. Half of each lane is kept for two kinds. One is the short later files of a refresh,
// without which its first was sent in vain. The other is sources that have waited as they were told, who would lose
// every race to those that ask again at once.
//
// A crowd of new addresses stays in the first lane, but must ask all the time to fill it. So there, no provider takes
// room from one that asks far less often. journal/mirror-admission.md has the figures.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "http/server/recent_refusals.h"
#include "http/server/recent_requests.h"
#include "http/server/recent_use.h"

namespace driftway {

class SharedLine {
 public:
  using Instant = RecentUse::Instant;
  using Sender = int;  // The caller's name for a connection.

  // The first lane holds a client's whole refresh. Each later one goes four times as far, and the last has no end.
  static constexpr std::size_t kFirstLaneBytes = 64 << 10;
  static constexpr std::size_t kAnswerLanes = 6;

  struct Place {
    IpAddress source;  // An IPv4 address, or an IPv6 /48.
    std::size_t lane = 0;
  };

  struct Turn {
    Sender sender;
    std::size_t bytes;  // That it may send now. For more it must queue again.
  };

  explicit SharedLine(std::uint64_t bytes_per_second)
      : bytes_per_second_(bytes_per_second), use_(bytes_per_second), providers_use_(bytes_per_second) {}

  // Each is empty if there is no room. A place holds until the response ends, but takes room only while it queues, so
  // a client that reads slowly keeps nobody out.
  std::optional<Place> admit(Instant now, const IpAddress& address, std::size_t bytes);
  std::optional<Place> admit_refusal(const IpAddress& address, std::size_t bytes) const;

  void queue(const Place& place, Sender sender, std::size_t bytes_left);
  void leave(const Place& place, Sender sender);  // If it queues.

  bool is_idle(Instant now) const { return is_empty() && free_at_ <= now; }
  Instant next_turn_at() const { return is_empty() ? Instant::max() : free_at_; }
  std::optional<Turn> take_turn(Instant now);  // Empty before that time.

 private:
  static constexpr std::size_t kRefusalLane = kAnswerLanes;

  struct Lane {
    std::map<IpAddress, std::deque<Turn>> queues;  // By source, whose connections take its turns in turn.
    std::deque<IpAddress> round;                   // The same sources, the next first.
    std::size_t round_bytes = 0;                   // Of the first in each queue.
    std::uint64_t progress = 0;                    // Bytes sent for each of its parts. The least goes next.
  };

  std::size_t piece_bytes() const;
  bool is_empty() const;
  std::size_t bytes_of_busier_providers(const Place& place) const;
  bool has_room(const Place& place, std::size_t bytes, bool may_fill) const;

  std::uint64_t bytes_per_second_;
  RecentUse use_;
  RecentUse providers_use_;  // Divided by the addresses that a provider counts as.
  RecentRefusals refusals_;
  RecentRequests requests_;  // For the first lane.
  std::array<Lane, kAnswerLanes + 1> lanes_;
  std::uint64_t progress_ = 0;  // Of the lane that went last. An idle lane saves up nothing.
  Instant free_at_;
};

}  // namespace driftway
