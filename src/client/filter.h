// Which relays of a verdict a client is offered.
#pragma once

#include <functional>

#include "client/groups.h"
#include "log/verdict.h"

namespace driftway::client {

// How much of a country's relays to offer. Each includes those before it.
enum class Breadth : std::uint8_t { kStrongestEvidence, kAllVerified, kAll };

struct Filter {
  CountryList claimed;            // Any of these. Empty: anywhere, and the evidence of relays is not compared.
  std::vector<Country> excluded;  // The evidence must rule out each, which it does only with all its territories.
  std::uint16_t least_margin = 0;
  Breadth breadth = Breadth::kStrongestEvidence;
  Basis least_basis = Basis::kNone;
  std::uint32_t least_count = 1;

  // Takes one of the library's settings (driftway_audit.h), which are the command's options too. Lists add up. Throws
  // Invalid at anything that it does not fully understand, since to skip that would loosen the filter.
  void set(std::string_view name, std::string_view text, const Groups& groups);
};

// The value of a setting. Each throws Invalid.
std::uint32_t number_value(std::string_view text, std::uint32_t least, std::uint32_t most);
bool flag_value(std::string_view text);                 // "1" or "0".
std::chrono::hours grace_value(std::string_view text);  // For how long to go on with an expired verdict.

using Settings = std::vector<std::pair<std::string, std::string>>;  // By name, as the C library takes them.

// How a message names a setting: "--not-in", or "not_in".
enum class Spelling : std::uint8_t { kOption, kSetting };
std::string spelled(std::string_view setting, Spelling spelling);

// The rows of a verdict that pass a filter, and what removed each of the others.
class Choice {
 public:
  // The strongest evidence is that of the country's whole table, so the other conditions only ever remove relays.
  // `verdict` must outlive the choice.
  Choice(const Verdict& verdict, const Filter& filter, Spelling spelling = Spelling::kSetting);

  // One more condition. In the account, `how` follows "20 by SETTING".
  void keep_if(std::string_view setting, std::string_view how, const std::function<bool(std::size_t row)>& passes);

  const std::vector<std::size_t>& rows() const { return rows_; }
  std::vector<double> weights() const;  // In step with those, as in blocks.h.
  Verdict chosen() const;               // The verdict with only those.

  // "removed 3 as not verified, 20 by --not-in", of all relays or of those that claim one country. Empty if none was.
  std::string account(std::optional<Country> claiming = {}) const;

  // Callers take an empty list for no restriction at all, so no choice may reach them without this. It throws a Failure
  // that names the condition which left fewer than the least count.
  void require_enough() const;

 private:
  struct Removal {
    std::string blamed;
    std::string words;
    std::vector<std::size_t> rows;
  };
  void remove_unless(std::string blamed, std::string words, const std::function<bool(std::size_t row)>& passes);

  const Verdict* verdict_;
  std::uint32_t least_count_;
  Spelling spelling_;
  std::vector<std::size_t> rows_;
  std::vector<Removal> removals_;
};

// For counting, as the lab does: it may have no relays.
inline Verdict filtered(const Verdict& verdict, const Filter& filter) { return Choice(verdict, filter).chosen(); }

// What a choice of relays rests on, for one country.
struct Assurance {
  std::size_t relays = 0;      // The verified ones that claim it.
  Basis basis = Basis::kNone;  // The weakest among them, as is the next.
  std::uint16_t within_km = 0;
  bool anywhere = false;        // For one of them, the evidence rules out no country.
  std::vector<Country> others;  // Sorted: the other countries where one of them may be.
};

Assurance assurance_of(const Verdict& verdict, Country country);

}  // namespace driftway::client
