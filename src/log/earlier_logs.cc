#include "log/earlier_logs.h"

namespace driftway {

bool Predecessor::is_named_by(const Digest& last_block) const {
  return last.header.hash() == last_block && last.header.network == genesis.network() && last.body_matches_header();
}

std::vector<Write> Predecessor::writes(Generation generation) const {
  return {{key(generation), encode(*this)},
          write_of(Table::kCommittee, filed_under(generation, {}), keys_of(first_state(genesis).committee))};
}

std::optional<Predecessor> load_predecessor(const Archive& archive, Generation generation) {
  const Key key = Predecessor::key(generation);
  return archive.load<Predecessor>(key.table, key.epoch);
}

std::optional<Bytes> EarlierLog::get(const Key& key) const {
  if (generation_of(key.epoch) != 0) return std::nullopt;
  return all_.get(key_of_filed(key.table, filed_under(generation_, key.epoch)));
}

std::array<Write, 2> writes_of(Generation generation, const Handover& handover) {
  const Epoch last = filed_under(generation, handover.seal.statement.epoch);
  return {write_of(Table::kSeal, last, handover.seal), write_of(Table::kCommittee, last + 1, handover.successor)};
}

}  // namespace driftway
