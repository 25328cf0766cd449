#include "history/index.h"

#include <numeric>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "geo/zone_map.h"

namespace driftway::history {
namespace {

// The slots of a volume, which is filed under its first epoch. Alarms and scores are under their own epoch.
constexpr std::uint32_t kNotesSlot = 0;
constexpr std::uint32_t kAlarmsSlot = 1;
constexpr std::uint32_t kFirstShelfSlot = 2;
constexpr std::uint32_t kShelves = 64;
constexpr std::uint32_t kExaminedSlot = kFirstShelfSlot + kShelves + kSignsVersion;
constexpr std::uint32_t kScoresSlot = 1 << 15;
constexpr std::uint32_t kScoredSlot = kScoresSlot + 1;
constexpr std::uint32_t kFirstTalliesSlot = 1 << 16;
constexpr Country kEverywhere{};
constexpr std::size_t kMostAlarmedEpochsInMemory = 48;

// Counted from the start of the volume.
struct Run {
  std::uint16_t first = 0;
  std::uint16_t end = 0;
  Mark mark;
};

// One relay's runs in one volume, ascending. A run takes about five bytes before it is compressed.
struct Runs {
  std::vector<Run> runs;

  void add(std::uint16_t at, const Mark& mark) {
    auto run = runs.insert(std::ranges::upper_bound(runs, at, {}, &Run::first),
                           {at, static_cast<std::uint16_t>(at + 1), mark});
    const auto join_next = [&](auto earlier) {
      const auto later = std::next(earlier);
      if (later == runs.end() || earlier->end != later->first || earlier->mark != later->mark) return;
      earlier->end = later->end;
      runs.erase(later);
    };
    join_next(run);
    if (run != runs.begin()) join_next(std::prev(run));
  }

  const Mark* find(Epoch epoch) const {
    const std::uint32_t at = epoch.value % kVolumeEpochs;
    const auto run = std::ranges::upper_bound(runs, at, {}, &Run::end);
    return run != runs.end() && run->first <= at ? &run->mark : nullptr;
  }

  // Nearly every run follows the last without a gap and has its claim. One bit beside its length says so.
  void write(Writer& writer) const {
    writer.count(runs.size());
    for (Run last; const Run& run : runs) {
      const bool follows = run.first == last.end && run.mark.claim == last.mark.claim;
      writer.count(2 * (run.end - run.first) + (follows ? 1 : 0));
      if (!follows) writer.raw(encode(run.first, run.mark.claim));
      writer.put(run.mark.status);
      writer.put(run.mark.reason);
      writer.put(run.mark.basis);
      last = run;
    }
  }

