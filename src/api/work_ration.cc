#include "api/work_ration.h"

namespace driftway {
namespace {

// The time in which each debt pays for some work.
constexpr int kTimePerWork = 5;
constexpr int kTimePerLightWork = 2 * kTimePerWork;
constexpr int kTimePerOwnWork = 8 * kTimePerWork;

constexpr Seconds kMostOwed{2};
constexpr Seconds kMostOwedForALightClientsJob{10};

void refuse_unless_over(WorkRation::Duration wait) {
  if (wait <= WorkRation::Duration{}) return;
  HttpError busy(HttpStatus::kTooManyRequests, "epoch",
                 "this node is busy with other old epochs, filters or explanations");
  busy.retry_after_s = static_cast<int>(std::chrono::ceil<Seconds>(wait).count());
  throw HttpError(busy);
}

}  // namespace

WorkRation::Duration WorkRation::until_light(const Requester& client, Duration now) const {
  if (!client) return kLongestDebt;
  const auto own = by_client_.find(*client);
  return own == by_client_.end() ? Duration{} : own->second.owed(now) - kMostOwed;
}

void WorkRation::admit_answer(const Requester& client) {
  const std::scoped_lock lock(mutex_);
  const Duration now = time();
  const Duration until_ahead = std::max(until_light(client, now), of_the_light_.owed(now) - kMostOwed);
  refuse_unless_over(std::min(of_all_.owed(now) - kMostOwed, until_ahead));
}

std::shared_ptr<void> WorkRation::admit_job(const Requester& client) {
  const std::scoped_lock lock(mutex_);
  const Duration now = time();
  const Duration until_ahead = std::max(until_light(client, now), of_all_.owed(now) - kMostOwedForALightClientsJob);
  refuse_unless_over(std::min(of_all_.owed(now) - kMostOwed, until_ahead));
  if (with_jobs_.size() == kMostJobs || (client && with_jobs_.contains(client))) refuse_unless_over(Seconds{1});
  return {nullptr, [self = shared_from_this(), own = with_jobs_.insert(client)](void*) {
            const std::scoped_lock ended(self->mutex_);
            self->with_jobs_.erase(own);
          }};
}

void WorkRation::charge(const Requester& client, Meter::Of what, Duration work) {
  const std::scoped_lock lock(mutex_);
  const Duration now = time();
  const bool went_ahead = of_all_.owed(now) > kMostOwed && until_light(client, now) <= Duration{};
  if (went_ahead && what == Meter::Of::kAnswer) of_the_light_.add(now, kTimePerLightWork * work);
  of_all_.add(now, kTimePerWork * work);
  if (client) by_client_[*client].add(now, kTimePerOwnWork * work);
  if (now < sweep_at_) return;
  std::erase_if(by_client_, [&](const auto& each) { return each.second.paid_at <= now; });
  sweep_at_ = now + kMostOwed;
}

}  // namespace driftway
