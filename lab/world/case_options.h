// The options that name a case, for every command that takes one.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <set>

#include "lab/world/plot.h"

namespace driftway {

// CLI::Range lets "nan" through.
inline CLI::Validator between(double least, double most) {
  const auto is_number = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  return CLI::Range(least, most) & CLI::Validator(is_number, "");
}

inline CLI::Validator is_family() {
  std::vector<std::string> names(families().size());
  std::ranges::transform(families(), names.begin(), &Family::name);
  return CLI::IsMember(names);
}

inline CLI::Validator is_family_or_group() {
  std::set<std::string> names;
  for (const Family& family : families()) names.insert({std::string(family.name), std::string(family.group)});
  return CLI::IsMember(names);
}

inline void add_world_options(CLI::App& command, Settings& settings, MeshFiles& mesh) {
  command.add_option_function<std::vector<std::string>>(
      "--set", [&settings](const std::vector<std::string>& words) { settings = parse_settings(words); },
      "NAME=VALUE, for each choice that the seed is not to draw; `driftway-lab choices` lists them");
  const auto absolute = [](const std::string& file) { return std::filesystem::absolute(file).string(); };
  CLI::Option* hosts =
      command.add_option("--hosts", mesh.hosts, "CSV of id,country,lat,lon: half of the seeds get these hosts' routes");
  CLI::Option* rtts = command.add_option("--rtts", mesh.rtts, "CSV of from,to,rtt_ms between those hosts");
  hosts->transform(absolute)->needs(rtts);
  rtts->transform(absolute)->needs(hosts);
}

}  // namespace driftway