  static Runs read(Reader& reader) {
    Runs all;
    Run run;
    for (std::uint64_t left = reader.count(); left > 0; --left) {
      const std::uint64_t length_and_bit = reader.count();
      const bool follows = length_and_bit % 2 == 1;
      run.first = follows ? run.end : reader.get<std::uint16_t>();
      run.end = static_cast<std::uint16_t>(run.first + length_and_bit / 2);
      run.mark = {follows ? run.mark.claim : reader.get<Claim>(), reader.get<Status>(), reader.get<Reason>(),
                  reader.get<Basis>()};
      all.runs.push_back(run);
    }
    return all;
  }
};

struct Shelved {
  std::string id;
  Bytes runs;  // Decoded only for the relays that are wanted.
};
using Shelf = std::vector<Shelved>;
using Scores = std::array<Bytes, kShelves>;
using Notes = std::vector<EpochNote>;
using Tallies = std::vector<Tally>;  // From the volume's first epoch, to the last in which a relay claims the country.

std::uint32_t shelf_of(const std::string& id) { return hash_bytes("shelf", bytes_of(id)).bytes[0] % kShelves; }

std::uint32_t tallies_slot(Country country) {
  const auto [first, second] = country.code;
  return kFirstTalliesSlot + (static_cast<std::uint8_t>(first) << 8U) + static_cast<std::uint8_t>(second);
}

template <typename List>
List filed(const Archive& store, Epoch epoch, std::uint32_t slot) {
  const std::optional<Bytes> bytes = store.get({.epoch = epoch, .slot = slot});
  return bytes ? decode<List>(*bytes) : List{};
}

Write filing(Epoch epoch, std::uint32_t slot, const auto& list) {
  return {{.epoch = epoch, .slot = slot}, encode(list)};
}

void count_in(Tally& tally, const Mark& mark) {
  ++(mark.is_verified() ? tally.verified : mark.status == Status::kRejected ? tally.rejected : tally.unverified);
  if (mark.is_verified() && mark.basis >= Basis::kOtherPlaces) ++tally.by_other_places;
}

std::vector<Country> territories_at(const Claim& claim) {
  std::vector<Country> found;
  std::ranges::copy_if(all_countries(), std::back_inserter(found), [&](Country place) {
    return place != claim.country && state_of(place) == claim.country && in_country({place, claim.position});
  });
  return found;
}

// By territory, of those who claim its state at a point there. Every release has filed the claims on the shelves.
std::map<Country, Tallies> count_territories(const Archive& store, Epoch volume) {
  std::map<Claim, std::vector<Country>> territories;
  std::map<Country, Tallies> tallies;
  for (std::uint32_t shelf = 0; shelf < kShelves; ++shelf) {
    for (const Shelved& relay : filed<Shelf>(store, volume, kFirstShelfSlot + shelf)) {
      for (const auto& [first, end, mark] : decode<Runs>(relay.runs).runs) {
        const auto [known, is_new] = territories.try_emplace(mark.claim);
        if (is_new) known->second = territories_at(mark.claim);
        for (const Country territory : known->second) {
          Tallies& own = tallies.try_emplace(territory, kVolumeEpochs).first->second;
          for (std::size_t at = first; at < end; ++at) count_in(own.at(at), mark);
        }
      }
    }
  }
  return tallies;
}

// One volume, in memory while epochs are added to it.
class OpenVolume {
 public:
  OpenVolume(const Archive& store, Epoch first)
      : store_(store),
        first_(first),
        notes_(filed<Notes>(store, first, kNotesSlot)),
        scored_(filed<std::vector<Epoch>>(store, first, kScoredSlot)) {
    for (std::uint32_t shelf = 0; shelf < kShelves; ++shelf) {
      for (auto& [id, runs] : filed<Shelf>(store, first, kFirstShelfSlot + shelf)) {
        relays_.emplace(std::move(id), decode<Runs>(runs));
      }
    }
  }

  void add(const Verdict& verdict) {
    require(volume_of(verdict.epoch) == first_ && std::ranges::count(scored_, verdict.epoch) == 0,
            "the verdict is not one that this volume of the history lacks");
    Scores scores;
    for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
      scores.at(shelf_of(verdict.relays[row].id)).push_back(verdict.findings[row].score_percent);
    }
    scored_.push_back(verdict.epoch);
    if (verdict.complete) scores_.push_back(filing(verdict.epoch, kScoresSlot, scores));

    const auto place = std::ranges::lower_bound(notes_, verdict.epoch, {}, &EpochNote::epoch);
    if (place != notes_.end() && place->epoch == verdict.epoch) return;
    EpochNote& note = *notes_.insert(place, {verdict.epoch, verdict.closed_at, verdict.complete});
    if (!verdict.complete) note.alarms.emplace();
    const auto at = static_cast<std::uint16_t>(verdict.epoch.value - first_.value);
    for (const auto& [id, mark] : roll_of(verdict)) {
      relays_[id].add(at, mark);
      count_in(tally(mark.claim.country, at), mark);
      count_in(tally(kEverywhere, at), mark);
    }
  }

  std::vector<Write> writes() && {
    std::vector<Write> all = std::move(scores_);
    all.push_back(filing(first_, kNotesSlot, notes_));
    all.push_back(filing(first_, kScoredSlot, scored_));
    for (const auto& [slot, tallies] : tallies_) all.push_back(filing(first_, slot, tallies));
    std::array<std::vector<const std::pair<const std::string, Runs>*>, kShelves> shelves;
    for (const auto& relay : relays_) shelves.at(shelf_of(relay.first)).push_back(&relay);
    for (std::uint32_t slot = kFirstShelfSlot; const auto& relays : shelves) {
      Shelf shelf;
      for (const auto* relay : relays) shelf.push_back({relay->first, encode(relay->second)});
      all.push_back(filing(first_, slot++, shelf));
    }
    return all;
  }

