#include "log/earlier_logs.h"

namespace driftway {

std::optional<Bytes> EarlierLog::get(const Key& key) const {
  if (generation_of(key.epoch) != 0) return std::nullopt;
  return all_.get(key_of_filed(key.table, filed_under(generation_, key.epoch)));
}

}  // namespace driftway
