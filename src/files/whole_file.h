// Files that are read or written in one piece. Each function throws an Error that names the file and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace driftway {

std::string read_file(const std::filesystem::path& path);

// After a crash or a power cut, the file is either as it was or all of `content`.
void write_file_atomically(const std::filesystem::path& path, std::string_view content);

void write_output(std::string_view content);  // To standard output, flushed.

void sync_folder_of(const std::filesystem::path& path);  // So that a new file survives a power cut.

}  // namespace driftway
