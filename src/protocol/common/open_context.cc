#include "protocol/common/open_context.h"

namespace driftway {

std::shared_ptr<const Context> open_context(std::shared_ptr<const Network> network, State state) {
  return std::make_shared<const Context>(std::move(network), std::move(state));
}

std::shared_ptr<const Block> hold_block(Block block) { return std::make_shared<const Block>(std::move(block)); }

}  // namespace driftway
