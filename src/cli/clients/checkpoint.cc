#include "cli/clients/commands.h"
#include "cli/common/client_options.h"
#include "cli/common/command.h"
#include "client/system/client_files.h"
#include "client/system/vouching.h"
#include "files/utc_time.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

struct CheckpointOptions {
  std::filesystem::path genesis;
  std::vector<Url> nodes;
  std::filesystem::path out;
  HttpOptions http;
};

void run_checkpoint(const CheckpointOptions& options) {
  const client::Client earlier = client::read_client_file(options.genesis);
  client::Checkpoint start = earlier.checkpoint();
  start.mirrors = earlier.known_mirrors();
  const auto now = std::chrono::floor<Milliseconds>(std::chrono::system_clock::now());
  const Egress egress(options.http, options.nodes);
  const auto transport = make_http_transport(egress, Seconds{options.http.timeout_s});
  const auto [fresh, vouchers] = client::renewed(start, options.nodes, *transport, egress, now);
  write_file_atomically(options.out, text_of(client::Client(fresh).saved()));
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
  command.callback([options] { run_checkpoint(*options); });
}

}  // namespace driftway
