#include "protocol/errand.h"

namespace driftway {
namespace {

constexpr Milliseconds kAfterRefusal{20};
constexpr int kMostLengthenings = 14;

}  // namespace

void Errand::give_up_on(LinkId link) {
  if (!is_with(link)) return;
  link_.reset();
  until_ = outbox_.now.steady + kAfterRefusal * std::min(attempts_, 4 * kMostLengthenings);
}

void Errand::restart() {
  link_.reset();
  tried_.clear();
  until_ = {};
  attempts_ = 0;
}

bool Errand::is_idle() {
  if (link_ && !peers_.all().contains(*link_)) give_up_on(*link_);
  return outbox_.due(until_);
}

std::optional<LinkId> Errand::begin(std::vector<LinkId> candidates) {
  if (candidates.empty()) return std::nullopt;
  const auto was_tried = [this](LinkId link) { return tried_.contains(link); };
  if (std::ranges::all_of(candidates, was_tried) || tried_.size() > peers_.all().size()) tried_.clear();
  std::erase_if(candidates, was_tried);
  link_ = candidates[outbox_.random.below(candidates.size())];
  tried_.insert(*link_);
  until_ = outbox_.now.steady + outbox_.pace.request * (2 + std::min(attempts_++, kMostLengthenings)) / 2;
  outbox_.due(until_);
  return link_;
}

}  // namespace driftway
