// What editors, spreadsheets and downloads do to the content of any file, whatever its format.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "files/whole_file.h"

namespace driftway {

// Without its byte-order mark. Throws an Error, naming `name`, at UTF-16 or a binary file such as a workbook.
std::string_view as_text(std::string_view content, std::string_view name);
std::string read_text_file(const std::filesystem::path& path, std::size_t most_bytes = kLargestFileBytes);

// Takes off each end the no-break spaces and zero-width marks that come along with pasted text, and the spaces that
// they enclose.
std::string_view without_invisibles(std::string_view text);
std::string visible_part(const std::string& text);  // The same, and without any white space at its ends.

bool is_compressed(std::string_view content);  // With gzip, bzip2, zip, xz or zstd.

// Why `content` is not the binary file that was expected: what it is instead, if that shows, or else the decoder's
// word.
std::string binary_fault(std::string_view content, const Invalid& cause);

}  // namespace driftway
