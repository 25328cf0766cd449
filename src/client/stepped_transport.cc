#include "client/stepped_transport.h"

#include "base/number_text.h"
#include "base/quoted_text.h"

namespace driftway::client {
namespace {

using Kind = SteppedTransport::Action::Kind;

constexpr std::size_t kLongestErrorBodyBytes = 400;
constexpr std::size_t kLongestFailureBytes = 200;
constexpr std::size_t kLongestLocationBytes = 4096;

// A node's error is {"error":{..."cause":"TEXT"...}}. Empty if the body is another's.
std::string_view stated_cause(std::string_view body) {
  constexpr std::string_view kField = R"("cause":")";
  body = body.substr(0, kLongestErrorBodyBytes);
  const std::size_t field = body.find(kField);
  if (field == body.npos) return {};
  body.remove_prefix(field + kField.size());
  return body.substr(0, body.find('"'));
}

}  // namespace

SteppedTransport::Action SteppedTransport::step(Errands& errands) {
  while (actions_.empty()) {
    if (!until_) until_ = errands.next();
    if (!actions_.empty()) break;
    if (!until_) return {};
    std::optional<Reply> reply = wait(*until_);
    if (!reply && now_ < *until_) {
      return {.kind = Kind::kWait, .wait = std::min<SteadyTime>(*until_, now_ + DownloadPace::kBetweenLooks) - now_};
    }
    until_.reset();
    errands.resume(std::move(reply));
  }
  return take_action().value();
}

std::optional<SteppedTransport::Action> SteppedTransport::take_action() {
  if (actions_.empty()) return std::nullopt;
  Action action = std::move(actions_.front());
  actions_.pop_front();
  return action;
}

void SteppedTransport::start(std::size_t id, const std::string& source, const std::string& path) {
  std::string_view root = source;
  if (root.ends_with('/') && path.starts_with('/')) root.remove_suffix(1);
  const std::string url = fmt::format("{}{}{}", root.contains("://") ? "" : "http://", root, path);
  Download& download =
      downloads_[id] = {++last_number_, url, largest_bytes_of(path), {now_, now_ + kLongestDownloadTime, patience_}};
  // A mirror that the network names is only an address, and may not steer a client anywhere.
  download.redirects_left = root.contains("://") ? kMostRedirects : 0;
  actions_.push_back({Kind::kGet, download.number, url, download.most_bytes});
}

// Only to https, whose certificate keeps a server from steering the caller to a private host.
void SteppedTransport::redirect(std::uint32_t number, int status, std::string_view location) {
  Download* const download = running(number);
  if (download == nullptr) return;
  constexpr std::string_view kHttps = "https://";
  const std::string& present = download->url.with_secret();
  const bool is_path = location.starts_with('/') && !location.starts_with("//");
  const std::string url = (is_path ? present.substr(0, present.find('/', kHttps.size())) : "") + std::string(location);
  const bool is_plain_text = std::ranges::all_of(url, [](char letter) { return letter > ' ' && letter <= '~'; });
  if (download->redirects_left-- == 0 || !url.starts_with(kHttps) || !is_plain_text ||
      url.size() > kLongestLocationBytes) {
    download->reply = Reply::refusal(
        0, status, fmt::format("{} answered {}, a redirect that is not followed", download->url, status), false, 0);
    return;
  }
  download->number = ++last_number_;
  download->url = url;
  download->received_bytes = 0;
  download->stated_bytes.reset();
  actions_.push_back({Kind::kGet, download->number, url, download->most_bytes});
}

void SteppedTransport::cancel(std::size_t id) {
  if (const Download& download = downloads_.at(id); !download.reply) actions_.push_back({Kind::kDrop, download.number});
  downloads_.erase(id);
}

std::size_t SteppedTransport::bytes_left(std::size_t id) const {
  const Download& download = downloads_.at(id);
  if (!download.stated_bytes) return SIZE_MAX;
  return *download.stated_bytes - std::min(*download.stated_bytes, download.received_bytes);
}

std::optional<Reply> SteppedTransport::wait(SteadyTime /*until*/) {
  for (auto& [id, download] : downloads_) {
    if (!download.reply && download.pace.is_overdue(now_, static_cast<std::int64_t>(download.received_bytes))) {
      break_off(download, "it stalled or is too slow");
    }
    if (!download.reply) continue;
    Reply reply = std::move(*download.reply);
    reply.id = id;
    reply.bytes_received = download.received_bytes;
    downloads_.erase(reply.id);
    return reply;
  }
  return std::nullopt;
}

SteppedTransport::Download* SteppedTransport::running(std::uint32_t number) {
  for (auto& [id, download] : downloads_) {
    if (download.number == number && !download.reply) return &download;
  }
  return nullptr;
}

void SteppedTransport::break_off(Download& download, std::string_view cause) {
  download.reply = {.failure =
                        fmt::format("cannot get {}: {}, after {} bytes", download.url, cause, download.received_bytes)};
  actions_.push_back({Kind::kDrop, download.number});
}

void SteppedTransport::note_progress(std::uint32_t number, std::size_t received_bytes,
                                     std::optional<std::size_t> stated_bytes) {
  Download* const download = running(number);
  if (download == nullptr) return;
  download->received_bytes = received_bytes;
  download->stated_bytes = stated_bytes;
  if (received_bytes > download->most_bytes) return break_off(*download, "it is longer than any file of its kind");
  std::size_t of_all = 0;
  std::size_t own_id = 0;
  for (const auto& [id, each] : downloads_) {
    of_all += each.reply && !each.reply->file ? 0 : each.received_bytes;
    if (&each == download) own_id = id;
  }
  if (!room.has_space(own_id, download->most_bytes, received_bytes, of_all)) break_off(*download, kOutOfRoom);
}

// Whatever the server says is quoted, since it may go to a terminal.
void SteppedTransport::deliver(std::uint32_t number, int status, std::string_view retry_after, ByteView body) {
  Download* const download = running(number);
  if (download == nullptr) return;
  if (status == 0) {
    download->reply = {
        .failure = fmt::format("cannot get {}: {:?}", download->url, text_of(body).substr(0, kLongestFailureBytes))};
  } else if (status != std::to_underlying(HttpStatus::kOk)) {
    const std::string_view said = stated_cause(text_of(body));
    download->reply = Reply::refusal(
        0, status, fmt::format("{} answered {}{}", download->url, status, said.empty() ? "" : ": " + quoted_text(said)),
        !said.empty(), parse_number<std::int64_t>(retry_after).value_or(0));
  } else if (body.size() > download->most_bytes) {
    download->reply = {.failure = fmt::format("{} is longer than {} bytes", download->url, download->most_bytes)};
  } else {
    download->received_bytes = body.size();
    download->reply = {.file = Bytes(body.begin(), body.end())};
  }
}

}  // namespace driftway::client
