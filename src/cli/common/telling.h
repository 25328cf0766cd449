// How a command tells its user of a fault, or of something worth knowing.
#pragma once

#include "files/whole_file.h"

namespace driftway {

// Puts the option's name before the message of any Invalid that `parse` throws.
template <typename Parse>
auto parse_option(std::string_view name, Parse parse) {
  try {
    return parse();
  } catch (const Invalid& cause) {
    throw Error("{}: {}", name, cause.what());
  }
}

template <typename... Arguments>
void tell(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_notice(fmt::format("driftway-audit: {}\n", fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace driftway
