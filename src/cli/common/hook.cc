#include "cli/common/hook.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "cli/common/telling.h"

namespace driftway {
namespace {

constexpr Seconds kLongestHook{60};
constexpr Seconds kGuardsPatience{1};
constexpr Seconds kPauseAfterFailedHook{10};
constexpr Milliseconds kBetweenLooksAtHook{5};

SteadyTime steady_now() { return SystemClock().now().steady; }

// In a process group of its own, so that all of it can be ended, and with the signals of a fresh process.
int spawn_shell(pid_t& child, std::string command, const Hook::Variables& variables) {
  std::vector<std::string> added;
  for (const auto& [name, value] : variables) added.push_back(fmt::format("{}={}", name, value));
  std::vector<char*> environment;
  for (char** each = environ; *each != nullptr; ++each) {
    if (!variables.contains(std::string(*each, std::strcspn(*each, "=")))) environment.push_back(*each);
  }
  for (std::string& each : added) environment.push_back(each.data());
  environment.push_back(nullptr);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);  // libcurl's sockets would stay open in it.
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> words{shell.data(), option.data(), command.data(), nullptr};
  const int error = posix_spawn(&child, shell.c_str(), &actions, &attributes, words.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  return error;
}

// It joins the group, so that no other can come to have that number. Returns 0 if it cannot start.
pid_t start_guard(pid_t group) {
  const pid_t guard = fork();
  if (guard != 0) return std::max(guard, 0);
  closefrom(0);  // Or it would keep this process's locks, and its hold on Tor.
  if (setpgid(0, group) == 0) {
    sleep((kLongestHook + kGuardsPatience).count());  // NOLINT(concurrency-mt-unsafe): it has one thread.
    kill(-group, SIGKILL);
  }
  _exit(0);
}

}  // namespace

void Hook::call(Variables variables) {
  variables_ = std::move(variables);
  is_owed_ = !command_.empty();
  has_failed_ = false;
  tend();
}

void Hook::tend() {
  if (child_ != 0) reap();
  if (child_ == 0 && (is_owed_ || (has_failed_ && steady_now() >= since_ + kPauseAfterFailedHook))) start();
}

bool Hook::finish() {
  for (tend(); child_ != 0; tend()) std::this_thread::sleep_for(kBetweenLooksAtHook);
  return !has_failed_;
}

void Hook::abandon() {
  if (child_ == 0) return;
  kill(-child_, SIGKILL);
  waitpid(std::exchange(child_, 0), nullptr, 0);
  dismiss_guard();
}

void Hook::dismiss_guard() {
  if (guard_ == 0) return;
  kill(guard_, SIGKILL);
  waitpid(std::exchange(guard_, 0), nullptr, 0);
}

void Hook::start() {
  is_owed_ = has_failed_ = false;
  since_ = steady_now();
  std::signal(SIGCHLD, SIG_DFL);  // If a parent left it ignored, no status could be had.
  if (const int error = spawn_shell(child_, command_, variables_); error != 0) {
    return fail("could not start: " + std::generic_category().message(error));
  }
  guard_ = start_guard(child_);
}

void Hook::reap() {
  const bool is_overdue = steady_now() >= since_ + kLongestHook;
  if (is_overdue) kill(-child_, SIGKILL);
  int status = 0;
  if (waitpid(child_, &status, WNOHANG) == 0) return;
  child_ = 0;
  dismiss_guard();
  if (WIFEXITED(status) && WEXITSTATUS(status) != 0) fail(fmt::format("exited with {}", WEXITSTATUS(status)));
  if (!WIFSIGNALED(status)) return;
  fail(is_overdue ? fmt::format("was ended after {} s", kLongestHook.count())
                  : fmt::format("was ended by signal {}", WTERMSIG(status)));
}

void Hook::fail(std::string_view how) {
  child_ = 0;
  has_failed_ = true;
  since_ = steady_now();
  tell("--hook {}", how);
}

}  // namespace driftway
