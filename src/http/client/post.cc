#include "http/client/post.h"

#include "base/error.h"
#include "http/client/client.h"
#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr std::size_t kLargestReplyToPostBytes = 16 << 20;  // A webhook may send the body back.

}  // namespace

void post_json(const Egress& egress, const Url& url, const std::string& body, const std::string& key,
               Seconds patience) {
  HttpTransfer transfer(egress, patience);
  CURL* curl = transfer.prepare(url, url.with_secret().ends_with('/') ? "/" : "",
                                HttpTransfer::Clock::now() + patience + Seconds{body.size() / kSlowestBytesASecond},
                                kLargestReplyToPostBytes);
  curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, 0L);  // It would go on as a GET, and that success would lose the body.
  curl_easy_setopt(curl, CURLOPT_USERAGENT, "driftway-audit");
  transfer.add_header("Content-Type: application/json");
  transfer.add_header("Idempotency-Key: " + key);
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  const CURLcode result = transfer.perform();
  if (result != CURLE_OK) throw Error("{}", transfer.failure(result));
  if (const long status = transfer.status(result); status / 100 != 2) throw Error("it answered {}", status);
}

void post_to_node(const Egress& egress, const Url& node, std::string_view path, const std::string& body) {
  HttpTransfer transfer(egress, kDefaultSourcePatience);
  CURL* curl =
      transfer.prepare(node, path, HttpTransfer::Clock::now() + kDefaultSourcePatience, kLargestReplyToPostBytes);
  curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, 0L);
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  if (transfer.status(transfer.perform()) / 100 != 2) throw Error("{}", transfer.cause());
}

}  // namespace driftway
