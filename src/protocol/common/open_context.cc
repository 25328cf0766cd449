#include "protocol/common/open_context.h"

namespace driftway {

std::shared_ptr<const Context> open_context(std::shared_ptr<const Network> network, State state) {
  return std::make_shared<const Context>(std::move(network), std::move(state));
}

}  // namespace driftway
