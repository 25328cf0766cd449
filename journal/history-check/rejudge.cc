// rejudge GENESIS FOLDER LAST RELAY...: replays a record's blocks, and judges each epoch again with other standings for
// the relays. FOLDER holds N.block, N.beacon and N.verdict (the sealed hash) of each epoch up to LAST.
#include <fmt/format.h>

#include "config/node_files.h"
#include "files/whole_file.h"
#include "log/outcome.h"
using namespace driftway;

int main(int argc, char** argv) {
  const auto network = read_genesis_file(argv[1]);
  std::vector<int> town;
  for (int i = 4; i < argc; ++i) town.push_back(std::stoi(argv[i]));
  State state = first_state(network->genesis);
  for (int epoch = 0; epoch <= std::stoi(argv[3]); ++epoch) {
    const auto file = [&](const char* kind) { return read_file(fmt::format("{}/{}.{}", argv[2], epoch, kind)); };
    const Context context(network, state);
    const Block block = decode<Block>(bytes_of(file("block")));
    const Outcome outcome =
        conclude(context, block.header, rule_on(context, block), decode<Digest>(bytes_of(file("beacon"))));
    fmt::print("epoch {}, as sealed: {}", epoch,
               outcome.statement.verdict == decode<Digest>(bytes_of(file("verdict"))));
    if (epoch > 0) {
      const Measurements measurements = measurements_of(context, block.body);
      const Standing real = context.subjects()[town[0]].standing;
      fmt::print(", streak {} refusals {}", real.streak, real.refusals);
      for (const auto& [name, streak, refusals] :
           {std::tuple("real", real.streak, real.refusals), {"verified", 1, 0}, {"blank", 0, 0}, {"refused", 0, 1}}) {
        std::vector<Subject> subjects = context.subjects();
        for (int relay : town) subjects[relay].standing.streak = streak, subjects[relay].standing.refusals = refusals;
        const Judgement again =
            judge(network->genesis.audit, subjects, context.schedule, measurements, context.epoch());
        const auto verified = [](const Finding& finding) { return finding.status == Status::kVerified; };
        fmt::print(" | {}: {} of them, {} in all", name,
                   std::ranges::count_if(town, [&](int relay) { return verified(again.findings[relay]); }),
                   std::ranges::count_if(again.findings, verified));
      }
    }
    fmt::print("\n");
    state = outcome.next;
  }
}
