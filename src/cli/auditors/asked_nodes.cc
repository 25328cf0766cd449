#include "cli/auditors/asked_nodes.h"

#include <CLI/CLI.hpp>

#include "api/remote_archive.h"
#include "cli/auditors/commands.h"
#include "cli/common/client_options.h"
#include "cli/common/local_node.h"
#include "client/mirrors.h"
#include "client/system/client_files.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr std::size_t kMostMirrorsAsked = 8;
constexpr const char* kHowToAskAnother = "To ask another node, give --node or --checkpoint";

}  // namespace

bool AskedNodes::has_caught_up(const Url& node, WhenBusy when_busy) const {
  HttpClient asked(egress(), node, kDefaultSourcePatience, when_busy);
  return !asked.get("/v1/epochs/latest/statement", client::kNotCaughtUp).cause.contains(client::kNotCaughtUp);
}

void AskedNodes::add_options(CLI::App& command) {
  command.add_option("--node", nodes, "Any node's HTTP address. Give it again for one to fall back on")
      ->option_text("URL")
      ->allow_extra_args(false);
  command.add_option("--checkpoint", checkpoint, "Or ask the mirrors that a checkpoint or genesis names")
      ->option_text("FILE")
      ->excludes("--node");
  command.add_option("--config", config, fmt::format("Or your own node's settings; by default {}", kDefaultConfig))
      ->option_text("FILE")
      ->excludes("--node", "--checkpoint");
  add_egress_options(command, egress_options);
}

std::vector<Url> AskedNodes::urls() const {
  egress();  // Its refusal is no node's fault.
  if (!nodes.empty()) return nodes;
  if (checkpoint.empty()) {
    try {
      return {local_url(read_config(config))};
    } catch (const Error& cause) {
      throw Error("{}. {}", cause.what(), kHowToAskAnother);
    }
  }
  Random random(system_entropy(), "mirrors to ask");
  std::vector<std::string> mirrors = client::draw_mirrors(client::read_client_file(checkpoint).known_mirrors(), random);
  if (mirrors.empty()) throw Error("{} names no mirror. Name a node with --node", checkpoint.string());
  mirrors.resize(std::min(mirrors.size(), kMostMirrorsAsked));
  return {mirrors.begin(), mirrors.end()};
}

void AskedNodes::ask_in_turn(std::string_view epoch, const std::function<void(const Url&, WhenBusy)>& ask) const {
  enum class Turn : std::uint8_t { kFirst, kWaiting, kThoughBehind };
  std::multimap<Turn, Url> turns;
  for (const Url& url : urls()) turns.emplace(Turn::kFirst, url);
  for (bool may_wait = true; !turns.empty();) {
    const auto [turn, url] = *turns.begin();
    turns.erase(turns.begin());
    const WhenBusy when_busy = turn == Turn::kFirst ? WhenBusy::kFail : WhenBusy::kWait;
    try {
      if (turn == Turn::kWaiting) tell("waiting for {}, which can take five minutes", url);
      if (epoch == "latest" && turn != Turn::kThoughBehind && !turns.empty() && !has_caught_up(url, when_busy)) {
        turns.emplace(Turn::kThoughBehind, url);
        continue;
      }
      ask(url, when_busy);
      if (!checkpoint.empty()) tell("this is the word of the node at {}", url);
      return;
    } catch (const Error& cause) {
      if (turn == Turn::kFirst && dynamic_cast<const ServerBusy*>(&cause) != nullptr &&
          std::exchange(may_wait, false)) {
        turns.emplace(Turn::kWaiting, url);  // All nodes close an epoch at once.
      } else if (nodes.size() == 1) {
        throw;
      } else if (nodes.empty() && checkpoint.empty()) {
        throw Error("{}. {}", cause.what(), kHowToAskAnother);
      }
      tell("passed over {}: {}", url, cause.what());
    }
  }
  if (checkpoint.empty()) throw Error("none of the {} nodes has the answer", nodes.size());
  throw Error("no mirror that {} names has the answer. Name a node with --node", checkpoint.string());
}

std::string AskedNodes::file_of_epoch(HttpClient& node, std::string_view epoch, std::string_view file) const {
  std::string body = epoch == "latest"
                         ? download_newest(node, file, [](const std::string& notice) { tell("{}", notice); })
                         : node.get(fmt::format("/v1/epochs/{}/{}", url_escaped(epoch), file)).required();
  Json answer = parse_json_or_null(body, "a node");
  check_network_of(answer);
  return epoch != "latest" && mark_if_orphan(node, answer) ? json_text(answer) : body;
}

bool AskedNodes::mark_if_orphan(HttpClient& node, Json& answer) {
  const Json epoch = answer.is_object() ? answer.value("epoch", Json()) : Json();
  if (!epoch.is_number_unsigned()) return false;
  const Json summary = parse_json_or_null(node.get("/v1/epochs/" + epoch.dump()).body.value_or(""), "a node");
  const Json restart = summary.is_object() ? summary.value("skipped_by", Json()) : Json();
  if (!restart.is_number_unsigned()) return false;
  tell("epoch {} is an orphan: the restart at epoch {} left it out of the log, and nothing builds on it", epoch.dump(),
       restart.dump());
  answer["skipped_by"] = restart;
  return true;
}

// After a new launch, the same mirrors count another log's epochs from 0.
void AskedNodes::check_network_of(const Json& answer) const {
  if (checkpoint.empty() || !answer.contains("network")) return;
  require(answer["network"] == to_hex(client::read_client_file(checkpoint).checkpoint().network),
          "a mirror's answer is not of the checkpoint's network");
}

}  // namespace driftway
