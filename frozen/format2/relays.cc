#include "frozen/format2/relays.h"

namespace driftway::format2 {
namespace {

struct Relay {
  Entry entry;
  Standing standing;
  std::optional<Epoch> last_report;
  std::uint8_t unlisted_epochs = 0;
  std::uint8_t arrears = 0;
  std::optional<Stated> stated;
};

struct FormerRelay {
  std::string id;
  PublicKey key;
  Addresses addresses;
  Claim claim;
  Standing standing;
  std::uint16_t epochs_away = 0;
};

}  // namespace

Standing Standing::of(const KeptStanding& kept) {
  const std::optional<Counts> its_counts = Counts::in(kept.memory);
  require(its_counts.has_value(), "the standing is that of later rules");
  return {kept.witness, kept.verified_since, *its_counts, kept.moved};
}

std::optional<Counts> Counts::in(const Bytes& memory) {
  if (memory.empty()) return Counts{};
  return memory.size() == sizeof(Counts) ? std::optional(decode<Counts>(memory)) : std::nullopt;
}

// A newcomer's standing has one form, with no memory.
Bytes Counts::as_memory() const {
  return streak + refusals + contradictions == 0 ? Bytes{} : Bytes{streak, refusals, contradictions};
}

void write_relays(Writer& writer, const Roster& roster, const FormerRelays& former) {
  writer.count(roster.size());
  for (const auto& each : roster) {
    const auto* stated = std::get_if<Stated>(&each.stated);
    writer.put(Relay{each.entry, Standing::of(each.standing), each.last_report, each.unlisted_epochs, each.arrears,
                     stated != nullptr ? std::optional(*stated) : std::nullopt});
  }
  writer.count(former.size());
  for (const auto& each : former) {
    writer.put(
        FormerRelay{each.id, each.key, each.addresses, each.claim, Standing::of(each.standing), each.epochs_away});
  }
}

void read_relays(Reader& reader, Roster& roster, FormerRelays& former) {
  auto relays = reader.get<std::vector<Relay>>();
  roster.reserve(relays.size());
  for (Relay& each : relays) {
    roster.push_back({.entry = std::move(each.entry),
                      .standing = each.standing.kept(),
                      .last_report = each.last_report,
                      .unlisted_epochs = each.unlisted_epochs,
                      .arrears = each.arrears});
    if (each.stated) roster.back().stated = std::move(*each.stated);
  }
  for (FormerRelay& each : reader.get<std::vector<FormerRelay>>()) {
    former.push_back(
        {std::move(each.id), each.key, each.addresses, each.claim, each.standing.kept(), each.epochs_away});
  }
}

}  // namespace driftway::format2
