#include "log/genesis.h"

#include <set>

#include "frozen/format2/relays.h"

namespace driftway {
namespace {

constexpr std::int64_t kLatestFirstCloseMs = 32'503'680'000'000;  // The year 3000.

void check_range(std::string_view field, std::int64_t value, std::int64_t least, std::int64_t most) {
  if (value < least || value > most) throw Invalid("{} is {}, but must be from {} to {}", field, value, least, most);
}

void for_each_setting(auto& genesis, auto visit) {
  visit(genesis.format, genesis.name, genesis.first_close, genesis.epoch_length, genesis.deadline, genesis.seats,
        genesis.term_epochs, genesis.valid_epochs, genesis.most_changes, genesis.upgrade_notice_epochs,
        genesis.committee_seed, genesis.predecessor, genesis.audit);
}

}  // namespace

void Genesis::write(Writer& writer) const {
  for_each_setting(*this, [&](const auto&... fields) { writer.put_all(fields...); });
  if (has_old_form()) return format2::write_relays(writer, founders, former);
  writer.put_all(founders, former);
}

Genesis Genesis::read(Reader& reader) {
  Genesis genesis;
  for_each_setting(genesis, [&](auto&... fields) { reader.get_all(fields...); });
  if (genesis.has_old_form()) {
    format2::read_relays(reader, genesis.founders, genesis.former);
  } else {
    reader.get_all(genesis.founders, genesis.former);
  }
  return genesis;
}

void Genesis::check() const {
  if (format < kFormatVersion || first_rules() > kNewestRules) {
    throw Invalid("the format is {}, and this program reads {} to {}", format, kFormatVersion,
                  genesis_format(kNewestRules));
  }
  check_range("the first close, in Unix milliseconds,", first_close.time_since_epoch().count(), 0, kLatestFirstCloseMs);
  check_range("the epoch length, in seconds,", epoch_length.count(), 2, 86'400);
  check_range("the deadline, in seconds,", deadline.count(), 1, 86'400);
  check_range("the number of seats", seats, 1, kMostSeats);
  check_range("the term, in epochs,", term_epochs, 2, 10'000);
  check_range("a verdict's validity, in epochs,", valid_epochs, 1, 10'000);
  check_range("the number of changes in a block", most_changes, 1, 1024);
  check_range("the notice of an upgrade, in epochs,", upgrade_notice_epochs, 1, 100'000);
  check_range("the number of founders", std::ssize(founders), 1,
              static_cast<std::int64_t>(has_old_form() ? format2::kMostRelays : kMostRelays));
  audit.check();

  std::set<PublicKey> keys;
  const Relay* previous = nullptr;
  for (const Relay& founder : founders) {
    founder.entry.description.check();
    if (previous != nullptr && previous->id() >= founder.id()) {
      throw Invalid("founder {:?} appears twice or out of order", founder.id());
    }
    if (founder.last_report) throw Invalid("founder {:?} has reported before there is a log", founder.id());
    if (!keys.insert(founder.entry.key).second) throw Invalid("founder {:?} has another founder's key", founder.id());
    previous = &founder;
  }
}

Scope founding_scope(std::string_view network_name) { return {hash_of("name", network_name), Purpose::kFounding, {}}; }

}  // namespace driftway
