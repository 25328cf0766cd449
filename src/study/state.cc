#include "study/state.h"

#include "files/whole_file.h"
#include "frozen/format1/door.h"
#include "frozen/format2/relays.h"

namespace driftway {
namespace {

// The file is this line, the digest of the rest, and the encoding of StudyState.
constexpr std::string_view kVersionLine = "driftway study state 4\n";
// The releases before it kept only the standings.
constexpr std::string_view kRule2Line = "driftway study state 3\n";
constexpr std::string_view kRule1Line = "driftway study state 2\n";
constexpr std::string_view kFormat1Line = "driftway study state 1\n";
constexpr std::string_view kFileName = "state";

std::filesystem::path file_in(const std::filesystem::path& folder) {
  const std::filesystem::file_status found = status(folder);
  if (exists(found) && !is_directory(found)) throw Error("--state: {} is not a folder", folder.string());
  return folder / kFileName;
}

template <bool IsFormat1>
struct OldSubject {
  struct Upgraded {
    KeptStanding kept;

    static Upgraded read(Reader& reader) {
      return {IsFormat1 ? format1::read_standing(reader) : reader.get<format2::Standing>().kept()};
    }
  } standing;
};

template <bool IsFormat1>
StudyState upgraded_state(ByteView body, RuleVersion rules) {
  const auto old = decode_within<StandingsById<OldSubject<IsFormat1>>>(StudyState::kBudget, body);
  StudyState state{rules, {old.last_epoch}};
  for (const auto& [id, claim, standing] : old.entries) state.after.entries.push_back({id, claim, standing.kept});
  return state;
}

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
  if (!exists(path)) return {};
  const std::string content = read_file(path);
  try {
    const std::string_view line = std::string_view(content).substr(0, kVersionLine.size());
    const bool is_of_rule1 = line == kFormat1Line || line == kRule1Line;
    require(is_of_rule1 || line == kRule2Line || line == kVersionLine, "it is not a state file of this version");
    const auto expected = Reader(bytes_of(content).subspan(line.size())).get<Digest>();
    const ByteView body = bytes_of(content).subspan(line.size() + expected.bytes.size());
    require(hash_bytes(is_of_rule1 ? "study state" : line, body) == expected, "it is damaged");
    if (line == kVersionLine) return decode<StudyState>(body);
    if (line == kFormat1Line) return upgraded_state<true>(body, {1});
    return upgraded_state<false>(body, is_of_rule1 ? RuleVersion{1} : RuleVersion{2});
  } catch (const Invalid& error) {
    throw Error("{}: {}; restore it, or start again with an empty folder", path.string(), error.what());
  }
}

void StudyState::save(const std::filesystem::path& folder) const {
  create_directories(folder);
  const Bytes body = encode(*this);
  write_file_atomically(folder / kFileName, fmt::format("{}{}{}", kVersionLine,
                                                        text_of(hash_bytes(kVersionLine, body).bytes), text_of(body)));
}

void StudyState::record(const Digest& name, RuleVersion version, const StudyRoster& roster,
                        const Assessment& assessment) {
  last_name = name;
  rules = version;
  before = after;
  if (assessment.complete) {
    after.record(roster, assessment.standings);
  } else {
    after.record_incomplete(roster);
  }
}

}  // namespace driftway
