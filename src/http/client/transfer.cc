#include "http/client/transfer.h"

#include <boost/algorithm/string.hpp>

#include "http/client/url_text.h"
#include "http/json.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr std::size_t kLargestHeadersBytes = 64 << 10;  // With trailers, and over all redirects.
constexpr std::size_t kLongestCauseBytes = 200;
constexpr const char* kStandInHost = "ipv6.invalid";

std::optional<std::string_view> socks_reply(long error) {
  switch (error) {
    case CURLPX_REPLY_NOT_ALLOWED:
      return "its rules do not allow that, as by Tor's SafeSocks or an exit's policy";
    case CURLPX_REPLY_CONNECTION_REFUSED:
      return "the host refused the connection";
    case CURLPX_REPLY_HOST_UNREACHABLE:
    case CURLPX_REPLY_NETWORK_UNREACHABLE:
      return "it cannot reach the host";
    case CURLPX_REPLY_TTL_EXPIRED:
      return "it timed out";
    case CURLPX_REPLY_GENERAL_SERVER_FAILURE:
    case CURLPX_REQUEST_FAILED:
      return "the request failed";
    case CURLPX_USER_REJECTED:
      return "the user name or password is wrong";
    default:
      return std::nullopt;
  }
}

}  // namespace

// No exception may pass through libcurl.
template <void (HttpTransfer::*Take)(std::string_view)>
std::size_t HttpTransfer::take(char* bytes, std::size_t /*one*/, std::size_t size, void* self) {
  HttpTransfer& transfer = *static_cast<HttpTransfer*>(self);
  try {
    (transfer.*Take)({bytes, size});
    return size;
  } catch (const std::exception&) {
    transfer.refusal_ = std::current_exception();
    return CURL_WRITEFUNC_ERROR;
  }
}

HttpTransfer::HttpTransfer(Egress egress, Milliseconds patience) : egress_(std::move(egress)), patience_(patience) {
  CURL* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_REDIR_PROTOCOLS_STR, "https");
  curl_easy_setopt(curl, CURLOPT_MAXREDIRS, long{kMostRedirects});
  curl_easy_setopt(curl, CURLOPT_ACCEPT_ENCODING, "gzip");  // Not libcurl's own list, which would tell builds apart.
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_QUICK_EXIT, 1L);  // Or cancelling would wait for a name lookup that hangs.
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, is_overdue);
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, this);
  curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, take<&HttpTransfer::take_header>);
  curl_easy_setopt(curl, CURLOPT_HEADERDATA, this);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, take<&HttpTransfer::take_body>);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, this);
  curl_easy_setopt(curl, CURLOPT_RESOLVER_START_DATA, this);
  if (!egress_.ca_file().empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, egress_.ca_file().c_str());
    curl_easy_setopt(curl, CURLOPT_PROXY_CAINFO, egress_.ca_file().c_str());
    // Or libcurl would also trust the folder of authorities that it was built with.
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(curl, CURLOPT_PROXY_CAPATH, nullptr);
  }
}

CURL* HttpTransfer::prepare(const Url& base, std::string_view path, Clock::time_point deadline,
                            std::size_t largest_bytes) {
  std::string_view root = base.with_secret();
  if (root.ends_with('/') && path.starts_with('/')) root.remove_suffix(1);
  url_ = fmt::format("{}{}", root, path);
  body_.clear();
  largest_bytes_ = largest_bytes;
  header_bytes_ = 0;
  zipped_hop_.reset();
  refusal_ = nullptr;
  first_proxy_error_.reset();
  pace_ = {Clock::now(), deadline, patience_};
  CURL* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_URL, url_.with_secret().c_str());
  curl_easy_setopt(curl, CURLOPT_CONNECT_TO, nullptr);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, nullptr);
  headers_.reset();
  way_ = egress_.way_to(url_);
  // Even if they are empty, or libcurl would read the environment by rules of its own.
  curl_easy_setopt(curl, CURLOPT_PROXY, way_.proxy.url.c_str());
  curl_easy_setopt(curl, CURLOPT_NOPROXY, way_.exempt_hosts.c_str());
  curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, root.contains("://") && way_.may_redirect ? 1L : 0L);
  curl_easy_setopt(curl, CURLOPT_RESOLVER_START_FUNCTION, way_.is_surely_proxied() ? nullptr : refuse_onion);
  return curl;
}

void HttpTransfer::add_header(const std::string& line) {
  headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
  curl_easy_setopt(curl_.get(), CURLOPT_HTTPHEADER, headers_.get());
}

