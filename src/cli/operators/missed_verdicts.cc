#include "cli/operators/missed_verdicts.h"

#include "client/past_verdict.h"

namespace driftway {
namespace {

constexpr std::size_t kMissedEpochsThatAllKeep = 47;  // With the newest, a default node's recent ones.
constexpr Seconds kLongestFruitlessLookBack{120};     // The newest verdict's message waits for it.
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
  Random random(system_entropy(), "missed verdicts");
  const std::optional<client::Client> saved = client_saved_in(session_.state);
  const auto former = saved ? saved->known_mirrors() : std::vector<client::MirrorAddress>{};  // A bad hour names none.
  // Drawn each time, since a mirror rations its old epochs.
  const auto ask = [&](const std::function<void(const client::Source&)>& get) {
    const std::vector<std::string> sources =
        session_.sources.empty() ? client::draw_mirrors(client::mirrors_of(newest.verdict), random, former)
                                 : session_.sources;
    return client::ask_in_turn(sources, *session_.new_transport({}), {.run = get});
  };

  std::vector<client::Skip> skips;
  if (trusted_ && newest.restarted_at > seen) {
    ask([&](const client::Source& source) {
      client::Checkpoint ahead = *trusted_;
      client::follow_to(ahead, end, source);
      skips = std::move(ahead.trail.restarts);
    });
  }
  std::vector<Epoch> missed;
  for (Epoch epoch = seen + 1; epoch < end; epoch = epoch + 1) {
    const auto has_it = [&](const client::Skip& skip) { return skip.base < epoch && epoch < skip.first_epoch; };
    if (std::ranges::none_of(skips, has_it)) missed.push_back(epoch);
  }

  std::size_t unseen = missed.size();
  std::size_t whole_up_to = 0;  // From the last verdict taken.
  const auto next_deadline = [&] { return clock_.now().steady + kLongestFruitlessLookBack; };
  SteadyTime deadline = next_deadline();
  const std::size_t recent = missed.size() - std::min(missed.size(), kMissedEpochsThatAllKeep);
  for (std::size_t turn = 0; trusted_ && turn < missed.size(); ++turn) {
    if (clock_.now().steady >= deadline) {
      if (turn > recent) break;
      turn = recent;
      deadline = next_deadline();
    }
    std::optional<Verdict> verdict;
    const std::vector<client::Problem> problems = ask([&](const client::Source& source) {
      verdict = client::past_verdict(*trusted_, missed[turn], source, clock_.now().wall);
      --unseen;
      if (turn == whole_up_to) whole_up_to = turn + 1;
      deadline = next_deadline();
    });
    if (verdict) {
      if (std::exchange(whole_up_to, turn + 1) <= turn) after_gap(*verdict);
      take(*verdict);
    } else if (!problems.empty()) {
      session_.notice(fmt::format("for epoch {}, passed over {}: {}", missed[turn].value, problems.front().source,
                                  problems.front().cause));
    }
  }
  if (whole_up_to < missed.size()) after_gap(newest.verdict);
  if (unseen == 0) return;
  session_.notice(fmt::format(
      "{} of the verdicts between epochs {} and {} cannot be had, so a loss in them is told without its reason", unseen,
      seen.value, end.value));
}

}  // namespace driftway
