// fetch: the client library on the command line.
#include "cli/clients/commands.h"
#include "cli/clients/follow.h"
#include "cli/common/client_options.h"
#include "cli/common/command.h"
#include "cli/common/ending_signals.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr const char* kListLockSuffix = ".driftway-lock";  // A user's `flock` may well hold FILE.lock.

struct FetchOptions {
  client::SessionOptions session;
  HttpOptions http;
  ListOptions list;
  std::string hook;
  std::string control = "127.0.0.1:9051";
  bool has_separate_proxy = false;
};

// Returns with `lock` held on --out, so that of two runs that share a state, the one with the older verdict is not
// last.
RelayList fetch_once(const FetchOptions& options, std::optional<UpdateLock>& lock) {
  const client::Selection selection = options.list.selection();  // A mistake in it needs no download to show.
  const SystemClock clock;
  client::Session session(options.session, clock);
  std::shared_ptr<const client::Snapshot> snapshot;
  try {
    do {
      lock.reset();
      snapshot = session.refresh();
      if (!options.list.out.empty()) lock.emplace(options.list.out, std::stop_token(), kListLockSuffix);
    } while (lock && session.is_outdated(*snapshot));
  } catch (const client::Failure& failure) {
    if (failure.cause != client::Cause::kCheckpointTooOld) session.next_refresh();
    throw;
  }
  session.next_refresh();
  return options.list.list(*snapshot, selection, clock.now().wall);
}

// A run whose hook fails, or that is ended, as by `timeout` while its mirrors hang, has failed like any other.
void fetch_into(ListFile& file, const FetchOptions& options, std::optional<EndingSignals>& ending) {
  std::optional<UpdateLock> lock;
  if (options.list.out.empty() && !options.list.is_bare()) return write_output(fetch_once(options, lock).text);

  const EndingSignals& signals = ending.emplace();
  const auto refuse_at = [&](int signal) { file.refuse(fmt::format("fetch was ended by signal {}", signal).c_str()); };
  std::optional watcher = signals.watch(refuse_at);
  const RelayList listing = fetch_once(options, lock);
  watcher.reset();
  if (options.list.out.empty()) {
    ending.reset();
    return write_output(listing.text);
  }
  file.keep(listing);
  lock.reset();
  if (const int signal = file.await_hook(signals); signal != 0) {
    refuse_at(signal);
    signals.end_by(signal);
  }
  if (!file.finish()) throw Error("--hook failed, so {} allows no relay", options.list.out.string());
}

void check_list_can_expire(const FetchOptions& options) {
  if (!options.control.contains('/') && !names_loopback(options.control)) {
    throw Error(
        "--control must be a socket's path, or on loopback. If a line to Tor broke, Tor would not notice the "
        "follower's end, and would keep the list");
  }
  // The readers of these would go on using the list after its expiry, when a single run is long gone.
  if (options.list.follows || options.list.out.empty()) return;
  if (options.list.format == "ids" || (options.list.is_torrc() && !options.hook.empty())) {
    throw Error("nothing would withdraw this list at its expiry: add --follow. For a record, print ids or CSV");
  }
}

void check_out_is_no_input(const FetchOptions& options) {
  for (const auto& input : {options.session.checkpoint, options.session.state, options.list.groups,
                            options.list.consensus, options.list.certificates()}) {
    std::error_code absent;
    if (!input.empty() && (input == options.list.out || std::filesystem::equivalent(input, options.list.out, absent))) {
      throw Error("--out would replace {}, which is an input", input.string());
    }
  }
}

// For where a follower cannot get past its own refusal. Only the user can tell where the proxy leads.
void check_proxy_is_separate(const FetchOptions& options) {
  const std::vector<std::string>& named = options.session.sources;
  const Egress egress = options.http.egress(named);
  const auto is_direct = [&](const std::string& source) { return egress.way_to(source).proxy.url.empty(); };
  const bool is_exempt = !named.empty() && std::ranges::all_of(named, is_direct);
  if (!egress.has_proxy() || is_exempt || options.has_separate_proxy) return;
  throw Error(
      "if the proxy leads to the Tor that reads this torrc, the first refusal would cut fetch off from the mirrors for "
      "good. Only --follow, for the exit hop and with a SOCKS --proxy that names no user, can get past that. Otherwise "
      "make the proxy a second Tor that does not include the file, and say so with --separate-proxy");
}

