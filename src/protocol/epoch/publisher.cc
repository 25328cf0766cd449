#include "protocol/epoch/publisher.h"

namespace driftway {

void Publisher::publish(Topic topic, std::vector<Part> parts) {
  if (parts.empty()) return;
  journal_.keep(topic, parts);
  for (const Part& part : parts) {
    pool_.add(topic, part);
    if (topic.kind == Kind::kChange || topic.kind == Kind::kNonce || topic.kind == Kind::kPledge)
      gossip_.originate(topic, part.slot);
  }
  if (!topic.is_for_everyone()) gossip_.push_to_members(topic, std::move(parts));
}

}  // namespace driftway
