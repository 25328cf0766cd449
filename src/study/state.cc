#include "study/state.h"

#include <algorithm>

#include "files/whole_file.h"
#include "past/format1/door.h"
#include "past/rule2/carry_over.h"

namespace driftway {
namespace {

// The file is this line, the digest of the rest, and the encoding of Saved. Raise the number when Standing or the rule
// changes.
constexpr std::string_view kVersionLine = "driftway study state 3\n";
constexpr std::string_view kRule3Line = "driftway study state 4\n";
constexpr std::string_view kRule1Line = "driftway study state 2\n";
constexpr std::string_view kFormat1Line = "driftway study state 1\n";
constexpr std::string_view kFileName = "state";

template <typename AnyStanding>
struct Saved {
  struct Entry {
    std::string id;
    Claim claim;
    AnyStanding standing;
  };

  Epoch last_epoch;
  std::vector<Entry> entries;
};

std::filesystem::path file_in(const std::filesystem::path& folder) {
  const std::filesystem::file_status found = status(folder);
  if (exists(found) && !is_directory(found)) throw Error("--state: {} is not a folder", folder.string());
  return folder / kFileName;
}

struct Format1Standing {
  Standing upgraded;

  static Format1Standing read(Reader& reader) { return {format1::read_standing(reader)}; }
};

}  // namespace

StudyLock::StudyLock(const std::filesystem::path& folder) {
  const std::filesystem::path path = file_in(folder);
  // Another run may take the folder back at any step, and a third make it again.
  constexpr int kMostTries = 1000;
  for (int tries = 1; !lock_; ++tries) {
    try {
      if (create_directories(folder)) made_ = folder;
      lock_.emplace(path);
    } catch (const NoSuchFolder&) {
      if (tries == kMostTries) throw;
    } catch (const std::filesystem::filesystem_error&) {
      if (tries == kMostTries) throw;
    }
  }
}

StudyLock::~StudyLock() {
  lock_.reset();
  std::error_code not_empty;
  std::filesystem::remove(made_, not_empty);
}

StudyState StudyState::load(const std::filesystem::path& folder) {
  const std::filesystem::path path = file_in(folder);
  StudyState state;
  if (!exists(path)) return state;
  const std::string content = read_file(path);
  try {
    const bool is_format1 = content.starts_with(kFormat1Line);
    state.is_of_older_rule_ = is_format1 || content.starts_with(kRule1Line);
    state.has_rule3_ = content.starts_with(kRule3Line);
    const std::string_view line = state.has_rule3_ ? kRule3Line : kVersionLine;
    require(state.is_of_older_rule_ || content.starts_with(line), "it is not a state file of this version");
    Reader reader(bytes_of(content).subspan(kVersionLine.size()));
    const auto expected = reader.get<Digest>();
    const ByteView body = bytes_of(content).subspan(kVersionLine.size() + expected.bytes.size());
    require(hash_bytes(state.is_of_older_rule_ ? "study state" : line, body) == expected, "it is damaged");
    state.last_epoch_ = Reader(body).get<Epoch>();
    if (is_format1) {
      for (const auto& [id, claim, standing] : decode<Saved<Format1Standing>>(body).entries) {
        state.entries_.push_back({id, claim, standing.upgraded});
      }
    } else if (state.has_rule3_) {
      for (const auto& [id, claim, standing] : decode<Saved<rule3::Standing>>(body).entries) {
        state.rule3_entries_.push_back({id, claim, standing});
      }
    } else {
      for (const auto& [id, claim, standing] : decode<Saved<Standing>>(body).entries) {
        state.entries_.push_back({id, claim, standing});
      }
    }
  } catch (const Invalid& error) {
    throw Error("{}: {}; restore it, or start again with an empty folder", path.string(), error.what());
  }
  return state;
}

void StudyState::save(const std::filesystem::path& folder) const {
  create_directories(folder);
  const Bytes body = has_rule3_ ? encode(last_epoch_, rule3_entries_) : encode(last_epoch_, entries_);
  const std::string_view line = has_rule3_ ? kRule3Line : kVersionLine;
  write_file_atomically(folder / kFileName,
                        fmt::format("{}{}{}", line, text_of(hash_bytes(line, body).bytes), text_of(body)));
}

void StudyState::switch_to_rule3() {
  has_rule3_ = true;
  for (const auto& [id, claim, standing] : std::exchange(entries_, {})) {
    rule3_entries_.push_back({id, claim, rule3::carried_over(standing)});
    is_of_older_rule_ = true;
  }
}

template <typename AnySubject, typename AnyStanding>
std::vector<AnySubject> StudyState::subjects_from(const std::vector<Entry<AnyStanding>>& entries,
                                                  const StudyRoster& roster) const {
  std::vector<AnySubject> subjects;
  for (std::size_t relay = 0; relay < roster.ids.size(); ++relay) {
    AnySubject subject{.claim = roster.claims[relay]};
    const auto known = std::ranges::lower_bound(entries, roster.ids[relay], {}, &Entry<AnyStanding>::id);
    if (last_epoch_ == Epoch{0}) {
      subject.standing = AnyStanding::of_founder();
    } else if (known != entries.end() && known->id == roster.ids[relay] && known->claim == subject.claim) {
      subject.standing = known->standing;
    }
    subjects.push_back(subject);
  }
  return subjects;
}

std::vector<Subject> StudyState::subjects_of(const StudyRoster& roster) const {
  return subjects_from<Subject>(entries_, roster);
}

std::vector<rule3::Subject> StudyState::rule3_subjects_of(const StudyRoster& roster) const {
  return subjects_from<rule3::Subject>(rule3_entries_, roster);
}

template <typename AnyStanding>
std::vector<StudyState::Entry<AnyStanding>> StudyState::end_epoch(const StudyRoster& roster,
                                                                  const std::vector<AnyStanding>& standings) {
  last_epoch_ = next_epoch();
  is_of_older_rule_ = false;
  std::vector<Entry<AnyStanding>> entries;
  entries.reserve(roster.ids.size());
  for (std::size_t relay = 0; relay < roster.ids.size(); ++relay) {
    entries.push_back({roster.ids[relay], roster.claims[relay], standings[relay]});
  }
  return entries;
}

void StudyState::record(const StudyRoster& roster, const std::vector<Standing>& standings) {
  entries_ = end_epoch(roster, standings);
}

void StudyState::record(const StudyRoster& roster, const std::vector<rule3::Standing>& standings) {
  rule3_entries_ = end_epoch(roster, standings);
}

void StudyState::record_incomplete(const StudyRoster& roster) {
  if (last_epoch_ != Epoch{0}) {
    last_epoch_ = next_epoch();
    is_of_older_rule_ = false;
  } else if (has_rule3_) {
    record(roster, std::vector(roster.ids.size(), rule3::Standing::of_founder()));
  } else {
    record(roster, std::vector(roster.ids.size(), Standing::of_founder()));
  }
}

}  // namespace driftway
