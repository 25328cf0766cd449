#pragma once

#include "base/numbers.h"
#include "http/client/url.h"

namespace driftway {

// Posts JSON, with `key` as its Idempotency-Key. Throws Error unless the answer is a success. A webhook's secret is
// often its path, so the message has no part of the URL. `patience` and `proxy` are as in HttpTransfer.
void post_json(const Url& url, const std::string& body, const std::string& key, Seconds patience,
               const std::string& proxy);

}  // namespace driftway
