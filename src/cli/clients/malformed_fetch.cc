// What `fetch` refuses when its command line does not parse.
//
// The parser may have stopped early, and the mistake may be in any word. So only what is plainly a list is replaced,
// and where the hop is in doubt, each that may be meant is refused.
#include "cli/clients/commands.h"
#include "cli/clients/kept_list.h"
#include "cli/common/command.h"

namespace driftway {
namespace {

struct LooseValue {
  std::string option;  // Empty if it follows none that `fetch` has.
  std::string text;
  bool is_whole = true;  // If a stray word follows, it may be the start of a value that lacks its quotes.
};

std::vector<LooseValue> loose_values(const CLI::App& fetch, std::span<char* const> words) {
  const auto option_in = [&](const std::string& word) {
    return word.starts_with("--") ? fetch.get_option_no_throw(word.substr(0, word.find('='))) : nullptr;
  };
  std::vector<LooseValue> values;
  std::string awaiting;
  bool follows_value = false;
  for (const std::string word : words) {
    const bool is_option = word.starts_with("--") || option_in("-" + word) != nullptr;
    if (follows_value && !is_option) values.back().is_whole = values.back().text.contains(' ');
    if (is_option) {
      const CLI::Option* known = option_in(word.starts_with("--") ? word : "-" + word);
      awaiting = known != nullptr && known->get_expected_min() > 0 ? known->get_name() : "";
    }
    follows_value = !is_option || word.contains('=');
    if (follows_value) values.push_back({std::exchange(awaiting, ""), word.substr(is_option ? word.find('=') + 1 : 0)});
  }
  return values;
}

class MalformedFetch {
 public:
  MalformedFetch(const CLI::App& fetch, std::span<char* const> words)
      : values_(loose_values(fetch, words.subspan(1))), names_fetch_(fetch.get_name() == words[1]) {
    for (const char* option : {"", "--format"}) {
      for (const LooseValue& value : of(option)) {
        if (*option != '\0' || ListOptions{.format = value.text}.is_bare()) asked_.format = value.text;
      }
    }
    for (const char* bare : {"torrc", "ids"}) {  // No other format has their first letters.
      if (CLI::ignore_case(asked_.format).starts_with(*bare)) asked_.format = bare;
    }
    add_hops("--hop");
  }

  void refuse() {
    const std::vector<LooseValue> outs = of("--out");
    for (const LooseValue& path : outs.empty() && names_fetch_ ? of("") : outs) {
      try {
        withdraw(path);
      } catch (const std::runtime_error& failure) {
        tell("{}", failure.what());
      }
    }
    if (!outs.empty()) return;
    guess_hops();
    KeptList(asked_, "", "").refuse(kCause);
  }

 private:
  static constexpr const char* kCause = "the command line is malformed";

  std::vector<LooseValue> of(std::string_view option) const {
    std::vector<LooseValue> found = values_;
    std::erase_if(found, [&](const LooseValue& value) { return value.option != option; });
    return found;
  }

  void add_hops(std::string_view option) {
    for (const LooseValue& value : of(option)) {
      if (const auto hop = client::hop_named(CLI::ignore_case(value.text))) asked_.torrc_hops.insert(*hop);
    }
  }

  // Without exits Tor builds no circuit at all, whereas it cannot start if it has both entries and bridges.
  void guess_hops() {
    if (!asked_.torrc_hops.empty()) return;
    asked_.torrc_hops = {client::Hop::kExit};
    add_hops("");
  }

  bool is_input(const std::string& path) const {
    return std::ranges::any_of(values_, [&](const LooseValue& value) {
      static const std::set<std::string> kInputs{"--checkpoint", "--state", "--groups", "--consensus"};
      std::error_code absent;
      return kInputs.contains(value.option) && std::filesystem::equivalent(value.text, path, absent);
    });
  }

  void withdraw(const LooseValue& path) {
    if (std::error_code absent; !std::filesystem::is_regular_file(path.text, absent) || is_input(path.text)) return;
    const std::string text = read_file(path.text);
    const auto format = text.empty() && asked_.is_bare() ? asked_.format : format_of_list(text);
    const bool is_in_force = format_of_list(text) == "torrc" || ListClaim(path.text).is_shared();
    const bool is_plainly_meant = names_fetch_ && path.option == "--out" && path.is_whole &&
                                  (format != "ids" || asked_.format == "ids");  // Any words may be ids.
    if (!format || !(is_in_force || is_plainly_meant)) return;

    const std::set<client::Hop> restricted = hops_of_torrc(text);
    if (restricted.empty()) guess_hops();
    ListOptions list = asked_;
    list.format = *format;
    list.torrc_hops.insert(restricted.begin(), restricted.end());
    list.keep_vanguards_of(path.text);
    for (const LooseValue& consensus : of("--consensus")) list.consensus = consensus.text;
    const std::vector<LooseValue> hooks = of("--hook");
    KeptList(list, path.text, !hooks.empty() && hooks.front().is_whole ? hooks.front().text : "").refuse(kCause);
    tell("{} now allows no relay, since {}", path.text, kCause);
  }

  std::vector<LooseValue> values_;
  bool names_fetch_;
  ListOptions asked_;
};

}  // namespace

void refuse_malformed_fetch(std::span<char* const> words) {
  CLI::App program;
  add_fetch_command(program);
  if (words.size() > 1) MalformedFetch(*program.get_subcommand("fetch"), words).refuse();
}

}  // namespace driftway
