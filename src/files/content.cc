#include "files/content.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>

namespace driftway {
namespace {

constexpr std::string_view kByteOrderMark = "\ufeff";
// No-break spaces, the ideographic and zero-width spaces, and the marks of direction.
constexpr std::array<std::string_view, 7> kInvisibles{"\u00a0", "\u202f", "\u3000",      "\u200b",
                                                      "\u200e", "\u200f", kByteOrderMark};

}  // namespace

std::string_view as_text(std::string_view content, std::string_view name) {
  if (content.contains('\0')) {
    throw Error("{}: this is not UTF-8 text; save it as UTF-8, which a spreadsheet calls \"CSV UTF-8\"", name);
  }
  return content.substr(content.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string read_text_file(const std::filesystem::path& path, std::size_t most_bytes) {
  std::string content = read_file(path, most_bytes);
  content.erase(0, content.size() - as_text(content, path.string()).size());
  return content;
}

std::string_view without_invisibles(std::string_view text) {
  const auto is_ascii = [](unsigned char letter) { return letter < 0x80; };
  while (!text.empty() && !is_ascii(text.front())) {
    const auto found = std::ranges::find_if(kInvisibles, [&](std::string_view each) { return text.starts_with(each); });
    if (found == kInvisibles.end()) break;
    text.remove_prefix(found->size());
    while (text.starts_with(' ')) text.remove_prefix(1);
  }
  while (!text.empty() && !is_ascii(text.back())) {
    const auto found = std::ranges::find_if(kInvisibles, [&](std::string_view each) { return text.ends_with(each); });
    if (found == kInvisibles.end()) break;
    text.remove_suffix(found->size());
    while (text.ends_with(' ')) text.remove_suffix(1);
  }
  return text;
}

std::string visible_part(const std::string& text) {
  return std::string(without_invisibles(boost::trim_copy(text, std::locale::classic())));
}

bool is_compressed(std::string_view content) {
  const bool is_bzip2 = content.starts_with("BZh") && content.substr(0, 10).ends_with("1AY&SY");
  constexpr std::array kMarks{"\x1f\x8b", "PK\x03\x04", "\3757zXZ", "\x28\xb5\x2f\xfd"};
  return is_bzip2 || std::ranges::any_of(kMarks, [&](const char* mark) { return content.starts_with(mark); });
}

std::string binary_fault(std::string_view content, const Invalid& cause) {
  if (content.empty()) return "it is empty";
  if (is_compressed(content)) return "it is compressed; unpack it first";
  const auto is_control = [](unsigned char letter) { return letter < '\t'; };
  if (std::ranges::none_of(content, is_control) || content.starts_with(kByteOrderMark) ||
      content.starts_with("\xff\xfe") || content.starts_with("HTTP/")) {
    return "it is text, as a failed download or an editor leaves; get the binary file again";
  }
  return cause.what();
}

}  // namespace driftway
