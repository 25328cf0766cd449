#include "cli/auditors/commands.h"
#include "cli/auditors/history.h"
#include "cli/common/command.h"
#include "client/system/groups_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

HistoryOptions with_groups_spelled_out(HistoryOptions options) {
  client::Groups groups;
  if (!options.groups.empty()) client::read_groups(options.groups, groups);
  std::string& list = options.query["country"];
  if (list.empty()) return options;
  list = parse_option("--country", [&] { return groups.list_of(list).text(); });
  return options;
}

// Every subcommand says the same thing with the same option.
class HistorySubcommand {
 public:
  HistorySubcommand(CLI::App& history, const char* name, const char* summary,
                    const std::function<void(const HistoryOptions&)>& print,
                    const std::vector<std::string>& formats = {"text", "csv", "json"})
      : app_(history.add_subcommand(name, summary)->callback([print, held = options_] {
          print(with_groups_spelled_out(*held));
        })) {
    options_->asked.add_options(*app_);
    options_->format = formats.front();
    app_->add_option("--format", options_->format)
        ->check(CLI::IsMember(formats))
        ->option_text(fmt::format("{}", fmt::join(formats, "|")));
  }

  HistorySubcommand& relay(const char* name) {
    CLI::Option* option = app_->add_option(name, options_->query["relay"], "A relay's id, or its IP address");
    option->type_name("RELAY")->required(option->get_positional());
    return *this;
  }
  HistorySubcommand& country() {
    text("--country", options_->query["country"], "CODE,...", "Only relays that claim one of these, such as IS,@eu");
    app_->add_option("--groups", options_->groups, "Your own groups: CSV of group,countries")->type_name("FILE");
    return *this;
  }
  HistorySubcommand& period(
      const char* from_help = "A date, a UTC time or an epoch; by default 720 epochs before --to") {
    return text("--from", options_->query["from"], "WHEN", from_help)
        .text("--to", options_->query["to"], "WHEN", "Likewise; by default the newest epoch");
  }
  HistorySubcommand& epoch(const char* help = "A number; by default the last complete epoch") {
    return text("--epoch", options_->epoch, "N", help);
  }
  HistorySubcommand& in_pages() {
    options_->query["page"] = "1";
    return *this;
  }
  HistorySubcommand& verdicts() {
    return text("--verdicts", options_->verdicts, "FILE", "Also write the same epochs' findings to this CSV file");
  }
  HistorySubcommand& genesis() {
    app_->add_option_function<std::string>(
            "--genesis", [held = options_](const std::string& file) { held->genesis = file; },
            "What the epoch is checked against; by default the one that the node serves")
        ->type_name("FILE");
    return *this;
  }

 private:
  HistorySubcommand& text(const char* name, std::string& value, const char* type, const char* help) {
    app_->add_option(name, value, help)->type_name(type);
    return *this;
  }

  std::shared_ptr<HistoryOptions> options_ = std::make_shared<HistoryOptions>();
  CLI::App* app_;
};

// The route of one epoch if --epoch is given, and otherwise `usual`.
auto sheet_at(const char* usual, const char* name) {
  return [=](const HistoryOptions& options) {
    print_sheet(options, (options.epoch.empty() ? usual : "/v1/epochs/" + url_escaped(options.epoch)) + "/" + name);
  };
}

}  // namespace

void add_history_command(CLI::App& program) {
  CLI::App& history = *program.add_subcommand("history", "List past findings, changes, alarms, groups or round trips");
  history.require_subcommand(1);
  HistorySubcommand(history, "relay", "One relay's findings over time", sheet_at("/v1/history", "relay"))
      .relay("relay")
      .period();
  HistorySubcommand(history, "epochs", "Each epoch's date and counts, for all relays or a country's",
                    sheet_at("/v1/history", "epochs"))
      .country()
      .period();
  HistorySubcommand(history, "changes", "The relays that differ between two verdicts",
                    sheet_at("/v1/history", "changes"))
      .country()
      .period("A date, a UTC time or an epoch; by default the verdict before --to");
  HistorySubcommand(history, "alarms", "What deserves a closer look", sheet_at("/v1/history", "alarms"))
      .country()
      .period()
      .epoch("List the relays in this epoch's alarms: a number, or latest");
  history.get_subcommand("alarms")->get_option("--epoch")->excludes("--from", "--to");
  HistorySubcommand(history, "groups", "Which relays the rule took as one group, and who disputes them",
                    sheet_at("/v1/epochs/held", "groups"))
      .relay("--relay")
      .country()
      .epoch()
      .in_pages();
  HistorySubcommand(history, "round-trips", "What each relay reported about each partner", print_round_trips,
                    {"csv", "json"})
      .relay("--relay")
      .country()
      .epoch()
      .period("A date, a UTC time or an epoch, in place of --epoch")
      .verdicts()
      .genesis();
  CLI::App& trips = *history.get_subcommand("round-trips");
  trips.get_option("--epoch")->excludes("--from", "--to");
  trips.get_option("--to")->needs("--from");
  history.group("Auditors");  // Last, or its subcommands would inherit it.
}

}  // namespace driftway
