#include "log/receipt.h"

namespace driftway {

Fate Receipt::check(const NetworkId& network, const CommitteeKeys& committee, ByteView report) const {
  const auto sent = body_of<Report>(report);
  require(seal.statement.epoch == sent.epoch && relay == sent.relay, "the receipt is about another report");
  require(header.hash() == seal.statement.block, "the receipt's header is not the sealed one");
  require(merkle_root(report_leaf(saved_report), relay.value, header.relays, path) == header.report_root,
          "the receipt's path does not lead to the block");
  seal.check(network, committee);
  return fate_of(part_hash(report));
}

std::optional<ReceiptBook> ReceiptBook::open(const Archive& archive, Epoch epoch) {
  std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, epoch);
  if (!seal) return std::nullopt;
  const std::optional<Block> block = archive.load<Block>(Table::kBlock, epoch);
  if (!block) return std::nullopt;
  return ReceiptBook(std::move(*seal), *block);
}

ReceiptBook::ReceiptBook(Seal seal, const Block& block)
    : seal_(std::move(seal)),
      header_(block.header),
      saved_(header_.relays),
      tree_(report_tree(block.body, header_.relays)) {
  for (const Part& report : block.body[Section::kReports]) saved_[report.slot] = part_hash(report.bytes);
}

Receipt ReceiptBook::receipt(RelayIndex relay) const {
  require(relay.value < saved_.size(), "the epoch had no such relay");
  return {seal_, header_, relay, saved_[relay.value], tree_.path(relay.value)};
}

}  // namespace driftway
