// Carries relays' standing from one roster to the next, by id.
#pragma once

#include <algorithm>

#include "study/files.h"

namespace driftway {

template <typename AnySubject>
struct StandingsById {
  using AnyStanding = decltype(AnySubject::standing);
  struct Entry {
    std::string id;
    Claim claim;
    AnyStanding standing;
  };

  Epoch last_epoch;
  std::vector<Entry> entries;  // Sorted by id.

  Epoch next_epoch() const { return last_epoch + 1; }

  // In the first epoch all are founders. Later, a new id or a changed claim is a newcomer.
  std::vector<AnySubject> subjects_of(const StudyRoster& roster) const {
    std::vector<AnySubject> subjects;
    for (std::size_t relay = 0; relay < roster.ids.size(); ++relay) {
      AnySubject subject{.claim = roster.claims[relay]};
      const auto known = std::ranges::lower_bound(entries, roster.ids[relay], {}, &Entry::id);
      if (last_epoch == Epoch{0}) {
        subject.standing = AnyStanding::of_founder();
      } else if (known != entries.end() && known->id == roster.ids[relay] && known->claim == subject.claim) {
        subject.standing = known->standing;
      }
      subjects.push_back(std::move(subject));
    }
    return subjects;
  }

  // Ends next_epoch(). Relays that have left the roster are forgotten.
  void record(const StudyRoster& roster, const std::vector<AnyStanding>& standings) {
    last_epoch = next_epoch();
    entries.clear();
    for (std::size_t relay = 0; relay < roster.ids.size(); ++relay) {
      entries.push_back({roster.ids[relay], roster.claims[relay], standings[relay]});
    }
  }

  // Forgets nobody: the roster may be what was wrong.
  void record_incomplete(const StudyRoster& roster) {
    if (last_epoch == Epoch{0}) {
      record(roster, std::vector(roster.ids.size(), AnyStanding::of_founder()));
    } else {
      last_epoch = next_epoch();
    }
  }
};

}  // namespace driftway