 private:
  Tally& tally(Country country, std::size_t at) {
    const auto [entry, is_new] = tallies_.try_emplace(tallies_slot(country));
    Tallies& tallies = entry->second;
    if (is_new) tallies = filed<Tallies>(store_, first_, entry->first);
    if (tallies.size() <= at) tallies.resize(at + 1);
    return tallies[at];
  }

  const Archive& store_;
  Epoch first_;
  Notes notes_;
  std::vector<Epoch> scored_;
  std::vector<Write> scores_;
  std::unordered_map<std::string, Runs> relays_;
  std::unordered_map<std::uint32_t, Tallies> tallies_;  // By slot.
};

}  // namespace

std::string_view to_string(Blank blank) {
  constexpr std::array kNames{"not-enrolled", "incomplete", "not-kept", "skipped"};
  return kNames.at(std::to_underlying(blank));
}

std::vector<EpochNote> Index::notes(EpochRange epochs) const {
  Notes found;
  for (Epoch volume = volume_of(epochs.first); volume < epochs.end; volume = volume + kVolumeEpochs) {
    for (EpochNote& each : filed<Notes>(*store_, volume, kNotesSlot)) {
      if (each.epoch >= epochs.first && each.epoch < epochs.end) found.push_back(std::move(each));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (const auto& [first, end] : skipped_) {
    Notes blanks;
    for (Epoch epoch = std::max(first, epochs.first); epoch < std::min(end, epochs.end); epoch = epoch + 1) {
      blanks.push_back({epoch});
    }
    const auto place_of = [&](Epoch epoch) { return std::ranges::lower_bound(found, epoch, {}, &EpochNote::epoch); };
    found.insert(found.erase(place_of(first), place_of(end)), blanks.begin(), blanks.end());
  }
  return found;
}

bool Index::is_skipped(Epoch epoch) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(skipped_, [&](const EpochRange& each) { return each.first <= epoch && epoch < each.end; });
}

void Index::set_skipped(std::vector<EpochRange> ascending) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::equal(skipped_, ascending, {}, &EpochRange::end, &EpochRange::end)) return;
  skipped_ = std::move(ascending);
  ++revision_;
}

