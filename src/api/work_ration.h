// Bounds the processor time that strangers' questions take to a fifth of a core, and shares it among them.
//
// Work is paid for with rest, and the listener works only while it owes little. By itself that would go to whoever asks
// most often. So up to half of it is kept for *light* clients, who have had next to nothing lately, and who are served
// while the others wait. For any threads.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "http/message.h"

namespace driftway {

class WorkRation : public std::enable_shared_from_this<WorkRation> {
 public:
  using Duration = std::chrono::nanoseconds;
  using CpuTime = std::function<Duration()>;  // Of the calling thread.
  static constexpr Seconds kLongestDebt{300};
  static constexpr std::size_t kMostJobs = 4;

  WorkRation(const Clock& clock, CpuTime cpu_time) : clock_(clock), cpu_time_(std::move(cpu_time)) {}

  // Both throw HttpError, with the time to wait, unless the client may have such work done now.
  void admit_answer(const Requester& client);                // On the listener's thread.
  std::shared_ptr<void> admit_job(const Requester& client);  // On a whole epoch. It counts while the result is held.

  // Charges the client for what this thread does while it lives.
  class Meter {
   public:
    enum class Of : std::uint8_t { kAnswer, kJob };
    Meter(WorkRation& ration, const Requester& client, Of what)
        : ration_(ration), client_(client), what_(what), began_(ration.cpu_time_()) {}
    Meter(const Meter&) = delete;
    ~Meter() { ration_.charge(client_, what_, ration_.cpu_time_() - began_); }

   private:
    WorkRation& ration_;
    Requester client_;
    Of what_;
    Duration began_;
  };

 private:
  struct Debt {
    Duration paid_at{};

    Duration owed(Duration now) const { return std::max(paid_at - now, Duration{}); }
    void add(Duration now, Duration more) { paid_at = now + std::min<Duration>(owed(now) + more, kLongestDebt); }
  };

  Duration time() const { return clock_.now().steady.time_since_epoch(); }
  Duration until_light(const Requester& client, Duration now) const;
  void charge(const Requester& client, Meter::Of what, Duration work);

  const Clock& clock_;
  const CpuTime cpu_time_;
  std::mutex mutex_;
  Debt of_all_;
  Debt of_the_light_;  // For what they had while others waited.
  std::map<IpAddress, Debt> by_client_;
  Duration sweep_at_{};
  std::multiset<Requester> with_jobs_;
};

}  // namespace driftway
