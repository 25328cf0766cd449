#include "client/served_files.h"

#include <algorithm>

#include "client/table_delta.h"
#include "roster/committee.h"

namespace driftway::client {
namespace {

constexpr std::size_t kLargestHandoverBytes = 1024 + kMostSeats * (sizeof(PublicKey) + sizeof(Signature));
constexpr std::size_t kLargestVerdictBytes = 64 << 20;
constexpr std::size_t kLargestStateBytes = 128 << 20;     // The largest roster's has 85 MB.
constexpr std::size_t kLargestStatementBytes = 64 << 10;  // With room for a page that says that there is none.
constexpr std::size_t kLargestCheckpointBytes = 8 << 20;  // With every relay of the largest roster as a mirror.
// These files are keys, signatures and packed bytes, which take no more room once decoded. This is for their few sets.
constexpr Budget kServedBudget{4 << 20};
constexpr std::size_t kSniffedBytes = 32;

// Only a guess, for a hash may look so too. It words an error, and must never cause one.
bool looks_like_web_page(std::string_view body) {
  const std::string_view start = body.substr(0, kSniffedBytes);
  return start.contains('<') && std::ranges::all_of(start, [](unsigned char c) { return c >= ' ' || std::isspace(c); });
}

template <typename Decode>
auto decoded_at(const Source& source, const std::string& path, Decode decode_file) {
  const Bytes file = source(path);
  try {
    require(file.size() <= largest_bytes_of(path), "its file is longer than any of that kind");
    return decode_file(file);
  } catch (const Invalid&) {
    if (!looks_like_web_page(text_of(file))) throw;
    throw Invalid("{} is a web page: this is no mirror, or the network wants a login", path);
  }
}

template <typename Value>
Value value_at(const Source& source, const std::string& path) {
  return decoded_at(source, path, std::bind_front(decode_within<Value>, kServedBudget));
}

constexpr const char* kTooManySeats = "a handover has more seats than any committee";

// It is the rest of the file.
template <typename AnyHandover>
std::vector<AnyHandover> read_page(Reader reader) {
  require(Reader(reader).count() <= kHandoversAPage, "it has more handovers than a page holds");
  auto page = reader.get<std::vector<AnyHandover>>();
  reader.finish();
  for (const AnyHandover& each : page) require(each.successor.size() <= kMostSeats, kTooManySeats);
  return page;
}

}  // namespace

std::string held_path(std::string latest_path) {
  constexpr std::string_view kLatest = "/latest/";
  const std::size_t place = latest_path.find(kLatest);
  return place == latest_path.npos ? latest_path : latest_path.replace(place, kLatest.size(), "/held/");
}

std::size_t largest_bytes_of(std::string_view path) {
  if (path.starts_with("/v1/handovers")) return kHandoversAPage * kLargestHandoverBytes;
  if (path.empty()) return kLargestCheckpointBytes;
  if (path.ends_with("/handover") || path.ends_with("/seal")) return kLargestHandoverBytes;
  if (path.ends_with("/statement") || path == kRestartsPath) return kLargestStatementBytes;
  if (path.ends_with("/state") || path.ends_with("/block") || path == "/v1/genesis") return kLargestStateBytes;
  return path.ends_with("/verdict") ? kLargestVerdictBytes : kLargestDeltaBytes;
}

Bundle bundle_at(const Source& source, const std::string& path) { return value_at<Bundle>(source, path); }

Gaps gaps_at(const Source& source, const std::string& path) { return value_at<Gaps>(source, path); }

RestartProof restart_at(const Source& source, const std::string& path) { return value_at<RestartProof>(source, path); }

Statement statement_at(const Source& source, const std::string& path) { return value_at<Statement>(source, path); }

RefreshFile refresh_file_at(const Source& source, const std::string& path) {
  return decoded_at(source, path, [](ByteView bytes) {
    Reader reader(bytes, kServedBudget);
    RefreshFile file;
    reader.get_all(file.format, file.seal, file.oldest_base, file.packed);
    file.handovers = read_page<AggregateHandover>(reader);
    return file;
  });
}

std::vector<Handover> handovers_at(const Source& source, const std::string& path) {
  return decoded_at(source, path, [](ByteView file) {
    auto page = read_page<Handover>(Reader(file, kServedBudget));
    for (const Handover& each : page) require(each.seal.certificate.signatures.size() <= kMostSeats, kTooManySeats);
    return page;
  });
}

}  // namespace driftway::client
