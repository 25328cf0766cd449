#include "probe/prober.h"

#include <boost/endian/conversion.hpp>

#include "probe/prefetch.h"

namespace driftway {
namespace {

std::uint64_t both(RelayIndex local, RelayIndex remote) { return std::uint64_t{local.value} << 32 | remote.value; }

}  // namespace

Prober::Prober(const ProbePlan& plan, std::vector<ProbePair> pairs, const Pacing& pacing, FineTime now,
               const Digest& entropy, ProbeCounts& counts, Pairer* pairer)
    : pairer_(pairer),
      network_(plan.network),
      epoch_(plan.epoch),
      began_(now),
      pairs_(std::move(pairs)),
      counts_(counts),
      answered_nonces_(pairs_.size()),
      asker_(plan, pairs_, pacing, now, entropy, counts) {
  for (std::uint32_t pair = 0; pair < pairs_.size(); ++pair) {
    pair_by_relays_.emplace(both(pairs_[pair].local, pairs_[pair].remote), pair);
  }
}

std::optional<std::uint32_t> Prober::pair_of(const Probe& probe) const {
  const auto found = pair_by_relays_.find(probe.kind == Probe::kQuestion ? both(probe.answerer, probe.asker)
                                                                         : both(probe.asker, probe.answerer));
  if (probe.epoch != epoch_ || found == pair_by_relays_.end()) return std::nullopt;
  return found->second;
}

void Prober::expect(ByteView packet) const {
  const std::optional<Probe> probe = peek(packet);
  const std::optional<std::uint32_t> pair = probe ? pair_of(*probe) : std::nullopt;
  if (!pair) return;
  prefetch(pairs_[*pair]);
  if (probe->kind == Probe::kQuestion) {
    prefetch(answered_nonces_[*pair]);
  } else {
    asker_.expect(*pair, *probe);
  }
}

std::optional<OutgoingProbe> Prober::receive(ByteView packet, Families family, FineTime at) {
  const auto drop = [this](ProbeEvent why) {
    counts_.add(why);
    return std::nullopt;
  };
  const std::optional<Probe> probe = peek(packet);
  if (!probe) return drop(ProbeEvent::kMalformed);
  const std::optional<std::uint32_t> found = pair_of(*probe);
  if (!found) return drop(ProbeEvent::kStranger);
  const std::uint32_t pair = *found;
  if (!is_sealed_with(packet, key_of(pair))) return drop(ProbeEvent::kForged);
  const ByFamily<Endpoint>& endpoints = pairs_[pair].endpoints;
  const auto to = std::ranges::find(endpoints, family, [](const Endpoint& each) { return family_of(each.ip); });
  if (to == endpoints.end()) return drop(ProbeEvent::kStranger);
  if (probe->kind == Probe::kQuestion) return answer(pair, *to, *probe, at);
  asker_.answered(pair, *probe, family, at);
  return std::nullopt;
}

std::optional<OutgoingProbe> Prober::answer(std::uint32_t pair, const Endpoint& to, Probe question, FineTime at) {
  AnsweredNonces& answered = answered_nonces_[pair];
  const std::uint32_t nonce = boost::endian::load_little_u32(question.nonce.bytes.data()) ^ family_of(to.ip);
  const bool replayed = std::ranges::find(answered, nonce) != answered.end();
  const std::size_t earned = (std::max(at, began_) - began_) / kTimeToEarnAnAnswer;
  if (replayed || answered.size() >= std::min(kAllowance + earned, kMostAnswers)) {
    counts_.add(replayed ? ProbeEvent::kReplayed : ProbeEvent::kOverAllowance);
    return std::nullopt;
  }
  answered.push_back(nonce);
  counts_.add(ProbeEvent::kAnswerSent);
  question.kind = Probe::kAnswer;
  return address(pair, to, question);
}

std::optional<OutgoingProbe> Prober::next_question(FineTime now) {
  const std::optional<Asker::Question> question = asker_.next_question(now);
  if (!question) return std::nullopt;
  return address(question->pair, question->to, question->probe);
}

OutgoingProbe Prober::address(std::uint32_t pair, const Endpoint& to, const Probe& probe) {
  return {pairs_[pair].host, to, seal(probe, key_of(pair))};
}

const ProbeKey& Prober::key_of(std::uint32_t pair) {
  std::optional<ProbeKey>& key = pairs_[pair].key;
  if (!key) key = pairer_->key_for(pairs_[pair], network_, epoch_);
  return *key;
}

}  // namespace driftway
