// Verdicts of a few relays, written with a letter for each epoch from epoch 1.
#pragma once

#include "files/utc_time.h"
#include "history/indexing.h"

namespace driftway::test {

// A relay is verified by other places (v) or its own town (t), rejected (r), offline (u), not enrolled (-), or verified
// in Iceland (m) and not in Germany. The first relay's letters also mark epochs as incomplete (i), not kept (?) or
// damaged (!). Epoch N closes N hours into 1 March 2027.
struct MadeUpLog final : Archive {
  using Letters = std::map<std::string, std::string>;
  explicit MadeUpLog(Letters by_id) : letters(std::move(by_id)) {}

  Epoch end() const { return {static_cast<std::uint32_t>(letters.begin()->second.size() + 1)}; }
  char first_letter(Epoch epoch) const { return letters.begin()->second.at(epoch.value - 1); }

  static std::uint8_t score_of(const std::string& id, Epoch epoch) {
    return (std::hash<std::string>()(id) + epoch.value) % 101;
  }

  Verdict verdict(Epoch epoch) const {
    Verdict made{.epoch = epoch,
                 .complete = first_letter(epoch) != 'i',
                 .closed_at = parse_utc("2027-03-01") + std::chrono::hours{epoch.value} + Milliseconds{250}};
    for (const auto& [id, own] : letters) {
      const char letter = own.at(epoch.value - 1);
      if (!made.complete || letter == '-') continue;
      const Reason reason = letter == 'r'   ? Reason::kContradicted
                            : letter == 'u' ? Reason::kOffline
                                            : Reason::kSupported;
      const Claim claim = letter == 'm' ? moved : Claim{{{'D', 'E'}}, {501, 87}};
      const Basis basis = reason != Reason::kSupported ? Basis::kNone
                          : letter == 't'              ? Basis::kOwnTown
                                                       : Basis::kOtherPlaces;
      made.relays.push_back({id, parse_addresses("192.0.2.1"), claim});
      made.findings.push_back(
          {.status = status_of(reason), .reason = reason, .score_percent = score_of(id, epoch), .basis = basis});
    }
    return made;
  }

  std::optional<Bytes> get(const Key& key) const override {
    if (key.table != Table::kVerdict || first_letter(key.epoch) == '?') return std::nullopt;
    if (first_letter(key.epoch) == '!') throw Error("a bad sector");
    ++verdicts_read;
    return encode(verdict(key.epoch));
  }

  bool update(history::Index& index, const std::function<bool()>& may_go_on = [] { return true; }) const {
    return update_index(index, nullptr, *this, end(), may_go_on);
  }

  Letters letters;
  Claim moved{{{'I', 'S'}}, {641, -219}};
  mutable int verdicts_read = 0;
};

}  // namespace driftway::test
