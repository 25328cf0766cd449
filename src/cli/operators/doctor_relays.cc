#include "cli/operators/doctor_relays.h"

#include "cli/operators/bindings.h"
#include "config/node_files.h"
#include "explain/relay_health.h"
#include "files/claim_csv.h"
#include "files/whole_file.h"
#include "geo/zone_map.h"
#include "http/client/client.h"
#include "http/client/url_text.h"
#include "roster/listed_part.h"

namespace driftway {
namespace {

struct Result {
  Mark mark;
  std::string kind;                   // Relays with the same kind are reported together.
  std::function<std::string()> text;  // Made for only the first of them.
};

template <typename... Arguments>
Result result(Mark mark, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const fmt::string_view kind = format;
  return {mark, {kind.begin(), kind.end()}, [text = fmt::format(format, std::forward<Arguments>(arguments)...)] {
            return text;
          }};
}

std::vector<std::string> texts_of(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> texts(endpoints.size());
  std::ranges::transform(endpoints, texts.begin(), [](const Endpoint& each) { return to_string(each); });
  return texts;
}

class RelayChecks {
 public:
  explicit RelayChecks(const RelayFacts& facts) : facts_(facts) {}

  Result listing(const RelayConfig& relay) const {
    Entry entry{relay.description, read_key_file(relay.key_file, facts_.config.data).public_key()};
    if (relay.leaving) return result(Mark::kOk, "it is leaving");
    if (runs_elsewhere(relay)) {
      const bool is_listed = facts_.directory && facts_.directory->lists(entry);
      return result(Mark::kFail, "another node runs this key too. The directory {} this node's address for it",
                    is_listed ? "has" : "does not have");
    }
    if (!facts_.directory) return result(Mark::kWarn, "its key is fine, but there is no directory to look it up in");
    entry.description = listed_part(entry.description, entry.key, *facts_.directory);
    const auto row = facts_.directory->by_id.find(relay.description.id);
    if (row != facts_.directory->by_id.end() && row->second.key != entry.key) {
      return result(Mark::kFail,
                    "it is listed with the key {}. If that is your newer one, give it a [[relay]] and mark this one "
                    "`leaving`. Otherwise the directory needs this id with key {} and address {}",
                    to_hex(row->second.key), to_hex(entry.key), to_string(relay.description.addresses));
    }
    if (!facts_.directory->lists(entry)) {
      return result(Mark::kFail, "the directory needs this id with key {} and address {}", to_hex(entry.key),
                    to_string(relay.description.addresses));
    }
    if (entry.description != relay.description) {
      return result(Mark::kWarn, "the directory lists it at {}, so of the addresses in its settings only {} is used",
                    to_string(row->second.addresses), to_string(entry.description.addresses));
    }
    if (row->second.addresses != entry.description.addresses) {
      return result(Mark::kWarn, "the directory lists it at {}. Give `address` both, or clients are offered only one",
                    to_string(row->second.addresses));
    }
    const std::optional<RelayIndex> index = find_relay(facts_.roster, relay.description.id);
    if (!index || facts_.roster[index->value].entry.description != entry.description ||
        facts_.roster[index->value].entry.key != entry.key) {
      return result(Mark::kWarn,
                    "it is in the directory, but not yet in the roster as configured. The running node asks for that");
    }
    return result(Mark::kOk, "it is in the directory and in the roster");
  }

  Result binding(const RelayConfig& relay) const {
    const std::optional<std::string> problem = binding_problem(facts_.config, relay);
    if (!problem) return result(Mark::kOk, "it listens where others send");
    // It can leave over the node's other links, and the machine may have given its address up.
    if (relay.leaving) return result(Mark::kWarn, "it is leaving, and can do without its address. But {}", *problem);
    // The machine's firewall may redirect the packets.
    const Json* hosted = as_running(relay);
    if (hosted != nullptr && hosted->at("health") == to_string(Health::kVerified)) {
      return result(Mark::kWarn, "{}, unless your firewall redirects it", *problem);
    }
    return result(Mark::kFail, "{}, and restart", *problem);
  }

  Result claim(const RelayConfig& relay) const {
    if (const auto problem = claim_problem(relay.description.claim)) return result(Mark::kFail, "{}", *problem);
    if (!facts_.running || runs_elsewhere(relay)) return result(Mark::kOk, "the point is in its country");
    const Json* hosted = as_running(relay);
    if (hosted == nullptr) return result(Mark::kFail, "the node is running with other settings for it. Restart it");
    const auto summary = hosted->at("summary").get<std::string>();
    if (hosted->at("health") == to_string(Health::kNotVerified)) {
      return {Mark::kFail, summary,
              [this, &relay, hosted, summary] { return summary + ". " + view_from_outside(relay, *hosted); }};
    }
    if (hosted->value("refused", false)) {
      return result(Mark::kFail, "{}", summary);
    }
    if (is_passed_over(*hosted)) {
      return {Mark::kWarn, condition_of(*hosted), [hosted] {
                return fmt::format(
                    "{}, since other relays there have stronger evidence.\n      `driftway-audit explain {}` says more",
                    describe(*hosted), hosted->at("id").dump());
              }};
    }
    if (const auto withheld = hosted->at("withheld").get<std::string>(); !withheld.empty()) {
      return result(Mark::kWarn, "{}: too few partners timed it at {}. Check that UDP port {} is open there", summary,
                    withheld, relay.description.probe_port);
    }
    return {hosted->at("failing") == true ? Mark::kWarn : Mark::kOk, summary, [hosted] { return describe(*hosted); }};
  }

