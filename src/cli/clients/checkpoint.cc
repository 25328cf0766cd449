#include <set>

#include "cli/clients/commands.h"
#include "cli/common/client_options.h"
#include "cli/common/command.h"
#include "client/system/client_files.h"
#include "client/system/vouching.h"
#include "config/node_files.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

struct CheckpointOptions {
  std::filesystem::path genesis;
  std::vector<Url> nodes;
  std::filesystem::path out;
  HttpOptions http;
  client::Pins pins;
  std::filesystem::path signing_key;
};

// Over half of them are believed, so two names of one operator's must not pass for two.
void check_hosts_differ(const client::Pins& pins) {
  std::set<std::string> domains;
  for (const std::string& url : pins.renew_from) {
    if (!pins.renew_keys.empty() || domains.emplace(client::domain_of(host_of(url))).second) continue;
    throw Error("--renew-from: {} is in the same domain as another, and each must be another operator's", url);
  }
}

// A pin is first used after 30 days, so no trial before shipping would show that a browser blocks it.
void check_browsers_can_renew(const client::Pins& pins) {
  const auto is_blocked = [](const std::string& url) { return scheme_of(url) != "https" && !names_loopback(url); };
  if (pins.mirrors.empty() || pins.renew_from.empty() || !std::ranges::all_of(pins.renew_from, is_blocked)) return;
  throw Error("--mirror is for browsers, which cannot get {} from a page at https. Give --renew-from an https URL too",
              pins.renew_from.front());
}

void run_checkpoint(const CheckpointOptions& options) {
  options.pins.check();
  check_hosts_differ(options.pins);
  const auto key = options.signing_key.empty() ? std::nullopt : std::optional(read_key_file(options.signing_key));
  if (std::error_code absent; key && std::filesystem::equivalent(options.signing_key, options.out, absent)) {
    throw Error("--out would replace the key");
  }
  const client::Client earlier = client::read_client_file(options.genesis);
  const client::Pins& pins = options.pins == client::Pins() ? earlier.pins() : options.pins;
  if (!key) check_browsers_can_renew(pins);
  client::Checkpoint start = earlier.checkpoint();
  start.mirrors = earlier.known_mirrors();
  const auto now = std::chrono::floor<Milliseconds>(std::chrono::system_clock::now());
  const Egress egress(options.http, options.nodes);
  const auto transport = make_http_transport(egress, Seconds{options.http.timeout_s});
  const auto [fresh, vouchers] = client::renewed(start, options.nodes, *transport, egress, now);
  write_file_atomically(options.out, text_of(key ? encode(client::SignedCheckpoint::of(fresh, *key))
                                                 : client::Client(fresh, pins).saved()));
  if (key) tell("it renews the checkpoints that were made with --renew-key {}", to_hex(key->public_key()));
  if (!vouchers.empty()) {
    tell("{} is too old to prove anything, so this rests on the word of {}", options.genesis.string(),
         fmt::join(vouchers, " and "));
  } else {
    tell("this rests on {} alone, whose committee signed the succession", options.genesis.string());
  }
  write_summary_of(options.out,
                   fmt::format("committee {}, from epoch {}; good until {}\n", to_hex(committee_hash(fresh.committee)),
                               fresh.term_start.value, utc_text(fresh.in_office_at + client::kLongestTrust)));
}

void add_pin_options(CLI::App& command, CheckpointOptions& options) {
  const auto add = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->group("For an app. Without any, it keeps FILE's");
  };
  CLI::Option* mirror = add("--mirror", options.pins.mirrors, "URL", "Mirrors with HTTPS, which browsers need");
  CLI::Option* from = add(
      "--renew-from", options.pins.renew_from, "URL",
      "Nodes at https, over half of which renew it once it is too old. With --renew-key: URLs of a signed checkpoint");
  const auto take_keys = [&options](const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      try {
        options.pins.renew_keys.push_back(from_hex<PublicKey>(key));
      } catch (const Invalid& cause) {
        throw CLI::ValidationError("--renew-key", cause.what());
      }
    }
  };
  command
      .add_option_function<std::vector<std::string>>("--renew-key", take_keys,
                                                     "Public keys, any of which may sign that")
      ->type_name("HEX")
      ->group(from->get_group())
      ->needs(from);
  command
      .add_option("--sign", options.signing_key, "Write a signed checkpoint, to publish for those that pin this key")
      ->type_name("FILE")
      ->excludes(mirror, from);
}

}  // namespace

void add_checkpoint_command(CLI::App& program) {
  const auto options = std::make_shared<CheckpointOptions>();
  CLI::App& command = *program.add_subcommand("checkpoint", "Write a fresh checkpoint for clients");
  command.group("Clients");
  command.add_option("--genesis", options->genesis, "The genesis file, or an older checkpoint or state")
      ->required()
      ->type_name("FILE");
  command
      .add_option("--node", options->nodes,
                  "All must agree. If FILE is over 30 days old: your own on loopback, or three at https, or at .onion "
                  "through Tor")
      ->required()
      ->type_name("URL");
  command.add_option("--out", options->out, "The file to write")->required()->type_name("FILE");
  add_http_options(command, options->http);
  add_pin_options(command, *options);
  command.callback([options] { run_checkpoint(*options); });
}

}  // namespace driftway
