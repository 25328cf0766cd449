#include "bench/network/metered.h"

#include <boost/core/demangle.hpp>
#include <deque>
#include <set>

#include "bench/network/shared_work.h"
#include "lab/world/dice.h"
#include "protocol/common/messages.h"

namespace driftway::bench {
namespace {

constexpr Microseconds kKernelTimeForAMessage{20};

using FineTime = std::chrono::time_point<SteadyTime::clock, Microseconds>;

bool files_no_report(const RelayResults& results) {
  return Dice{results.relay.value, 'm'}.chance(meter().missing_share);
}

std::string kind_of(const Bytes& encoded) {
  constexpr std::array kItems{"reports", "dealings", "lists",        "changes",      "nonces",   "proposals",   "votes",
                              "votes",   "votes",    "certificates", "certificates", "openings", "endorsements"};
  if (encoded.front() == Message(Items{}).index()) return kItems.at(encoded.at(1 + sizeof(Epoch)));
  if (encoded.front() == Message(ShortLists{}).index()) return "lists";
  const auto name = []<typename Sent>(const Sent& /*sent*/) {
    const std::string qualified = boost::core::demangle(typeid(Sent).name());
    return qualified.substr(qualified.rfind(':') + 1);
  };
  static std::map<std::uint8_t, std::string> names;
  std::string& known = names[encoded.front()];
  if (known.empty()) known = std::visit(name, decode<Message>(encoded));
  return known;
}

bool is_withheld(const Send& send) {
  static const std::set<std::string> kKinds{"Outline",    "ShortOutline", "TightOutline", "lists", "PackedLists",
                                            "BlockLists", "Pieces",       "Decision",     "Sealed"};
  return kKinds.contains(kind_of(*send.message));
}

class Metered final : public Protocol {
 public:
  Metered(std::unique_ptr<Protocol> inner, Meter::Reading& reading) : inner_(std::move(inner)), reading_(reading) {}

  Effects step(Now now, Event event) override {
    if (auto* results = std::get_if<ProbeResults>(&event)) std::erase_if(results->relays, files_no_report);
    if (!meter().is_on) {
      const auto* received = std::get_if<Received>(&event);
      if (received != nullptr && meter().counts_bytes)
        reading_.early_bytes[kind_of(received->message)] += received->message.size();
      Effects effects = inner_->step(now, std::move(event));
      wake_at_ = effects.wake_at;
      // Each node's would have to be computed. One that turns out to be right is made, and paid for, after the close.
      if (meter().skips_forecasts && !effects.jobs.empty() && has_begun_a_forecast()) effects.jobs.pop_back();
      return effects;
    }
    if (!std::holds_alternative<Tick>(event)) inbox_.push_back(std::move(event));
    if (!running_ && !jobs_.empty()) start_job(now);
    if (running_ && job_ends_ <= now.steady) inbox_.emplace_back(*std::exchange(running_, {}));
    if (inbox_.empty() && wake_at_ <= now.steady) inbox_.emplace_back(Tick{});

    Effects effects;
    if (!held_ && !inbox_.empty() && is_free(now)) effects.writes = take_step(now);
    if (held_ && is_free(now)) effects = release(now, std::move(effects.writes));
    const bool has_work = held_ || !inbox_.empty();
    effects.wake_at = has_work ? std::chrono::floor<Milliseconds>(free_at_) : wake_at_;
    if (running_) effects.wake_at = std::min(effects.wake_at, std::chrono::ceil<Milliseconds>(job_ends_));
    if (!running_ && !jobs_.empty()) effects.wake_at = now.steady;
    return effects;
  }

  NodeView view() const override { return inner_->view(); }

 private:
  bool is_free(Now now) const { return free_at_ < now.steady + Milliseconds{1}; }

  bool has_begun_a_forecast() {
    const std::uint64_t made = inner_->view().counters["forecasts_made"];
    return std::exchange(forecasts_, made) != made;
  }

  void start_job(Now now) {
    const Microseconds before = work_so_far();
    running_ = jobs_.front()();
    jobs_.pop_front();
    const Microseconds cost = work_so_far() - before;
    reading_.in_jobs += cost;
    job_ends_ = now.steady + (meter().takes_time ? cost : Microseconds{});
  }

  // The writes cannot wait, since the next step may read them.
  std::vector<Write> take_step(Now now) {
    const std::size_t received = std::holds_alternative<Received>(inbox_.front()) ? 1 : 0;
    const Microseconds before = work_so_far();
    held_ = inner_->step(now, std::move(inbox_.front()));
    inbox_.pop_front();
    const auto messages = static_cast<int>(held_->sends.size() + received);
    const Microseconds cost = work_so_far() - before + messages * kKernelTimeForAMessage;
    reading_.in_steps += cost;
    reading_.messages += received;
    if (meter().takes_time) {
      free_at_ = std::max<FineTime>(free_at_, now.steady) + cost;
      job_ends_ += cost;
    }
    wake_at_ = held_->wake_at;
    seals_ = std::ranges::any_of(held_->writes, [](const Write& write) { return write.key.table == Table::kSeal; });
    return std::exchange(held_->writes, {});
  }

  Effects release(Now now, std::vector<Write> writes) {
    Effects effects = *std::exchange(held_, {});
    effects.writes = std::move(writes);
    std::ranges::move(std::exchange(effects.jobs, {}), std::back_inserter(jobs_));
    if (reading_.stalls) std::erase_if(effects.sends, is_withheld);
    if (reading_.sealed_at) return effects;
    const Bytes* named = nullptr;
    for (std::string kind; const Send& send : effects.sends) {
      if (std::exchange(named, send.message.get()) != send.message.get()) kind = kind_of(*send.message);
      reading_.sent_bytes[kind] += send.message->size();
    }
    for (const std::string& notice : effects.notices) reading_.log += notice + '\n';
    if (seals_) reading_.sealed_at = now.wall;
    return effects;
  }

  const std::unique_ptr<Protocol> inner_;
  Meter::Reading& reading_;
  std::deque<Event> inbox_;
  std::optional<Effects> held_;
  bool seals_ = false;
  std::uint64_t forecasts_ = 0;
  FineTime free_at_;
  SteadyTime wake_at_;
  std::deque<Job> jobs_;
  std::optional<Finished> running_;
  FineTime job_ends_;
};

}  // namespace

Meter& meter() {
  static Meter one;
  return one;
}

decltype(make_protocol) real_make asm("__real_" MAKE_SYMBOL);
decltype(make_protocol) metered_make asm("__wrap_" MAKE_SYMBOL);

std::unique_ptr<Protocol> metered_make(const std::shared_ptr<const Network>& network, NodeSettings settings,
                                       std::shared_ptr<const Directory> directory, const Archive& archive,
                                       const Digest& entropy, std::function<Digest()> fresh_entropy) {
  Meter::Reading& reading = meter().readings[settings.relays.at(0).key.public_key()];
  return std::make_unique<Metered>(
      real_make(network, std::move(settings), std::move(directory), archive, entropy, std::move(fresh_entropy)),
      reading);
}

}  // namespace driftway::bench
