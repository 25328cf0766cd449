#include "lab/cluster/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.h"

namespace driftway::lab {
namespace {

constexpr int kCannotRun = 127;
constexpr Milliseconds kWaitStep{10};

// Between fork and exec in a program with threads, so it makes only system calls.
[[noreturn]] void become(pid_t parent, char* const* arguments, const char* output, const char* errors) {
  constexpr int kAppend = O_WRONLY | O_CREAT | O_APPEND;
  sigset_t none;
  sigemptyset(&none);
  // In a session of its own, a terminal's Ctrl-C does not look like a death. Linux also shares the processors out by
  // session, so a node competes like the separate service that it stands for, and not as a thirtieth of one program.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && setsid() >= 0 &&
      pthread_sigmask(SIG_SETMASK, &none, nullptr) == 0 && dup2(open(output, kAppend, 0644), STDOUT_FILENO) >= 0 &&
      dup2(open(errors, kAppend, 0644), STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(kCannotRun);
}

pid_t spawn(std::vector<std::string> command, const char* output, const char* errors) {
  std::vector<char*> arguments(command.size() + 1);
  for (std::size_t word = 0; word < command.size(); ++word) arguments[word] = command[word].data();
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) become(parent, arguments.data(), output, errors);
  if (child < 0) throw Error("cannot start {}: {}", command[0], std::generic_category().message(errno));
  return child;
}

}  // namespace

bool Exit::succeeded() const { return WIFEXITED(status) && WEXITSTATUS(status) == 0; }

bool Exit::crashed() const {
  if (!WIFSIGNALED(status)) return !succeeded();
  return WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM && WTERMSIG(status) != SIGINT;
}

std::string Exit::text() const {
  return WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                             : fmt::format("status {}", WEXITSTATUS(status));
}

Process::Process(const std::vector<std::string>& command, const std::filesystem::path& output,
                 const std::filesystem::path& errors)
    : id_(spawn(command, output.c_str(), errors.c_str())) {}

Process::~Process() {
  signal(SIGKILL);
  if (!exit_) waitpid(id_, nullptr, 0);
}

void Process::signal(int number) const {
  if (!exit_) kill(id_, number);  // Afterwards the id may be another's.
}

std::optional<Exit> Process::wait(Milliseconds longest) {
  const auto until = std::chrono::steady_clock::now() + longest;
  while (!exit_) {
    if (int status = 0; waitpid(id_, &status, WNOHANG) == id_) return exit_ = Exit{status};
    if (std::chrono::steady_clock::now() >= until) break;
    std::this_thread::sleep_for(kWaitStep);
  }
  return exit_;
}

std::optional<double> Process::cpu_seconds() const {
  clockid_t clock{};
  timespec used{};
  if (exit_ || clock_getcpuclockid(id_, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

// Not from getrusage, whose figure includes the parent's memory at the fork.
std::optional<double> Process::peak_memory_bytes() const {
  std::ifstream status(fmt::format("/proc/{}/status", id_));
  double kibibytes = 0;
  for (std::string word; !exit_ && status >> word;) {
    if (word == "VmHWM:" && status >> kibibytes) return kibibytes * 1024;
  }
  return std::nullopt;
}

std::filesystem::path this_program() {
  static const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  return program;
}

}  // namespace driftway::lab
