// How fetch and checkpoint reach their sources.
#pragma once

#include <CLI/CLI.hpp>

#include "client/http_transport.h"

namespace driftway {

struct HttpOptions {
  std::string proxy;
  int timeout_s = kDefaultSourcePatience.count();

  std::unique_ptr<client::Transport> transport(std::stop_token stop = {}) const {
    return make_http_transport(Seconds{timeout_s}, proxy, std::move(stop));
  }
};

inline void add_http_options(CLI::App& command, HttpOptions& options) {
  command.add_option("--proxy", options.proxy, "Connect only through this, such as socks5h://127.0.0.1:9050")
      ->check([](const std::string& proxy) { return proxy.empty() ? "it is empty" : ""; })
      ->type_name("URL");
  command.add_option("--timeout", options.timeout_s, "Seconds that a source may stall")
      ->check(CLI::Range(1, static_cast<int>(kLongestSourcePatience.count())))
      ->option_text(fmt::format("N={}", options.timeout_s));
}

}  // namespace driftway
