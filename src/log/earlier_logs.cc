#include "log/earlier_logs.h"

namespace driftway {

std::optional<Bytes> EarlierLog::get(const Key& key) const {
  if (is_of_earlier_log(key.epoch)) return std::nullopt;
  const Table table = key.table == Table::kState ? Table::kEarlierState : key.table;
  return all_->get({table, key.epoch + generation_ * kEpochsAGeneration});
}

}  // namespace driftway
