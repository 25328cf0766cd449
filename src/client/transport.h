// Downloads that run side by side, and the time that they take.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "client/file_room.h"
#include "http/client/bounds.h"
#include "http/client/client.h"

namespace driftway::client {

inline constexpr int kStallsARefresh = 12;  // Four minutes by default: a new client's files at 32 kbit/s.
inline constexpr int kMostStallsGivenBack = 4 * kStallsARefresh;

// Who sent a file, which after a redirect is not who was asked. Each is empty if the transport cannot tell.
struct Sender {
  std::string host;
  std::string address;
};

struct Reply {
  std::size_t id = 0;
  std::optional<Bytes> file;
  std::string failure;                      // If there is no file.
  std::optional<Milliseconds> retry_after;  // The source is busy, and asks for this much peace.
  bool cause_is_lost = false;               // The source may have refused, but why was lost on the way.
  bool may_lack_file = false;               // It may have others.
  Sender sender;
  std::size_t bytes_received = 0;  // On the line, even if the download then failed.

  // For a status other than 200. `states_cause`: its body was a node's.
  static Reply refusal(std::size_t id, long status, std::string failure, bool states_cause,
                       std::int64_t retry_after_s) {
    const bool is_unavailable = status == std::to_underlying(HttpStatus::kUnavailable);
    return {.id = id,
            .failure = std::move(failure),
            .retry_after = busy_for(status, retry_after_s),
            .cause_is_lost = is_unavailable && !states_cause,
            .may_lack_file = !is_unavailable};
  }
};

// Every download that is not cancelled ends in a Reply. An id names one download at a time.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual void start(std::size_t id, const std::string& source, const std::string& path) = 0;
  virtual void cancel(std::size_t id) = 0;
  virtual std::size_t bytes_received(std::size_t id) const = 0;
  virtual std::size_t bytes_left(std::size_t /*id*/) const { return SIZE_MAX; }  // As the source says, if it does.
  // The next reply, or none once it is that late. Of the core, only Errands::finish calls this.
  virtual std::optional<Reply> wait(SteadyTime until) = 0;
  virtual SteadyTime now() const = 0;
  virtual Milliseconds usual_wait() const = 0;  // Most small downloads from a sound source take less.
  virtual Milliseconds patience() const { return kDefaultSourcePatience; }  // For how long a source may stall.

  // A transport serves one refresh, all of whose errands must end by this time. It counts from the first call.
  SteadyTime deadline() {
    if (!deadline_) deadline_ = now() + kStallsARefresh * patience();
    return *deadline_;
  }
  void extend_deadline(Milliseconds more) { deadline_ = deadline() + more; }
  // Moves the deadline by the time that a useless file took, up to a bound on the sum. Returns by how much.
  Milliseconds give_back(Milliseconds wasted) {
    const Milliseconds more = std::min(wasted, kMostStallsGivenBack * patience() - given_back_);
    given_back_ += more;
    extend_deadline(more);
    return more;
  }

  FileRoom room;  // The errand that runs keeps it up to date. A download that does not fit there must be broken off.

 private:
  std::optional<SteadyTime> deadline_;
  Milliseconds given_back_{};
};

}  // namespace driftway::client
