#include "cli/operators/missed_verdicts.h"

#include "client/past_verdict.h"

namespace driftway {
namespace {

constexpr std::uint32_t kMissedEpochsThatAllKeep = 47;  // With the newest, a default node's recent ones.
constexpr Seconds kLongestFruitlessLookBack{120};       // The newest verdict's message waits for it.
constexpr std::string_view kSeenCommitteeFile = "seen.checkpoint";

std::optional<client::Client> client_saved_in(const std::filesystem::path& state) {
  try {
    return client::read_client_file(state);
  } catch (const Error&) {  // There is no state yet, or the session will say what is wrong with it.
    return std::nullopt;
  }
}

std::optional<client::Checkpoint> checkpoint_saved_in(const std::filesystem::path& state) {
  return client_saved_in(state).transform([](const client::Client& saved) { return saved.checkpoint(); });
}

}  // namespace

MissedVerdicts::MissedVerdicts(client::SessionOptions session, WatchFolder& folder)
    : session_(std::move(session)), folder_(folder), trusted_(checkpoint_saved_in(folder / kSeenCommitteeFile)) {}

// The session's state may be past `seen` already.
void MissedVerdicts::note_committee(Epoch seen) {
  std::optional<client::Checkpoint> saved = checkpoint_saved_in(session_.state);
  if (!saved || saved->term_start > seen + 1) return;
  saved->mirrors.clear();
  if (trusted_ && encode(*trusted_) == encode(*saved)) return;
  trusted_ = std::move(saved);
  folder_.write(kSeenCommitteeFile, std::string(text_of(client::Client(*trusted_).saved())));
}

void MissedVerdicts::between(Epoch seen, const client::Snapshot& newest, const Take& after_gap, const Take& take) {
  const Epoch end = newest.verdict.epoch;
  if (end <= seen + 1) return;
  const std::uint32_t missed = end.value - seen.value - 1;
  std::uint32_t unseen = missed;
  Epoch whole_up_to = seen + 1;  // From the last verdict taken.
  Random random(system_entropy(), "missed verdicts");
  const std::optional<client::Client> saved = client_saved_in(session_.state);
  const auto former = saved ? saved->known_mirrors() : std::vector<client::MirrorAddress>{};  // A bad hour names none.
  const auto next_deadline = [&] { return clock_.now().steady + kLongestFruitlessLookBack; };
  SteadyTime deadline = next_deadline();
  const Epoch recent = end - std::min(missed, kMissedEpochsThatAllKeep);
  for (Epoch epoch = seen + 1; trusted_ && epoch < end; epoch = epoch + 1) {
    if (clock_.now().steady >= deadline) {
      if (epoch > recent) break;
      epoch = recent;
      deadline = next_deadline();
    }
    std::optional<Verdict> verdict;
    const auto get = [&](const client::Source& source) {
      verdict = client::past_verdict(*trusted_, epoch, source, clock_.now().wall);
      --unseen;
      if (epoch == whole_up_to) whole_up_to = epoch + 1;
      deadline = next_deadline();
    };
    // Drawn for each epoch, since a mirror rations its old ones.
    const std::vector<std::string> sources =
        session_.sources.empty() ? client::draw_mirrors(client::mirrors_of(newest.verdict), random, former)
                                 : session_.sources;
    const std::vector<client::Problem> problems =
        client::ask_in_turn(sources, *session_.new_transport({}), {.run = get});
    if (verdict) {
      if (std::exchange(whole_up_to, epoch + 1) <= epoch) after_gap(*verdict);
      take(*verdict);
    } else if (!problems.empty()) {
      session_.notice(fmt::format("for epoch {}, passed over {}: {}", epoch.value, problems.front().source,
                                  problems.front().cause));
    }
  }
  if (whole_up_to < end) after_gap(newest.verdict);
  if (unseen == 0) return;
  session_.notice(fmt::format(
      "{} of the verdicts between epochs {} and {} cannot be had, so a loss in them is told without its reason", unseen,
      seen.value, end.value));
}

}  // namespace driftway
