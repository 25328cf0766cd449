#include "probe/asker.h"

#include "probe/prefetch.h"

namespace driftway {
namespace {

// The longest time that a report can mark so. Light in fibre crosses the globe in less, so it rules out no place.
constexpr Microseconds kSlowestMarked{322'560};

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
      tells_ipv6_alone_(plan.tells_ipv6_alone),
      ends_(plan.ends),
      overtime_ends_(plan.ends + plan.overtime),
      timetable_(pairs, window_for_questions(plan, now), pacing, entropy, counts),
      queueing_(pairs),
      nonces_(entropy, "probe-nonces"),
      records_(pairs.size()),
      last_ran_(now) {
  for (std::size_t pair = 0; pair < pairs.size(); ++pair) records_[pair].samples.resize(pairs[pair].endpoints.size());
  if (plan.ends <= plan.starts) return;
  const Timetable::Window window = window_for_questions(plan, now);
  shortfall_ = {.pairs = pairs.size(),
                .window = window.ends - window.starts,
                .allowed = pacing,
                .needed = Timetable::pacing_for(pairs, window)};
  results_ = {plan.epoch, {}};
  for (const ProbeTask& task : plan.tasks) {
    hosted_.emplace(task.relay, results_->relays.size());
    results_->relays.push_back({task.relay, std::vector<RoundTrip>(task.partners.size())});
  }
}

std::optional<Asker::Question> Asker::next_question(FineTime now) {
  expire(now);
  if (!results_ || now >= overtime_ends_) return std::nullopt;
  if (left_in_turn_ == 0) {
    const std::optional<std::uint32_t> pair = timetable_.take(now, records_);
    if (!pair) return std::nullopt;
    turn_ = *pair;
    left_in_turn_ = static_cast<std::uint32_t>(pairs_[turn_].endpoints.size());
    if (++records_[turn_].asked <= kLeastSamples) last_sample_at_ = now;
  }
  const ProbePair& pair = pairs_[turn_];
  const std::uint32_t endpoint = --left_in_turn_;
  Probe probe{.epoch = results_->epoch,
              .asker = pair.local,
              .answerer = pair.remote,
              .serial = static_cast<std::uint32_t>(first_serial_ + sent_.size())};
  nonces_.fill(probe.nonce.bytes);
  sent_.push_back({now, probe.nonce, turn_, endpoint});
  ++shortfall_.sent;
  counts_.add(ProbeEvent::kQuestionSent);
  return Question{turn_, pair.endpoints[endpoint], probe};
}

void Asker::answered(std::uint32_t pair, const Probe& answer, Families family, FineTime at) {
  const std::uint32_t place = answer.serial - first_serial_;
  if (place >= sent_.size() || !sent_[place].open || sent_[place].pair != pair || sent_[place].nonce != answer.nonce ||
      family_of(pairs_[pair].endpoints[sent_[place].endpoint].ip) != family || at - sent_[place].at >= kAnswerWait) {
    counts_.add(ProbeEvent::kReplayed);
    return;
  }
  Sent& sent = sent_[place];
  if (at <= sent.at) {
    void_question(sent);
    return;
  }
  sent.open = false;
  watch_queue(sent, at - sent.at);
  records_[pair].samples[sent.endpoint].add(at - sent.at);
  ++shortfall_.answered;
  counts_.add(ProbeEvent::kQuestionAnswered);
}

void Asker::watch_queue(const Sent& sent, Nanoseconds waited) {
  queueing_.note(sent.pair, records_[sent.pair].samples[sent.endpoint], waited);
  if (queueing_.is_felt()) timetable_.slow_down();
}

void Asker::expect(std::uint32_t pair, const Probe& answer) const {
  prefetch(records_[pair]);
  if (const std::uint32_t place = answer.serial - first_serial_; place < sent_.size()) prefetch(sent_[place]);
}

void Asker::shorten(FineTime ends, FineTime overtime_ends) {
  ends_ = std::min(ends_, ends);
  overtime_ends_ = std::min(overtime_ends_, overtime_ends);
}

void Asker::void_open_questions() {
  for (Sent& sent : sent_) {
    if (sent.open) void_question(sent);
  }
}

void Asker::void_question(Sent& sent) {
  sent.open = false;
  counts_.add(ProbeEvent::kQuestionVoided);
}

void Asker::expire(FineTime now) {
  if (now - std::max(last_ran_, wake_at()) > kLongestDelay) counts_.add(ProbeEvent::kStall);
  last_ran_ = now;
  for (; !sent_.empty(); sent_.pop_front(), ++first_serial_) {
    const Sent& oldest = sent_.front();
    if (!oldest.open) continue;
    if (now - oldest.at < kAnswerWait) return;
    counts_.add(ProbeEvent::kQuestionUnanswered);
    watch_queue(oldest, kAnswerWait);
  }
}

// A relay was cut off unless some partner answered half of its turns: then losses at its own end are too few to account
// for many partners' silence. A partner on this node answers without crossing the line, and so says nothing about it.
// That is asked of each family. But one that at most half of the partners have goes by the other, or those few could
// excuse their own silence.
std::vector<Families> Asker::connected_tasks() const {
  struct Partners {
    int all = 0;
    std::array<int, kFamilies> by_family{};
  };
  std::vector<Partners> partners(results_->relays.size());
  std::vector<Families> connected(partners.size());
  for (std::size_t number = 0; number < pairs_.size(); ++number) {
    const ProbePair& pair = pairs_[number];
    if (hosted_.contains(pair.remote)) continue;
    const PairRecord& record = records_[number];
    const int turns = std::clamp(record.asked, kLeastSamplesIfShort, kLeastSamples);
    ++partners[pair.task].all;
    for (std::size_t place = 0; place < pair.endpoints.size(); ++place) {
      const IpAddress& ip = pair.endpoints[place].ip;
      ++partners[pair.task].by_family[ip.index()];
      if (2 * record.samples[place].answered >= turns) connected[pair.task] |= family_of(ip);
    }
  }
  for (std::size_t task = 0; task < connected.size(); ++task) {
    for (const IpAddress& ip : {IpAddress{Ipv4{}}, IpAddress{Ipv6{}}}) {
      const bool is_rare = 2 * partners[task].by_family[ip.index()] <= partners[task].all;
      if (is_rare && connected[task] != 0) connected[task] |= family_of(ip);
    }
  }
  return connected;
}

// The slowest address stands for the relay, since clients may use any. If one is silent the time says which, or a liar
// with a machine at each address could choose the nearer for each partner.
RoundTrip Asker::round_trip_of(std::size_t pair, const std::vector<Families>& connected) const {
  const PairRecord& record = records_[pair];
  if (record.asked < kLeastSamplesIfShort || shortfall_.is_starved || shortfall_.is_spoiled) return {};
  const Nanoseconds slowest = std::ranges::max(record.samples, {}, &PairRecord::Samples::least).least();
  if (slowest != Nanoseconds::max()) return RoundTrip::of(std::chrono::ceil<Microseconds>(slowest));
  RoundTrip without_ipv4{RoundTrip::kNoAnswer};
  for (std::size_t place = 0; place < record.samples.size(); ++place) {
    const PairRecord::Samples& samples = record.samples[place];
    if (samples.answered == 0) continue;
    const Microseconds time = std::min(std::chrono::ceil<Microseconds>(samples.least()), kSlowestMarked);
    if (family_of(pairs_[pair].endpoints[place].ip) == kIpv4) return RoundTrip::over_ipv4_only(time);
    if (tells_ipv6_alone_) without_ipv4 = RoundTrip::over_ipv6_only(time);
  }
  const ByFamily<Endpoint>& endpoints = pairs_[pair].endpoints;
  const Families needed = endpoints.size() == 1 ? family_of(endpoints.front().ip) : kIpv4;
  if ((connected[pairs_[pair].task] & needed) == 0) return {};
  // Many NATs do not turn a packet back to where it came from. But a dead address gets no answers from outside either.
  const auto sibling = hosted_.find(pairs_[pair].remote);
  return sibling != hosted_.end() && (connected[sibling->second] & needed) != 0 ? RoundTrip::of({}) : without_ipv4;
}

// In a short window, a far partner's samples could all still be on their way.
FineTime Asker::ends_at() const {
  if (!timetable_.is_over()) return overtime_ends_;
  return sent_.empty() ? ends_ : std::clamp(last_sample_at_ + kAnswerWait, ends_, overtime_ends_);
}

std::optional<ProbeResults> Asker::take_results(FineTime now) {
  expire(now);
  if (!results_ || now < ends_at()) return std::nullopt;
  void_open_questions();
  sent_.clear();
  shortfall_.is_starved = timetable_.is_starved();
  shortfall_.is_spoiled = queueing_.has_spoiled(records_);
  shortfall_.queues_though_slowed = timetable_.has_slowed_down() && queueing_.is_felt();
  const std::vector<Families> connected = connected_tasks();
  for (std::size_t pair = 0; pair < pairs_.size(); ++pair) {
    const std::uint32_t task = pairs_[pair].task;
    results_->relays[task].round_trips[pairs_[pair].partner] = round_trip_of(pair, connected);
    const int asked = records_[pair].asked;
    if (asked < kLeastSamplesIfShort) {
      ++shortfall_.left_out;
    } else if (asked < kLeastSamples && !timetable_.has_slowed_down()) {
      ++shortfall_.hurried;
    }
  }
  return std::exchange(results_, std::nullopt);
}

FineTime Asker::wake_at() const {
  if (!results_) return FineTime::max();
  if (left_in_turn_ > 0) return last_ran_;
  // A lost answer is worth waking for only once it can be what holds up the results.
  const bool awaits_last = timetable_.is_over() && !sent_.empty();
  return std::min(ends_at(), awaits_last ? sent_.front().at + kAnswerWait : timetable_.next_due());
}

}  // namespace driftway