// libcurl sends an address to SOCKS5 as a number, which Tor's SafeSocks takes for a sign of a DNS leak. It sends one to
// SOCKS4a as a name, but there Tor takes no IPv6, nor a name that has only that.
bool HttpTransfer::turns_to_other_socks() {
  const std::string host = host_of(url_.with_secret());
  const bool is_ipv4 = host.find_first_not_of("0123456789.") == std::string::npos;
  const std::string& proxy = way_.proxy.url;
  const bool wants_four = proxy.starts_with("socks5") && is_ipv4 && proxy_error() == CURLPX_REPLY_NOT_ALLOWED;
  const bool wants_five = proxy.starts_with("socks4") && !is_ipv4 && proxy_error() == CURLPX_REQUEST_FAILED;
  const bool wants_name = host.contains(':') && scheme_of(url_.with_secret()) == "http" &&
                          (wants_five || (proxy.starts_with("socks5") && proxy_error() == CURLPX_REPLY_NOT_ALLOWED));
  if ((!wants_four && !wants_five && !wants_name) || first_proxy_error_) return false;
  first_proxy_error_ = proxy_error();
  const std::string other = (wants_four ? "socks4a" : "socks5h") + proxy.substr(proxy.find("://"));
  curl_easy_setopt(curl_.get(), CURLOPT_PROXY, other.c_str());
  if (wants_name) send_ipv6_as_name(host);
  return true;
}

// libcurl does so if the URL has a name, and is only connected to the address. The server gets the same request. This
// is not for https, whose certificate would have to be that name's.
void HttpTransfer::send_ipv6_as_name(const std::string& host) {
  const std::string port = port_of(url_.with_secret());
  curl_easy_setopt(curl_.get(), CURLOPT_URL, with_host(url_.with_secret(), kStandInHost).c_str());
  curl_easy_setopt(curl_.get(), CURLOPT_NOPROXY, "");  // It might exempt that name.
  connect_to_.reset(curl_slist_append(nullptr, fmt::format("{}::{}:", kStandInHost, host).c_str()));
  curl_easy_setopt(curl_.get(), CURLOPT_CONNECT_TO, connect_to_.get());
  add_header(fmt::format("Host: {}{}", host, port == "80" ? "" : ":" + port));
}

long HttpTransfer::proxy_error() const {
  long error = CURLPX_OK;
  curl_easy_getinfo(curl_.get(), CURLINFO_PROXY_ERROR, &error);
  return error;
}

bool HttpTransfer::turns_to_tunnel(CURLcode result) {
  if (result == CURLE_PROXY) return turns_to_other_socks();
  constexpr long kMethodNotAllowed = 405;
  constexpr long kNotImplemented = 501;
  const bool has_hung_up = result == CURLE_GOT_NOTHING || result == CURLE_RECV_ERROR || result == CURLE_SEND_ERROR;
  const bool is_turned_away =
      answered() == 0 ? has_hung_up : answered() == kMethodNotAllowed || answered() == kNotImplemented;
  const bool was_plain = !tunnels_ && way_.proxy.url.starts_with("http") && scheme_of(url_.with_secret()) == "http";
  if (!is_turned_away || !was_plain || refusal_) return false;
  tunnels_ = true;
  body_.clear();
  zipped_hop_.reset();
  curl_easy_setopt(curl_.get(), CURLOPT_HTTPPROXYTUNNEL, 1L);
  return true;
}

CURLcode HttpTransfer::perform() {
  const CURLcode result = curl_easy_perform(curl_.get());
  return turns_to_tunnel(result) ? curl_easy_perform(curl_.get()) : result;
}

int HttpTransfer::refuse_onion(void* /*resolver*/, void* /*reserved*/, void* self) {
  HttpTransfer& transfer = *static_cast<HttpTransfer*>(self);
  try {
    if (!names_onion(transfer.text_about(CURLINFO_EFFECTIVE_URL))) return 0;
    throw Error("cannot get {}: an .onion name needs Tor as the proxy", transfer.url_);
  } catch (const std::exception&) {
    transfer.refusal_ = std::current_exception();
    return 1;
  }
}

// libcurl runs all the decoders that the headers name over each read, and calls back only when one yields a byte. One
// gzip multiplies the work by a thousand at most, but four stacked ones can keep it from returning for an hour.
void HttpTransfer::take_header(std::string_view line) {
  header_bytes_ += line.size();
  if (header_bytes_ > kLargestHeadersBytes) throw Error("{} has over {} bytes of headers", url_, kLargestHeadersBytes);
  const bool is_content = boost::istarts_with(line, "Content-Encoding:");
  if (!is_content && !boost::istarts_with(line, "Transfer-Encoding:")) return;
  const std::string coding = boost::to_lower_copy(boost::trim_copy(std::string(line.substr(line.find(':') + 1))));
  if (coding.empty() || coding == "identity" || (!is_content && coding == "chunked")) return;
  long hop = 0;
  curl_easy_getinfo(curl_.get(), CURLINFO_REDIRECT_COUNT, &hop);
  if (!is_content || (coding != "gzip" && coding != "x-gzip") || std::exchange(zipped_hop_, hop) == hop) {
    throw Error("{} comes in a coding that was not asked for", url_);
  }
}

void HttpTransfer::take_body(std::string_view bytes) {
  if (body_.size() + bytes.size() > largest_bytes_) throw Error("{} is longer than {} bytes", url_, largest_bytes_);
  check_growth_(body_.size() + bytes.size());
  body_ += bytes;
}

