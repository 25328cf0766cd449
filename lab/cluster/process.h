#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/numbers.h"

namespace driftway::lab {

struct Exit {
  int status = 0;  // As waitpid gives it.

  bool succeeded() const;
  bool crashed() const;  // It failed by itself, and was not ended from outside.
  std::string text() const;
};

// A child. It is killed when this object ends, or the thread that made it does, even by SIGKILL.
class Process {
 public:
  // Its output is appended to the files, which may be one.
  Process(const std::vector<std::string>& command, const std::filesystem::path& output,
          const std::filesystem::path& errors);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t id() const { return id_; }
  void signal(int number) const;
  std::optional<Exit> wait(Milliseconds longest);

  // Empty once it has ended.
  std::optional<double> cpu_seconds() const;
  std::optional<double> peak_memory_bytes() const;

 private:
  pid_t id_;
  std::optional<Exit> exit_;
};

std::filesystem::path this_program();

}  // namespace driftway::lab
