#include "protocol/peers/dialler.h"

namespace driftway {
namespace {

constexpr Milliseconds kFirstWait{200};
constexpr int kMostDoublings = 8;
constexpr int kDoublingsForARefusal = 4;  // The first may be a crash. A large host pays a handshake for each other.
constexpr int kMostRefusals = 4;

}  // namespace

void Dialler::reach(const Endpoint& endpoint) {
  Attempts& attempts = attempts_[endpoint];
  const SteadyTime at_the_latest =
      is_in_need_ ? attempts.refused_at + outbox_.timeouts.longest_needed_refusal : SteadyTime::max();
  const SteadyTime not_before = std::max(attempts.not_before, std::min(attempts.refused_until, at_the_latest));
  if (attempts.dialling || (attempts.failures > 0 && outbox_.now.steady < not_before)) return;
  attempts.dialling = true;
  if (!attempts.unanswered_since) attempts.unanswered_since = outbox_.now.steady;
  outbox_.effects.dials.push_back(endpoint);
}

void Dialler::on_working(const Endpoint& endpoint) {
  Attempts& attempts = attempts_[endpoint];
  attempts.failures = 0;
  attempts.unanswered_since.reset();
}

void Dialler::on_lost(const Endpoint& endpoint) {
  Attempts& attempts = attempts_[endpoint];
  const Milliseconds wait = std::min(kFirstWait * (1 << attempts.failures), outbox_.timeouts.longest_redial);
  attempts.dialling = false;
  attempts.failures = std::min(attempts.failures + 1, kMostDoublings);
  attempts.not_before = after_about(wait);
}

void Dialler::on_closed_by_peer(const Endpoint& endpoint, Milliseconds lasted) {
  Attempts& attempts = attempts_[endpoint];
  attempts.refusals = lasted < outbox_.timeouts.request ? std::min(attempts.refusals + 1, kMostRefusals) : 0;
  if (attempts.refusals <= 1) return;
  attempts.refused_at = outbox_.now.steady;
  attempts.refused_until = after_about(
      std::min(kFirstWait * (1 << kDoublingsForARefusal * (attempts.refusals - 1)), outbox_.timeouts.longest_refusal));
}

void Dialler::forget_refusals() {
  for (auto& [endpoint, attempts] : attempts_) {
    attempts.refusals = 0;
    attempts.refused_until = {};
  }
}

SteadyTime Dialler::after_about(Milliseconds wait) {
  return outbox_.now.steady + wait / 2 + Milliseconds(outbox_.random.below(wait.count() / 2));
}

const Dialler::Attempts& Dialler::attempts_at(const Endpoint& endpoint) const {
  static constexpr Attempts kNone;
  const auto found = attempts_.find(endpoint);
  return found == attempts_.end() ? kNone : found->second;
}

std::span<const Endpoint> Dialler::worth_trying(const Contact& contact) const {
  const auto is_preferred = [&](const Endpoint& each) { return family_of(each.ip) == family_of(contact.front().ip); };
  const auto is_silent = [this](const Endpoint& endpoint) {
    const Attempts& attempts = attempts_at(endpoint);
    const SteadyTime now = outbox_.now.steady;
    return attempts.failures > 0 || now >= attempts.unanswered_since.value_or(now) + outbox_.timeouts.request;
  };
  const std::span preferred(contact.begin(), std::ranges::find_if_not(contact, is_preferred));
  return std::ranges::all_of(preferred, is_silent) ? std::span(contact) : preferred;
}

bool Dialler::is_failing(const Contact& contact) const {
  return std::ranges::all_of(contact, [this](const Endpoint& each) { return attempts_at(each).failures > 0; });
}

void Dialler::forget_all_but(const std::set<Endpoint>& wanted) {
  std::erase_if(attempts_, [&](const auto& entry) { return !entry.second.dialling && !wanted.contains(entry.first); });
}

}  // namespace driftway
