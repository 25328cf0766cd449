#pragma once

#include "base/numbers.h"
#include "http/client/egress.h"

namespace driftway {

// Posts JSON, with `key` as its Idempotency-Key. Throws Error unless the answer is a success. A webhook's secret is
// often its path, so the message has no part of the URL. `patience` is as in HttpTransfer.
void post_json(const Egress& egress, const Url& url, const std::string& body, const std::string& key, Seconds patience);

// Posts to one of a node's routes. Throws Error, with the node's cause, unless the answer is a success.
void post_to_node(const Egress& egress, const Url& node, std::string_view path, const std::string& body);

}  // namespace driftway
