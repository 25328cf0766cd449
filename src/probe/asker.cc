#include "probe/asker.h"

namespace driftway {
namespace {

constexpr Milliseconds kPulse{100};  // While a question is open the asker runs this often, so that it notices a pause.
static_assert(kPulse < kLongestDelay);

Timetable::Window window_for_questions(const ProbePlan& plan, FineTime now) {
  const FineTime starts = std::max<FineTime>(plan.starts, now);
  const Nanoseconds window = std::max<FineTime>(plan.ends, starts) - starts;
  // A short window cannot spare the whole wait, and needs less of it if the overtime can supply the rest.
  const Nanoseconds for_last_answers =
      std::min<Nanoseconds>(kAnswerWait, window / (plan.overtime < kAnswerWait ? 4 : 8));
  const FineTime ends = starts + window - for_last_answers;
  return {starts, ends, ends + plan.overtime};
}

}  // namespace

Asker::Asker(const ProbePlan& plan, std::span<const ProbePair> pairs, const Pacing& pacing, FineTime now,
             const Digest& entropy, ProbeCounts& counts)
    : pairs_(pairs),
      counts_(counts),
      ends_(plan.ends),
      overtime_ends_(plan.ends + plan.overtime),
      timetable_(pairs, window_for_questions(plan, now), pacing, entropy, counts),
      nonces_(entropy, "probe-nonces"),
      tallies_(pairs.size()) {
  if (!pairs.empty()) last_losses_.resize(std::ranges::max(pairs, {}, &ProbePair::host).host + 1);
  if (plan.ends <= plan.starts) return;
  results_ = {plan.epoch, {}};
  for (const ProbeTask& task : plan.tasks) {
    results_->relays.push_back({task.relay, std::vector<RoundTrip>(task.partners.size())});
  }
}

std::optional<Asker::Question> Asker::next_question(FineTime now) {
  expire(now);
  if (!results_ || now >= overtime_ends_) return std::nullopt;
  const std::optional<std::uint32_t> pair = timetable_.take(now, tallies_);
  if (!pair) return std::nullopt;
  Probe probe{.epoch = results_->epoch,
              .asker = pairs_[*pair].local,
              .answerer = pairs_[*pair].remote,
              .serial = static_cast<std::uint32_t>(first_serial_ + sent_.size())};
  nonces_.fill(probe.nonce.bytes);
  sent_.push_back({now, probe.nonce, *pair});
  if (++tallies_[*pair].asked <= kLeastSamples) last_sample_at_ = now;
  counts_.add(ProbeEvent::kQuestionSent);
  return Question{*pair, probe};
}

void Asker::last_question_was_not_sent() { void_question(sent_.back()); }

void Asker::answered(std::uint32_t pair, const Probe& answer, FineTime at) {
  const std::uint32_t place = answer.serial - first_serial_;
  if (place >= sent_.size() || !sent_[place].open || sent_[place].pair != pair || sent_[place].nonce != answer.nonce) {
    counts_.add(ProbeEvent::kReplayed);
    return;
  }
  Sent& sent = sent_[place];
  if (at <= sent.at) {
    void_question(sent);
    return;
  }
  sent.open = false;
  PairTally& tally = tallies_[pair];
  ++tally.answered;
  tally.least = std::min(tally.least, at - sent.at);
  counts_.add(ProbeEvent::kQuestionAnswered);
}

void Asker::host_lost_packets(std::uint32_t host, FineTime now) {
  if (host < last_losses_.size()) last_losses_[host] = now;
}

void Asker::void_open_questions() {
  for (Sent& sent : sent_) {
    if (sent.open) void_question(sent);
  }
}

void Asker::void_question(Sent& sent) {
  sent.open = false;
  --tallies_[sent.pair].asked;
  counts_.add(ProbeEvent::kQuestionVoided);
}

void Asker::expire(FineTime now) {
  if (!sent_.empty() && now - last_ran_ > kLongestDelay) {
    counts_.add(ProbeEvent::kStall);
    void_open_questions();
  }
  last_ran_ = now;
  for (; !sent_.empty(); sent_.pop_front(), ++first_serial_) {
    Sent& oldest = sent_.front();
    if (!oldest.open) continue;
    if (now - oldest.at < kAnswerWait) return;
    if (last_losses_[pairs_[oldest.pair].host] >= oldest.at) {
      void_question(oldest);
    } else {
      counts_.add(ProbeEvent::kQuestionUnanswered);
    }
  }
}

// Without a full wait for its last sample, a silent partner would be "not asked".
FineTime Asker::ends_at() const {
  if (!timetable_.is_over()) return overtime_ends_;
  return sent_.empty() ? ends_ : std::clamp(last_sample_at_ + kAnswerWait, ends_, overtime_ends_);
}

std::optional<ProbeResults> Asker::take_results(FineTime now) {
  expire(now);
  if (!results_ || now < ends_at()) return std::nullopt;
  void_open_questions();
  sent_.clear();
  for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
    const PairTally& tally = tallies_[pair];
    if (tally.asked < kLeastSamples) continue;
    results_->relays[pairs_[pair].task].round_trips[pairs_[pair].partner] =
        tally.answered > 0 ? RoundTrip::of(std::chrono::ceil<Microseconds>(tally.least))
                           : RoundTrip{RoundTrip::kNoAnswer};
  }
  return std::exchange(results_, std::nullopt);
}

FineTime Asker::wake_at() const {
  if (!results_) return FineTime::max();
  return std::min({ends_at(), timetable_.next_due(), sent_.empty() ? FineTime::max() : last_ran_ + kPulse});
}

}  // namespace driftway
