#include "protocol/sync/missing_verdicts.h"

#include <expected>

#include "log/replay.h"

namespace driftway {
namespace {

constexpr Key kVerdictsSearchedUpTo{Table::kCustody, {1}};
constexpr std::uint32_t kEpochsBetweenNotesOfSearch = 256;
constexpr Milliseconds kBetweenLooksForVerdicts{100};  // Reading one takes this thread some milliseconds.

}  // namespace

MissingVerdicts::MissingVerdicts(const Archive& archive, Outbox& outbox, bool is_archive)
    : archive_(archive),
      outbox_(outbox),
      is_archive_(is_archive),
      next_(archive.get(kVerdictsSearchedUpTo).transform(decode<Epoch>).value_or(Epoch{})) {}

void MissingVerdicts::advance(const std::shared_ptr<const Network>& network, Epoch end, Milliseconds rest) {
  if (!is_archive_) {  // It may drop epochs, and fetch them again.
    if (std::exchange(next_, {}) != Epoch{0}) outbox_.store({kVerdictsSearchedUpTo});
    return;
  }
  if (back_to_ && !is_judging_) next_ = std::min(next_, *std::exchange(back_to_, {}));
  if (is_judging_ || next_ >= end || !outbox_.due(next_turn_at_)) return;
  try {
    if (!archive_.get({Table::kVerdict, next_}) && archive_.get({Table::kOpenings, next_})) judge(network);
  } catch (const Error& damage) {  // The node's own work does not need that epoch.
    outbox_.warn(damage.what());
  }
  if (!is_judging_) move_on();
  next_turn_at_ = outbox_.now.steady + (is_judging_ ? rest : kBetweenLooksForVerdicts);
  if (next_ < end) outbox_.due(next_turn_at_);
}

void MissingVerdicts::look_again_at(Epoch epoch) {
  if (!is_archive_ || epoch > next_) return;
  back_to_ = std::min(epoch, back_to_.value_or(epoch));
  outbox_.store({kVerdictsSearchedUpTo, encode(*back_to_)});
  next_turn_at_ = std::max(next_turn_at_, outbox_.now.steady + kBetweenLooksForVerdicts);
  outbox_.due(next_turn_at_);
}

void MissingVerdicts::judge(const std::shared_ptr<const Network>& network) {
  const std::optional<Bytes> state = archive_.get({Table::kState, next_});
  if (!state || State::rules_of(*state) < kOldestRules) return;
  outbox_.run_judging(
      lifetime_,
      [network, state, record = load_record(archive_, next_)]() mutable -> std::expected<Bytes, std::string> {
        try {
          return replay(Context(network, decode<State>(*state)), std::move(record)).verdict;
        } catch (const std::runtime_error& damage) {
          return std::unexpected(damage.what());
        }
      },
      [this](std::expected<Bytes, std::string> verdict) {
        is_judging_ = false;
        if (verdict) {
          outbox_.store({{Table::kVerdict, next_}, std::move(*verdict)});
        } else {
          outbox_.warn(fmt::format("the stored epoch {} does not recompute: {}", next_.value, verdict.error()));
        }
        move_on();
      });
  is_judging_ = true;
}

void MissingVerdicts::move_on() {
  next_ = next_ + 1;
  if (next_.value % kEpochsBetweenNotesOfSearch == 0 && !back_to_)
    outbox_.store({kVerdictsSearchedUpTo, encode(next_)});
}

}  // namespace driftway
