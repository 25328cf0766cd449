#include "bench/close/requests.h"

#include <numeric>

#include "base/parallel.h"
#include "bench/close/eve.h"
#include "log/due_changes.h"
#include "tests/log/chain.h"

namespace driftway::bench {

// Numbers from the roster's size on are those of newcomers. The others take the claim of the next relay.
Requests::Requests(const testing::Chain& chain, const Plan& plan, Directory& directory) {
  const Roster& roster = chain.context->state.roster;
  const auto signed_by = [&](const std::vector<std::uint32_t>& numbers) {
    std::vector<Part> parts = map_indices(numbers.size(), [&](std::uint32_t index) {
      const std::uint32_t number = numbers[index];
      Description wanted = number < plan.relays ? roster[number].entry.description : testing::description_of(number);
      wanted.claim = roster[(number + 1) % plan.relays].entry.description.claim;
      const SecretKey key = testing::key_of(number);
      return chain.change(key, {Enrolment::of(key, wanted)});
    });
    for (const Part& part : parts) {
      const Entry entry = std::get<Enrolment>(body_of<Change>(part.bytes).request).entry;
      directory.by_id[entry.description.id] = {entry.key, entry.description.addresses};
    }
    return parts;
  };

  std::vector<std::uint32_t> relays(plan.relays);
  std::iota(relays.begin(), relays.end(), 0);
  Dice{plan.seed, 'q'}.shuffle(relays);
  std::uint32_t newcomer = plan.relays;
  const auto next = [&](std::size_t others, std::size_t joins) {
    std::vector<std::uint32_t> numbers;
    for (; numbers.size() < others && !relays.empty(); relays.pop_back()) numbers.push_back(relays.back());
    for (; joins > 0; --joins) numbers.push_back(newcomer++);
    return numbers;
  };
  genuine = signed_by(next(plan.other_changes, plan.joins));
  const ChangeQuota quota = ChangeQuota::of(*chain.context);
  if (plan.phantom_share > 0) phantoms = signed_by(next(2 * quota.of_relays, 2 * quota.of_joins));
}

}  // namespace driftway::bench
