// fetch: the client library on the command line.
#include "cli/client_options.h"
#include "cli/commands.h"
#include "cli/ending_signals.h"
#include "cli/kept_list.h"
#include "cli/operator_commands.h"

namespace driftway {
namespace {

struct FetchOptions {
  client::SessionOptions session;
  HttpOptions http;
  ListOptions list;
  std::filesystem::path out;
  std::string hook;
  bool follow = false;
};

RelayList fetch_once(const FetchOptions& options) {
  const client::Selection selection = options.list.selection();  // A mistake in it needs no download to show.
  const SystemClock clock;
  client::Session session(options.session, clock);
  std::shared_ptr<const client::Snapshot> snapshot;
  try {
    snapshot = session.refresh();
  } catch (const client::Failure& failure) {
    if (failure.cause != client::Cause::kCheckpointTooOld) session.next_refresh();
    throw;
  }
  session.next_refresh();
  return options.list.list(*snapshot, selection, clock.now().wall);
}

bool prints_refusal(std::string_view format) { return format == "ids" || format == "torrc"; }

// Whatever goes wrong, neither the file of an earlier run nor an empty output may be left to stand for a list.
void refuse(const FetchOptions& options, KeptList& file, const char* cause) {
  const RelayList refusal = options.list.refusal(cause);
  try {
    if (!options.out.empty()) file.keep(refusal);
    if (options.out.empty() && prints_refusal(options.list.format)) write_output(refusal.text);
  } catch (const Error& failure) {
    if (std::string_view(failure.what()) != cause) tell("{}", failure.what());
  }
  file.finish();
}

// A run that is ended, as by `timeout` while its mirrors hang, has failed like any other.
RelayList fetch_or_refuse_at_signal(const FetchOptions& options, KeptList& file, const EndingSignals& ending) {
  const std::jthread watcher = ending.watch(
      [&](int signal) { refuse(options, file, fmt::format("fetch was ended by signal {}", signal).c_str()); });
  return fetch_once(options);
}

void run_fetch(FetchOptions options) {
  connect_session(options.session, options.http);
  const bool is_torrc = options.list.format == "torrc";
  if (is_torrc && options.list.hop.empty()) options.list.hop = "exit";
  for (const auto& input :
       {options.session.checkpoint, options.session.state, options.list.groups, options.list.consensus}) {
    std::error_code absent;
    if (!input.empty() && (input == options.out || std::filesystem::equivalent(input, options.out, absent))) {
      throw Error("--out would replace {}, which is an input", input.string());
    }
  }
  KeptList file(options.list, options.out, options.hook);
  std::optional<EndingSignals> ending;
  try {
    if (!options.list.hop.empty() && !is_torrc && options.list.consensus.empty()) {
      throw Error("--hop needs --format torrc or --consensus");
    }
    if (options.follow) {
      file.follow(options.session);
    } else if (options.out.empty() && !prints_refusal(options.list.format)) {
      write_output(fetch_once(options).text);
    } else {
      const RelayList listing = fetch_or_refuse_at_signal(options, file, ending.emplace());
      if (!options.out.empty()) file.keep(listing);
      ending.reset();
      if (options.out.empty()) write_output(listing.text);
    }
  } catch (const std::exception& error) {
    refuse(options, file, error.what());
    if (client::cause_of(error) != client::Cause::kTooFewRelays) throw;
    tell("{}", error.what());
    throw CLI::RuntimeError(std::to_underlying(client::Cause::kTooFewRelays));
  }
  if (!file.finish()) throw CLI::RuntimeError();
}

// CLI11 drops empty items of a list, and takes an empty number for 0 and "010" for 8. Each would loosen a filter, so
// the text goes to the library's parser as it is.
void add_filter_options(CLI::App& fetch, ListOptions& list) {
  constexpr const char* kGroup = "Filters";
  const auto add = [&](const char* setting, const char* type, const char* summary) {
    return fetch.add_option(client::spelled(setting, client::Spelling::kOption))
        ->description(summary)
        ->check([](const std::string& text) { return text.contains(':') ? "it takes no URL: that is --from" : ""; })
        ->each([&list, setting](const std::string& text) { list.filter_settings.emplace_back(setting, text); })
        ->option_text(type)
        ->group(kGroup);
  };
  const auto add_flag = [&](const char* setting, const char* summary) {
    const auto take = [&list, setting] { list.filter_settings.emplace_back(setting, "1"); };
    fetch.add_flag_callback(client::spelled(setting, client::Spelling::kOption), take, summary)->group(kGroup);
  };
  for (CLI::Option* countries :
       {add("country", "CODE,...", "Only relays with the strongest evidence that one of these offers"),
        add("not_in", "CODE,...", "Only relays that cannot be in any of these. A CODE may be a group, such as @eu")}) {
    countries->expected(1, -1)->allow_extra_args()->take_all();
  }
  fetch.add_option("--groups", list.groups, "Your own groups: CSV of group,countries")
      ->type_name("FILE")
      ->group(kGroup);
  add("least_basis", "NAME", "Only relays whose basis is at least this: own-town, other-places or proven");
  add("least_margin", "N", "Only relays whose claim at least this many witnesses would have to fake");
  add("least_count", "N=1", "Fail, with status 2, if fewer relays are left");
  add_flag("any_evidence", "List every verified relay of --country");
  add_flag("all", "List rejected and unverified relays too");
}

void add_tor_options(CLI::App& fetch, ListOptions& list) {
  constexpr const char* kGroup = "Tor";
  fetch.add_option("--hop", list.hop, "entry, middle or exit: what the torrc restricts")
      ->check(CLI::IsMember({"entry", "middle", "exit"}))
      ->option_text("NAME=exit")
      ->group(kGroup);
  CLI::Option* consensus =
      fetch.add_option("--consensus", list.consensus, "Only routers of this Tor consensus that suit the hop")
          ->type_name("FILE")
          ->group(kGroup);
  const auto setting = [&list](const char* name) {
    return [&list, name](const std::string& text) { list.filter_settings.emplace_back(name, text); };
  };
  fetch
      .add_option_function<std::string>("--flags", setting("flags"),
                                        "Only routers with all of these, such as Fast,Stable")
      ->type_name("FLAG,...")
      ->needs(consensus)
      ->group(kGroup);
  fetch
      .add_option_function<std::string>("--least-bandwidth", setting("least_bandwidth"),
                                        "Only routers of this weight, about kB/s, or more")
      ->type_name("N")
      ->needs(consensus)
      ->group(kGroup);
}

void add_output_options(CLI::App& fetch, FetchOptions& options) {
  constexpr const char* kGroup = "Output";
  fetch.add_option("--format", options.list.format, "csv, json, geojson, ids or torrc")
      ->check(CLI::IsMember({"csv", "json", "geojson", "ids", "torrc"}))
      ->option_text("NAME=" + options.list.format)
      ->group(kGroup);
  CLI::Option* out = fetch.add_option("--out", options.out, "Replace this file. After a failure it allows no relay")
                         ->type_name("FILE")
                         ->group(kGroup);
  fetch.add_flag("--follow", options.follow, "Keep running, and keep that file fresh")->needs(out)->group(kGroup);
  fetch.add_option("--hook", options.hook, "A shell command to run after each change of that file")
      ->type_name("COMMAND")
      ->needs(out)
      ->group(kGroup);
}

}  // namespace

// The parser may have stopped early, or taken --format for the value of an option before it.
void refuse_malformed_fetch(std::span<char* const> words) {
  const auto value_of = [&](std::string_view option) -> std::optional<std::string> {
    for (std::size_t place = 1; place < words.size(); ++place) {
      const std::string_view word = words[place];
      if (word.starts_with(fmt::format("{}=", option))) return std::string(word.substr(option.size() + 1));
      if (words[place - 1] == option) return std::string(word);
    }
    return std::nullopt;
  };
  ListOptions list{.format = value_of("--format").value_or("")};
  list.hop = value_of("--hop").value_or("");
  if (prints_refusal(list.format) && !value_of("--out")) std::fputs(list.refusal("").text.c_str(), stdout);
}

void add_fetch_command(CLI::App& program) {
  const auto options = std::make_shared<FetchOptions>();
  client::SessionOptions& session = options->session;
  CLI::App& fetch =
      *program.add_subcommand("fetch", "Download the latest verdict, check it, and list the relays that match");
  fetch.group("Clients");
  add_source_options(fetch, session.checkpoint, session.sources);
  fetch.add_option("--state", session.state, "The file that refuses rollbacks, if not one in ~/.local/state")
      ->type_name("FILE");
  fetch
      .add_flag_callback(
          "--no-state", [&session] { session.keeps_default_state = false; },
          "Keep nothing on disk, and so take any verdict that is still valid")
      ->excludes("--state");
  add_http_options(fetch, options->http);
  fetch.add_flag("--diagnostics", session.diagnostics, "Download the full verdict too, with scores and positions");
  add_filter_options(fetch, options->list);
  add_tor_options(fetch, options->list);
  add_output_options(fetch, *options);
  for (CLI::Option* option : fetch.get_options([](CLI::Option* each) { return each->get_type_name() == "FILE"; })) {
    option->check([](const std::string& path) {
      return path.contains("://") && !path.starts_with("--") ? "it takes a file, and not a URL" : "";
    });
  }
  fetch.callback([options] { run_fetch(*options); });
}

}  // namespace driftway
