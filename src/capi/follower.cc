#include "client/system/follower.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include "capi/core/choice.h"
#include "capi/downloads.h"
#include "client/system/http_transport.h"
#include "client/system/selection.h"

using namespace driftway;
using namespace driftway::capi;
using client::Cause;
using client::Failure;

struct driftway_follower {  // NOLINT(readability-identifier-naming): named by the C interface.
  explicit driftway_follower(client::SessionOptions options) : follower(std::move(options), clock) {}

  // The child of a fork has the follower's memory and locks, and not its thread.
  bool is_inherited() const { return process != getpid(); }

  pid_t process = getpid();
  SystemClock clock;
  client::Follower follower;
};

namespace {

thread_local std::string last_error;

struct OwnedSnapshot : driftway_snapshot {
  std::shared_ptr<const client::Snapshot> held;
};

client::Follower& running(driftway_follower* handle) {
  if (handle == nullptr) throw Failure(Cause::kBadArgument, "the follower is NULL");
  if (handle->is_inherited()) throw Failure(Cause::kBadArgument, "the follower is from before a fork: start another");
  return handle->follower;
}

// Absolute, so that the thread finds it even if the program moves to another folder.
std::filesystem::path path_of(std::string_view text) {
  require(!text.contains("://"), "it takes a file, and not a URL");
  return std::filesystem::absolute(text);
}

Egress egress_of(const EgressOptions& options, const std::vector<Url>& named) {
  return failing_as(Cause::kBadArgument, [&] { return Egress(options, named); });
}

client::Selection selection_of(std::span<const driftway_setting> settings) {
  client::Settings copied;
  for_each_setting(settings, [&](std::string_view name, std::string_view value) { copied.emplace_back(name, value); });
  return {copied, client::Spelling::kSetting};
}

OwnedChoice::RouterAt routers_of(const client::Selected& selected) {
  if (!selected.consensus) return {};
  return [kept = selected.consensus, routers = selected.routers](std::size_t place) {
    const TorRouter& router = *routers[place];
    return RouterTexts{router.fingerprint, router.nickname, fmt::to_string(fmt::join(router.flags, ",")),
                       router.bandwidth};
  };
}

client::SessionOptions session_of(std::span<const driftway_setting> settings, driftway_download download, void* user) {
  client::SessionOptions options;
  EgressOptions chosen;
  ClientSettings common;
  for_each_setting(settings, [&](std::string_view name, std::string_view value) {
    if (name == "checkpoint") {
      options.checkpoint = path_of(value);
    } else if (name == "state") {
      options.state = path_of(value);
    } else if (name == "no_state") {
      options.keeps_default_state = !client::flag_value(value);
    } else if (name == "proxy" || name == "ca_file") {
      require(download == nullptr, "it has no effect on the caller's own downloads");
      name == "proxy" ? chosen.proxy = value : chosen.ca_file = path_of(value);
    } else if (name == "diagnostics") {
      options.diagnostics = client::flag_value(value);
    } else {
      common.set(name, value);
    }
    require(options.keeps_default_state || options.state.empty(), "state and no_state exclude each other");
  });
  options.sources = common.refresh.sources;
  options.grace = common.grace;
  const Milliseconds patience = common.patience;
  if (download != nullptr) {
    options.new_transport = [=](std::stop_token stop) {
      return transport_over(download, user, patience, std::move(stop));
    };
    return options;
  }
  const Egress egress = egress_of(chosen, {options.sources.begin(), options.sources.end()});
  prepare_http_for_exit();
  options.new_transport = [=](std::stop_token stop) { return make_http_transport(egress, patience, std::move(stop)); };
  return options;
}

}  // namespace

std::unique_ptr<client::Transport> capi::own_transport(const EgressOptions& egress, const std::vector<Url>& named,
                                                       Milliseconds patience) {
  return make_http_transport(egress_of(egress, named), patience);
}

const char* driftway_last_error() { return last_error.c_str(); }

int driftway_follow(const driftway_setting* settings, size_t setting_count, driftway_download download, void* user,
                    driftway_follower** follower) {
  *follower = nullptr;
  const auto start = [&] { *follower = new driftway_follower(session_of({settings, setting_count}, download, user)); };
  return code_of(start, last_error);
}

void driftway_cancel(driftway_follower* follower) {
  std::string unread;  // In a handler of `atexit`, last_error is already destroyed.
  code_of([&] { running(follower).stop(); }, unread);
}

void driftway_follower_free(driftway_follower* follower) {
  if (follower != nullptr && !follower->is_inherited()) delete follower;
}

int driftway_wait(driftway_follower* follower, uint64_t* seen, int64_t timeout_ms) {
  const auto wait = [&] {
    const Milliseconds patience = timeout_ms < 0 ? Milliseconds::max() : Milliseconds{timeout_ms};
    const std::uint64_t changes = running(follower).wait(*seen, patience);
    if (std::exchange(*seen, changes) == changes) throw Failure(Cause::kTimedOut, "no refresh ended in that time");
  };
  return code_of(wait, last_error);
}

int driftway_check_refresh(driftway_follower* follower) {
  return code_of([&] { running(follower).check_last_refresh(); }, last_error);
}

int driftway_take_snapshot(driftway_follower* follower, const driftway_snapshot** snapshot) {
  *snapshot = nullptr;
  const auto take = [&] {
    const auto held = running(follower).snapshot();
    *snapshot = new OwnedSnapshot{{summary_of(*held), seconds_of(held->successor_due)}, held};
  };
  return code_of(take, last_error);
}

void driftway_snapshot_free(const driftway_snapshot* snapshot) { delete static_cast<const OwnedSnapshot*>(snapshot); }

int driftway_choose(const driftway_snapshot* snapshot, const driftway_setting* settings, size_t setting_count,
                    const driftway_choice** choice) {
  *choice = nullptr;
  const auto choose = [&] {
    if (snapshot == nullptr) throw Failure(Cause::kBadArgument, "the snapshot is NULL");
    const auto& held = static_cast<const OwnedSnapshot*>(snapshot)->held;
    const client::Selection selection = selection_of({settings, setting_count});
    const WallTime now = SystemClock().now().wall;
    client::check_is_valid(held->statement, now, held->grace);
    const client::Selected selected(held->verdict, selection, now);
    *choice = new OwnedChoice(held, selected.choice, now, routers_of(selected));
  };
  return code_of(choose, last_error);
}

int driftway_visit_choice(const driftway_choice* choice, size_t first, size_t count, driftway_visit visit, void* user) {
  const auto visit_rows = [&] {
    if (choice == nullptr || first > choice->count || count > choice->count - first) {
      throw Failure(Cause::kBadArgument, "the choice has no such relay");
    }
    for (std::size_t place = first; place < first + count; ++place) {
      const OwnedChoice::Relay relay(OwnedChoice::of(choice), place);
      visit(user, &relay);
    }
  };
  return code_of(visit_rows, last_error);
}
