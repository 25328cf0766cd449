#include "protocol/sync/missing_verdicts.h"

#include <expected>

#include "log/replay.h"

namespace driftway {
namespace {

constexpr Key kVerdictsSearchedUpTo{Table::kCustody, {1}};
constexpr std::uint32_t kEpochsBetweenNotesOfSearch = 256;
constexpr Milliseconds kBetweenLooksForVerdicts{100};  // Reading one takes this thread some milliseconds.

}  // namespace

MissingVerdicts::MissingVerdicts(const Archive& archive, const Gaps& gaps, Outbox& outbox, bool is_archive)
    : archive_(archive),
      gaps_(gaps),
      outbox_(outbox),
      is_archive_(is_archive),
      next_(archive.get(kVerdictsSearchedUpTo).transform(decode<Epoch>).value_or(Epoch{})) {
  if (is_archive) return;
  for (const Epoch epoch : gaps.possible_orphans()) again_[epoch] = {};
}

void MissingVerdicts::advance(const std::shared_ptr<const Network>& network, Epoch end, Milliseconds rest) {
  if (!is_archive_) {  // It may drop epochs, and fetch them again.
    if (std::exchange(next_, {}) != Epoch{0}) outbox_.store({kVerdictsSearchedUpTo});
    end = {};
  }
  if (being_judged_ || (next_ >= end && again_.empty()) || !outbox_.due(next_turn_at_)) return;
  const std::optional<Epoch> epoch = take_next(end);
  if (!epoch) return;
  try {
    if (!archive_.get({Table::kVerdict, *epoch}) && archive_.get({Table::kOpenings, *epoch})) judge(network, *epoch);
  } catch (const Error& failure) {  // The node's own work does not need that epoch, and the disk may come back.
    outbox_.warn(failure.what());
    again_[*epoch] = outbox_.now.steady + outbox_.timeouts.epoch;
  }
  if ((*epoch + 1).value % kEpochsBetweenNotesOfSearch == 0) note_search();
  next_turn_at_ = outbox_.now.steady + (being_judged_ ? rest : kBetweenLooksForVerdicts);
  outbox_.due(next_turn_at_);
}

std::optional<Epoch> MissingVerdicts::take_next(Epoch end) {
  const auto due = std::ranges::find_if(again_, [this](const auto& each) { return outbox_.due(each.second); });
  if (due != again_.end()) return again_.extract(due).key();
  return next_ < end ? std::optional(std::exchange(next_, next_ + 1)) : std::nullopt;
}

void MissingVerdicts::look_again_at(Epoch epoch) {
  if (is_archive_ ? epoch > next_ : !gaps_.may_be_orphan(epoch)) return;
  again_[epoch] = outbox_.now.steady + kBetweenLooksForVerdicts;
  outbox_.due(again_[epoch]);
  note_search();
}

// A restart goes on from the first epoch that is not done with.
void MissingVerdicts::note_search() {
  if (!is_archive_) return;
  const Epoch first = std::min(being_judged_.value_or(next_), again_.empty() ? next_ : again_.begin()->first);
  outbox_.store({kVerdictsSearchedUpTo, encode(first)});
}

void MissingVerdicts::judge(const std::shared_ptr<const Network>& network, Epoch epoch) {
  const std::optional<Bytes> state = archive_.get({Table::kState, epoch});
  if (!state || State::rules_of(*state) < kOldestRules) return;
  outbox_.run_judging(
      lifetime_,
      [network, state, record = load_record(archive_, epoch)]() mutable -> std::expected<Bytes, std::string> {
        try {
          return replay(Context(network, decode<State>(*state)), std::move(record)).verdict;
        } catch (const std::runtime_error& damage) {
          return std::unexpected(damage.what());
        }
      },
      [this, epoch](std::expected<Bytes, std::string> verdict) {
        being_judged_.reset();
        if (verdict) {
          outbox_.store({{Table::kVerdict, epoch}, std::move(*verdict)});
        } else {
          outbox_.warn(fmt::format("the stored epoch {} does not recompute: {}", epoch.value, verdict.error()));
        }
      });
  being_judged_ = epoch;
}

}  // namespace driftway
