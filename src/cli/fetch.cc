// fetch: the client library on the command line.
#include <charconv>
#include <ranges>

#include "api/verdict_text.h"
#include "base/clock.h"
#include "base/quoted_text.h"
#include "cli/client_files.h"
#include "cli/client_options.h"
#include "cli/commands.h"
#include "cli/operator_commands.h"
#include "client/diagnostics.h"
#include "client/filter.h"
#include "client/refresh.h"
#include "files/claim_csv.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

constexpr std::size_t kMostProblemsTold = 6;
constexpr std::size_t kMostCountriesTold = 12;

struct FetchOptions {
  std::filesystem::path checkpoint;
  std::filesystem::path state;
  std::vector<std::string> sources;
  HttpOptions http;
  client::Filter filter;
  bool any_evidence = false;
  bool all = false;
  bool diagnostics = false;
  bool no_state = false;
  std::string format = "csv";
};

// CLI11 drops empty items of a list, and takes an empty number for 0 and "010" for 8. Each would loosen a filter.
void add_filter_options(CLI::App& fetch, client::Filter& filter) {
  const auto add_countries = [&](const char* name, std::vector<Country>& countries, const char* summary) {
    const auto take = [name, &countries](const std::string& list) {
      std::ranges::copy(parse_option(name, [&] { return parse_countries(list); }), std::back_inserter(countries));
    };
    fetch.add_option(name)
        ->description(summary)
        ->expected(1, -1)
        ->allow_extra_args()
        ->take_all()
        ->each(take)
        ->option_text("CODE,...");
  };
  add_countries("--country", filter.claimed, "Only relays with the strongest evidence that one of these offers");
  add_countries("--not-in", filter.excluded, "Only relays that cannot be in any of these countries");
  const auto take_margin = [&filter](const std::string& text) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), filter.least_margin);
    if (error != std::errc{} || end != text.data() + text.size()) {
      throw Error("--least-margin: {} is not a whole number from 0 to 65535", quoted_text(text));
    }
  };
  fetch.add_option("--least-margin")
      ->description("Only relays whose claim at least this many witnesses would have to fake")
      ->each(take_margin)
      ->type_name("N");
}

std::string evidence_text(const client::Assurance& assurance) {
  std::string others = "No other country remains possible";
  if (assurance.anywhere) {
    others = "For some, no other country is ruled out";
  } else if (assurance.others.size() > kMostCountriesTold) {
    others = fmt::format("For some, the column `countries` leaves others possible: {} in all", assurance.others.size());
  } else if (!assurance.others.empty()) {
    others = fmt::format("Also possible: {}", fmt::join(std::views::transform(assurance.others, &Country::text), ", "));
  }
  if (assurance.basis == Basis::kNone)
    return "Some stand only with their group or on their record, with no proof of their own. " + others;
  return fmt::format("Each is within {} km of its claim, {}. {}", assurance.within_km,
                     assurance.basis == Basis::kOtherPlaces ? "as other places prove"
                                                            : "though it may be only its own town that says so",
                     others);
}

void tell_evidence(const Verdict& whole, const Verdict& chosen, const client::Filter& filter) {
  client::Filter widened = filter;
  widened.breadth = client::Breadth::kAllVerified;
  const Verdict any_evidence = client::filtered(whole, widened);
  for (const Country country : filter.claimed) {
    const client::Assurance assurance = client::assurance_of(chosen, country);
    const std::size_t weaker = client::assurance_of(any_evidence, country).relays - assurance.relays;
    tell("{}: {} verified{}{}", country_name(country), assurance.relays,
         assurance.relays == 0 ? "" : ". " + evidence_text(assurance),
         weaker == 0 ? "" : fmt::format(". --any-evidence adds {} with weaker evidence", weaker));
  }
}

// Read afresh at each step, since a download or a sleep may come between any two.
WallTime wall_time() { return SystemClock().now().wall; }

