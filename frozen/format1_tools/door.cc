#include "frozen/format1_tools/door.h"

#include "frozen/format1/audit.h"
#include "frozen/format1/upgrade.h"
#include "frozen/format1_tools/salvage.h"

namespace driftway::format1 {
namespace {

Audit audit_of(CheckedEpoch checked) {
  const Statement& sealed = checked.stored.seal.statement;
  return {sealed.epoch,
          sealed.complete,
          sealed.block,
          sealed.verdict,
          std::move(checked.stored.verdict),
          checked.stored.contents.has_value(),
          checked.had_roster};
}

}  // namespace

Audit audit_log(const Network& network, const Archive& archive, Epoch epoch, const AfterEachEpoch& progress) {
  return audit_of(check_log(network, archive, epoch, progress));
}

Audit audit_export(const Network& network, ByteView file) {
  return audit_of(check_export(network, Export::from_file(file)));
}

std::pair<Bytes, Audit> export_file(const Network& network, const Archive& archive, Epoch epoch,
                                    const AfterEachEpoch& progress) {
  const Export exported = export_of(network, archive, epoch);
  const Audit alone = audit_of(check_export(network, exported));
  return {encode(exported), alone.had_roster ? alone : audit_log(network, archive, epoch, progress)};
}

driftway::Genesis next_genesis(const Network& network) { return upgraded(network.genesis); }

std::optional<Bytes> ending_in(const Network& network, const Archive& store, Epoch open, const Digest& last_block) {
  return find_last_block(store, open, journaled_blocks(store, open), last_block).transform([&](const Block& last) {
    return encode(StoredEnding{{}, last, network.genesis});
  });
}

}  // namespace driftway::format1
