#include "log/openings.h"

namespace driftway {
namespace {

EncryptedShares sum_of(std::span<const Part> parts) {
  std::vector<Dealing> dealings;
  for (const Part& dealing : parts) dealings.push_back(body_of<Dealing>(dealing.bytes));
  return sum_dealings(dealings);
}

}  // namespace

EncryptedShares summed_dealings(const Body& body) { return sum_of(body[Section::kDealings]); }

Digest checked_beacon(const Block& block, const Openings& openings) {
  require(recipients_hash(openings.recipients) == block.header.recipients, "the openings are for other recipients");
  return checked_beacon(block.header.network, block.header.epoch, block.body[Section::kDealings], openings);
}

Digest checked_beacon(const NetworkId& network, Epoch epoch, std::span<const Part> dealings, const Openings& openings) {
  const std::size_t seats = openings.recipients.size();
  const Sharing sharing{network, epoch, openings.recipients,
                        static_cast<std::uint32_t>(Thresholds{seats}.one_honest())};
  require(openings.shares.size() == sharing.threshold, "there are not f+1 openings");
  const EncryptedShares sum = sum_of(dealings);
  std::map<Seat, Opening> by_seat;
  for (const auto& [seat, opening] : openings.shares) {
    require(seat.value < seats && by_seat.emplace(seat, opening).second, "an opening's seat is wrong");
    require(verify_opening(sharing, sum, seat, opening), "an opening's proof is wrong");
  }
  return reveal_beacon(sharing, by_seat);
}

}  // namespace driftway
