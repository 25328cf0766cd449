#include "node/patrol.h"

#include "base/thread_name.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenPatrolledTerms{20};  // Five years take 40 s.
constexpr std::chrono::days kBetweenPatrols{1};

// The archive has noted any failure.
std::optional<Bytes> value_if_readable(const Archive& archive, const Key& key) try {
  return archive.get(key);
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void patrol_handovers(const std::stop_token& stop, const Archive& archive, std::uint32_t term_epochs) {
  name_this_thread("patrol");
  for (Milliseconds pause{}; rest(stop, pause); pause = kBetweenPatrols) {
    const std::optional<Bytes> head = value_if_readable(archive, {Table::kHead});
    const Epoch open = head ? decode<Head>(*head).epoch : Epoch{};
    for (std::uint32_t term = open.value / term_epochs; term != 0 && rest(stop, kBetweenPatrolledTerms); --term) {
      const Epoch start{term * term_epochs};
      for (const Key& key :
           {Key{Table::kSeal, start - 1}, Key{Table::kCommittee, start}, Key{Table::kRestart, start}}) {
        value_if_readable(archive, key);
      }
    }
  }
}

}  // namespace driftway
