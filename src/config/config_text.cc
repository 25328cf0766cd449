#include <toml++/toml.h>

#include <sstream>

#include "config/config.h"
#include "files/csv_writer.h"

namespace driftway {
namespace {

std::string in_quotes(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string list_of(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> texts(endpoints.size());
  std::ranges::transform(endpoints, texts.begin(), [](const Endpoint& each) { return in_quotes(to_string(each)); });
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

std::string one_or_list(const std::vector<std::string>& values) {
  return values.size() == 1 ? values.front() : fmt::format("[\n  {},\n]", fmt::join(values, ",\n  "));
}

std::string relay_text(const RelayConfig& relay, bool with_comments) {
  const Description& description = relay.description;
  std::string text = "\n[[relay]]\n";
  const auto add = [&](std::string_view key, const auto& value, std::string_view comment = "") {
    if (with_comments && !comment.empty()) text += fmt::format("# {}\n", comment);
    text += fmt::format("{} = {}\n", key, value);
  };
  add("id", in_quotes(description.id), "As in Driftway's directory.");
  add("key", in_quotes(relay.key_file.string()), "Only its owner may be able to read it.");
  add("address", in_quotes(to_string(description.addresses)),
      "Where clients reach the relay. An IPv4 and an IPv6 address are separated by a space.");
  add("probe_port", description.probe_port, "UDP. It must be open at that address.");
  add("probe_listen", list_of(relay.probe_listen),
      "Only behind a NAT: what to bind instead of those two, such as [\"0.0.0.0:7400\"].");
  add("country", in_quotes(std::string(description.claim.country.text())),
      "The claim. It is public for ever, and is rounded to 0.1 degree before it is signed.");
  add("lat", decimal_text(description.claim.position.latitude_tenths, 1));
  add("lon", decimal_text(description.claim.position.longitude_tenths, 1));
  add("leaving", relay.leaving,
      "Asks to leave the audit. Keep the node running until `status` says that it is safe to remove.");
  return text;
}

}  // namespace

std::string config_text(const NodeConfig& config) {
  std::string text = "# A Driftway Audit node. Paths are relative to this file. Nothing here can change a verdict.\n";
  const auto add = [&](std::string_view key, const auto& value, std::string_view comment) {
    text += fmt::format("\n# {}\n{} = {}\n", comment, key, value);
  };
  add("genesis", in_quotes(config.genesis.string()), "The network's genesis file.");
  add("data", in_quotes(config.data.string()), "The node's copy of the log, and the record of its votes.");
  std::vector<std::string> places;
  std::vector<std::string> keys;
  for (const DirectorySource& source : config.directories) {
    places.push_back(in_quotes(source.url.empty() ? source.file.string() : source.url.with_secret()));
    if (source.key) keys.push_back(in_quotes(to_hex(*source.key)));
  }
  if (!places.empty()) {
    add("directory", one_or_list(places),
        "Driftway's directory: a file or a URL for each maintainer. A relay is listed if most of them list it.");
  }
  if (!keys.empty()) add("directory_key", one_or_list(keys), "The key that must have signed each, in that order.");
  add("peer_listen", list_of(config.peer_listen), "TCP, for other nodes. It must be open at every relay's address.");
  add("public_http", list_of(config.public_http),
      "Serves verdicts and the log, read-only, to anyone. Clients learn of it from the verdict, so open its port.");
  if (config.mirror_port) add("mirror_port", *config.mirror_port, "The port that they are given instead. 0: none.");
  add("public_page", config.public_page, "Also serves the web page and explanations there.");
  add("http_mbit", config.http_mbit,
      "The most that is sent there, in Mbit/s, or 0 for no limit. Keep it under half of your line, or downloads make\n"
      "# your relays look further away. Clients on loopback, such as a proxy, are not limited.");
  if (config.http_gb_a_month != 0) {
    add("http_gb_a_month", config.http_gb_a_month, "The most that is sent there in any 31 days, in GB.");
  }
  add("local_http", list_of(config.local_http),
      "Serves all that, and status and metrics, and takes reports. Loopback only.");
  if (!config.monitor_http.empty()) {
    add("monitor_http", list_of(config.monitor_http),
        "Serves status, metrics and the page, and takes no reports. Open it only to your own machines.");
  }
  add("seeds", list_of(config.seeds), "Nodes to try besides those in the roster, as ADDRESS:PORT.");
  if (config.checkpoint) {
    add("checkpoint", in_quotes(to_string(*config.checkpoint)), "A recent committee that the log must pass through.");
  }
  add("archive", config.archive, "Keeps every block, instead of the recent ones and a share of the rest.");
  add("recent_epochs", config.recent_epochs, "How many epochs are recent.");
  add("worker_threads", config.worker_threads, "For checking proofs and computing verdicts.");
  add("probes_per_second", config.probes_per_second, "The most that all the relays here send together.");
  for (const RelayConfig& relay : config.relays) text += relay_text(relay, &relay == &config.relays.front());
  return text;
}

}  // namespace driftway
