// A user's shell command, which runs beside the caller so that it cannot hold that up.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/numbers.h"

namespace driftway {

class Hook {
 public:
  using Variables = std::map<std::string, std::string>;  // They reach the command in its environment, never as code.

  explicit Hook(std::string command) : command_(std::move(command)) {}  // Empty for none.

  // Owes one more run, which starts once any that is under way has ended. It replaces an earlier one that has not
  // begun.
  void call(Variables variables);

  // Starts, reaps or kills as is due, and returns at once. A run that fails is told of, and repeated after a pause.
  void tend();

  bool exists() const { return !command_.empty(); }
  bool is_running() const { return child_ != 0; }
  bool has_failed() const { return has_failed_; }  // And waits to be repeated.

  bool finish();   // Waits for the run that is owed, without repeating it. Returns whether it succeeded.
  void abandon();  // Ends the run that is under way, with all that it has started.

 private:
  void start();
  void reap();
  void dismiss_guard();
  void fail(std::string_view how);

  std::string command_;
  Variables variables_;
  bool is_owed_ = false;
  bool has_failed_ = false;
  pid_t child_ = 0;
  pid_t guard_ = 0;   // Ends that if this process cannot, being killed or stopped.
  SteadyTime since_;  // The start of the run, or the end of the one that failed.
};

}  // namespace driftway