void refresh_and_tell(client::Client& client, const FetchOptions& options, Random& random) {
  const WallTime now = wall_time();
  const auto transport = options.http.transport();
  const std::vector<client::Problem> problems = options.sources.empty()
                                                    ? client::refresh(client, random, *transport, now)
                                                    : client::refresh(client, options.sources, *transport, now);
  const std::size_t told = std::min(problems.size(), std::max(options.sources.size(), kMostProblemsTold));
  for (const auto& each : std::span(problems).first(told)) tell("passed over {}: {}", each.source, each.cause);
  if (told < problems.size()) tell("passed over {} more", problems.size() - told);
}

void run_fetch(const FetchOptions& options) {
  client::Filter filter = options.filter;
  if (options.any_evidence) filter.breadth = client::Breadth::kAllVerified;
  if (options.all) filter.breadth = client::Breadth::kAll;
  ClientFiles files(options.checkpoint, options.state, !options.no_state);
  Random random(system_entropy(), "fetch");
  client::Client client = files.open(wall_time(), [&](const client::Checkpoint& start, const client::Client& state) {
    const std::vector<std::string> sources =
        options.sources.empty() ? client::draw_mirrors(state.checkpoint().mirrors, random, state.former_mirrors())
                                : options.sources;
    return client::leads_to(start, state.checkpoint(), sources, *options.http.transport());
  });
  const WallTime began_at = wall_time();
  refresh_and_tell(client, options, random);
  // The sources' answers may be from before a sleep of this machine.
  if (wall_time() - began_at > client.checkpoint().epoch_length / 2 && !client.is_current(wall_time())) {
    refresh_and_tell(client, options, random);
  }
  files.save(client, wall_time());
  tell("refresh next at {}", utc_text(std::chrono::ceil<Seconds>(client::next_refresh(client, wall_time(), random))));
  Verdict whole = client.verdict(wall_time());
  for (bool lacks_diagnostics = options.diagnostics; lacks_diagnostics;) {
    whole = client::download_diagnostics(client, options.sources, *options.http.transport());
    files.save(client, wall_time());  // Another run may have shown a later verdict meanwhile.
    lacks_diagnostics = client.verdict(wall_time()).epoch != whole.epoch;
  }
  if (!client.is_current(wall_time())) {
    tell("no source gave the current verdict, which was due at {}. This one is older",
         utc_text(client.successor_due()));
  }
  const Verdict chosen = client::filtered(whole, filter);
  tell("epoch {}, closed {}, valid until {}: {} of {} enrolled relays match; the directory has {}", chosen.epoch.value,
       utc_text(chosen.closed_at), utc_text(client.statement()->valid_until), chosen.relays.size(), chosen.enrolled,
       chosen.directory_size);
  tell_evidence(whole, chosen, filter);
  write_output(verdict_as(options.format, chosen));
}

}  // namespace

void add_fetch_command(CLI::App& program) {
  const auto options = std::make_shared<FetchOptions>();
  CLI::App& fetch =
      *program.add_subcommand("fetch", "Download the latest verdict, check it, and list the relays that match");
  fetch.group("Clients");
  fetch.add_option("--checkpoint", options->checkpoint, "A checkpoint, or a genesis file under 30 days old")
      ->type_name("FILE");
  fetch.add_option("--state", options->state, "The file that refuses rollbacks, if not one in ~/.local/state")
      ->type_name("FILE");
  fetch.add_flag("--no-state", options->no_state, "Keep nothing on disk, and so take any verdict that is still valid")
      ->excludes("--state");
  fetch
      .add_option("--from", options->sources,
                  "Only these nodes or mirrors, in order, in place of those that the network names")
      ->type_name("URL");
  add_http_options(fetch, options->http);
  add_filter_options(fetch, options->filter);
  fetch.add_flag("--any-evidence", options->any_evidence, "List every verified relay of --country");
  fetch.add_flag("--all", options->all, "List rejected and unverified relays too");
  fetch.add_flag("--diagnostics", options->diagnostics, "Download the full verdict too, with scores and positions");
  fetch.add_option("--format", options->format, "csv, json or geojson")
      ->check(CLI::IsMember({"csv", "json", "geojson"}))
      ->option_text("NAME=" + options->format);
  fetch.callback([options] { run_fetch(*options); });
}

}  // namespace driftway
