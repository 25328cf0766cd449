#include "api/period.h"

#include <ranges>

#include "files/utc_time.h"
#include "http/client/url_text.h"

namespace driftway {

using history::EpochNote;

namespace {

// Wrong clocks end an epoch empty, and give it their date. It closed between the verdicts around it.
std::vector<EpochNote> with_likely_dates(std::vector<EpochNote> notes) {
  for (WallTime next = WallTime::max(); EpochNote & note : std::views::reverse(notes)) {
    note.complete ? next = note.closed_at : note.closed_at = std::min(note.closed_at, next);
  }
  for (WallTime last = WallTime::min(); EpochNote & note : notes) {
    note.complete ? last = note.closed_at : note.closed_at = std::max(note.closed_at, last);
  }
  return notes;
}

// People type 12:00+01:00, and a query reads that plus sign as a space.
std::string with_offset_sign(std::string time) {
  const std::size_t space = time.rfind(' ');
  const bool is_after_minutes = space != std::string::npos && space > time.find(':');
  if (is_after_minutes && std::isdigit(static_cast<unsigned char>(time[space + 1])) != 0) time[space] = '+';
  return time;
}

}  // namespace

Epoch end_of_any_log(const Call& call) {
  constexpr std::int64_t kMostEpochsDue = 100'000;  // So that a wrong clock cannot make a period endless.
  const NodeView& view = call.view;
  const bool is_sealed = view.stage == Stage::kSealed || (!view.caught_up && view.is_behind());
  const Milliseconds overdue = call.sources.clock.now().wall - view.closes_at;
  if (view.caught_up || overdue < Milliseconds{}) return view.epoch + (is_sealed ? 1 : 0);
  return view.epoch + static_cast<std::uint32_t>(1 + std::min(overdue / call.genesis().epoch_length, kMostEpochsDue));
}

bool asks_for_outdated_held(const Call& call) {
  return call.text("epoch") == "held" && !call.view.caught_up && end_of_any_log(call) > call.view.epoch;
}

Period::Period(const Call& call)
    : from_(bound_of(call, "from")),
      to_(bound_of(call, "to")),
      is_to_a_day_(to_ && std::holds_alternative<WallTime>(*to_) && !url_unescaped(call.text("to")).contains(':')),
      notes_(with_likely_dates(call.sources.history->notes({{}, call.view.epoch + 1}))),
      end_of_log_(end_of_any_log(call)),
      epoch_length_(call.genesis().epoch_length),
      is_level_(call.view.caught_up),
      gaps_(call.gaps()) {
  if (from_ && to_ && from_->index() == to_->index() && *from_ > *to_) {
    throw HttpError(HttpStatus::kBadRequest, "from", "`from` is later than `to`");
  }
  if (notes_.empty()) throw HttpError(HttpStatus::kNotFound, "epoch", "this node's history has no epoch yet");
  end_of_log_ = std::max(end_of_log_, notes_.back().epoch + 1);
}

std::optional<Period::Bound> Period::bound_of(const Call& call, const char* name) {
  if (!call.parameters.contains(name)) return std::nullopt;
  const std::string text = with_offset_sign(url_unescaped(call.text(name)));
  if (text.find_first_not_of("0123456789") == std::string::npos) {
    constexpr EpochRange kDatesAndUnixTimes{{19'700'101}, {4'000'000'000}};
    const Epoch epoch{call.number(name)};
    if (epoch < std::max(kDatesAndUnixTimes.first, call.view.epoch + kUsualEpochs) || epoch >= kDatesAndUnixTimes.end) {
      return epoch;
    }
    throw HttpError(HttpStatus::kBadRequest, name, "there is no epoch {}: write a date as in 2027-03-01", epoch.value);
  }
  try {
    // Times are printed in whole minutes or seconds, and one that is given back must take in its own epoch.
    const std::size_t colon = text.find(':');
    Milliseconds length = std::chrono::days{1};
    if (colon != std::string::npos)
      length = text.find(':', colon + 1) == colon + 3 ? Seconds{1} : std::chrono::minutes{1};
    return parse_utc(text) + (name == std::string_view("to") ? length - Milliseconds{1} : Milliseconds{});
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, name, "{}, or an epoch's number", cause.what());
  }
}

// The first epoch that is known to be after the bound.
Epoch Period::end_at(const Bound& bound) const {
  if (const auto* epoch = std::get_if<Epoch>(&bound)) return std::min(*epoch, end_of_log_ - 1) + 1;
  const WallTime time = std::get<WallTime>(bound);
  const auto last =
      std::find_if(notes_.rbegin(), notes_.rend(), [&](const EpochNote& note) { return note.closed_at <= time; });
  if (last != notes_.rbegin()) return last.base()->epoch;
  const Epoch unknown = notes_.back().epoch + 1;
  const std::int64_t closes_since = (time - notes_.back().closed_at) / epoch_length_;
  return unknown + static_cast<std::uint32_t>(std::min<std::int64_t>(closes_since, end_of_log_.value - unknown.value));
}

EpochRange Period::epochs() const {
  const Epoch end = this->end();
  Epoch first = end - std::min(end.value, kUsualEpochs);
  if (const auto* time = from_ ? std::get_if<WallTime>(&*from_) : nullptr) {
    const auto oldest = std::ranges::find_if(notes_, [&](const EpochNote& note) { return note.closed_at >= *time; });
    first = oldest == notes_.begin() ? Epoch{} : std::prev(oldest)->epoch + 1;
  } else if (from_) {
    first = std::get<Epoch>(*from_);
  }
  first = std::clamp(first, Epoch{1}, end);  // Epoch 0 judges nobody.
  return {first, end};
}

bool Period::fits_date_of(Epoch epoch) const {
  const auto note = std::ranges::lower_bound(notes_, epoch, {}, &EpochNote::epoch);
  const auto* from = from_ ? std::get_if<WallTime>(&*from_) : nullptr;
  const auto* to = to_ ? std::get_if<WallTime>(&*to_) : nullptr;
  if (note == notes_.end() || note->epoch != epoch) return true;  // It has only just been added.
  return (from == nullptr || *from <= note->closed_at) && (to == nullptr || note->closed_at <= *to);
}

EpochNote Period::last_complete_before(Epoch end, const char* name) const {
  // For any epochs after the history's last, `is_behind` speaks.
  for (Epoch epoch = std::min(end - 1, notes_.back().epoch); epoch != Epoch{0}; epoch = epoch - 1) {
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
  EpochNote note = last_complete_before(end_at(bound), name);
  if (const auto* time = std::get_if<WallTime>(&bound)) {  // Slow clocks may have dated that one, long after.
    for (const EpochNote& other : notes_) {
      if (other.complete && other.closed_at > note.closed_at && other.closed_at <= *time) note = other;
    }
  }
  if (epoch != nullptr && note.epoch != *epoch) {
    throw HttpError(HttpStatus::kNotFound, name, "epoch {} was {}. The last verdict before it is that of epoch {}",
                    epoch->value, gaps_.that_skips(*epoch) != nullptr ? "skipped by a restart" : "incomplete",
                    note.epoch.value);
  }
  return note;
}

std::array<EpochNote, 2> Period::ends() const {
  const EpochNote last = to_ ? verdict_at(*to_, "to") : last_complete_before(notes_.back().epoch + 1, "to");
  // A period that begins before the network did begins with its first verdict, if this node has seen that.
  const auto oldest = std::ranges::find_if(notes_, &EpochNote::complete);
  std::optional<Bound> from = from_;
  if (!from && is_to_a_day_) from = std::get<WallTime>(to_.value()) + Milliseconds{1} - std::chrono::days{1};
  const auto* start = from ? std::get_if<WallTime>(&*from) : nullptr;
  const auto known_before =
      std::ranges::count_if(notes_.begin(), oldest, [](const EpochNote& note) { return note.epoch != Epoch{0}; });
  if (start != nullptr && *start < oldest->closed_at && oldest->epoch.value == known_before + 1) return {*oldest, last};
  const EpochNote first = from ? verdict_at(*from, "from") : last_complete_before(last.epoch, "from");
  if (first.epoch > last.epoch) throw HttpError(HttpStatus::kBadRequest, "from", "`from` is later than `to`");
  return {first, last};
}

}  // namespace driftway
