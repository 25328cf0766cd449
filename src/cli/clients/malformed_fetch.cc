// What `fetch` prints when its command line does not parse. A shell has emptied the file for it by then, and an empty
// list of ids or an empty torrc would allow every relay.
//
// The mistake may be in any word. So where the hop is in doubt, each that may be meant is refused.
#include "cli/clients/commands.h"
#include "cli/clients/listing.h"
#include "cli/common/command.h"

namespace driftway {
namespace {

// Each word's text, under the option that it follows, or under "" if that is none of fetch's.
std::multimap<std::string, std::string> loose_values(std::span<char* const> words) {
  CLI::App program;
  add_fetch_command(program);
  const auto option_in = [&fetch = *program.get_subcommand("fetch")](const std::string& word) {
    return word.starts_with("--") ? fetch.get_option_no_throw(word.substr(0, word.find('='))) : nullptr;
  };
  std::multimap<std::string, std::string> values;
  std::string awaiting;
  for (const std::string word : words) {
    const bool is_option = word.starts_with("--") || option_in("-" + word) != nullptr;
    if (is_option) {
      const CLI::Option* known = option_in(word.starts_with("--") ? word : "-" + word);
      awaiting = known != nullptr && known->get_expected_min() > 0 ? known->get_name() : "";
    }
    if (is_option && !word.contains('=')) continue;
    values.emplace(std::exchange(awaiting, ""), CLI::ignore_case(word.substr(is_option ? word.find('=') + 1 : 0)));
  }
  return values;
}

}  // namespace

void refuse_malformed_fetch(std::span<char* const> words) try {
  const auto values = loose_values(words.subspan(1));
  std::string format;
  std::set<std::string> hops;
  std::set<std::string> stray_hops{"exit"};  // With a printed fragment for exits, Tor builds no circuit at all.
  for (const auto& [option, text] : values) {
    if (option == "--format" || (option.empty() && (text == "ids" || text == "torrc"))) format = text;
    if (option == "--hop" && client::hop_named(text)) hops.insert(text);
    if (option.empty() && client::hop_named(text)) stray_hops.insert(text);
  }
  if (values.contains("--out")) return;
  // No other format has their first letters.
  if (format.starts_with('i')) write_output(ListOptions{.format = "ids"}.refusal("").text);
  if (!format.starts_with('t')) return;
  for (const std::string& hop : hops.empty() ? stray_hops : hops) {
    write_output(ListOptions{.hop = hop, .format = "torrc"}.refusal("").text);
  }
} catch (const Error& failure) {
  tell("{}", failure.what());
}

}  // namespace driftway
