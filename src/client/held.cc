#include "client/held.h"

namespace driftway::client {
namespace {

std::vector<std::string> those_maybe_behind(const std::vector<Problem>& problems) {
  std::vector<std::string> sources;
  for (const Problem& problem : problems) {
    const std::string& source = problem.source.with_secret();
    if (problem.may_be_behind && std::ranges::count(sources, source) == 0) sources.push_back(source);
  }
  return sources;
}

std::string with_held_for_latest(std::string path) {
  constexpr std::string_view kLatest = "/latest/";
  if (const std::size_t at = path.find(kLatest); at != std::string::npos) path.replace(at, kLatest.size(), "/held/");
  return path;
}

}  // namespace

void ask_for_held(std::vector<Problem>& problems, Transport& transport, const Errand& errand) {
  Errand on_held = errand;
  on_held.run = [run = errand.run](const Source& source) {
    run([&](const std::string& path) { return source(with_held_for_latest(path)); });
  };
  std::ranges::move(ask_in_turn(those_maybe_behind(problems), transport, on_held), std::back_inserter(problems));
}

}  // namespace driftway::client
