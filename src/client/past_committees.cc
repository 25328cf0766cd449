#include "client/past_committees.h"

#include "log/genesis.h"

namespace driftway::client {

PastCommittees::PastCommittees(const NetworkId& network, std::optional<Checkpoint> saved) : network_(network) {
  if (!saved) return;
  saved_start_ = saved->term_start;
  learn(std::move(*saved));
}

void PastCommittees::learn(Checkpoint committee) {
  require(committee.network == network_, "its genesis is another network's");
  committee.mirrors.clear();
  by_start_.try_emplace(committee.term_start, std::move(committee));
}

const Checkpoint& PastCommittees::latest() const {
  if (by_start_.empty()) throw Error("no epoch has been checked");
  return by_start_.rbegin()->second;
}

// A restart may have passed the saved committee over. Only an earlier one can then check it.
bool PastCommittees::is_dead_end(const Checkpoint& committee, const Source& source) const try {
  return committee.term_start == saved_start_ && gaps_at(source, kRestartsPath).that_skips(*saved_start_) != nullptr;
} catch (const Error&) {
  return false;
}

Checkpoint PastCommittees::of(Epoch epoch, const Source& source) {
  if (by_start_.upper_bound(epoch) == by_start_.begin()) {
    const Checkpoint first = Checkpoint::of(decode<Genesis>(source("/v1/genesis")));
    first.check();
    learn(first);
  }
  Checkpoint committee = std::prev(by_start_.upper_bound(epoch))->second;
  try {
    follow_to(committee, epoch, [&](const std::string& path) {
      learn(committee);  // So that the next start is from here.
      return source(path);
    });
  } catch (const Error&) {
    if (!is_dead_end(committee, source)) throw;
    by_start_.erase(*std::exchange(saved_start_, {}));
    return of(epoch, source);
  }
  learn(committee);
  return committee;
}

}  // namespace driftway::client
