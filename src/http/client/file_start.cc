#include "http/client/file_start.h"

#include "http/client/client.h"
#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {

namespace {

struct WantedPart {
  std::size_t most_bytes = 0;
  std::size_t enough_bytes = SIZE_MAX;
  bool asks_for_range = false;
  std::function<void(std::string_view)> check = [](std::string_view) {};
};

std::string download_part(const Egress& egress, const Url& url, WantedPart wanted, std::uint32_t mbit,
                          const std::stop_token& stop) {
  constexpr int kBetweenLooksMs = 100;
  constexpr long kPartialContent = 206;
  constexpr long kRangeNotSatisfiable = 416;
  HttpTransfer transfer(egress, kDefaultSourcePatience);
  CURL* handle =
      transfer.prepare(url, "", HttpTransfer::Clock::now() + HttpTransfer::kLongestDownload, wanted.most_bytes);
  curl_easy_setopt(handle, CURLOPT_MAX_RECV_SPEED_LARGE, curl_off_t{mbit} * 1'000'000 / 8);
  if (wanted.asks_for_range) {  // A server that takes ranges then sends no more. Part of a gzip would not decode.
    curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("0-{}", wanted.enough_bytes - 1).c_str());
    curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, "identity");
  }
  const auto is_the_file = [](long status) {
    return status == std::to_underlying(HttpStatus::kOk) || status == kPartialContent;
  };
  const auto has_enough = [&] {
    return transfer.body().size() >= wanted.enough_bytes && is_the_file(transfer.answered());
  };
  // One call of libcurl goes on reading for as long as the server keeps up, which can be megabytes.
  transfer.check_growth_by([&](std::size_t /*bytes*/) {
    if (has_enough()) throw Error("the rest is not wanted");
    if (is_the_file(transfer.answered())) wanted.check(transfer.body());
  });
  const auto hang_up = [handle](CURLM* running) {
    curl_multi_remove_handle(running, handle);
    curl_multi_cleanup(running);
  };
  const std::unique_ptr<CURLM, decltype(hang_up)> multi(curl_multi_init(), hang_up);
  curl_multi_add_handle(multi.get(), handle);

  for (int count = 0; !stop.stop_requested() && curl_multi_perform(multi.get(), &count) == CURLM_OK;) {
    if (has_enough()) return std::move(transfer.body());
    if (const CURLMsg* ended = curl_multi_info_read(multi.get(), &count)) {
      if (transfer.turns_to_tunnel(ended->data.result)) {
        curl_multi_remove_handle(multi.get(), handle);
        curl_multi_add_handle(multi.get(), handle);
        continue;
      }
      const long status = transfer.status(ended->data.result);
      if (is_the_file(status)) return std::move(transfer.body());
      if (status == kRangeNotSatisfiable && std::exchange(wanted.asks_for_range, false))
        return download_part(egress, url, std::move(wanted), mbit, stop);
      throw Error("{}", transfer.cause());
    }
    curl_multi_poll(multi.get(), nullptr, 0, kBetweenLooksMs, nullptr);
  }
  throw Error("the download of {} was broken off", url);
}

}  // namespace

std::string download_start(const Egress& egress, const Url& url, std::size_t enough_bytes, std::uint32_t mbit,
                           const std::stop_token& stop) {
  constexpr std::size_t kSlackBytes = 1 << 20;  // For the last piece, or an error's page.
  return download_part(egress, url, {enough_bytes + kSlackBytes, enough_bytes, true}, mbit, stop);
}

std::string download_whole(const Egress& egress, const Url& url, std::size_t most_bytes, std::uint32_t mbit,
                           const std::stop_token& stop, const std::function<void(std::string_view)>& check) {
  return download_part(egress, url, {.most_bytes = most_bytes, .check = check}, mbit, stop);
}

}  // namespace driftway