// libcurl calls this at least once a second.
int HttpTransfer::is_overdue(void* self, curl_off_t /*expected*/, curl_off_t received, curl_off_t, curl_off_t sent) {
  return static_cast<HttpTransfer*>(self)->pace_.is_overdue(Clock::now(), received, sent) ? 1 : 0;
}

long HttpTransfer::answered() const {
  long status = 0;
  curl_easy_getinfo(curl_.get(), CURLINFO_RESPONSE_CODE, &status);
  return status;
}

long HttpTransfer::status(CURLcode result) const {
  if (refusal_) std::rethrow_exception(refusal_);
  if (result == CURLE_ABORTED_BY_CALLBACK) {
    throw Error("cannot get {}: it stalled or is too slow, after {} bytes", url_, body_.size());
  }
  const bool is_refused_redirect = result == CURLE_UNSUPPORTED_PROTOCOL && answered() != 0;
  if (result != CURLE_OK && !is_refused_redirect) throw Error("cannot get {}: {}", url_, failure(result));
  return answered();
}

std::string HttpTransfer::failure(CURLcode result) const {
  if (result == CURLE_SSL_CACERT_BADFILE && !egress_.ca_file().empty()) {
    return fmt::format("{} cannot be read, or has no certificate in PEM form", egress_.ca_file());
  }
  if (way_.proxy.url.empty()) return curl_easy_strerror(result);
  const std::string& proxy = way_.proxy.chosen_by;
  long tunnel_status = 0;
  curl_easy_getinfo(curl_.get(), CURLINFO_HTTP_CONNECTCODE, &tunnel_status);
  if (tunnel_status / 100 > 2) return fmt::format("{} answered {}", proxy, tunnel_status);
  if (const auto reply = socks_reply(first_proxy_error_.value_or(proxy_error())); result == CURLE_PROXY && reply) {
    return fmt::format("{} answered that {}", proxy, *reply);
  }
  if (result == CURLE_COULDNT_CONNECT && way_.is_surely_proxied()) return "cannot connect to " + proxy;
  return fmt::format("{}, through {}{}", curl_easy_strerror(result), proxy,
                     way_.is_surely_proxied() ? "" : " unless no_proxy exempts it");
}

// Whatever the server says is quoted, since it goes to a terminal.
std::string HttpTransfer::stated_cause() const {
  const Json::json_pointer where("/error/cause");
  const Json json = Json::parse(body_.substr(0, 2 * kLongestCauseBytes), nullptr, false);
  return json.contains(where) && json[where].is_string() ? json[where].get<std::string>() : "";
}

std::string HttpTransfer::cause() const {
  if (curl_header* moved = nullptr;
      answered() / 100 == 3 && curl_easy_header(curl_.get(), "Location", 0, CURLH_HEADER, 0, &moved) == CURLHE_OK) {
    return fmt::format("{} has moved to {:?}. If you trust that address, give it instead", url_,
                       Url(moved->value).shown().substr(0, kLongestCauseBytes));
  }
  const std::string said = stated_cause();
  return fmt::format("{} answered {}{}", url_, answered(), said.empty() ? "" : fmt::format(": {:?}", said));
}

std::optional<Seconds> HttpTransfer::retry_after() const { return busy_for(answered(), stated_retry_after_s()); }

std::int64_t HttpTransfer::stated_retry_after_s() const {
  curl_off_t wait_s = 0;
  curl_easy_getinfo(curl_.get(), CURLINFO_RETRY_AFTER, &wait_s);
  return wait_s;
}

std::string HttpTransfer::text_about(CURLINFO what) const {
  const char* text = nullptr;
  curl_easy_getinfo(curl_.get(), what, &text);
  return text == nullptr ? "" : text;
}

std::string HttpTransfer::answering_host() const {
  const std::string host = host_of(text_about(CURLINFO_EFFECTIVE_URL));
  return host == kStandInHost ? host_of(url_.with_secret()) : host;
}

// libcurl does not say whether no_proxy exempted the host, but the port that it dialled does.
std::string HttpTransfer::answering_address() const {
  long port = 0;
  curl_easy_getinfo(curl_.get(), CURLINFO_PRIMARY_PORT, &port);
  const bool is_direct =
      !way_.is_surely_proxied() && std::to_string(port) == port_of(text_about(CURLINFO_EFFECTIVE_URL));
  return is_direct ? text_about(CURLINFO_PRIMARY_IP) : "";
}

std::optional<WallTime> HttpTransfer::date() const {
  curl_header* date = nullptr;
  if (curl_easy_header(curl_.get(), "Date", 0, CURLH_HEADER, -1, &date) != CURLHE_OK) return std::nullopt;
  const auto time = curl_getdate(date->value, nullptr);
  return time >= 0 ? std::optional(WallTime{Seconds{time}}) : std::nullopt;
}

}  // namespace driftway
