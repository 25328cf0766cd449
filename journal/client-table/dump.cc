// Writes a case's verdicts, with the truth about each row, for policies.cc. Arguments: FAMILY SEED EPOCHS CHURN FILE.
// EPOCHS are counted from the attack's start. Link it as bench/http/refresh_size is.
#include "files/whole_file.h"
#include "lab/world/case_options.h"
#include "lab/world/play.h"
#include "log/table.h"
using namespace driftway;
struct Truth {
  bool abroad, hosted, counted;
  Country truly;
};
int main(int, char** arguments) {
  Case which;
  which.family = arguments[1];
  which.seed = std::stoul(arguments[2]);
  MeshFiles mesh;
  CLI::App program;
  add_world_options(program, which.settings, mesh);
  if (std::stod(arguments[4]) > 0) program.parse(fmt::format("--set churn={}", arguments[4]));
  which.mesh = mesh.read();
  Plot plot(which);
  BuiltInRule rule;
  std::vector<std::pair<Verdict, std::vector<Truth>>> all;
  Writer writer;
  std::uint32_t count = 0;
  play(plot, rule, plot.begins() + std::stoul(arguments[3]), [&](const Round& round) {
    const auto listed = round.scenario.listed();
    std::map<Digest, std::size_t> rows;
    for (std::size_t row = 0; row < listed.size(); ++row) rows[hash_of("id", round.roster.ids[row])] = row;
    Verdict verdict{.epoch = round.epoch, .complete = true};
    std::vector<Truth> truths;
    for (const auto& [name, row] : rows) {
      Ipv4 address;
      std::copy_n(name.bytes.rbegin(), 4, address.bytes.begin());
      verdict.relays.push_back({to_hex(name).substr(0, 40), {address}, round.roster.claims[row]});
      verdict.findings.push_back(round.findings[listed[row]]);
      const Actor& actor = round.scenario.cast[listed[row]];
      const Country truly = round.scenario.world->place(actor.body.site).country;
      truths.push_back({actor.colludes && actor.lie_km() > 250 && truly != actor.claim.country,
                        round.honest(listed[row]) && !actor.body.home, round.epoch >= plot.begins(), truly});
    }
    writer.put_all(encode(verdict), truths);
    ++count;
  });
  write_file_atomically(arguments[5], text_of(encode(count, writer.take())));
}
