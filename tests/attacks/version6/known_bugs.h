// Expected failures of scenarios. They are kept apart from those, since every refit of the weights changes some.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>

#include "tests/attacks/setting.h"

namespace driftway::attacks {

// A listed scenario passes only if exactly so many of its checks fail, so that one failure cannot hide another.
class KnownBug final : public testing::EmptyTestEventListener {
 public:
  using Failures = std::map<std::string, int>;  // By the scenario's name: its checks that fail.

  KnownBug(std::string name, Failures failures) : name_(std::move(name)), failures_(std::move(failures)) {}

 private:
  static std::string name_of(const testing::TestInfo& test) {
    return std::string(test.test_suite_name()) + "." + test.name();
  }

  void OnTestStart(const testing::TestInfo& test) override {
    if (failures_.contains(name_of(test))) catcher_.emplace(&caught_.emplace());
  }

  void OnTestEnd(const testing::TestInfo& test) override {
    if (!catcher_) return;
    catcher_.reset();
    for (int index = 0; index < caught_->size(); ++index) std::cout << caught_->GetTestPartResult(index);
    EXPECT_EQ(caught_->size(), failures_.at(name_of(test)))
        << name_ << " has changed. If fewer checks fail, shorten its list.";
  }

  std::string name_;
  Failures failures_;
  std::optional<testing::TestPartResultArray> caught_;
  std::optional<testing::ScopedFakeTestPartResultReporter> catcher_;
};

// The bug is described in journal/bugs/NAME.md. Returns whether it is expected: with other weights or worlds, none is.
inline bool known_bug(std::string name, KnownBug::Failures failures) {
  constexpr std::array kChanges = {"ATTACK_WEIGHTS", "ATTACK_SEED",  "ATTACK_RELAYS",
                                   "ATTACK_TOWN",    "ATTACK_LIARS", "ATTACK_HOSTS"};
  if (std::ranges::any_of(kChanges, [](const char* change) { return !setting(change).empty(); })) return false;
  testing::UnitTest::GetInstance()->listeners().Append(new KnownBug(std::move(name), std::move(failures)));
  return true;
}

}  // namespace driftway::attacks
