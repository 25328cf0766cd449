#include <toml++/toml.h>

#include <sstream>

#include "config/config.h"
#include "files/content.h"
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

struct Setting {
  std::string_view key;
  std::string value;
  std::string_view comment;
};

std::vector<Setting> settings_of(const RelayConfig& relay) {
  const Description& description = relay.description;
  return {{"id", in_quotes(description.id), "As in Driftway's directory."},
          {"key", in_quotes(relay.key_file.string()), "Only its owner may be able to read it."},
          {"address", in_quotes(to_string(description.addresses)),
           "Where clients reach the relay. An IPv4 and an IPv6 address are separated by a space."},
          {"probe_port", std::to_string(description.probe_port), "UDP. It must be open at that address."},
          {"probe_listen", list_of(relay.probe_listen),
           "Only behind a NAT: what to bind instead of those two, such as [\"0.0.0.0:7400\"]."},
          {"country", in_quotes(std::string(description.claim.country.text())),
           "The claim. It is public for ever, and is rounded to 0.1 degree before it is signed."},
          {"lat", decimal_text(description.claim.position.latitude_tenths, 1)},
          {"lon", decimal_text(description.claim.position.longitude_tenths, 1)},
          {"leaving", fmt::to_string(relay.leaving),
           "Asks to leave the audit. Keep the node running until `status` says that it is safe to remove."}};
}

std::vector<Setting> listeners_of(const NodeConfig& config) {
  return {{"peer_listen", list_of(config.peer_listen)},
          {"public_http", list_of(config.public_http)},
          {"monitor_http", list_of(config.monitor_http)}};
}

std::string relay_text(const RelayConfig& relay, bool with_comments) {
  std::string text = "\n[[relay]]\n";
  for (const auto& [key, value, comment] : settings_of(relay)) {
    if (with_comments && !comment.empty()) text += fmt::format("# {}\n", comment);
    text += fmt::format("{} = {}\n", key, value);
  }
  return text;
}

// A TOML file's lines, under the numbers that they were parsed with.
class Lines {
 public:
  explicit Lines(const std::string& text) {
    std::istringstream stream(text);
    for (std::string line; std::getline(stream, line);) lines_.push_back(line + "\n");
  }

  void change(const toml::table& table, std::span<const Setting> before, std::span<const Setting> after) {
    for (std::size_t each = 0; each < after.size(); ++each) {
      if (before[each].value == after[each].value) continue;
      const toml::node* value = table.get(after[each].key);
      const std::string line = fmt::format("{} = {}{}", after[each].key, after[each].value,
                                           value != nullptr ? rest_of_line(value->source().end) : "\n");
      if (value != nullptr) clear(value->source().begin.line, value->source().end.line);
      // A new key goes after one that the table must have.
      lines_.at((value != nullptr ? value : table.get(table.contains("id") ? "id" : "data"))->source().end.line) +=
          line;
    }
  }

  void remove(const toml::table& table) {
    std::size_t first = table.source().begin.line;
    std::size_t last = first;
    for (const auto& [key, value] : table) last = std::max<std::size_t>(last, value.source().end.line);
    clear(lines_.at(first - 1) == "\n" ? first - 1 : first, last);
  }

  std::string text() const { return fmt::to_string(fmt::join(lines_, "")); }

 private:
  // Such as a comment. Columns count characters, from 1.
  std::string rest_of_line(const toml::source_position& from) const {
    const std::string& line = lines_.at(from.line);
    std::size_t column = 0;
    const auto is_there = [&](unsigned char byte) { return (byte & 0xC0U) != 0x80U && ++column == from.column; };
    return {std::ranges::find_if(line, is_there), line.end()};
  }

  void clear(std::size_t first, std::size_t last) {
    for (std::size_t line = first; line <= last; ++line) lines_.at(line).clear();
  }

  std::vector<std::string> lines_{""};
};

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
      "# your relays look further away. Clients on loopback, such as a proxy, are not limited. Under 5,\n"
      "# it also slows what peers may download while your relays probe.");
  add("http_gb_a_month", config.http_gb_a_month,
      "The most that is sent there in any 31 days, in GB, or 0 for no limit.");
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

std::string edited_config_text(const std::filesystem::path& file, const NodeConfig& wanted) {
  const std::string original = read_text_file(file);
  const NodeConfig present = parse_config(original, file);
  const toml::table document = toml::parse(original);
  Lines lines(original);
  lines.change(document, listeners_of(present), listeners_of(wanted));
  auto next = wanted.relays.begin();  // Those that stay are in their old order.
  for (std::size_t each = 0; each < present.relays.size(); ++each) {
    const toml::table& table = *document["relay"][each].as_table();
    if (table.is_inline())
      throw Error("{}: give each relay a [[relay]] table, so that it can be changed", file.string());
    if (next != wanted.relays.end() && next->key_file == present.relays[each].key_file) {
      lines.change(table, settings_of(present.relays[each]), settings_of(*next++));
    } else {
      lines.remove(table);
    }
  }
  std::string text = lines.text();
  for (; next != wanted.relays.end(); ++next) text += relay_text(*next, false);
  try {
    parse_config(text, file);
  } catch (const Error& cause) {
    throw Error("the change would leave a mistake in {}", cause.what());
  }
  return text;
}

}  // namespace driftway
