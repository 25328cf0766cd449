// How the commands that check seals reach their sources.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/common/telling.h"
#include "client/system/http_transport.h"
#include "client/system/session.h"

namespace driftway {

struct HttpOptions : EgressOptions {
  int timeout_s = kDefaultSourcePatience.count();
  std::vector<Url> other_urls;  // That the command was given, beside its sources.

  Egress egress(const std::vector<std::string>& sources) const {
    std::vector<Url> named = other_urls;
    named.insert(named.end(), sources.begin(), sources.end());
    return {*this, named};
  }
};

// Its notices go to standard error. An Egress that is refused fails each refresh, so a list is withdrawn as for any.
inline void connect_session(client::SessionOptions& session, const HttpOptions& http) {
  session.new_transport = [http, sources = session.sources](std::stop_token stop) {
    return make_http_transport(http.egress(sources), Seconds{http.timeout_s}, std::move(stop));
  };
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

inline void add_egress_options(CLI::App& command, EgressOptions& options) {
  command.add_option("--proxy", options.proxy, "Connect only through this, such as socks5h://127.0.0.1:9050")
      ->each([](const std::string& proxy) {
        try {
          Egress({.proxy = proxy}, {});
        } catch (const Error& cause) {
          throw CLI::ValidationError(cause.what());
        }
      })
      ->type_name("URL");
  command.add_option("--ca-file", options.ca_file, "Certificate authorities for HTTPS, in PEM form")->type_name("FILE");
}

inline void add_http_options(CLI::App& command, HttpOptions& options) {
  add_egress_options(command, options);
  command.add_option("--timeout", options.timeout_s, "Seconds that a source may stall")
      ->check(CLI::Range(1, static_cast<int>(kLongestSourcePatience.count())))
      ->option_text(fmt::format("N={}", options.timeout_s));
}

}  // namespace driftway