std::optional<EpochNote> Index::note(Epoch epoch) const {
  const Notes found = notes({epoch, epoch + 1});
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::set<Epoch> Index::examined_by_this_version(Epoch end) const {
  std::set<Epoch> found;
  for (Epoch volume; volume < end; volume = volume + kVolumeEpochs) {
    for (const Epoch epoch : filed<std::vector<Epoch>>(*store_, volume, kExaminedSlot)) found.insert(epoch);
  }
  return found;
}

std::vector<Tally> Index::tallies(const std::set<Country>& countries, std::span<const EpochNote> epochs,
                                  const std::set<Country>& left_out) const {
  std::vector<Tally> sums(epochs.size());
  for (const Country country : countries.empty() ? std::set{kEverywhere} : countries) {
    Tallies of_volume;
    for (std::size_t row = 0; row < epochs.size(); ++row) {
      const Epoch epoch = epochs[row].epoch;
      if (row == 0 || volume_of(epochs[row - 1].epoch) != volume_of(epoch)) {
        of_volume = filed<Tallies>(*store_, volume_of(epoch), tallies_slot(country));
        of_volume.resize(kVolumeEpochs);
      }
      const Tally& own = of_volume[epoch.value % kVolumeEpochs];
      sums[row].verified += own.verified;
      sums[row].by_other_places += own.by_other_places;
      sums[row].unverified += own.unverified;
      sums[row].rejected += own.rejected;
    }
  }
  std::shared_ptr<const Territories> apart;
  for (std::size_t row = 0; !left_out.empty() && row < epochs.size(); ++row) {
    const Epoch epoch = epochs[row].epoch;
    if (row == 0 || volume_of(epochs[row - 1].epoch) != volume_of(epoch)) apart = territories_in(volume_of(epoch));
    for (const auto& [territory, far] : apart->tallies) {
      if (!left_out.contains(territory)) continue;
      for (const auto count : {&Tally::verified, &Tally::by_other_places, &Tally::unverified, &Tally::rejected}) {
        sums[row].*count -= std::min(sums[row].*count, far[epoch.value % kVolumeEpochs].*count);
      }
    }
  }
  return sums;
}

// The notes are read first, so the shelves have at least those epochs.
std::shared_ptr<const Index::Territories> Index::territories_in(Epoch volume) const {
  const std::size_t epochs = filed<Notes>(*store_, volume, kNotesSlot).size();
  const std::scoped_lock lock(territories_mutex_);
  std::shared_ptr<const Territories>& known = territories_[volume];
  if (!known || known->epochs != epochs) {
    known = std::make_shared<const Territories>(Territories{epochs, count_territories(*store_, volume)});
  }
  return known;
}

std::vector<Roll> Index::rolls(std::span<const Epoch> epochs) const {
  std::set<Epoch> volumes;
  for (const Epoch epoch : epochs) volumes.insert(volume_of(epoch));
  std::vector<Roll> found(epochs.size());
  for (const Epoch volume : volumes) {
    Shelf all;
    for (std::uint32_t shelf = 0; shelf < kShelves; ++shelf) {
      std::ranges::move(filed<Shelf>(*store_, volume, kFirstShelfSlot + shelf), std::back_inserter(all));
    }
    std::ranges::sort(all, {}, &Shelved::id);
    for (Roll& roll : found) roll.reserve(all.size());
    for (Shelved& relay : all) {
      const auto [id, bytes] = std::move(relay);  // So that the rolls take its memory.
      const auto runs = decode<Runs>(bytes);
      for (std::size_t which = 0; which < epochs.size(); ++which) {
        const Mark* mark = volume_of(epochs[which]) == volume ? runs.find(epochs[which]) : nullptr;
        if (mark != nullptr) found[which].push_back({id, *mark});
      }
    }
  }
  return found;
}

std::vector<Alarm> Index::alarms(Epoch epoch) const { return filed<std::vector<Alarm>>(*store_, epoch, kAlarmsSlot); }

std::vector<Stretch> Index::stretches(const std::string& id, EpochRange epochs) const {
  // The notes are read first. Shelves only grow, so they then have every epoch that has a note.
  const Notes known = notes(epochs);
  auto next_note = known.begin();
  std::vector<Stretch> found;
  Runs runs;
  for (Epoch epoch = epochs.first; epoch < epochs.end; epoch = epoch + 1) {
    if (epoch == epochs.first || epoch == volume_of(epoch)) {
      const auto shelf = filed<Shelf>(*store_, volume_of(epoch), kFirstShelfSlot + shelf_of(id));
      const auto own = std::ranges::find(shelf, id, &Shelved::id);
      runs = own == shelf.end() ? Runs{} : decode<Runs>(own->runs);
    }
    std::variant<Mark, Blank> said = Blank::kNotKept;
    if (next_note != known.end() && next_note->epoch == epoch) {
      said = (next_note++)->complete ? Blank::kNotEnrolled : Blank::kIncomplete;
      if (const Mark* mark = runs.find(epoch)) said = *mark;
      if (is_skipped(epoch)) said = Blank::kSkipped;
    }
    if (found.empty() || found.back().said != said) found.push_back({{epoch}, said});
    found.back().epochs.end = epoch + 1;
  }
  return found;
}

Spell Index::spell(const std::string& id, Status status, Epoch epoch) const {
  Epoch since = epoch;
  for (Epoch end = epoch; end > Epoch{1};) {  // Epoch 0 has no verdict.
    const Epoch first = std::max(volume_of(end - 1), Epoch{1});
    const std::vector<Stretch> earlier = stretches(id, {first, std::exchange(end, first)});
    for (const auto& [epochs, said] : std::views::reverse(earlier)) {
      if (const auto* mark = std::get_if<Mark>(&said)) {
        if (mark->status != status) return {status, since, Spell::Before::kOtherStatus};
        since = epochs.first;
      } else if (const Blank blank = std::get<Blank>(said); blank != Blank::kIncomplete && blank != Blank::kSkipped) {
        return {status, since, blank == Blank::kNotKept ? Spell::Before::kNotKept : Spell::Before::kNotEnrolled};
      }
    }
  }
  return {status, since, Spell::Before::kFirstVerdict};
}

std::vector<PastFinding> Index::findings(const std::string& id, EpochRange epochs) const {
  const std::uint32_t shelf = shelf_of(id);
  std::vector<PastFinding> found;
  for (Epoch volume = volume_of(epochs.first); volume < epochs.end; volume = volume + kVolumeEpochs) {
    Runs own;
    std::vector<std::ptrdiff_t> places(kVolumeEpochs + 1);  // By epoch: how many on the shelf come before it.
    for (const auto& [other, bytes] : filed<Shelf>(*store_, volume, kFirstShelfSlot + shelf)) {
      if (other == id) own = decode<Runs>(bytes);
      if (other >= id) continue;
      for (const Run& run : decode<Runs>(bytes).runs) {
        ++places.at(run.first);
        --places.at(run.end);
      }
    }
    std::partial_sum(places.begin(), places.end(), places.begin());
    const Epoch end = std::min(epochs.end, volume + kVolumeEpochs);
    for (Epoch epoch = std::max(epochs.first, volume); epoch < end; epoch = epoch + 1) {
      const Mark* mark = is_skipped(epoch) ? nullptr : own.find(epoch);
      const Bytes scores = mark == nullptr ? Bytes() : filed<Scores>(*store_, epoch, kScoresSlot).at(shelf);
      if (scores.empty()) continue;
      found.push_back({epoch, mark->status, mark->reason, scores.at(places[epoch.value - volume.value]), mark->basis});
    }
  }
  return found;
}

std::vector<Epoch> Index::lacking(EpochRange of_one_volume) const {
  std::set<Epoch> held;
  for (const EpochNote& note : notes(of_one_volume)) {
    if (!note.complete) held.insert(note.epoch);
  }
  for (const Epoch epoch : filed<std::vector<Epoch>>(*store_, volume_of(of_one_volume.first), kScoredSlot)) {
    held.insert(epoch);
  }
  std::vector<Epoch> found;
  for (Epoch epoch = of_one_volume.first; epoch < of_one_volume.end; epoch = epoch + 1) {
    if (!held.contains(epoch)) found.push_back(epoch);
  }
  return found;
}

void Index::add(Epoch volume, const std::function<std::optional<Verdict>()>& next) {
  std::optional<OpenVolume> open;
  while (const std::optional<Verdict> verdict = next()) {
    if (!open) open.emplace(*store_, volume);
    open->add(*verdict);
  }
  if (!open) return;
  store_->commit(std::move(*open).writes());
  ++revision_;
}

void Index::add_alarms(Epoch epoch, const std::vector<Alarm>& raised) {
  auto of_volume = filed<Notes>(*store_, volume_of(epoch), kNotesSlot);
  const auto own = std::ranges::find(of_volume, epoch, &EpochNote::epoch);
  require(own != of_volume.end(), "the history has no note of the alarms' epoch");
  const bool is_revision = own->alarms.has_value();
  std::vector<AlarmNote>& noted = own->alarms.emplace();
  for (const Alarm& alarm : raised) {
    noted.push_back({alarm.country, alarm.signs(), static_cast<std::uint32_t>(alarm.relays.size())});
  }
  auto examined = filed<std::vector<Epoch>>(*store_, volume_of(epoch), kExaminedSlot);
  examined.push_back(epoch);
  std::vector<Write> writes{filing(volume_of(epoch), kNotesSlot, of_volume),
                            filing(volume_of(epoch), kExaminedSlot, examined)};
  if (raised != alarms(epoch)) writes.push_back(filing(epoch, kAlarmsSlot, raised));
  store_->commit(writes);
  ++revision_;
  if (raised.empty() || is_revision) return;
  const std::scoped_lock lock(mutex_);
  alarms_since_start_[epoch] = noted;
  if (alarms_since_start_.size() > kMostAlarmedEpochsInMemory) alarms_since_start_.erase(alarms_since_start_.begin());
}

std::map<Epoch, std::vector<AlarmNote>> Index::alarms_since_start() const {
  const std::scoped_lock lock(mutex_);
  return alarms_since_start_;
}

std::string Index::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

void Index::set_problem(std::string cause) {
  const std::scoped_lock lock(mutex_);
  problem_ = std::move(cause);
}

void Index::repair() try { store_->compact(); } catch (const Error&) {
  const std::scoped_lock lock(territories_mutex_);
  territories_.clear();
  ++revision_;
  throw;
}

}  // namespace driftway::history