// Returns the name under which the follower uses the proxy, or none if it cannot get past its own refusal.
// It can only for exits: without a limit on its other hops, Tor would carry its own onion services over any relay.
std::string name_own_streams(FetchOptions& options) {
  std::string& proxy = options.http.proxy;
  const bool is_for_exits = options.list.is_torrc() && options.list.hop == "exit" && !options.list.out.empty();
  if (!is_for_exits || options.has_separate_proxy || proxy.empty() || proxy.contains('@')) return "";
  const Egress::Proxy named = Egress({.proxy = proxy}, {}).way_to({}).proxy;
  if (!named.is_socks()) return "";
  const std::string user = to_hex(system_entropy());
  // Under SOCKS5 it is Tor that chooses whether a name is sent.
  proxy = fmt::format("socks4a://{}:-@{}", user, named.url.substr(named.url.find("://") + 3));
  options.list.is_behind_tor = true;
  return user;
}

void run_fetch(FetchOptions options) {
  ListOptions& list = options.list;
  list.allows_expired = options.session.grace != Milliseconds{};
  if (list.is_torrc() && list.hop.empty()) list.hop = "exit";
  const std::string own_user = name_own_streams(options);
  connect_session(options.session, options.http);
  check_out_is_no_input(options);
  ListFile file(list, options.hook);
  std::optional<EndingSignals> ending;
  bool has_succeeded = true;
  try {
    if (!list.hop.empty() && !list.is_torrc() && list.consensus.empty()) {
      throw Error("--hop needs --format torrc or --consensus");
    }
    check_list_can_expire(options);
    if (list.is_torrc() && !list.is_behind_tor) check_proxy_is_separate(options);
    if (list.follows) has_succeeded = follow(list, file, options.session, options.control, own_user);
    if (!list.follows) fetch_into(file, options, ending);
    // That is no failure, so that a script still puts it in place of a list that an older release wrote.
    if (!list.follows && list.is_torrc()) {
      tell("this torrc only closes the hop, since a list in it would never expire. Open it with --follow and --out");
    }
  } catch (const std::exception& error) {
    file.refuse(error.what());
    if (client::cause_of(error) != client::Cause::kTooFewRelays) throw;
    tell("{}", error.what());
    throw CLI::RuntimeError(std::to_underlying(client::Cause::kTooFewRelays));
  }
  if (!has_succeeded) throw CLI::RuntimeError();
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
      ->group(kGroup);
  fetch
      .add_option_function<std::string>("--least-bandwidth", setting("least_bandwidth"),
                                        "Only routers of this weight, about kB/s, or more")
      ->type_name("N")
      ->group(kGroup);
}

void add_output_options(CLI::App& fetch, FetchOptions& options) {
  constexpr const char* kGroup = "Output";
  fetch.add_option("--format", options.list.format, "csv, json, geojson, ids or torrc")
      ->check(CLI::IsMember({"csv", "json", "geojson", "ids", "torrc"}))
      ->option_text("NAME=" + options.list.format)
      ->group(kGroup);
  CLI::Option* out =
      fetch.add_option("--out", options.list.out, "Replace this file. After a failure it allows no relay")
          ->type_name("FILE")
          ->group(kGroup);
  fetch.add_flag("--follow", options.list.follows, "Keep running, and keep that file fresh")->needs(out)->group(kGroup);
  fetch.add_option("--hook", options.hook, "A shell command to run after each change of that file")
      ->type_name("COMMAND")
      ->needs(out)
      ->group(kGroup);
}

}  // namespace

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
  const auto allow_expired = [&session](const std::string& text) {
    try {
      session.grace = client::grace_value(text);
    } catch (const Invalid& cause) {
      throw CLI::ValidationError("--allow-expired", cause.what());
    }
  };
  fetch
      .add_option_function<std::string>("--allow-expired", allow_expired,
                                        "Go on with an expired verdict for so long, up to 24, if there is no later one")
      ->type_name("HOURS");
  add_filter_options(fetch, options->list);
  add_tor_options(fetch, options->list);
  fetch.add_option("--control", options->control, "Tor's control port or socket, by which --follow gives it the list")
      ->check([](const std::string& where) {
        return where.find_first_of(":/") == where.npos ? "it takes HOST:PORT or a path" : "";
      })
      ->option_text("ADDRESS=" + options->control)
      ->group("Tor");
  fetch
      .add_flag("--separate-proxy", options->has_separate_proxy,
                "The proxy does not lead to the Tor that reads the torrc")
      ->group("Tor");
  add_output_options(fetch, *options);
  fetch.get_option("--control")->needs("--follow");
  for (CLI::Option* option : fetch.get_options([](CLI::Option* each) { return each->get_type_name() == "FILE"; })) {
    option->check([](const std::string& path) {
      return path.contains("://") && !path.starts_with("--") ? "it takes a file, and not a URL" : "";
    });
  }
  fetch.callback([options] { run_fetch(*options); });
}

}  // namespace driftway
