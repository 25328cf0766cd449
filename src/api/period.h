// The parameters `from` and `to`, each of which is an epoch's number, a date or a UTC time.
#pragma once

#include "api/route.h"

namespace driftway {

// The first epoch that no node can have sealed. One that is not level with its peers must go by the clock.
Epoch end_of_any_log(const Call& call);

bool asks_for_outdated_held(const Call& call);  // Its epoch is `held`, and a later one may be sealed.

// Every method throws HttpError.
class Period {
 public:
  static constexpr std::uint32_t kUsualEpochs = 30 * 24;

  explicit Period(const Call& call);

  // Those that closed from `from` to `to`, where a date is its whole day. Epochs that the history lacks have no known
  // time, so they are taken in wherever they might belong. Dates can go back, and all between two that fit is taken in
  // too.
  EpochRange epochs() const;
  // Dates can go back, so one of those may have a date that does not fit. For an epoch that the history has.
  bool fits_date_of(Epoch epoch) const;

  // The complete epochs whose verdicts were the newest at `from` and at `to`. By default, the last two, or the ends of
  // the day that `to` names.
  std::array<history::EpochNote, 2> ends() const;

  // The history lacks the period's last epochs, or may lack them, so the answer is out of date.
  bool is_behind() const { return lacks_its_end_from(notes_.back().epoch + 1); }
  // The same, for an answer that lacks every epoch from `first` on. It may lack one that has only just been sealed.
  bool lacks_its_end_from(Epoch first) const { return first + (is_level_ && end() == end_of_log_ ? 1 : 0) < end(); }

 private:
  using Bound = std::variant<Epoch, WallTime>;
  static std::optional<Bound> bound_of(const Call& call, const char* name);
  history::EpochNote verdict_at(const Bound& bound, const char* name) const;
  history::EpochNote last_complete_before(Epoch end, const char* name) const;
  Epoch end_at(const Bound& bound) const;
  Epoch end() const { return to_ ? end_at(*to_) : end_of_log_; }

  std::optional<Bound> from_;
  std::optional<Bound> to_;
  bool is_to_a_day_;
  std::vector<history::EpochNote> notes_;
  Epoch end_of_log_;
  Seconds epoch_length_;
  bool is_level_;
  Gaps gaps_;
};

}  // namespace driftway
