// What stands behind a driftway_choice.
#pragma once

#include "capi/core/conversions.h"

namespace driftway::capi {

struct RouterTexts {  // For a driftway_router.
  std::string fingerprint;
  std::string nickname;
  std::string flags;
  std::uint32_t bandwidth = 0;
};

class OwnedChoice : public driftway_choice {
 public:
  using RouterAt = std::function<RouterTexts(std::size_t place)>;

  // `choice` is of the snapshot's verdict. Throws a Failure if it has too few relays.
  OwnedChoice(std::shared_ptr<const client::Snapshot> snapshot, const client::Choice& choice, WallTime now,
              RouterAt router_at = {});
  OwnedChoice(const OwnedChoice&) = delete;
  OwnedChoice& operator=(const OwnedChoice&) = delete;
  ~OwnedChoice() = default;

  static const OwnedChoice& of(const driftway_choice* choice) { return *static_cast<const OwnedChoice*>(choice); }
  const std::vector<double>& weights() const { return weights_; }

  class Relay : public driftway_relay {
   public:
    Relay(const OwnedChoice& choice, std::size_t place);
    Relay(const Relay&) = delete;
    Relay& operator=(const Relay&) = delete;
    ~Relay() = default;

   private:
    std::array<std::string, 7> texts_;
    RouterTexts router_;
  };

 private:
  std::shared_ptr<const client::Snapshot> snapshot_;
  std::vector<std::size_t> rows_;
  std::vector<double> weights_;
  RouterAt router_at_;
  std::string account_;
  std::string network_;
};

}  // namespace driftway::capi
