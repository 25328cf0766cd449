#include "lab/cluster/resume.h"

#include <deque>
#include <thread>

#include "client/refresh.h"
#include "client/system/http_transport.h"
#include "files/whole_file.h"
#include "lab/cluster/node_folder.h"
#include "lab/cluster/process.h"

namespace driftway::lab {
namespace {

constexpr Milliseconds kBetweenLooks{500};

std::optional<Verdict> valid_verdict_at(const std::string& url, const std::filesystem::path& genesis) {
  auto client = client::Client::open(bytes_of(read_file(genesis)));
  const auto now = std::chrono::floor<Milliseconds>(std::chrono::system_clock::now());
  client::refresh(client, std::span(&url, 1), *make_http_transport(Egress::of_environment()), now);
  return client.statement() == nullptr ? std::nullopt : std::optional(client.verdict(now));
}

std::string things_to_try(const Verdict& verdict, const std::string& url, const std::filesystem::path& genesis) {
  const auto rejected = std::ranges::find(verdict.findings, Status::kRejected, &Finding::status);
  const std::size_t row = rejected == verdict.findings.end() ? 0 : rejected - verdict.findings.begin();
  return fmt::format(
      "Ready, until Ctrl-C. The page is at {0}/\n"
      "  {1} fetch --checkpoint {2} --country DE\n"
      "  {1} explain --node {0} {3}\n",
      url, std::filesystem::proximate(this_program().replace_filename("driftway-audit")).string(),
      std::filesystem::proximate(genesis).string(), verdict.relays.at(row).id);
}

}  // namespace

void resume_cluster(const std::filesystem::path& out) {
  const Layout layout(read_plan(out / "plan.json"));
  const auto paths = [&](NodeIndex node) { return NodePaths(out, out / "records", node); };
  std::vector<RunningNode> running;
  std::deque<Process> nodes;
  for (NodeIndex node = 0; node < layout.plan().nodes(); ++node) {
    nodes.emplace_back(node_command(paths(node), node), paths(node).log, paths(node).log);
    running.push_back({node, nodes.back().id(), paths(node).store});
  }
  write_file_atomically(out / "nodes.csv", nodes_csv(layout, running));
  write_output(fmt::format("Starting {} nodes. If their last verdict has expired, the next takes about {} s.\n",
                           nodes.size(), layout.plan().epoch_seconds));
  const std::string url = "http://" + to_string(layout.local_http(0));
  for (std::optional<Verdict> verdict;;) {
    std::this_thread::sleep_for(kBetweenLooks);
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      if (const std::optional<Exit> exit = nodes[node].wait({})) {
        throw Error("node {} has ended ({}): see {}", node, exit->text(), paths(node).log.string());
      }
    }
    if (verdict) continue;
    verdict = valid_verdict_at(url, paths(0).genesis);
    if (verdict) write_output(things_to_try(*verdict, url, paths(0).genesis));
  }
}

}  // namespace driftway::lab
