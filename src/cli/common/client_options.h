// How the commands that check seals reach their sources.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/common/telling.h"
#include "client/http_transport.h"
#include "client/session.h"

namespace driftway {

struct HttpOptions {
  std::string proxy;
  int timeout_s = kDefaultSourcePatience.count();

  std::unique_ptr<client::Transport> transport(std::stop_token stop = {}) const {
    return make_http_transport(Seconds{timeout_s}, proxy, std::move(stop));
  }
};

// Its notices go to standard error.
inline void connect_session(client::SessionOptions& session, const HttpOptions& http) {
  session.new_transport = [http](std::stop_token stop) { return http.transport(std::move(stop)); };
  session.notice = [](const std::string& notice) { tell("{}", notice); };
}

// Adds --checkpoint and --from, and returns the second.
inline CLI::Option* add_source_options(CLI::App& command, std::filesystem::path& checkpoint,
                                       std::vector<std::string>& sources) {
  command.add_option("--checkpoint", checkpoint, "A checkpoint, or a genesis file under 30 days old")
      ->type_name("FILE");
  return command
      .add_option("--from", sources, "Only these nodes or mirrors, in order, in place of those that the network names")
      ->type_name("URL");
}

inline void add_http_options(CLI::App& command, HttpOptions& options) {
  command.add_option("--proxy", options.proxy, "Connect only through this, such as socks5h://127.0.0.1:9050")
      ->check([](const std::string& proxy) { return proxy.empty() ? "it is empty" : ""; })
      ->type_name("URL");
  command.add_option("--timeout", options.timeout_s, "Seconds that a source may stall")
      ->check(CLI::Range(1, static_cast<int>(kLongestSourcePatience.count())))
      ->option_text(fmt::format("N={}", options.timeout_s));
}

}  // namespace driftway
