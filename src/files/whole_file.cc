#include "files/whole_file.h"

#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

#include "base/error.h"

namespace driftway {
namespace {

struct Close {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, Close>;

void expect(bool succeeded, std::string_view action, const std::filesystem::path& path) {
  if (!succeeded) throw Error("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

bool write_all(std::FILE* file, std::string_view content) {
  return std::fwrite(content.data(), 1, content.size(), file) == content.size() && std::fflush(file) == 0;
}

}  // namespace

std::string read_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  expect(file != nullptr, "read", path);
  std::string content;
  std::error_code no_size;  // As of a pipe.
  if (const auto size = std::filesystem::file_size(path, no_size); !no_size) content.reserve(size);
  std::array<char, 1 << 16> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    content.append(buffer.data(), size);
  }
  expect(std::ferror(file.get()) == 0, "read", path);
  return content;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path draft = fmt::format("{}.{}.draft", path.string(), getpid());
  const File file(std::fopen(draft.c_str(), "wbe"));
  try {
    expect(file && write_all(file.get(), content) && fsync(fileno(file.get())) == 0 &&
               std::rename(draft.c_str(), path.c_str()) == 0,
           "write", path);
  } catch (const Error&) {
    std::remove(draft.c_str());
    throw;
  }
  sync_folder_of(path);
}

void sync_folder_of(const std::filesystem::path& path) {
  const File folder(std::fopen(std::filesystem::absolute(path).parent_path().c_str(), "re"));
  expect(folder && fsync(fileno(folder.get())) == 0, "sync the folder of", path);
}

void write_output(std::string_view content) { expect(write_all(stdout, content), "write", "standard output"); }

}  // namespace driftway
