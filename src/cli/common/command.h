// How a command declares its options. It fails by throwing Error.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "http/client/url.h"

namespace driftway {

inline constexpr const char* kOperators = "Operators";
inline constexpr const char* kMaintainers = "Maintainers";
inline constexpr const char* kAuditors = "Auditors";

// For a whole number's option. CLI11 takes a leading zero for octal, and 0x for hexadecimal.
inline std::string in_decimal(std::string digits) {
  if (digits.find_first_not_of("0123456789") != std::string::npos)
    throw CLI::ValidationError("it is not a whole number");
  while (digits.size() > 1 && digits.front() == '0') digits.erase(0, 1);
  return digits;
}

template <typename Options>
struct Command {
  Command(CLI::App& program, const char* group, const char* name, const char* summary, void (*run)(const Options&))
      : app(program.add_subcommand(name, summary)->group(group)->callback([run, held = options] { run(*held); })) {}

  CLI::Option* option(const char* name, std::filesystem::path& path, const char* type, const char* help) const {
    return app->add_option_function<std::string>(
                  name, [&path](const std::string& text) { path = text; }, help)
        ->type_name(type)
        ->default_str(path.string());
  }
  CLI::Option* option(const char* name, std::string& text, const char* type, const char* help) const {
    return app->add_option(name, text, help)->type_name(type)->capture_default_str();
  }
  CLI::Option* option(const char* name, Url& url, const char* type, const char* help) const {
    return app->add_option(name, url, help)->type_name(type);
  }
  template <std::integral Integer>
  CLI::Option* number(const char* name, Integer& value, const char* help) const {
    return app->add_option(name, value, help)->type_name("N")->capture_default_str()->transform(in_decimal);
  }
  CLI::Option* config(std::filesystem::path& path) const {
    return option("--config", path, "FILE", "The node's TOML file");
  }

  std::shared_ptr<Options> options = std::make_shared<Options>();
  CLI::App* app;
};

}  // namespace driftway
