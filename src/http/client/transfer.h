// One GET at a time through libcurl, with the bounds that an untrusted server calls for.
#pragma once

#include <curl/curl.h>

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/client/bounds.h"
#include "http/client/egress.h"

namespace driftway {

// Its requests are the same from every program: no User-Agent, cookie or validator.
class HttpTransfer {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::minutes kLongestDownload = kLongestDownloadTime;

  // `patience` is as in DownloadPace. No name that goes to a proxy, and no .onion name, goes to a resolver.
  HttpTransfer(Egress egress, Milliseconds patience);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  // Returns the handle to run. `base` is a URL or HOST:PORT. A redirect is followed only to https, whose
  // certificate keeps a server from steering the caller to a private host, and only from a `base` that is a URL, and
  // not reached around a proxy. `largest_bytes` bounds the body once it is unzipped.
  CURL* prepare(const Url& base, std::string_view path, Clock::time_point deadline, std::size_t largest_bytes);
  void add_header(const std::string& line);  // To the prepared request.

  // Whether the request that has just ended is to be run again as it is. Some HTTP proxies, such as Tor's, take only
  // CONNECT, and others allow that only for HTTPS. So it is tried once the proxy has turned a plain request away.
  // Likewise, an address that a SOCKS proxy refuses is tried as a name.
  bool turns_to_tunnel(CURLcode result);
  CURLcode perform();  // Runs the prepared request on this thread.

  long answered() const;               // The status so far, or 0.
  long status(CURLcode result) const;  // Of the finished request. Throws Error, naming the URL, if it got no answer.
  std::string failure(CURLcode result) const;  // Why it got none, without the URL.
  std::string stated_cause() const;            // In a node's error body. Empty if the body is another's.
  std::string cause() const;                   // Of a status other than 200.
  std::optional<Seconds> retry_after() const;  // If the server is busy, and says for how long.
  std::int64_t stated_retry_after_s() const;   // Or 0.
  std::optional<WallTime> date() const;
  std::string answering_host() const;     // After any redirects.
  std::string answering_address() const;  // Empty if a proxy hides it.

  // It is told the size to which the body is about to grow, and may throw Error to end the transfer.
  void check_growth_by(std::function<void(std::size_t)> check) { check_growth_ = std::move(check); }

  CURL* handle() const { return curl_.get(); }
  std::string& body() { return body_; }

 private:
  using List = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  static int is_overdue(void* self, curl_off_t expected, curl_off_t received, curl_off_t, curl_off_t);
  template <void (HttpTransfer::*Take)(std::string_view)>
  static std::size_t take(char* bytes, std::size_t one, std::size_t size, void* self);
  static int refuse_onion(void* resolver, void* reserved, void* self);
  bool turns_to_other_socks();
  void send_ipv6_as_name(const std::string& host);
  long proxy_error() const;
  void take_header(std::string_view line);
  void take_body(std::string_view bytes);
  std::string text_about(CURLINFO what) const;

  Egress egress_;
  Milliseconds patience_;
  Egress::Way way_;
  bool tunnels_ = false;
  std::optional<long> first_proxy_error_;  // Once this request has turned to the other version of SOCKS.
  Url url_;
  std::string body_;
  std::size_t largest_bytes_ = 0;
  std::function<void(std::size_t)> check_growth_ = [](std::size_t) {};
  std::size_t header_bytes_ = 0;
  std::optional<long> zipped_hop_;  // The last response that named gzip, by the number of redirects before it.
  std::exception_ptr refusal_;      // Why a callback ended the transfer.
  DownloadPace pace_;
  List headers_{nullptr, curl_slist_free_all};
  List connect_to_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace driftway
