#include "cli/operators/couriers.h"

#include <sys/mman.h>

#include <fstream>
#include <future>
#include <thread>

#include "cli/common/hook.h"
#include "cli/operators/commands.h"
#include "http/client/post.h"

namespace driftway {
namespace {

// Runs a delivery that blocks, and that throws if it fails.
class ThreadCourier final : public Courier {
 public:
  using Deliver = std::function<void(const watch::Message&)>;

  ThreadCourier(const char* name, Deliver deliver) : name_(name), deliver_(std::move(deliver)) {}

  void send(const watch::Message& message) override {
    std::packaged_task<void(const watch::Message&)> task(deliver_);
    outcome_ = task.get_future();
    std::thread(std::move(task), message).detach();  // A pipe that nobody reads must not keep watch from ending.
  }

  Progress progress() override {
    if (outcome_.wait_for(Seconds{}) != std::future_status::ready) return Progress::kOnItsWay;
    try {
      outcome_.get();
    } catch (const std::exception& cause) {
      tell("{} failed: {}", name_, cause.what());
      return Progress::kFailed;
    }
    return Progress::kDelivered;
  }

 private:
  const char* name_;
  Deliver deliver_;
  std::future<void> outcome_;
};

class HookCourier final : public Courier {
 public:
  HookCourier(std::string command, WatchFolder& folder, std::string file)
      : hook_(std::move(command)), folder_(folder), file_(std::move(file)) {}

  void send(const watch::Message& message) override {
    hook_.call({{"DRIFTWAY_ID", message.id},
                {"DRIFTWAY_EVENT", message.event},
                {"DRIFTWAY_EPOCH", std::to_string(message.epoch)},
                {"DRIFTWAY_RELAYS", std::to_string(message.relays.size())},
                {"DRIFTWAY_SUBJECT", message.subject()},
                {"DRIFTWAY_MESSAGE", message.text()},
                {"DRIFTWAY_FILE", file_with(message.json())}});
  }

  Progress progress() override {
    if (hook_.is_running()) hook_.tend();
    if (hook_.is_running()) return Progress::kOnItsWay;
    return hook_.has_failed() ? Progress::kFailed : Progress::kDelivered;
  }

 private:
  std::string file_with(const std::string& json) {
    if (folder_.write(file_, json)) return folder_ / file_;
    std::string path = fmt::format("/proc/{}/fd/{}", getpid(), int{in_memory_});
    std::ofstream(path) << json;
    return path;
  }

  Hook hook_;
  WatchFolder& folder_;
  std::string file_;
  Descriptor in_memory_{memfd_create("message.json", MFD_CLOEXEC)};
};

}  // namespace

std::unique_ptr<Courier> output_courier(std::string format) {
  if (format == "csv") write_output(watch::Message::csv_header());
  return std::make_unique<ThreadCourier>("printing", [format = std::move(format)](const watch::Message& message) {
    write_output(format == "csv" ? message.csv() : format == "json" ? message.json() : message.text() + "\n");
  });
}

std::unique_ptr<Courier> hook_courier(std::string command, WatchFolder& folder, std::string message_file) {
  return std::make_unique<HookCourier>(std::move(command), folder, std::move(message_file));
}

std::unique_ptr<Courier> webhook_courier(Egress egress, Url url, Seconds patience) {
  return std::make_unique<ThreadCourier>(
      "--webhook", [egress = std::move(egress), url = std::move(url), patience](const watch::Message& message) {
        post_json(egress, url, message.json(), message.id, patience);
      });
}

}  // namespace driftway
