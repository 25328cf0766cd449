#include "api/period.h"

#include "files/utc_time.h"
#include "http/client/url_text.h"

namespace driftway {

using history::EpochNote;

Period::Period(const Call& call)
    : from_(bound_of(call, "from")),
      to_(bound_of(call, "to")),
      notes_(call.sources.history->notes({{}, call.view.epoch + 1})) {
  if (from_ && to_ && from_->index() == to_->index() && *from_ > *to_) {
    throw HttpError(HttpStatus::kBadRequest, "from", "`from` is later than `to`");
  }
  if (notes_.empty()) throw HttpError(HttpStatus::kNotFound, "epoch", "this node's history has no epoch yet");
}

std::optional<Period::Bound> Period::bound_of(const Call& call, const char* name) {
  if (!call.parameters.contains(name)) return std::nullopt;
  const std::string text = url_unescaped(call.text(name));
  if (text.find_first_not_of("0123456789") == std::string::npos) return Epoch{call.number(name)};
  try {
    const bool ends_a_day = name == std::string_view("to") && !text.contains(':');
    // Times are printed in whole seconds, and one that is given back must take in its own epoch.
    const Milliseconds length = ends_a_day ? std::chrono::days{1} : Seconds{1};
    return parse_utc(text) + (name == std::string_view("to") ? length - Milliseconds{1} : Milliseconds{});
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, name, "{}, or an epoch's number", cause.what());
  }
}

std::span<const EpochNote> Period::closed_by(WallTime time) const {
  return {notes_.begin(), std::ranges::upper_bound(notes_, time, {}, &EpochNote::closed_at)};
}

// The first epoch that is known to be after the bound.
Epoch Period::end_at(const Bound& bound) const {
  const Epoch newest = notes_.back().epoch;
  if (const auto* epoch = std::get_if<Epoch>(&bound)) return std::min(*epoch, newest) + 1;
  const std::size_t closed = closed_by(std::get<WallTime>(bound)).size();
  return closed < notes_.size() ? notes_[closed].epoch : newest + 1;
}

EpochRange Period::epochs() const {
  const Epoch end = end_at(to_.value_or(notes_.back().epoch));
  Epoch first = end - std::min(end.value, kUsualEpochs);
  if (const auto* time = from_ ? std::get_if<WallTime>(&*from_) : nullptr) {
    const std::span earlier = closed_by(*time - Milliseconds{1});
    first = earlier.empty() ? Epoch{} : earlier.back().epoch + 1;
  } else if (from_) {
    first = std::get<Epoch>(*from_);
  }
  first = std::clamp(first, Epoch{1}, end);  // Epoch 0 judges nobody.
  return {first, end};
}

EpochNote Period::last_complete_before(Epoch end, const char* name) const {
  for (Epoch epoch = end - 1; epoch != Epoch{0}; epoch = epoch - 1) {
    const auto note = std::ranges::lower_bound(notes_, epoch, {}, &EpochNote::epoch);
    if (note->epoch != epoch) {
      throw HttpError(HttpStatus::kNotFound, name, "this node's history lacks epoch {}: ask an archive node",
                      epoch.value);
    }
    if (note->complete) return *note;
  }
  throw HttpError(HttpStatus::kNotFound, name, "there was no verdict that early");
}

EpochNote Period::verdict_at(const Bound& bound, const char* name) const {
  const auto* epoch = std::get_if<Epoch>(&bound);
  if (epoch != nullptr && *epoch > notes_.back().epoch) {
    throw HttpError(HttpStatus::kNotFound, name, "this node's history ends with epoch {}", notes_.back().epoch.value);
  }
  const EpochNote note = last_complete_before(end_at(bound), name);
  if (epoch != nullptr && note.epoch != *epoch) {
    throw HttpError(HttpStatus::kNotFound, name,
                    "epoch {} was incomplete. The last verdict before it is that of epoch {}", epoch->value,
                    note.epoch.value);
  }
  return note;
}

std::array<EpochNote, 2> Period::ends() const {
  const EpochNote last = to_ ? verdict_at(*to_, "to") : last_complete_before(notes_.back().epoch + 1, "to");
  // A period that begins before the network did begins with its first verdict, if this node has seen that.
  const auto oldest = std::ranges::find_if(notes_, &EpochNote::complete);
  const auto* start = from_ ? std::get_if<WallTime>(&*from_) : nullptr;
  const auto known_before =
      std::ranges::count_if(notes_.begin(), oldest, [](const EpochNote& note) { return note.epoch != Epoch{0}; });
  if (start != nullptr && *start < oldest->closed_at && oldest->epoch.value == known_before + 1) return {*oldest, last};
  const EpochNote first = from_ ? verdict_at(*from_, "from") : last_complete_before(last.epoch, "from");
  if (first.epoch > last.epoch) throw HttpError(HttpStatus::kBadRequest, "from", "`from` is later than `to`");
  return {first, last};
}

}  // namespace driftway
