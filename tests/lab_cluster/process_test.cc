#include "lab/cluster/process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

namespace driftway::lab {
namespace process_test {
namespace {

constexpr Seconds kPatience{30};

Exit exit_of(const std::string& script) {
  return Process({"/bin/sh", "-c", script}, "/dev/null", "/dev/null").wait(kPatience).value();
}

TEST(Process, TellsACrashFromAKill) {
  EXPECT_TRUE(exit_of("exit 0").succeeded());
  EXPECT_TRUE(exit_of("exit 1").crashed());
  EXPECT_TRUE(exit_of("ulimit -c 0; kill -ABRT $$").crashed());
  EXPECT_FALSE(exit_of("kill -KILL $$").crashed());
}

TEST(Process, DoesNotOutliveWhatStartedIt) {
  std::optional<Process> child;
  std::jthread([&] {
    child.emplace(std::vector<std::string>{"/bin/sleep", "100"}, "/dev/null", "/dev/null");
    while (std::filesystem::read_symlink("/proc/" + std::to_string(child->id()) + "/exe") == this_program()) {
      std::this_thread::yield();
    }
  }).join();
  EXPECT_EQ(child->wait(kPatience).value().text(), "signal 9");
}

}  // namespace
}  // namespace process_test
}  // namespace driftway::lab
