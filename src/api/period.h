// The parameters `from` and `to`, each of which is an epoch's number, a date or a UTC time.
#pragma once

#include "api/route.h"

namespace driftway {

// Every method throws HttpError.
class Period {
 public:
  static constexpr std::uint32_t kUsualEpochs = 30 * 24;

  explicit Period(const Call& call);

  // Those that closed from `from` to `to`, where a date is its whole day. Epochs that the history lacks have no known
  // time, so they are taken in wherever they might belong.
  EpochRange epochs() const;

  // The complete epochs whose verdicts were the newest at `from` and at `to`. By default, the last two.
  std::array<history::EpochNote, 2> ends() const;

 private:
  using Bound = std::variant<Epoch, WallTime>;
  static std::optional<Bound> bound_of(const Call& call, const char* name);
  std::span<const history::EpochNote> closed_by(WallTime time) const;
  history::EpochNote verdict_at(const Bound& bound, const char* name) const;
  history::EpochNote last_complete_before(Epoch end, const char* name) const;
  Epoch end_at(const Bound& bound) const;

  std::optional<Bound> from_;
  std::optional<Bound> to_;
  std::vector<history::EpochNote> notes_;
};

}  // namespace driftway
