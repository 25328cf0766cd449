#include "api/verdict_filter.h"

#include <ranges>

#include "base/quoted_text.h"
#include "explain/epoch_accounts.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

template <typename Value>
std::set<Value> values_asked(const Call& call, const char* name, std::initializer_list<Value> choices) {
  if (!call.parameters.contains(name)) return {};
  const auto word_of = [](Value value) { return to_string(value); };
  std::set<Value> values;
  const std::string list = url_unescaped(call.text(name));
  if (list.empty()) throw HttpError(HttpStatus::kBadRequest, name, "it is empty");
  for (const auto letters : std::views::split(list, ',')) {
    const std::string_view word(letters.begin(), letters.end());
    const auto found = std::ranges::find(choices, word, word_of);
    if (found == choices.end()) {
      throw HttpError(HttpStatus::kBadRequest, name, "{} is none of {}", quoted_text(word),
                      fmt::join(choices | std::views::transform(word_of), ", "));
    }
    values.insert(*found);
  }
  return values;
}

}  // namespace

client::CountryList countries_asked(const Call& call) {
  if (!call.parameters.contains("country")) return {};
  try {
    return client::Groups::built_in().list_of(url_unescaped(call.text("country")));
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, "country", "{}", cause.what());
  }
}

std::vector<RelayIndex> relays_asked(const Call& call, const EpochAccounts& accounts) {
  if (!call.parameters.contains("relay")) return {};
  const std::string name = url_unescaped(call.text("relay"));
  std::vector<RelayIndex> relays = accounts.called(name);
  if (relays.empty()) {
    throw HttpError(HttpStatus::kNotFound, "relay", "no relay of epoch {} has the id or address {}",
                    accounts.epoch().value, quoted_text(name));
  }
  return relays;
}

VerdictFilter::VerdictFilter(const Call& call)
    : countries_(countries_asked(call)),
      statuses_(values_asked(call, "status", {Status::kVerified, Status::kUnverified, Status::kRejected})),
      bases_(values_asked(call, "basis", {Basis::kProven, Basis::kOtherPlaces, Basis::kOwnTown})) {
  if (bases_.contains(Basis::kOtherPlaces)) bases_.insert(Basis::kProven);  // Its jurors are in other places.
}

std::string VerdictFilter::query() const {
  std::string text = countries_.empty() ? "" : "?country=" + countries_.text();
  const auto add = [&](std::string_view name, const auto& values, auto word_of) {
    if (values.empty()) return;
    text +=
        fmt::format("{}{}={}", text.empty() ? '?' : '&', name, fmt::join(values | std::views::transform(word_of), ","));
  };
  add("status", statuses_, [](Status status) { return to_string(status); });
  add("basis", bases_, [](Basis basis) { return to_string(basis); });
  return text;
}

Verdict VerdictFilter::applied_to(Verdict verdict) const {
  const auto passes = [](const auto& allowed, auto value) { return allowed.empty() || allowed.contains(value); };
  std::vector<Audited> relays = std::exchange(verdict.relays, {});
  std::vector<Finding> findings = std::exchange(verdict.findings, {});
  for (std::size_t row = 0; row < relays.size(); ++row) {
    if (is_among(countries_, relays[row].claim) && passes(statuses_, findings[row].status) &&
        passes(bases_, findings[row].basis)) {
      verdict.relays.push_back(std::move(relays[row]));
      verdict.findings.push_back(std::move(findings[row]));
    }
  }
  return verdict;
}

}  // namespace driftway
