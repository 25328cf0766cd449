// The files of the page. The build writes this table from web/.
#pragma once

#include <span>
#include <string_view>

namespace driftway {

struct PageFile {
  std::string_view name;
  const char* content_type;
  std::string_view content;
};

extern const std::span<const PageFile> kPageFiles;

}  // namespace driftway