 private:
  // Null unless the running node has the relay as the file does.
  const Json* as_running(const RelayConfig& relay) const {
    return facts_.running ? facts_.running->find(facts_.config, relay) : nullptr;
  }

  // Its finding may then be the other machine's.
  bool runs_elsewhere(const RelayConfig& relay) const {
    const Json* hosted = as_running(relay);
    return hosted != nullptr && hosted->value("runs_elsewhere", false);
  }

  bool hosts(const Json& id) const {
    return std::ranges::any_of(facts_.config.relays,
                               [&](const RelayConfig& each) { return id == each.description.id; });
  }

  // The probes from outside are those of the relay's partners, whose results are in the sealed log.
  std::string view_from_outside(const RelayConfig& relay, const Json& hosted) const {
    const std::string epoch = hosted.at("epoch").dump();
    const std::string& id = relay.description.id;
    const std::string path = fmt::format("/v1/epochs/{}/explanation?relay={}", epoch, url_escaped(id));
    const Json explanation =
        parse_json(download(facts_.running->egress, facts_.running->url, path).required(), "the node");
    int asked = 0;
    int answered = 0;
    for (const Json& witness : explanation.at("witnesses")) {
      if (witness.at("asked") != true || hosts(witness.at("id"))) continue;
      ++asked;
      answered += witness.at("rtt_ms").is_null() ? 0 : 1;
    }
    const std::string seen =
        asked == 0 ? fmt::format("In epoch {}, no partner on another node probed it", epoch)
                   : fmt::format("In epoch {}, {} of the {} partners on other nodes that probed it got an answer",
                                 epoch, answered, asked);
    if (asked == 0 || answered != 0) {
      return fmt::format("{}.\n      {}\n      `driftway-audit explain {:?}` says more", seen,
                         explanation.at("summary").at(0).get<std::string>(), id);
    }
    if (explanation.at("reported") != true) {
      return seen + ", and it filed no report, so the node was down or cut off. Wait for the next verdict";
    }
    if (binding_problem(facts_.config, relay)) return seen + ", because of its binding";
    return fmt::format(
        "{}. Unless you have mended it since, let UDP to {} through the firewall and any NAT, to the node's socket at "
        "{}",
        seen, fmt::join(texts_of(relay.description.probe_endpoints()), " and "),
        fmt::join(texts_of(facts_.config.probe_sockets(relay)), " and "));
  }

  const RelayFacts& facts_;
};

int report(std::string_view subject, const NodeConfig& config, const std::function<Result(const RelayConfig&)>& check) {
  struct Group {
    std::function<std::string()> text;
    std::vector<std::string> ids;
  };
  std::map<std::pair<Mark, std::string>, Group> groups;
  for (const RelayConfig& relay : config.relays) {
    Result found;
    try {
      found = check(relay);
    } catch (const Error& cause) {
      found = result(Mark::kFail, "{}", cause.what());
    }
    groups.try_emplace({found.mark, found.kind}, found.text).first->second.ids.push_back(relay.description.id);
  }
  int failures = 0;
  for (const auto& [key, group] : groups) {
    std::string text;
    try {
      text = group.text();
    } catch (const Error& cause) {
      text = fmt::format("{}, and the node cannot say why: {}", key.second, cause.what());
    }
    if (group.ids.size() > 1) text += "\n      likewise " + short_list(std::span(group.ids).subspan(1));
    print_check(key.first, fmt::format("{} of {:?}", subject, group.ids.front()), text);
    failures += key.first == Mark::kFail ? 1 : 0;
  }
  return failures;
}

}  // namespace

void print_check(Mark mark, std::string_view subject, std::string_view text) {
  constexpr std::array kMarks{"FAIL", "warn", "ok"};
  write_output(fmt::format("{:<5} {}: {}\n", kMarks.at(std::to_underlying(mark)), subject, text));
}

int check_relays(const RelayFacts& facts) {
  const RelayChecks checks(facts);
  int failures = report("listing", facts.config, std::bind_front(&RelayChecks::listing, &checks));
  failures += report("binding", facts.config, std::bind_front(&RelayChecks::binding, &checks));
  return failures + report("claim", facts.config, std::bind_front(&RelayChecks::claim, &checks));
}

}  // namespace driftway
